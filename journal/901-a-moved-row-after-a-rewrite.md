# An update skipped a row that had followed a rewrite and then moved

Status: current.

**How it showed.** A transaction changed a row's primary key, and the table was rewritten. An `UPDATE` that waited for the row then skipped it without an error, as before [524](524-follow-a-row-to-its-new-key.md).

**The cause.** A row is known by its key and its time of insertion. A copy has no such time, so its version's counts, but the transaction's converted rows kept the old one. The waiter looked for a move mark under another name.

**The fix.** Converted rows take the time of their copies.

**Test.** `TestAlterTable/a_wait_for_a_moved_row`.

**The cost.** None.
