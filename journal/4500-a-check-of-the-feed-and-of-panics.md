# An independent check of transcripts, panics and advisory locks

Status: current.
Subject: The change feed (bug).

Someone who had written none of it tried to break [4100](4100-the-feed-sends-writes.md), [4101](4101-positions-and-ids-in-the-feed-rise.md), [4201](4201-advisory-locks-belong-to-a-database.md) and [4202](4202-contain-a-panic-by-where-it-arises.md) on real clusters, with PostgreSQL 15 as the oracle.

## Three faults, all fixed

**A block that changed a view panicked at `COMMIT`,** with or without a publication. So did one that changed any other existing object that is no table. The commit asked each changed object for its primary index, and only then whether it had a transcript.
The check's set-up script met this before its first case. The feed's tests changed only tables.

**A subscriber kept a row for good,** where deletions stand for a truncation: in a divided feed, or for a table that another refers to.

    CREATE TABLE t (id int, v int);   -- holds (1, 0)
    BEGIN; ALTER TABLE t ALTER v TYPE int USING v + 100; DELETE FROM t; COMMIT;

The feed sent the deletion of (1, 100). It left out that of (1, 0), since a write had had the row's hidden key. But the subscriber has not seen the rewrite, and looks for the whole old row.
The same happened if the primary key had got other columns, and a new key equalled another row's old one.

The rule is now that a write replaces an earlier version only if a subscriber would find that version by it.

| Option | Verdict |
|---|---|
| A write counts only within its own primary index | Every row that is written after a rewrite would be deleted twice. Without a key, one part's second deletion could take an equal row that another part has just inserted. |
| Send the write with the old row that the subscriber has | That differs from PostgreSQL's message, and the reader learns the row only at a later step. |
| Refuse such a block | It works for every consumer that gets a real truncation. |
| **Across a rewrite, compare the values that the subscriber looks for** | Chosen. It costs a reader the old rows of a transaction that also replaces the table. |

The generated test could not see this, since its copy found the rows of the keyless table by their ids. The copy now also keeps each row that a real subscriber would miss, until a deletion names it.
That test's default seed passes without the fix, so the guard is `TestDeletionsThatStandForATruncationNameTheSubscribersRows`.

**A panic in a build's catch-up ended all three nodes.** Its handler runs on a goroutine of `shard.UnlessSidelined`, outside the packages whose goroutines had been gone through, and every node takes part in a pass.
By the code, a panic that a pass's readers did contain was taken for a lost node, and tried again for ever. Both now fail the job.

## What held

| Attempt | Result |
|---|---|
| Random blocks with triggers that write an outbox or their own row, cascades, changed keys, upserts, `COPY`, exception blocks and some 40 kinds of DDL; whole, divided and partial publications | About 1,500 blocks, on the fixed code. No write was missing, but see the last two points below. |
| A rival for a key or a unique value that an open block has taken and given up, in six forms | The rival waits, so a subscriber meets no duplicate. |
| 388 transactions with an outbox, swaps and truncations, under four kills and random reconnects | A prompt and a late consumer had each event once. Ids rose by one, no row's LSN fell, and a PostgreSQL subscriber ended equal. A split was asked for, but was still waiting at the end. |
| Two slots of e213b35d, read during and after a rolling upgrade | The same changes in both. Transcripts begin with the last node, and ids begin again once, as the changelog says. |
| Advisory locks taken on the first upgraded node | They excluded their database's sessions at every node and stage. Other databases were free once the lock had been taken anew. |
| Undo after four blocks with transcripts; `restore --at` after the first two | Equal to the tables. The increment ends at a rewrite, as the manual says, so the other two were refused. |
| A panic at 35 pairs of a point and a statement | But for the catch-up: all or nothing, with no row lock, table lock or advisory lock left, and later DDL went through. |

## What is left

- **Splits can wait for the retention,** and so for up to a day behind a forgotten slot. 4100 blames any rewrite after a write. One did not cause it here, but two in one block do: the first one's index was loaded by the block, and is dropped without a definition. e213b35d does the same.
- A panic after a commit's point gives XX000 although the block has committed, and the session then reports a failed block. E1 does not list XX000, but 40003 would be the better answer.
- A write before `ALTER TYPE … RENAME VALUE` in its block arrives with the new label, as 4100 says.
- When a table gets another primary key, its rows change parts. Two parts that feed one copy can then delete each other's new rows. The random blocks showed that once in the final rows, and it follows from dividing by the key's hash.
- Two of the random cases ended with other tables than PostgreSQL's. Each has a `WITH` that deletes rows and inserts them under keys that others of them have, inside a handler for 23505. We took that for the order of the scan, which neither promises, and did not trace it further.

## The changed tests of `test/feed`

| Test | Verdict |
|---|---|
| `consumer_test.go` | It only gains hooks, which are off by default. |
| `TestEachKindOfChangeArrives` | Stricter: it expects the row that is inserted and deleted. |
| `TestAnAlterationRepeatsAndLosesNoRow` | As strict. Its old expectations, with the 55000, are in `TestARewriteWithoutATranscriptRepeatsAndLosesNoRow`. But a publication without `truncate` no longer gets all rows after a write and a rewrite. That is PostgreSQL's silence, and the changelog lacked it. |
| `TestAUniqueValueIsGivenUpBeforeItIsTaken` | As strict. Single statements now make the same circles, with the same expected messages. The old statements would be sent step by step, and make none. |
| `TestWritesArriveWhoseTransactionThenTakesTheirTableAway` | As strict: the same changes, in the order of the writes. `SET UNLOGGED` keeps its old order. |
| `TestWritesBetweenAnAlterAndATruncateArriveWithTheirColumns`, `TestAWriteArrivesWithAColumnThatItsBlockThenDrops`, `TestANameThatPassesOnLosesNoChange` | As strict: exact messages, with the name and the columns of the write's moment. |
| `TestAnOldRowWithoutAKeyHasTheColumnThatItsBlockDrops` | As strict. An old row after the drop now lacks the column, as in PostgreSQL, and no new row gets a NULL for it. |
| Four `TestKnownBug…` | Each is now a row of `TestAHiddenWriteArrives`, with exact messages. |
