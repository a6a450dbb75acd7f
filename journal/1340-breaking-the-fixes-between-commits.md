# Breaking the fixes for writes between a block's commits

Status: current. [1350](1350-a-refill-brought-a-deleted-row-back.md) fixes the open case, except for rows that pass through the client.

An independent check attacked journals [1300](1300-writes-lost-between-a-blocks-commits.md) and 1301, and more briefly 1310 and 1320.

**A new bug: a panic on a view.** A block gave one of a view's column names to another column, and then ran a job. It got an internal error, with its earlier part committed.
The view had counted as a table that was read. Now only tables do (`TestABlockSwapsAViewsColumnsBeforeAJob`).

**A way around: a name from the block itself.** A block added or renamed a column and ran a job. It then copied that column, and swapped the two with a job between the renames. Another's write stayed under the original's new name.
The swap was looked for only in the definition from before the block. Now it is also looked for in those under which the block has read the table (`TestASwapOfANewlyNamedColumnLosesNoWrite`).
The cost is that of any swap: it fails beside a write to that table.

**Open: a deleted row comes back under another key.** The commit looks up the primary keys that it inserts. That finds nothing if the table has no key, if the key is generated, or if its encoding has changed
(see 1350 for the tests). It was so before 1300 too. To check for deletions after every insert would close it, but would fail a migration that only adds a row, beside any deletion or any write before its last job.
That was not tried. What is left to try is that check only after an `INSERT` whose rows come from a table.

**What held.** About 1,500 random blocks ran with no writer, some under the race detector. They had renames, swaps, rewrites, truncations, savepoints, sequences and materialized views. None failed that had passed before 1300.
Blocks that idled for five retention periods passed too, but for one: a read that is that old before the block's first DDL now gives 72000 at a swap with a job in it, as documented for a block that discards a table.
Views with other forms of `substring` kept their values and text. The restore of 1310, and the fix of 1320, were only read.

**The edit to `commitAfterTheNodesLease`** leaves its two earlier callers as strict as they were. They pass no faults, so their clusters get the same options as before, and no step, time or assertion has changed.
