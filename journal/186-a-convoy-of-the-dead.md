# A convoy of the dead

A review of convoys ([178](178-convoys.md)) by somebody who did not write them.

## Symptom

Found by reading, then reproduced in process. A gateway had the forecasts of 32 members and vanished. The next request for the row waited 28.8 s.
A full convoy of 256 would have taken minutes. No answer was wrong.

## Cause

An ordinary waiter stands in line only while its call lasts, and the first few come back every 200 ms to look for a dead holder.
A member has a place and no call. So each dead one was given the lock in turn, and had to be found out by a real waiter.
That waiter counted the members as a long line ahead of it, and so looked rarely.

## Fix

A member that has been away for 800 ms is passed over when the lock moves on. If it comes back after all, it is refused or finds the row free, as after a change of leader.
And a waiter's patience counts only those ahead that are in a call of their own, not a convoy. Passing over happens at a release, so it needs no timer.

The same case now waits 0.6 s. Both figures are single runs.

The tests missed it because their members all came back or rolled back. In torture a convoy is short, and other writers keep finding its dead.

## What else was looked for

By reading, none of these gave a wrong answer:

| Worry | Why not |
|---|---|
| A commit by halves; recovery racing the casting vote | An inquiry that comes first logs a refusal, which the vote then meets. The gateway withdraws nothing. |
| The outcome is forgotten too soon | One-shard outcomes are kept by the same rule as others: until no shard has an older prepare. |
| Equal bytes with another history | Entries follow from the row's key and bytes alone. They are stamped with the casting vote's time, which is above every earlier write of the row. |
| The lease's end, a fence, a build's snapshot | The commit's time is chosen at the row's shard, which checks both. A pin waits for prepares below it. |
| A unique index that appears meanwhile | Entries are derived under the commit's own lease. A clash sends the statement to the general path. |
| `TRUNCATE` | The new table has another index ID, so the derivation fails. |
| Volatile expressions, and a `RETURNING` that can fail | The planner keeps them off this path, as it does for a rewrite. |
| A deadlock with the holder, through an index's shard | A member waits 400 ms at most, and then aborts. |

One cost is real: a casting vote in flight to a shard that loses its majority blocks that write's entries until it returns. GUARANTEES.md now lists it.

The same review read the crews and races of a build ([174](174-many-cores-for-one-shard.md), [175](175-a-slow-machine.md)) and the views of
[176](176-a-snapshot-that-kept-every-file.md), and found nothing. Neither change loosened a test.

Afterwards six seeds of `torture --crowd --duration 60s` passed on `7b6a02c`, the first three with `--light --rolling --moves` (18601 to 18606).
They had 206 faults, 715 index changes, 2,056 casting votes and 71 wrong forecasts. They say nothing of helpers, which they do not count.
`test/torture/seeds.sh` does not add `--crowd` by itself: pass it.
