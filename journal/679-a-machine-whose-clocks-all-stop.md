# If all of a machine's clocks stop, only another machine can tell

Status: superseded by [journal 880](880-confirm-the-time-before-each-statement.md). One attempt was built and taken out again.

[Journal 672](672-forget-the-time-after-a-suspension.md) covers a suspension that some clock shows. A hypervisor can also freeze a machine with all its clocks.

## No local rule can work

Take two runs. In the first, a leader is idle for an instant, and then gets a read. In the second it is frozen for a minute in that instant, and the others elect a successor and commit an update.
Its memory, its clocks and its input are the same in both. If it answers without hearing from another node, it gives the same answer in both, and one of them is stale.
So every read must wait for a message that another node has sent *after the read arrived*. A read of a remote shard does, but its gateway has chosen the timestamp before, and does not go back on it.

## The attempt

Before a statement took a new snapshot, its gateway asked one other node for its interval, and went on only if that node had the time and did not contradict its own. Statements that arrived meanwhile shared the next call.
A silent node was replaced by the next. That took 90 lines and no new message.

With it, the bug's test showed no stale read in three runs. But:

- **It caused outages.** A cluster of two stopped answering when its second node was killed, where it otherwise goes on. `SELECT 1` and the system views failed too, which an operator needs most at such a time.
- **It did not close the case.** Two machines that are frozen together, as on one host, vouch for each other. This was found by reading. Asking a majority would close that, but then the loss of that majority stops all statements, and not only those of one shard.
- Reads by key fell by about 40% for one client, and by 13 to 22% for 32. Those are two runs of each on a busy machine, with three nodes. This alone would not have kept it out.

## What is left to try

Ask for each shard, and not for each statement, as Raft's ReadIndex does. A leader would answer a request only after a majority of its replicas had confirmed it, and would refuse a timestamp that lies before the request's arrival by more than
the clocks allow, unless it is a snapshot that has been confirmed before. That is as available as the shard is. It must cover locks, refusals and updates that change nothing as well as reads, and it does not protect a read of the catalog alone.
