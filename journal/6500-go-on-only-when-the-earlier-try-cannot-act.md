# Go on only when the earlier try can no longer act

Status: current.
Subject: Backups, restores and undo.

A restore sent a statement again, or passed it, as soon as its connection had failed. The statement could still lie in the socket of a paused node. It counted on each statement being harmless twice, but that holds only until a later step, or the application, has changed what the statement touches.

**The rule: a restore goes on only when the session that had an unanswered statement has ended.** An advisory lock proves that end, since a session that has lost its locks can neither commit, nor set a sequence, nor record a job. `tools/backup/fence.go` has the protocol.

What we weighed:

- *A marker in each statement's transaction.* It covers rows, but not `setval` or an index build, and a `COPY` in a block takes row locks and is much slower.
- *One shared lock, taken alone at the start,* as `import` does. That does not fence the same run's retry.
- *The same, taken again after each failure.* All streams must then drop their connections, also in the middle of an index build. A lock for each session needs the end of just that one.
- *Only waiting.* A node that is sound, but cut off from the client, keeps the session for as long as TCP does. So the restore also terminates it. A new run terminates only sessions that have been idle for 5 s, so that it waits for a run that lives.

Locks alone left a hole: a run that has lost all its connections holds nothing, and can come back after a second run has finished. So the marker has the number of the run, and each new session checks it. A job outlives its session, so the restore waits for its jobs too. Two restores at once now run one after the other, and no longer report each other's rows as false counts.

The same rule, without a lock: in a bucket each upload has its own name ([6502](6502-overlapping-runs-spoiled-a-chain-in-a-bucket.md)), and a removed node cannot load a later catalog ([6503](6503-a-removed-old-node-wrote-under-the-new-format.md)).

The cost: two writes to etcd for each connection. After a node has paused or died, the restore waits for that node's lease, 10 s by default, where it waited 5 s or not at all.

Test: `TestNoRequestOfARestoreActsAfterItsEnd` has a proxy hold back the first sending of every request, and deliver each after the restore's end. Also `TestNoRequestOfAnInterruptedRestoreActsAfterTheNextRun` and `TestARunThatWasOvertakenWritesNothingMore`.
