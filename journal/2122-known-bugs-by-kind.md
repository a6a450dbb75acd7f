# Known bugs that needed no new protocol after all

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness (bug).

**A step of every wall clock.** [1471](1471-what-the-wall-clock-can-still-end.md) looked for a shorter cold start. None is needed. A step counted as a suspension because safety once rested on noticing those,
and the time quorum has since made even an unnoticed freeze safe. So a step is a hint only until a cluster has that quorum.

**A start with a fast wall clock.** To ignore the wall clock would make cluster time lag by every outage. It still follows, but the timekeeper lists the skip in etcd, in the write that first allows the later times.
Neither a retained snapshot nor `--retention` counts skipped time. After a real outage, old versions are therefore kept for one more retention of running time.

**A loss was announced again.** etcd has, for each shard, the time of the last announcement. A comparison that finds a loss asks again without the commits from before it. One time for the whole cluster would hide a later loss of another shard.
A comparison also no longer ends at its first loss, or the next start would find the rest. A second loss of one shard within half a minute, of nothing but commits from before the first announcement, is not announced.
If an index was rebuilt meanwhile, its receipt stops that shard.

**A holder waited for its waiters' memory.** [1418](1418-a-locks-holder-could-not-read-its-row.md) says that the holder's read looks just like a waiter's. It does not: the gateway knows whom its waiters wait for.
A scan that waits for memory looks every 100 ms whether it is awaited, and then uses the 8 MB that locked rows may. In a chain of waits, a waiter that is itself awaited can take those.
The whole fix is still that waiters drop their rows, which takes a way to rewind each of five sources, also across a split. We read those, and did not build it.

**A prepared enum literal.** A statement keeps the versions of the enums by which it was first bound, as it keeps its time zone. It leaves the shared plan only once one of them has had a rename.

**An older index with a cast.** The planner drops the cast from the stored expression, by the binder's rule.

**A star over a system catalog.** The printer asks the builder for the columns. Names that repeat still give a draft.

**A view that names nothing.** It is refused, but a restore must go on: its views may name later ones, or in an earlier release nothing. PostgreSQL has a setting for such forward references, `check_function_bodies`, which dumps turn off, and so does our restore now.
Names that begin with `pg_` are not checked, since only the system catalogs know them all.

**A parent whose nodes were removed.** A revived parent drops its removed voters, if the rest are no majority. It must have applied its log, and no peer may have a better one, or those peers could elect a second leader.
Our first try did that at the end of the recovery, and changed nothing: a parent that has only just been split has recovered long before it is revived.

**Upserts in different orders.** Eighty clients of one node each upserted the same 600 rows, on four cores of a busy machine.

| | Runs | Retries |
|---|---|---|
| Before | Two of two failed with 40P01, in about 100 s together | |
| Those that have lost a deadlock take turns | 6.4, 7.0, 8.0 s | 100 to 105 |
| Also, for a second after a deadlock, first attempts look for theirs after 5 ms | 1.9, 2.1, 3.7 s | 81 to 90 |

A turn ends after 250 ms, since no search for deadlocks sees the wait for it, and its holder may be waiting for an unrelated block.

## What stays

The others each need a trade that an earlier entry has weighed, and we found no better one: [1031](1031-bound-the-wait-of-the-last-round.md), [1033](1033-what-a-schema-change-waits-for.md),
[1073](1073-remove-a-dead-voter-at-once.md), [1392](1392-why-a-lost-lock-without-a-rival-still-fails.md) and [942](942-row-locks-through-a-split.md).
