# A row's lock had two holders at the end of a rewrite

Status: current.

**How it showed.** Clients locked a row with `FOR UPDATE`, counted the rows of another table, and inserted that count, while the first table was rewritten again and again. One count of 2,900 was inserted twice.

**The cause.** A commit waited for a table that was offline only if it had written it. One that had only locked a row could still be under way in the next version, in which another locked the row's copy, and read without that commit's writes.
The second then waited for the old lock ([900](900-a-row-lock-and-a-rewrite.md)), but it had read already.

**The fix.** Such a commit waits too, and then follows the rewrite.

**A second cause.** With that fixed, one count of 5,800 was still doubled. While the first holder waited to follow a rewrite, the second followed another, and so never asked for the first one's lock.
A transaction now gets 40001 if the table may have been rewritten again by the time that it has moved its locks.

**Tests.** `TestAlterTable/a_lock_at_a_rewrite's_end` and `TestAlterTable/a_lock_and_a_rewrite`.

**The cost.** It waits as long as writers do, and gets 40001 as they do if the rows have new keys.
