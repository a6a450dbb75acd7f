# A timeout covers all of a statement, and its commit

Status: current.

**A commit on hung disks** ignored `statement_timeout` and a cancel request, and gave 40003 after 60 s. An attempt in flight was never cancelled, so that its outcome would be known.
It is now cancelled three seconds after its statement, and the client gets 40003. The shards recover the attempt as they do when its gateway dies (`TestACommitOnHungDisksSeesItsTimeout`).
The cost is that a cancelled commit which needs longer, such as a very large one, now has an unknown outcome where it had a known one.

**The timeout started afresh** for the wait for memory, for planning and for execution, and did not cover the commit of a Sync at all. It is now applied once, where a call enters the session.
As in PostgreSQL, the calls before an Execute count toward it (`TestStatementTimeoutCoversAllOfAStatement`).

**`lock_timeout`** did not bound the wait for a table that is offline (`TestAWaitForAnOfflineTableSeesLockTimeout`). It still does not bound DDL's wait for another job.
That may be the tail of the session's own last statement, and 55P03 would then blame nobody.

**A statement outlived its client** if unread requests lay before the close. A client that has closed only its half looks the same, and waits for its answers.
The node now sends such a client a `ParameterStatus` that says nothing new, and a machine whose client has gone answers with a reset
(`TestAConnectionThatEndsRollsBack`, `TestAClientThatHasClosedItsHalfGetsItsAnswers`).

## The other waits

We ran 37 kinds of statement with a timeout of one second, on a node whose two peers were paused, and on one whose peers' disks hung. All were answered.
Reads, sequences, advisory locks and the system views took under two seconds, commits four, and DDL up to six, since it waits five to learn whether its job was recorded.
A commit of unknown outcome in a session with advisory locks took ten: it must keep them until its lease ends.
A `COPY` whose client is silent notices a cancel only at the next message.
