# Skip a dead gateway's speculative updates when the lock moves on

Status: replaced by [270](270-release-row-locks-at-the-prepare.md).

This is a review of speculative updates ([178](178-speculative-updates.md)) by somebody who did not write them.

## Symptom

Found by reading, then reproduced in process. A gateway had the predicted rows of 32 speculative updates and vanished. The next request for the row
waited 28.8 s. A full batch of 256 would have taken minutes. No answer was wrong.

## Cause

An ordinary waiter is in the lock queue only while its call lasts, and the first few return every 200 ms to check for a dead holder. A speculative
update keeps its place in the queue with no call under way. So each dead one was given the lock in turn, and an ordinary waiter had to discover that it
was dead. That waiter counted the speculative updates as a long queue ahead of it, and so checked rarely.

## Fix

A speculative update whose gateway has not called for 800 ms is passed over when the lock moves on. If it comes back after all, it is refused or finds
the row free, as after a change of leader. And a waiter's timeout grows only with the waiters ahead of it that have a call under way, not with
speculative updates. Passing over happens at a release, so it needs no timer.

The same case now waits 0.6 s. Both figures are single runs.

The tests missed it because their speculative updates all came back or rolled back. In torture a batch is short, and other writers keep finding its
dead updates.

## What else was looked for

By reading, none of these gave a wrong answer:

| Worry | Why not |
|---|---|
| A partial commit; recovery racing the last-agent commit | A recovery query that comes first logs a refusal, which the last-agent commit then finds. The gateway withdraws nothing. |
| The outcome is forgotten too soon | One-shard outcomes are kept by the same rule as others: until no shard has an older prepare. |
| Equal bytes with another history | Entries follow from the row's key and bytes alone. They are stamped with the last-agent commit's time, which is above every earlier write of the row. |
| The lease's end, a fence, a build's snapshot | The commit's time is chosen at the row's shard, which checks both. A pin waits for prepares below it. |
| A unique index that appears meanwhile | Entries are derived under the commit's own lease. A duplicate sends the statement to the general path. |
| `TRUNCATE` | The new table has another index ID, so the derivation fails. |
| Volatile expressions, and a `RETURNING` that can fail | The planner keeps them off this path, as it does for a pushed-down update. |
| A deadlock with the holder, through an index's shard | A speculative update waits 400 ms at most, and then aborts. |

One cost is real: a last-agent commit in flight to a shard that loses its majority blocks that write's entries until it returns. GUARANTEES.md now lists it.

The same review read a build's worker pools and raced tasks ([174](174-helpers-within-a-build-task.md), [175](175-race-a-slow-machines-tasks.md)) and the views of
[176](176-send-snapshots-without-keeping-files.md), and found nothing. Neither change loosened a test.

Afterwards six seeds of `torture --hot-row --duration 60s` passed on `7b6a02c`, the first three with `--light --rolling --moves` (18601 to 18606).
They had 206 faults, 715 index changes, 2,056 last-agent commits and 71 wrong predicted rows. They say nothing of helpers, which they do not count.
`test/torture/seeds.sh` does not add `--hot-row` by itself: pass it.
