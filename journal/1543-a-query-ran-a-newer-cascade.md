# A query ran a newer cascade

Status: current. It corrects [journal 1540](1540-a-block-read-rows-that-a-newer-constraint-forbids.md).

**How it showed.** A block deleted a parent, and another session added a foreign key with `ON DELETE CASCADE`. The block read the children, inserted the parent again, and committed. The children were gone. Without the query they stayed.

**Why that is a loss.** The deletion had ended before the `ALTER TABLE` began. PostgreSQL has only one order for that: the `ALTER` waits for the block, and the children stay.

**The cause.** The check before the query ran the key's action, as a commit does. But only a commit knows that the parent will not come back. `SET CONSTRAINTS` did the same for a newer deferred key.

**The fix.** Both fail with 40001 if an action has written anything, and those writes go with the statement. So the checks of them that [journal 1542](1542-breaking-the-check-of-newer-constraints.md) added are deleted.
After a rollback to a savepoint the block can put the parent back, delete the children, or commit, which runs the action as before.

**The tests.** `TestANewerActionSparesTheChildrenOfAParentThatIsPutBack`. Two tests that expected the query to run the action now demand 40001, and one of them demands its old errors of the commit.

**The cost.** A block that reads such children gets 40001, even if it would not have put the parent back. Another try sees the key from its start.
