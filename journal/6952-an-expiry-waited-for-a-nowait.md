# An expiry waited for a lock that its trigger would not wait for

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it. A trigger caught the failure of `FOR UPDATE NOWAIT`, and its table's expiry deleted nothing while a client held that lock.
[6122](6122-a-handler-took-the-end-of-a-turn.md) kept every 55P03 from handlers, since the lock might be that of another task of the job.

A handler now gets the refusal of a `NOWAIT`, which makes the batches take turns. A batch that was not alone is undone, so only a client's lock can have an effect.
A routine that locks rows makes them take turns too, as `SKIP LOCKED` would otherwise pass over another task's rows. Such a job runs one batch at a time. A job from before format 8 cannot take turns, and still waits.

`TestAHandlerGetsNOWAITOnlyFromAClientsLock` is the test.
