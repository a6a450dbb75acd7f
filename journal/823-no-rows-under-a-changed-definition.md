# Show no row under a definition that its transaction has changed

Status: current.

**How it showed.** A block multiplied a column by 100 and renamed it to `cents`. For a moment, others read the new values under the old name. A changed default or label could be seen late in the same way.
And a block that made a user no superuser, and created a table with rows, showed that table one version before the change to the user.

**The cause.** The rows commit at the gate, and the definitions are installed afterwards. [712](712-a-revoke-takes-effect-with-its-rows.md) withheld the rows only for changes of access, and only in tables that existed already.

**The fix.** They are also withheld if the block renames a table, or changes an existing column, enum or sequence, and also in new tables. They are released one version after the install, when every node has that.

**Test.** `TestBlocksWithDDL/a_new_meaning` and `TestAlterTable/rows_wait_for_every_node`.

**The cost.** Statements on the tables that such a block has written wait during its `COMMIT`, which takes two more versions.

**Not chosen.** A block that only adds tables, columns or constraints withholds nothing, because that is the commonest migration, and its rows mean the same under both definitions.
So `SELECT *` and the catalogs can still lack those for a moment, and a new constraint can begin to refuse writes a moment late.
