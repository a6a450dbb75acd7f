# Hold proposals during a log sync, and do not space the syncs out

Status: current, but since [290](290-space-log-syncs-by-the-commit-latency.md) the syncs are spaced out.

## The problem

At 19,000 requests a second each of three nodes proposed 2,770 entries a second. For them it sent 7,380 Raft
frames and synced its log 2,150 times. A sync took 0.5 ms, so the log's writer was never idle.

## Options

Runs differed by more than the options did. So we switched between them every three seconds inside one run,
four times each. The figures are µs of CPU for a request of any kind, and the median latency of a write.

| | CPU | Mean | A write |
|---|---|---|---|
| Each proposal leaves at once | 321, 311, 285, 302 | 305 | 1.8-2.6 ms |
| **During a sync, proposals wait for its end** | 309, 283, 273, 292 | 289 | 1.7-2.3 ms |
| That, and syncs begin at least 1 ms apart | 306, 277, 286, 286 | 289 | 2.5-3.0 ms |

The end of a sync sends acknowledgements to the same peers, so the entries share those frames at no cost. The
leader's own write of them could not begin sooner. If a sync has taken 2 ms they leave at once, so that two
followers can still commit for a leader whose disk is slow. Those that were waiting already go with the next frame,
or the tick.

We expected most from the pause between syncs. In a first version it halved the syncs (1,050 a second) and cut the
frames to 2,070. Yet in the CPU we could not tell it from the row above. Our guess is that threads which have less
to do sleep more often, so each remaining event costs more. It would also slow a client that sends one write after
another, unless we could tell those apart. A later run, at 24,000 requests a second and with fewer threads, gave
means of 212 µs without it and 205 with, in turns that ranged from 190 to 233. We dropped it. On machines where a
frame costs more it may be worth another try.

Two smaller changes are in all three rows:

- Raft tells followers of each new commit index in an append without entries. Those travelled in other frames, but
  each was still stepped and acknowledged. The next append or heartbeat says the same, so they are dropped,
  except for the one that answers a heartbeat's reply, which Raft uses to detect lost entries.
- Appends to one follower that wait in the same outbox become one.

## Direct I/O

A C program wrote and synced 900 bytes at a time, 1,500 times, twice over. CPU in µs for each:

| | |
|---|---|
| Over old blocks, `pwrite` and `fdatasync`, as the log does | 57, 50 |
| `O_DIRECT` and `fdatasync` | 49, 44 |
| `O_DIRECT` and `O_DSYNC` | 47, 51 |
| To a file that grows | 77, 93 |

This disk has a write cache and no FUA, so the thread sleeps twice either way. A tenth of a sync is about 2 µs a
request, which does not pay for aligned blocks and a second way to write. Reusing files gains more than
[10](010-one-raft-log-per-node.md) could show.

Sending promptly to only one follower gained nothing when we tried it later ([115](115-batch-on-congested-connections.md)).
