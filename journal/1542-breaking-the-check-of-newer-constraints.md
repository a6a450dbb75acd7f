# Breaking the check of newer constraints

Status: current. An independent check of [journal 1540](1540-a-block-read-rows-that-a-newer-constraint-forbids.md) ran 57 scripts of two sessions on it and on `4942465`. It found three new bugs, and a part of the old one.

**An action broke an older constraint.** A newer foreign key's cascade ran before a query, which then read an orphan of the deleted row. `SET DEFAULT` showed a duplicate in the same way. The commit refused both.
What the actions write now gets the checks that end any statement (`TestTheActionOfANewerForeignKeyMeetsOtherConstraints`).

**`RETURNING` kept a block from putting its row right.** An update or delete by the key got 23505 if it returned anything. It is now not checked (`TestABlockPutsItsRowRightWithReturning`).

**A cursor reported a duplicate that never was.** The block gave its value up after `DECLARE`, another took it, and `FETCH` got 23505.
If a later statement has begun, a holder that is newer than the snapshot now gives 40001 (`TestAnOlderCursorReportsNoFalseDuplicateInANewerUniqueIndex`).

**Left open,** until [journal 1544](1544-a-write-returned-forbidden-rows.md). An upsert could return the duplicate, and an `UPDATE` of the child the orphan.
Where the key has an action, the commit runs it after that update, and succeeds. No fix was tried: to check every write would keep a block from putting its rows right.

**More of journal 1540's cost.** A block that removes its duplicate by another condition than the key now gets 23505, where `4942465` committed. So it would have, had the index come first.
A block that deletes a parent and inserts it again loses the children to a newer cascade only if it reads them in between. [Journal 1543](1543-a-query-ran-a-newer-cascade.md) fixes that, and replaces the first fix above.

**What held.** Each of the four safeguards of [journal 1541](1541-a-block-takes-its-lost-locks-again.md) was taken out, and its test failed. One case did not, because it restored no lock, and now has a row more.
In 23 kills and three splits, with savepoints, rivals took 146 row locks and 37 values from blocks. No block committed after a rival had had its row, and none read an impossible state.
