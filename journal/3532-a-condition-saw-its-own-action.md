# A trigger's condition saw its foreign key's action

Status: superseded by [4200](4200-work-in-the-order-of-postgresql.md).
Subject: Functions and triggers (bug).

**Found by** a reading of the code for [3328](3328-a-triggers-condition-saw-its-own-statement.md). Under a cascade, a `STABLE` function in `WHEN` counted fewer children for each row.

**The cause.** It took a fresh view, since that of the statement lacks the parent's change.

**The fix.** The view is still fresh, but hides the transaction's writes from where the action for that parent began. With one parent we got PostgreSQL 15's answers at all three levels, for deletes and updates, with and without an index.

**Rejected.** The view of the search for children reads the present even at `REPEATABLE READ`, and would hide the actions for earlier parents, which PostgreSQL shows.

**Left open.** One search serves all parents, so their children come mixed, and the condition sees only a part of another parent's action. That of an `AFTER` trigger for the statement is judged once, and sees none. A search for each parent would move children twice where key 1 becomes 2 and 2 becomes 3.

**The tests** are `TestATriggersConditionSeesTheParentsChangeButNotItsAction` and `TestKnownBugATriggersConditionSeesAPartOfAnotherParentsAction`.
