# A restore has the definitions and the counters of its moment

Status: current.
Subject: Backups, restores and undo.

`restore --at` took its rows from the moment, its indexes, views and users from the run before, and its counters from the run after. Independent checks showed what follows from that.
A role that had been dropped came back with its password, and so did a revoked grant. A unique index that had been finished was missing. A sequence that wrapped after the moment repeated the values of the restored rows.
Five entries had each mended one way for a counter to go back ([2468](2468-a-setval-backwards-is-recorded.md), [3342](3342-an-increment-ended-within-a-commit.md), [3354](3354-a-restore-to-a-moment-skipped-a-counter.md), [3581](3581-a-restore-repeated-a-dropped-sequence.md), [3660](3660-a-moment-had-the-counter-of-a-later-turn.md)).

**The rule: what is in no change feed is restored from its first record after the moment, never from one before it.** Each write that changes such a thing first records what it was.

## Definitions and users

| Option | Why not |
|---|---|
| Take them from the run after the moment. | It is three lines, and was our plan. But people restore to the moment before a mistake, and would get the mistake: the dropped view, the bad trigger, the `GRANT ALL`. An index that lived between two runs is in neither. A grant that was revoked and given again returns. |
| Date each index by its `ReadableAt`. | That serves one kind of object, and knows nothing of a dropped one. |
| End the increment at every change. | Each `GRANT` would cost a full backup, and leave the time until that run uncovered. |
| Put the catalog's raw records in the backup. | One listing at the restore would do. But a backup would then depend on the catalog's format, and it is statements so that it does not. |
| **Record each former object and role, and list each period.** | Chosen. |

The publisher stores a `catalog.Former` for each object and role that a version changes in a way that a backup would show. An increment asks for the times of those changes, has the cluster list the definitions between each two, and stores each list as runs of its neighbour's.
A restore runs one list. So it has no cases by kind, and a table, type or function that was made before the moment is there too.

- The records are apart from those of package `history`, which describe only how to read rows. The change feed scans those at every step, and must not pay for roles.
- A role's record has only the grants that change. With default privileges each new table changes a role, and whole records would take space in the square of the number of tables.
- A large transaction is installed over several versions. Its records all count from the last, since a half of it may not even be printable.
- Listing costs the number of periods times the size of the catalog. An increment lists at most 256 periods and a million definitions. It keeps the longest periods, and a restore refuses the others with the moments around them. A burst of migrations makes the short ones.
- The cost to DDL is one more write to etcd and one commit wait for each version with such a change. An index build has one.

An increment of format 1 has no periods, so it gets the plan's rule: the run after the moment. A cluster's records are complete only once every node is upgraded, so until then each run is full.

## Counters

A counter that has only gone forward may come from any later time. So `setval` stores the old position in its own transaction of etcd. The publisher does so for a version that sets, redefines, restarts or drops a sequence, which closes the gap between an `ALTER` and its commit.
Each record's time has passed before its counter is read or written, so no value of the new position commits before it.

**We first meant to record a cycling sequence when it wraps.** That record always says that the sequence is at its limit, so the restored one would wrap at once and repeat everything. To record at most once a second fails too, for a sequence that wraps within that second.
So each reservation of a cycling sequence is recorded. A block is at most a 64th of what is left, so the end of a lap takes about 64 × ln(65,536), or some 700 reservations. A bucket of 1,024 that refills at 2 a second covers that, and bounds the records of a sequence that spins.

Two writers can take their times in one order and reach etcd in the other. A position therefore has its key's revision, and the lowest after the moment wins.
A full backup read its counters after its snapshot, and had the same race with a `setval`. It now follows the same rule.

## Found on the way

An edit had room for one `setval`, and the publisher puts several jobs in one version. Of two that met there, the first was acknowledged and lost. `TestOneVersionCarriesSeveralSetvals` has that.

The `restore` of `32c6bd69` read only the first manifest of a chain, and reported success. Every manifest now has format 2, since a plain backup can become a chain later. The first one of an older chain is rewritten when the chain grows.

Tests: `TestEachMomentOfARandomHistoryIsRestored` (`-moment-seed`), `TestAChainOfFormatOneIsRestoredAndExtended`.
