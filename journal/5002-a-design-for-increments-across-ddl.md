# A design for increments across DDL

Status: current.
Subject: Backups, restores and undo.

This is not built. A new or changed table ends an increment, and no moment from there to the next full backup can be restored.

The feed already describes a relation anew when its columns change, and an increment already has the definitions of each period. What is missing is the step between two periods: definitions say what a table is, and not how its rows got there.

| Change | What a replay needs | Known today? |
|---|---|---|
| A new table | To make it at its period. Its first rows may have come by a spill or `CREATE TABLE AS`, so the feed must be shown to have them all | The definition |
| A dropped table, a renamed table or column | To follow ids and slots in place of names | Ids, but no slots |
| `ADD COLUMN`, with no default or a stable one | The value that the old rows got. It is not the default of the period, which the same block may have replaced | No |
| `DROP COLUMN` | The slot | No |
| A new type, a volatile default, a new primary key | Every row again. To run the conversion a second time could give other values | No |

| Option | Verdict |
|---|---|
| Record the statements, and run them again | Their meaning depends on the session and the time, and a volatile default gives other rows. |
| Compare the definitions of two periods | It cannot tell a rename from a drop and an addition, or find the value of the old rows. That would be wrong in silence. |
| Copy only the changed tables at the next run | It saves most of the full backup, but leaves the hole. |
| Keep each table as a series of copies: at each change of shape, one of that table at the first timestamp of the new shape | Preferred. A restore takes each table's last copy before the moment, and replays only the later changes. It needs no rule for each kind of DDL. |

The slot keeps the history, so the run can read such a copy afterwards. The obstacle is that a `COPY` at an old snapshot has today's columns; `copy_as_of` has the reader that it needs.
The feed must also go on through a rewrite, and say where the new shape begins, although a change is dated before it is published. The cost is one copy of a table for each migration, which the cheap cases of the first table could later avoid.
`TestEachMomentOfARandomHistoryIsRestored` would be the check, with these changes among its steps.
