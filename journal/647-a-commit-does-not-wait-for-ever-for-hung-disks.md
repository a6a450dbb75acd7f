# A leader stops waiting for a commit that its followers cannot log

Status: current.

**How it showed.** The disks of both followers hung. A write that the leader had accepted got no answer in 70 s, in spite of `statement_timeout` and a cancel request.

**The cause.** Heartbeats do not wait for disks, so the leader kept its place, and only a change of leader ended a proposer's wait.

**The fix.** After 15 s, and a second more for each 512 KB that the shard has yet to apply, the leader tells the waiting gateways that the outcome is unknown. The same holds for a reply that waits for a commit dependency.
The gateway goes on as after a lost reply: it asks for about 45 s, and then gives 40003.

Making the leader step down would have ended the wait too. But no other could be elected, and a leader is what tells clients that the disks are full.

**The test.** `TestAProposerDoesNotWaitForEverForHungDisks`.

**The cost.** A commit that is stalled for over a minute gets 40003, although it may still succeed. A shorter `statement_timeout` does not end that wait sooner.
