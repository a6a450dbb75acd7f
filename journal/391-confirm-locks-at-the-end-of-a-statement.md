# Under READ COMMITTED, a statement that has met a newer row confirms its locks

Status: current.

## The problem

A locking statement goes on with rows that are newer than its snapshot. In PostgreSQL it still cannot show half of another transaction, because that one would have waited for the rows that the statement had locked already.
Our locks are lost when a leader fails. `TestAStatementThatLostALockDoesNotShowHalfOfAChange` got one row from before a commit and one from after it. A transaction block would have failed at `COMMIT`, but only after its client had seen the rows.

## Options

These were weighed by argument.

| Option | |
|---|---|
| Replicate the locks | Every lock would cost a round of Raft. |
| Check the earlier locks whenever a newer row turns up | A long scan of a busy table would take quadratic time. |
| Ask each leader whether the locks were held throughout | It needs a new message, and fails statements whose lost locks nobody has used. |
| **Lock everything again at the statement's end** | Chosen. The reply already says when each key last changed. |

Only a statement that has asked for several locks, and has met a change from after its snapshot, pays for this. An autocommit write does not, since its commit checks the same before any row is sent.

Our first version also confirmed the entries that an upsert found in a unique index, and the scripts that we share with PostgreSQL failed. The holder of a row's lock may rightly delete such an entry without locking it.
