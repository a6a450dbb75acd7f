# A leader stores its records at checkpoints, followers apply lazily, and intents are found by extent

Status: current.
Subject: The CPU cost of a request.

## The problem

Applying was 18% of the CPU of a write, and half of that was insertion into the memtable. A leader applied 16 entries at a time, and a follower 32. Beside its versions each batch stored the applied index,
a bundle of outcomes, a record for each partner shard, and each prepare that was still open, which the next batch deleted. The floor is the versions alone: about 1.2 µs each here.

## What was done

`BenchmarkApply` gives µs for an entry at one replica, three runs on a busy machine.

| Entries in a batch | Between checkpoints | µs | |
|--:|--:|---|---|
| 16 | 16 | 6.0-6.3 | a leader before |
| 16 | 256 | 4.0-4.2 | **a leader now** |
| 64 | 256 | 3.9-4.2 | not taken: more reads would wait for intents |
| 32 | 32 | 5.0-5.2 | a follower before |
| 256 | 256 | 3.9-4.2 | **a follower now** |

**Checkpoints.** Reads wait for a leader's versions, so its batches must stay small. But only a restart or a snapshot needs the records. They are stored with any entry that is not a client's, such as each lease renewal,
and after 400 ms at most. The log is truncated only behind a checkpoint. Questions about an attempt look in memory first.
In a cluster at 300 entries a second and shard, where a checkpoint follows every second batch, we could measure no gain (-4 ±4% without them).
The alternative was to apply as lazily as a follower, and store every commit ahead of the log. That changes when an intent counts as prepared, which much else rests on.

**Followers** collect up to 256 entries, or 500 ms of them, and apply after one tick in which nothing came. So they have caught up before they suspect a silent leader.
Membership changes and SST sets apply at once, and so does everything while a build waits for its pin. Larger batches would be milliseconds of work, which requests queue behind.

**Sorting** gave less than we expected: 11.7 against 12.4 for applying, in parts of a hundred of the other CPU, which is within the noise of about 2. Pebble searches from the top of its skiplist unless a key falls into
the same gap as the last, so order only warms the cache, and makes rising keys cheap. Lazy followers gave 11.7 against 18.4.
Versions are committed in pieces of 8 KB, because Pebble publishes batches in order, and a leader's would wait for a follower's.

**Intents.** Every write and scan touched every intent of its shard. A prototype counted keys by the hash of their first three bytes, and served only plain attempts and scans of one prefix.
An *extent* is a range of the first eight bytes as an integer, and covers unique values, reads and any range with one rule. Searches fell from 1.4-1.6 to 0.4-0.6 in those units.
Keys that share eight bytes are compared as before.

The first version gave a wrong answer, which an independent check found. A SERIALIZABLE commit that has read a dropped index widens its reads after it is latched, and its extents stayed as they were.
A writer could then pass it, and both sides of a write skew committed. Our property test never changed an intent, and the simulation and torture did not notice.
The extents now widen too, and with `-tags invariants` every latch compares their answer with the full search.

**Smaller things,** from profiles: outcomes and shared commits are no longer sorted for each entry (they were 1.3 and 1.2% of a write), and unrolled varints cut decoding from 20 to 17% of the benchmark's samples.

## What is left

Of an entry's 4 µs, the memtable and decoding are a third each. An entry carries seven timestamps of nine bytes, which could be differences from one. A leader could apply the command that it encoded, without decoding it.
