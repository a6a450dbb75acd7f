# Keep the tests that changed with the new protocols, and repair two

Status: current.

A change to an existing fault test must be checked by somebody who did not write it. This is that check for the work on lost writes,
stopped shards and objections, and for the removal of five optimisations. Commits are named by their subjects, which use the terms of their time.
"Read" means that the finding rests on the diff. "Mutated" means that the safeguard was also taken out, and the test failed
([output](../bench/results/changed-tests.txt)).

## Changes of protocol

| Commit | Finding | How |
|---|---|---|
| sql: a rollback fails if DDL has committed part of the transaction | As strict. It expects the new error, and still checks which rows remain. | Read |
| table, shard: READ COMMITTED chooses rows at the snapshot on every path | Stricter. The scripts run in four set-ups, one of which is the old one, with the same waits. | Read |
| txn, shard: find a deadlock through a long lock queue within a second | Only an argument's type changed. | Read |
| table: READ COMMITTED skips a row that was inserted after its snapshot | Only an argument's type changed. | Read |
| member: a restarted etcd member votes for no log below the best it has heard of | It only adds cases. | Read |
| test: restore the overload tests to their load before 31086cd; test: run the balance tests with elections on again; test: a leadership that moved for load must come back for load the first time; test: the heirs must still be etcd's voters after the founders return | Stricter. | Read |
| replica, shard: log an index's files only on replicas that have them; replica: keep a broken replica electable, and let it try again | Only signatures and a hook changed. | Read |
| txn: test that a piece survives, and not how it is protected | Stricter. The tests keep their set-ups, and add the loss of the leader's disk. All five fail if a follower appends the entry without the files. | Mutated |
| txn: an inherited vote stands only if somebody has inquired | As strict for the new rule. Both tests fail if a new leader ignores that a prepare result is final. The model allows more withdrawals. It drops a prepare's answer that comes after a withdrawal, as the gateway does. | Mutated |
| change, table: writes object to a new index in their own commit; waivers are gone | As strict. The model keeps its three promises, adds two, and has 14 guards instead of 9. The tests of waivers and of the code that judged them are rightly gone. The check that a row which fits keeps its entry is gone too: such a commit now leaves out all entries of the failed index. | Read |
| test/change: two tests that depended on waivers | As strict. `TestDeadlineGuard` still runs with and without its guard, and passes both ways. The late duplicate is still held across the publication. | Run |
| gate: wait for prepared objections before locking the gate | The same assertions, on a return value. | Read |
| test/unique: a test of the lock on the gate that fails without it | **Weaker in load.** The new test is the better proof of the lock, but it replaced 48 clients by four writes. The old test is restored beside it, and passes. | Mutated |
| replica, placement: record every possible voter in etcd before changing the members | Stricter. `moved_test.go` loses only a hint that helped the old rule. The model of the old rule is rightly gone. Its successor adds terms and lost entries, and has no excused loss. It did excuse one stall, which [236](236-withhold-a-voters-own-removal.md) closes. | Read |

## etcd's members

These changes belong to [215](215-one-rule-for-a-restarted-etcd-member.md) and [237](237-a-restarted-etcd-member-begins-a-new-term.md).

| Test | Finding | How |
|---|---|---|
| `TestTrapEtcdsVotersWaitForALearnerThatMayHaveBeenPromoted` | As strict. It reaches two voters and a learner by growth, since a replacement no longer does. Its crash and its assertions are unchanged. It fails if the voters do not wait for the learner. | Mutated |
| `member/plan_test.go` | Stricter. The expected orders follow the new rule, and the exhaustive test now also forbids that three voters become two. It fails with the old order. | Mutated |
| `member/changes_test.go` | **Weaker, and repaired.** It read a promotion that is only logged as the learner, and no longer as the founder. It now checks both, and fails without the founder's rule. | Mutated |
| `member/quorum_model_test.go` | Stricter. A voter may always acknowledge while it is removed, and a stall during a promotion is no longer excused. The known bug has become a counter-example for shrinking to two voters. The smallest model no longer reaches a removal, and a new one with a learner does. It fails if a learner stores every entry. | Mutated |
| `member/decide_test.go` | As strict. The cases and the expected results are unchanged, and they call the shipped rule in its new place. Both tests fail with a recovery quorum that is one too small. | Mutated |

## Removals

All of these were read, and none was run.

| Commit | Finding |
|---|---|
| transport: remove UDP datagrams, and the connection that a Raft pair shared | The tests of datagrams and of the shared connection are rightly gone, the one in `test/cost` too. The order of frames is still tested. **`FuzzHostileBytes` greeted with a wrong protocol version**, here and since "transport: raise the protocol version for the changed lock request and probe reply", where we saw it fail. It now uses the constant. |
| torture: delay the traffic of the nodes that used to lose datagrams | As strict. `net.lossy` touched only datagrams. Its successor delays every write to a peer, with the same weight, victims, times and seeds. |
| socket: remove the raw system calls | Rightly gone: the test would exercise only package `net`. |
| store, shard: every read searches the memtable | Rightly gone. Each deleted test, in `txn/flushed_test.go` too, was of a reader that skips the memtable. The test of a cached write's time has moved. |
| control: every node renews its lease at etcd itself | The tests of the renewal batchers are rightly gone. The bounds on growth in `test/cost` are unchanged. |
| torture: no node renews its lease through another | Stricter: every cut from etcd now counts in the check of leases. The plans keep their times and seeds, though a fault that was aimed at a renewal batcher may hit another node. |
| placement: every node reads the map's changes from etcd | The two tests of the tree are rightly gone. |
| shard, backfill: a build has one set of files for each shard, without a number | Only an argument is gone. |

## A later check, of `70a4736`

All of these were read, and none was run or mutated.

| Change | Finding |
|---|---|
| testcluster: a recovered panic that a fault switch planted is no crash | As strict. It ignores only the log line of a recovered panic with the text "the switch … is on". Only `expr.panic` raises one, and only one test sets that switch. The same panic still fails a test if it ends the process, as does any other stack. |
| replica: the model checks a shrinking group for stalls too | Stricter. No stall is excused any more, and the new step calls the shipped `removesTooEarly`. The case that took out the old guard now takes out the new one, and expects the same violation. |
| lease, table: a commit that outlasts its lease takes a longer one of its own | Stricter. The model keeps every event, promise and guard. It adds an event that must be reached, and a sixth guard that must be needed. |
| `Host.Whole` became the harness's `healthy` | As strict. The body is the same, and so is every assertion, including the two that a damaged node is not healthy. |
| transport: remove inline handlers and direct socket writes | The tests of direct writes, of congestion and of inline handlers are rightly gone. What still applies is still tested: a blocked handler delays no other call, a caller that gives up cancels the handler, an answer may come later, and a sender never waits for the socket. |
| control: let any candidate take any role | Rightly gone. The test checked the delay that was removed. |
| member: remove the clearing of etcd's quota alarm | Rightly gone. The test raised the alarm by hand, and with etcd's quota off nothing else does. The other test in that file keeps its assertions. |
| test: ping every 100 ms again in `TestConnectionsFollowMemory` | As strict as the original: the same 600 clients, pause and assertions. |

### The last two changes to the server

**"control: the node starts the watch on the cluster version"** showed no defect. The watch begins later, but `Join` still checks the version, and `Version` is allowed to lag.

**"member: a voter that has only a snapshot stores uncommitted entries"** cannot let a learner store an uncommitted entry. The new case needs a snapshot in the member's own log that lists it as a voter.
A voter never becomes a learner again, a member ID is never used again, and `isLearner` is still asked first.

But that commit corrects only one use of etcd's applied index, which ignores a snapshot until the next entry is applied. These are the others:

- **`Member.status` could stop the whole cluster.** It labels the membership with the old index, so `applyLog` reports a running voter as `Installing` although it has installed the snapshot. No recovery quorum counts that answer.
  If the other two of three members restart before the next entry, both stay isolated, no entry can come, and the state never ends. We reproduced it on real processes: all three ran, and none led for 45 s.
  A restart of the third member brought a leader in 1 s ([output](../bench/results/torture-final-check.txt), part 7). An idle cluster of three wrote about 14 entries a second, so the window is short.
- `isLearner` compares the index with `addedBy`. A newcomer that was promoted before it had applied that far, and then got a snapshot, would go on dropping uncommitted entries. This is by reading, and needs a much rarer order of events.
- `confirmedMembership` is safe, because its caller uses only the voters. `forceSnapshot` runs on a leader, which has applied entries, and too low an index would only add padding.

The next commit to `member` corrects the first two, and `TestTrapAMemberThatHasOnlyASnapshotReportsItsLog` holds the first. Nobody else has read that commit.
