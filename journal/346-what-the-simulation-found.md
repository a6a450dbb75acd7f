# Fix what the simulation finds, and keep its seeds

Status: current.

## Bugs

| Seed, at commit | What happened | The fix |
|---|---|---|
| 11, `b6fd056` | A node's disk filled up after its check for space at start, and before it had rewritten its identity. The node exited, and stayed down. | A start that fails for want of space begins again, and so waits for space. |
| 1270, `88050f8` | On a slow network, one node exported a snapshot and another refused it with 22023, "in the future". The limit was one second, but a node's clock can lead by the round trip of its last probe. | The limit is now the most that the clock allows. |
| 1515, `88050f8` | A false alarm of the checker. A node started, answered a read and was stopped cleanly, all between two readings of the leases. | The check allows that case. |
| 5030 and 5564, `626f742` | **Two timekeepers at once, and then no time for good.** A candidate read the role's record, and next asked a member of etcd that had just rejoined empty, which had no record. It kept the first answer's revision, found the role free, and began term 1 during term 5. Nodes that had seen term 5 never accepted a reading again, so the cluster stayed down. The overlap could also have broken the order of timestamps, though these runs showed no wrong answer. Every role was open to it. | The record and its revision come from one answer. `TestTrapAnEmptyMemberDoesNotMakeARoleLookFree` |
| 4017 and three more, `626f742` | A heartbeat from before a member of etcd had lost its disk arrived after it had rejoined. Raft panicked, and the node, which was still starting, exited. | An empty member ignores a heartbeat's commit index. `TestTrapALateHeartbeatDoesNotFailAnEmptyMember` |
| 5575, `626f742` | A joining node called a new learner of etcd, was refused, and exited. | The client tries another member. |
| 7 without `table.skip-delete-only`, `626f742` | etcd's leader was killed and rejoined. A peer still forwarded four proposals to it, and then became the leader. Raft holds a proposal until it knows a leader, and the four took up all the requests that the peer may have under way. So the member never heard from the leader, and etcd stayed one voter short for good. | A member that filters its messages drops proposals unless it leads. `TestTrapAMemberWithoutALeaderDoesNotHoldAProposal` |
| 6553, and two more, `fbef8f0` | **A shard without a leader for good.** A leader had one uncommitted entry that nobody else had. A follower restarted, and took that entry as its minimum log position. The leader then lost its disk. A replica below its minimum reports that minimum in place of its log's end, so the three confirmed the position to each other for ever. The model of recovery has one recovery at a time, and could not see it. | A replica that asks all voters is told the true end, unless the responder knows that it has lost data. The request says so in its nonce's lowest bit, which earlier binaries always set. `TestTrapAMinimumLogPositionDoesNotOutliveItsLog` |
| 12527, `7b43ca1` | **The same outage by another way,** found after that fix. The shard had been moved off the node that lost its disk, so that replica never started, and said only that it had lost its data. A peer that had heard from it before ignored this, and kept the unreachable position. | The later response counts, as it always did for a replica that had restarted a moment later. `TestTrapAMinimumLogPositionEndsWithTheDiskOfALeaver` |
| 49 without the delete-only state, `7b43ca1` | The seed never ended. A node had a corrupt file and could not yet drop its store, and Pebble retried the compaction without a pause: 113,640 errors in the log. | A read that finds corruption takes 100 ms. |
| 31071, `0f7daa1` | **A write waited for an index change (P4).** During a unique build on one shard, an insert of a common value took 72 ms, where the control's slowest took 12. Its check for duplicates waited for every commit of that value in flight, later ones too, and so for a gap in the traffic. `torture` allows a second, and could not see it. Seed 5049 had shown it earlier, and we wrongly blamed the simulator's turns. | The check waits only for earlier writes. Replayed with the fix, the longest wait beyond the control's was 4 ms. `TestTrapACheckForDuplicatesWaitsOnlyForEarlierWrites` |
| 34039, `0f7daa1` | **A healthy node counted as dead for good.** Its heartbeats renewed its lease, but its live key was gone. We infer that a write which had timed out was applied late, and put the key on an abandoned lease. | At every fourth heartbeat a node checks its key. `TestTrapANodeRestoresItsLiveKey` |
| 32415, `0f7daa1`; 60025, `48f3fec` | False alarms of the check `lease`, shown by replays with the same trace that printed the grants. In the first, a node that was told to stop while it started got its first lease at 70.0050 s, answered until 70.0118 s, and gave the lease back at 70.0139 s. In the second, a node regained its lease at 38.54 s, answered at 38.91 s, and was stopped at 38.96 s. No reading fell in between, and the connections were older than the exception for seed 1515 allowed. | A node logs each lease that follows a time without one. The exception now needs that grant, before the answer, and ignores the connection's age. |
| 64422, `48f3fec` | A false alarm of the check `change`. The job of an abandoned `DROP INDEX` was recorded after the retry's, and cancelled. The client took it for the retry's. | The client passes over a newer, cancelled job if the older one is done. The seed then passes with the same trace. |
| 60413, `48f3fec` | The simulator's own fault. etcd resets a ticker to the time that a pass over its watchers took, which was zero. | The overlay makes that a nanosecond. |
| 60413 again, with that fix | **A storm of lease renewals.** A replay that printed each grant showed clocks that were uncertain by 1.2 s, in a cluster whose leases last 1 s. So no grant was of use, and the waiting statements asked for the next at once: 30,000 times before we stopped it. | Renewals that statements ask for are 10 ms apart. |
| 56, `cb217e8c` | Writes stopped for 2.8 s after a partition, and healthy nodes suspected each other. The stacks of a replay showed a build's pull on the node that was cut off, retrying a cancelled call without a pause. The simulator charges such a loop to everybody's time; on a real machine it takes a core for 5 s. | A cancelled pull stops. |
| 5330, `e1f7aad8` | The cluster never came to rest. A move counted as stalled while its learner kept up and only its promotion was held up, so the balancer avoided two healthy nodes for three minutes. | Time in which the learner keeps up does not count. |
| 80132, `a78890b1` | **The owner of the jobs panicked.** The reply to an `ALTER TABLE`'s last version was lost, and the job proposed that step again, on a schema that had no alteration any more. etcd would have refused the write, but the step was computed first. | The publisher checks that a job's record is current before it computes a step. |
| 90254, `4035f1d6` | **etcd without a leader for good.** A member rejoined empty and heard one heartbeat, and the leader then lost its disk. Raft never forgets a leader on a member that its log does not show as a voter. So the member never asked for its minimum log position, and never voted. | It asks every 2 s, whatever Raft says. `TestTrapAnEmptyMemberDoesNotWaitForALeaderThatHasGone` |
| 424 and 80176 | An `ALTER TABLE` was cancelled after its new constraint had refused a write. | It cannot be cancelled once its last build has ended. |

No seed found a wrong answer or a lost write with all safeguards on. Most of the bugs are in recovery, in etcd's membership and in elections,
where `torture` had run thousands of faults without meeting them. They need two or three faults within milliseconds, or faults in etcd's own traffic, which `torture` does not touch.

One finding is open, and is in [KNOWN-BUGS.md](../docs/KNOWN-BUGS.md). In seed 12555 at `7b43ca1`, a rejoining member of etcd and the replacement of a dead one kept interrupting each other.
The simulator then ignored a dialer's timeout, which made each try take 10 s.

## The large runs

All figures are measured, and the raw results are in [`bench/results/simulation`](../bench/results/simulation).

| Run | Seeds | Faults | Schema changes | Transactions | Seeds that failed |
|---|--:|--:|--:|--:|---|
| The first, in eight batches with fixes between them | 1,474 | 125,161 | 123,221 | 4,828,227 | 20: the bugs above, and about five that the simulator itself caused ([345](345-simulate-beneath-the-standard-library.md)) |
| The second, on new seeds, at `0f7daa1` | 1,296 | 101,614 | 93,545 | 3,657,378 | 5, and one never ended |
| After the last fixes, at `2b05214` and `0796759` | 352 | 26,885 | 23,390 | 894,807 | 0 |
| With migrations, foreign keys and splits, at four commits up to `4035f1d6` | 1,281 | 94,563 | 98,189 | 3,846,040 | 4: seeds 5330, 80132, 80176 and 90254, all fixed since. A clean run of 100,000 faults is still owed. |

**The second run was meant to be clean, and was not.** Three seeds failed the bound on waits in the experiment with a unique build, of which we traced one, the starved write above. One is the lost live key, and the seed that never ended is Pebble's loop.
Those three bugs were fixed afterwards, and only the short last run has the fixes. The fifth, seed 32415, was a false alarm.

The second run timed 255 failovers of a node that had a role. The longest time without a write was 392 ms at the median, and 543 ms at most. Before the faster failover, it was 1.3 to 1.8 s as a rule.

## It can fail

No seed knows which safeguard is off. These are the first seeds that notice, at `7b43ca1` unless another commit is named.

| Without | Seed | Check |
|---|---|---|
| index maintenance; the catch-up; the snapshot's timestamp on backfilled entries; the pin | 1 | `index` |
| one entry of each shard in a build | 1 | `held-up`: the build's own verification never lets it through |
| the two-version wait | 1 | `two-versions` |
| the commit wait | 1 | `real-time` |
| the leader's read lease | 1 | `snapshot` |
| the lock on a unique value | 1 | `unique` |
| the old-disk check | 1 | `lost-write` |
| fsync | 3 | `index` |
| the fence and the lease deadline | 22 | `index` |
| the lease deadline alone | 4 at `a00aeae`; none of 40 at `7b43ca1` | `lease` |
| the check of a tentative row | 49, among the seeds with a hot row | `index` |
| the delete-only state, in jobs without a side log | 197, among the seeds with a hot row or deaf watches | `index` |
| the voter record | 8889, among the one seed in a hundred that has joins, removals and old disks | `fleet` |

**The last is not what we wanted.** The voter record is the fix for the lost write of [200](200-record-voters-before-changing-them.md). Without it, seed 8889 found a replica that waits for ever for its former peers.
No seed lost a write, in about 100 ordinary seeds and 200 chosen ones. That takes an old disk from before a move, the removal of the node that left, and a second replica that lags, all within seconds.

So every ninth seed now has a *turnover*. A cluster of four or five nodes has its nodes replaced one by one, an old disk may be a backup from before all those moves,
and faults come in overlapping bursts of three, with pauses between them. We chose these knowing that history, but nothing picks a shard, a node or an order for it.
At `a6f9836`, all 157 such seeds that we ran passed with the safeguard. Without it, 4 of 93 failed ([raw results](../bench/results/simulation/turnover.txt)).
In seeds 81 and 315 Raft panicked, because a replica's log lacked entries that its leader took it to have. In seeds 270 and 1647 the cluster never came to rest.

Only one seed has shown clients the lost write: 50150, among the first 24 seeds of a draft that differed in which nodes it removed and drained. Two committed writes were missing from later reads.
That draft was never committed, so the seed cannot be replayed. In the draft, seed 50088 failed with the safeguard on, by the operator's fault: it had left two nodes drained, so the cluster rightly refused a third.

## What no seed reaches

The second run reached 94.5% of the statements of `kv/replica`, 91% of `kv/shard` and of `jobs/change`, 87% of `control/member` and 84% of `kv/txn`. [The list](../bench/results/simulation/unreached.txt) has 777 branches and functions that it did not. These matter most:

- The recovery of a commit with more than 16 participants (`txn/coordinator.go`). No seed has more than eight shards.
- The rule that keeps a voter's own removal from it (`removesTooEarly`), `--trust-disk`, and reclaiming a full Raft log.
- A dependent commit that is pushed past its schema lease.
- The limits on sizes and backlogs, `TRUNCATE`, sequences and roles, which the simulation's clients do not use.
