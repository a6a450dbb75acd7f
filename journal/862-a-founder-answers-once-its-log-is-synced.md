# A founder of a new shard answers only once its log has the shard

Status: current.

**How it showed.** By reading ([706](706-a-new-shard-waits-for-all-its-founders.md)). A founder whose sync stalled let the other two elect a leader, and so let the split switch.
After a power cut its log had no record of the shard, which counts as lost data. With an old disk elsewhere, the shard then stopped.

**The cause.** The founder waited for its store, but not for its log.

**The fix.** It answers no recovery request until the log's record is durable too.

**The test.** `TestTrapANewShardWaitsForTheLogsOfAllItsFounders`.

**The cost.** A split may take a tick longer.
