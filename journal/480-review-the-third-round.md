# Keep the new schema features, with eleven fixes that an independent review found where they meet

Status: current.

Transactional DDL, `ALTER TABLE`, foreign keys, views, sequences, cursors, routing by range and splits were written side by side. An independent review, by someone who had written none of them, read the protocols of the commit, the rewrite, the keys and the split,
and tried its suspicions on three nodes beside PostgreSQL 15. It also judged every change to an existing test from `8bc4015` to `16e0531c`, and in `ec60658f`. Nothing was timed.

## What it found

Each is fixed. All but the last two have a directed test. The list is not complete: the review read how an action meets a rewrite and took it for safe, and another check then found two bugs there (`d74223cf`, `ec60658f`).

| What went wrong | Why | Found by |
|---|---|---|
| **An `UPDATE` changed no row, although its row was there.** A transfer lost one of its halves | A transaction that followed a rewrite dropped its rows' times of insertion. A `READ COMMITTED` statement that waited for such a row took it for a new one | Transfers beside `ALTER COLUMN TYPE`, within seconds |
| A cursor missed its transaction's own rows, or returned garbage for them | Following a rewrite converts the buffered rows in place. Such a cursor now gets 40001 | Reading |
| An orphan committed under a deferred `NOT VALID` key | Any later DDL of the transaction exempted the writes before it | Reading |
| A view gave other rows in another time zone | Its `timestamptz` literals were read again for each reader. They are now stored with their offset | Reading |
| `ADD COLUMN ... timestamp DEFAULT clock_timestamp()` stored times in UTC, whatever the session's zone | The job evaluated volatile defaults without the statement's time zone | Reading |
| A backup could have a migration's rows without its tables | The rows committed before every node knew of the reservation, and the backup did not look for one. The commit now waits for a failed node's lease before its rows commit, and not only afterwards | Reading |
| A backup of an upgraded cluster could not be restored | An `integer` identity column of version 2 was printed with the limits of a `bigint` | An upgrade from `5df3f06` |
| A view broke, and then stopped a restore | It did not keep a column that only an `EXISTS` names, or the primary key that it groups by. `ALTER TABLE` now binds the table's views again | Reading |
| A restore stopped before the users and their privileges | A materialized view's query failed on rows that were written after its last refresh | Reading |
| A restore set one sequence twice, and another not at all | The tables `a_b (c serial)` and `a (b_c serial)` of version 2 derive the same name | The upgrade |
| `REINDEX TABLE` got 0A000 during a rewrite, in place of 55006 | It listed the hidden indexes | The load |

An index that was made on a table emptied since a `REPEATABLE READ` snapshot hid that snapshot's rows. That was found too, but had just been fixed in `9d3975d7`.

`torture --migrations` cannot see the first bug, because each of its writers has keys of its own. It should have writers that wait for each other.

## What held

- **A load on three nodes,** with transfers in nine shapes of statement at three isolation levels, write skew, upserts and cascades, on tables with and without routing by range. Beside it ran rewrites, new keys, volatile defaults, `REINDEX`, migrations, `REFRESH` and splits.
  It checked sums, row counts, orphans, ordered scans and `check_index`. After the first fix it found nothing wrong in runs of 70 and 60 s, nor in runs of 220, 240 and 210 s in which nodes were killed and paused, the last at `16e0531c`. The output of one further run was lost unread. Updates in key order got 40P01 14 times in the runs with faults. We suppose that lost or moved locks were taken again out of order, but did not trace it.
  The load was a throwaway script, and is not in the repository.
- About thirty attempts by an ordinary user to get past a view, a materialized view, a sequence, a cursor or `search_path` were refused.
- Ten pairs of transactions, of which one removed what the other came to depend on, ended with 40001.
- With one node of three on version 2, the new statements, types and functions were refused.

It did not try failures of disks or partitions, and read the split's driver and the advisory queue only in part.

## Changes to existing tests

| Commit | Change | Verdict |
|---|---|---|
| `eefdd2a8` | Every fourth simulation seed has foreign keys | **Not as strict.** It changed the traffic of 8 of the 15 seeds in `seeds.txt`. Restored by `53a7b330` |
| `a54c765a` | A quarter of the table model's cases route by range | **Not as strict,** though no fault test: the hashed tables lost those cases. Restored by `b8d54d7a` |
| `c5db6622`, `2a3865e3`, `4ee9075f`, `a76b1ce9` | Other seeds have routing by range, migrations or splits | As strict. No seed of `seeds.txt` is among them, the new choices are drawn last, and no bound or check is eased. The checker gained a rule, and no excuse |
| `d3e94009` | A third of the torture seeds from 40001 on have foreign keys | As strict. It only adds clients |
| `28cece4d` | A `TRUNCATE` of several tables is all or nothing | Stricter. It allowed half a change with 40003, and now checks both orders |
| `e7c37ea6` | The worker's scheduling policy | Stricter. Two skips are now failures |
| `eaf97635` | The columns of `pg_authid` after a restore | As strict: they are the four that it had |
| `c8bd61a0` | `TestNoFunctionAllocatesFarMoreThanItReserves` skips some functions under `-race` | As strict. None of them existed at `8bc4015`, and all are checked without `-race` |
| `e4a6b24a`, and the script `rollback` | `CREATE INDEX` stands in for `CREATE TABLE`, which no longer commits early | As strict. The errors and their texts are still checked |
| `989414d9` | `TestAnIndexNeverDoublesTheWork` | Stricter: no first run is excused. It now runs `ANALYZE` first, so it does not cover planning without a sample |
| `68c9bde4` | Nodes that share cores get fewer processors | No test is eased. On two cores nothing changes |
| `ec60658f` | An action on a rewritten child is `SET NULL`, not `CASCADE` | Stricter. It keeps the first case, and adds one |
| `a78890b1` | `TestCounters` accepts any later value after a failed `setval` | Acceptable. The line was a minute old, and block sizes depend on time |

The golden encodings of version 2 changed only for `shard.SampleRequest`, whose method belongs to version 3, and for two messages between a node and its own worker process. The other changes to tests are additions, or follow a changed signature or message.
