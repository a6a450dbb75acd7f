# Whatever names an object or a statement carries its database

Status: current.
Subject: Views, sequences and catalogs.

**The problem.** Statistics, the advice and `pg_locks` are older than databases and schemas. Each took a name for one of `ledgerline.public` ([6701](6701-pasted-advice-dropped-a-namesake.md), [6702](6702-statistics-mixed-databases.md)).

**The rule.** A statement is counted by its user, its text and its *place*: its database's id, and a hash of the schemas of its tables. An advised statement leaves out of a name only what the cluster has one of.

| Option | Outcome |
|---|---|
| Put the tables into the `queryid`, as PostgreSQL does | The id is also shown for statements that have no plan. Not built. The views add the schemas up, and only the advice keeps them apart. |
| Key by `search_path` | The default has `$user`, and two paths often lead to the same tables. Not built. |
| Only `BEGIN` and `COMMIT` around `SET LOCAL` | Advice about the reader's own database has no `SET LOCAL`, and the console's is pasted into any session. So the name has three parts too. |

**Cost.** An execution compares its path with the last one. A text that runs in many schemas takes an entry for each, of a node's 5,000. Until every node has format 8, the counts are shown as before.

**The test** is `TestAdviceStatisticsAndLocksTellNamesakesApart`. It showed one more fault: the names of advised indexes avoided those that were advised for other schemas.
