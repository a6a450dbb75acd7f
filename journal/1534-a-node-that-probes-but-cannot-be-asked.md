# A node that probed, but could not be asked, stopped all statements

Status: current.

**How it showed.** Of five nodes, one was killed, and a firewall dropped what was sent to the port of another. Every statement on every shard then got 57P03, for as long as that lasted.
`4942465` went on serving the shards that had a majority.

**The cause.** Two holders of a shard were missing, so the timekeeper had to vouch ([journal 1530](1530-the-timekeeper-asks-whoever-may-be-ahead.md)).
The node behind the firewall could still call it, and got a new sample with each probe. So the wait for that node never ended.

**The fix.** While the timekeeper is being asked to vouch, it gives no sample to a node that has left its question unanswered, until that node answers one.
The same case now pauses for 6.3 s. The test is `TestANodeThatProbesButNeverAnswersDoesNotHoldUpTheTimekeeper`.

**The cost.** Such a node loses the time, and serves no clients, until it can be called or nobody has needed the timekeeper's word for 6 s.
