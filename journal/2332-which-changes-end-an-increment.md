# Which changes end an increment

Status: current.
Subject: Backups, restores and undo.

**The problem.** A moment between two runs gets the definitions of the earlier ([2202](2202-increments-and-imports-replay-a-feed.md)). Three tests showed what that did:

| Between the runs | What happened | The rule now |
|---|---|---|
| A foreign key or a unique index is dropped, and violated | The restore failed after the rows | Under older definitions the key becomes `NOT VALID`, and the index is left out, each with a note |
| So is a `UNIQUE` constraint, which is part of `CREATE TABLE` | The replay failed with 23505 | History's digest of checks covers it, so its drop ends the increment |
| A `TRUNCATE`, or a change to a view or a foreign key, precedes a `DROP` | The increment ended at the first record of any kind, long before the `DROP` | A record ends it only if the table's next definition differs in name, columns, checks, keys or sequences |

To end an increment at each dropped foreign key would give exact definitions. But the time from there to the next run could then not be restored at all, and rows matter more.

**A wrong guess.** We first let only truncations pass, and took it that a foreign key leaves no record. It does. To compare a record with its successor is simpler, and covers both.

**Open.** A real alteration, or a new table with rows, still hides what follows it until the next run. Only a replay of DDL would cure that.
By reading: a `setval` backwards keeps its counter and leaves no record, so an earlier moment gets the lower value.

**A restart ends an increment.** Counters come from the run after the moment, so a moment before `RESTART IDENTITY` got the restarted one. A new counter now counts as an alteration, and the old one is read as a dropped one is.
The price is a full backup, and the time from the restart to that run. The greater of the two runs' values would miss what was drawn between the first and the restart.

**A moment within a block's commit is refused.** The feed has a block's rows at their commit, and its truncation at the install. An increment now lists those periods from history, and the refusal names both ends.
To move the moment silently would add or lose other transactions, and the feed does not say which rows are the block's.
