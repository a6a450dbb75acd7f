# A key that a transaction took and gave up again left an orphan, or lost another's children

Status: current.

**How it showed.** A transaction inserted a child and then changed its key. The table was rewritten, and another inserted a child under the first key. The first transaction deleted that child's parent, and committed: an orphan.
And a transaction that had given a parent a key, which another then took too, deleted its own row and with it the other's children.

**The cause.** The lock on a free key is lost with a rewrite or a leader. [520](520-a-commit-confirms-its-row-locks.md) does not confirm it, because the commit finds out whether the key is still free. But it does not if the transaction has given the key up.
Its buffered deletion then hid the other's child from the search, and its action took the other's children for its own.

**The fix.** A commit that removes a parent's key expects such keys of the child to be absent. An action for a key that the transaction itself had assigned looks up who has that key. Either gives 40001.

**Test.** `TestAlterTable/a_key_that_was_free`.

**The cost.** One check in such a commit for each child that was inserted and deleted, and one more round trip after such an action.
