# Add a trigger, and then wait for the earlier writers

Status: superseded by [2270](2270-a-commit-that-missed-a-trigger-fails.md).
Subject: Functions and triggers.

## The problem

A migration adds a trigger that copies changes, and then copies the old rows. It is right only if no write that missed the trigger can commit after `CREATE TRIGGER` has returned.
A schema lease is not enough. A commit derives its index entries again under a newer schema, but it cannot fire a trigger for a statement that ended long ago.

At the roofline no writer waits or fails, and the statement takes one schema version and the rest of the longest open writer.

## Options

| Option | Result |
|---|---|
| PostgreSQL's lock, `SHARE ROW EXCLUSIVE` | Every new writer queues behind the oldest open one. |
| Fail the commits that have missed a trigger | Nobody waits, but each open writer gets 40001, which `READ COMMITTED` applications do not retry. |
| **Publish the trigger, then wait for the holders of older `ROW EXCLUSIVE` locks** | No writer waits or fails. |

The wait asks each node for its locks, and takes none on the table. A statement looks for a newer trigger *after* it has its lock, and starts again if there is one. So either it fires the trigger, or the wait sees its lock.

The price is that the wait comes after the commit. A timeout or a lost gateway leaves the trigger in place without the guarantee, and a timeout therefore gives a warning.
A transaction that has both DDL and work on rows locks its tables anyway.

`TestATriggerIsAddedOnlineAndMissesNoLaterCommit` holds a writer open across the statement. Another test kills two nodes in turn under six writers, and finds one row of the trigger's for each row of theirs.

## Next

Neither the torture test nor the simulation has triggers yet. A workload whose trigger keeps a copy of its table would fit their checkers.
