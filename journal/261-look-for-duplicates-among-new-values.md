# Look for duplicates only among the values written since the snapshot

Status: current.

## The problem

On 26 machines a unique build that one duplicate undid took 61 s, against 39 s for a plain one on another column. The jobs' profiles on four VMs show what a unique build adds
([raw](../bench/results/unique-from-the-side-log.txt)): one more phase, which reads the whole index again at a later snapshot. It took 1.2-1.3 s after a backfill of 7-9 s, about as long as the verification.
Like every phase it waits for its slowest machine, and a failed job ends only when all shards have listed their duplicates. The rollback itself took 0.06 s.

## Options

| | |
|---|---|
| Fail as soon as the backfill sees a duplicate | The smallest change. But it does nothing for a build that succeeds, or for a duplicate that is written during the build, and it fails a build whose duplicate has since been removed. |
| Verify and look for duplicates in one read, after the catch-up | Verification now overlaps the other shards' loads, and would become a phase of its own again. |
| **Let the verification say which shards have a duplicate, and search the others through their side logs** | Chosen. |

Only the last was built. If two entries with one value are live at the search's snapshot, then either both were live at the backfill's, or one has been written since. The verification
finds the first kind, and the job records those shards. The side log ([260](260-backfill-while-absent-and-catch-up.md)) lists the second kind. So a shard scans its whole index only if it had a duplicate,
or if the pin has ended, as it has in a second round. Otherwise it looks up the values that the log names.

Segments are verified in parallel, so a pair can lie across two of them. Each segment reports its first and last keys, and the node compares those.

## Measured

Four eight-core VMs, 20 million rows, 22,000 requests a second, in turn:

| Seconds | | | |
|---|--:|--:|--:|
| A plain index on `created_at` | 6.04 | 6.98 | 6.70 |
| A unique one, which one duplicate undoes | 6.29 | 6.54 | 6.83 |
| Of that, the search | 0.12 | 0.12 | 0.20 |

That is 0.94 to 1.04 times the plain build. A unique build that succeeds spent 0.2 s on its search. An index that is full of duplicates is still scanned twice.
