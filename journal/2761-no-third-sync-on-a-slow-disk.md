# A commit waits for no third sync on a slow disk

Status: current. It limits the queue of [1921](1921-propose-a-groups-commands-together.md) to fast disks.
Subject: Raft and its log.

**How it showed.** The simulation found it in CI ([2321](2321-two-ways-in-which-a-unique-build-delays-an-insert.md)). With fsyncs of up to 5 ms, an insert that met a duplicate in a new unique index took up to 25.7 ms, and the bound is 24.4.

**The cause.** Such an insert makes two attempts, and the bound gives each two fsyncs. But a leader queued its commands until its own log's next write, and only then sent them.
So an attempt could wait for three: the leader's under way, a follower's under way, and its own.

**The fix.** The log keeps a moving average of its writes. While that is 2 ms or more, a command is proposed at once.
A write now counts as slow only after twice that average. Otherwise the shorter commits would make ordinary writes look slow, and a gateway would sync a receipt for them.

**Measured.** Three simulated nodes made twenty such builds in each run. These are the longest commits that were first refused as duplicates, of 300 to 400 retried ones in a run:

| Seed | Before, ms | After, ms |
|--:|--:|--:|
| 201 | 22.6 | 19.1 |
| 202 | 23.2 | 17.8 |

**The test.** `TestNoCommandIsQueuedWhereSyncsAreSlow` checks the rule, and the simulation's bound its effect.

**The cost.** On such disks a node loses the gain of 1921, which was about a tenth of the CPU of a write at saturation, and nothing at half load. We did not measure that again.

**Not built.** Journal 2321 proposed to return at the first refusal. A node answers for all its shards together, so both ends would change, and the abort could overtake its prepare.
It would also leave three fsyncs in each attempt of a write that is retried for another reason.
