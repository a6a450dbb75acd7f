# A dead node's advisory lock outlasted its lease

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check killed a holder's node while the heir's node had 600 waiters for other locks. The lock was free after more than 35 s, with a lease of 10.
The one goroutine that notices a dead holder made two calls for each queue in turn. It now reads each lease once, and all the blockers 128 to a call ([6001](6001-bound-the-calls-of-an-advisory-lock.md)). The same case takes 10 s.

The test is `TestAnInspectionReadsAllQueuesTogether`.
