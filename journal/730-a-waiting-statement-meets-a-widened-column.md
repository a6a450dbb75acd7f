# Fail a statement that meets a value which its definition does not allow

Status: current.

**How it showed.** `SELECT ... FOR UPDATE` waited for a row while its column went from `integer` to `bigint`. The holder stored 5,000,000,000, and the waiter got 705,032,704 in binary format. An `UPDATE` could also copy the value into an `integer` column, or meet a NULL in a column that it took for `NOT NULL`.

**The cause.** A statement holds no lease, so it outlives the checks that keep rows within the old definition. Under `READ COMMITTED` it goes on with the newest version of a row that it has locked.

**The fix.** A row that is newer than the snapshot must fit the statement's own definition (`checkFits`), in a locking read, in `ON CONFLICT` and in an update with early lock release. If not, the statement gets 40001. Looking at the values, and not at the table's revision, fails no statement needlessly, and does not depend on how far the node's catalog has come.

**Test.** `TestAlterTable/a_wait_for_a_widened_row`.

**The cost.** Such a row is decoded once more. That was not measured.
