# A commit under an old name followed a read under the new

Status: current.
Subject: Migrations and DDL in blocks (bug).

[2700](2700-a-commit-after-a-rename.md) left that a node which is behind can commit under a table's old name until the rename returns. A reading of the code showed that this can lose a write. The renaming client is safe. But another finds the new name at once, and its copy lacks the row that a later `DROP` destroys.

A rename was installed in one version, unless another table took the name. Now every rename or move of a table takes it offline for a version first, and the rename of a schema does so for all its tables. The new name exists only once no lease on the old one is left. A column's rename needs none of that, since a late write reaches the same column.

The cost is two more versions, and a wait of milliseconds for statements that reach the table through a view or a foreign key.

Test: `TestNoCommitUnderAnOldNameFollowsAReadUnderTheNew`.
