# One table is restored in a schema of its own

Status: current.
Subject: Backups, restores and undo.

To recover one table took an empty cluster, a whole restore, and a copy by hand. `restore --table` does it in the live cluster.

| Option | Verdict |
|---|---|
| Load it under its final name | The application would see, and write to, a half-loaded table, and the replay would then change those rows. |
| Load it under a temporary name beside the original | Each index, constraint and sequence would need another name in the backup's texts, and one that was missed would be the live table's. |
| Restore everything into a temporary node, and copy | It needs the disk and the time of the whole backup. |
| Load it under its own name in a new schema, and move it in one transaction | Chosen. Only a schema's name changes in the texts, the loading and the replay are those of any restore, and the server does the renaming. |

A statement of the backup's runs only if it has one of a few forms, and its subject is in the new schema. All others that name the table are printed.
Foreign keys and triggers are among those, since they would change what the live tables accept. So is a TTL, which would delete the rows that were wanted.
If a row or an index is refused, the table stays in that schema, where a whole restore would go on without it.

## What was nearly wrong

- A default names a sequence of `public` without its schema, while every other name has one. The first version left such a default alone, so the copy drew from the live table's sequence. The test now compares all the cluster's definitions before and after.
- A table without a key has a hidden index, whose name `SET SCHEMA` found taken by the original's. That statement now chooses another. A trial by hand showed it, in which each restore was killed five times and went on.
- The repair of an earlier release's arrays alters the table that an error names, in `public`. It is off here.
- A publication of all tables would send the rows of the new schema and of the marker, and a PostgreSQL subscriber stops at a table that it lacks. The restore refuses such a database.

The loading is not paced, but uses one connection for each node in place of three. Backups from before format 7 are refused, since their texts need corrections that were not tried here.
