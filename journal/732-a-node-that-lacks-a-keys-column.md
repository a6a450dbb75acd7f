# Have a node wait before it writes a reference that it cannot see

Status: current.

**How it showed.** A block added a column, a foreign key on it and on an old column, and values for it. A node that did not have the definition yet changed the old column of such a row. The key was valid, and had an orphan. An independent check had first shown this by changing the child's primary key, which deletions that follow moved rows have since made harmless.

**The cause.** A key on a new column is installed without a scan. A node that is one version behind keeps the column's value as it is, with no check and no reference mark. Only the parent was protected.

**The fix.** While a table is reserved by a change that adds a key, a commit waits for the next version if it writes a row with more columns than its node knows (`awaitColumns`). Updates of that table are not pushed down meanwhile.

**Test.** `aNodeThatLacksTheKeysColumn` in `TestForeignKeys`.

**The cost.** Writes of those rows wait until their node has the definition: milliseconds, or up to a lease period if a node fails just then.
