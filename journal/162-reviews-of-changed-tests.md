# Independent reviews of changed tests found several eased, and restored them

Status: current; [229](229-restore-the-four-eased-tests.md) restores four more that these reviews missed.

A fault test may be replaced only by one as strict, and someone who did not write the change must check. We read every change to a test or its
harness that existed at `6d5be66`, up to `6c36726`.

No limit, seed, kept plan or workload of a fault test was changed. But one change to the server made several gentler, and it shows in no diff of a test.

## Waiting for `/ready`

It used to mean that a node serves SQL. Since [126](126-transfer-locks-with-the-leadership.md) it also means that the node has caught up. The torture test waits for it after each
burst of faults and each kill of all nodes. So the next fault no longer met a node that was still behind. Five directed tests waited for it before they wrote or read through such a node.

`/ready` now says when a node serves but is behind. The torture test and those five wait only for that, as before. The other callers go on to wait or to retry, or are only setting up.

## The rest

| Test | Change | Finding |
|---|---|---|
| `TestACrashBetweenASnapshotAndItsLogLosesNothing` | Waits for a connection, not for `/ready`, and requires the node not to be ready | Stricter |
| `TestWrongDirectoriesAreRefused` | Pauses two nodes while it makes a foreign directory | As strict. It is the setting up: the others would call an empty node back. The refusal is unchanged. |
| `TestALayoutIsEvenAndHasFewPeers`, `TestAShardSpansZones` | Moved to `balance`, with more sizes | Same bounds, but no longer checked that a shard's nodes differ. **Restored.** |
| `TestALoneNodeGrowsToThreeCopies` | 12 shards, not 300; no fourth node | A fourth now gets a share, by design. Edits that take several commits moved to `TestAnEditOfAStaleMapIsRefused`. It checked the founders of one shard, not all. **Restored.** |
| `TestRemoveReplacesADeadNode` | Waits for the balancer; one refusal became a test of its own | As strict |
| `TestSkew` | The case of one value in 30% of the rows got other input | That value is now divided, by design. **The old input is back**, with the new answer. |
| `testcluster/traffic` | One node's clients may be excused | Only inside `Excuse`, which no older test calls |
| Torture: nemesis, clients, checks | Changing fleets, simultaneous faults, new faults and targets | Below ten nodes and with no variant, a seed draws the same faults, with the same bounds. The check of errors is the same condition, rearranged. |
| `FuzzHostileBytes`, `TestFlushNeverWaitsForTheSocket` | The new hello and the new frame | As strict |
| Tests of `backfill`, `control`, `etcdclient`, `lease`, `layers`, `makeEtcdLeader` | Names and arguments | As strict |

Our own change gave `MarkIngested` a list of holders, and so touched three tests in `txn`. Each names the nodes that it had ingest. The one that expects a refusal
names all three, so that the leader's own check is still what refuses. A second reviewer has checked that, below.

## A second reading

By someone who wrote none of these.

| Commit | Change | Finding |
|---|---|---|
| `5348af2` | Three tests name the holders of an SST set | As strict. Each names just the nodes that it had ingest, and the refusal is still the leader's own. |
| `b8690bf`, `2cd6263` | Five tests and the nemesis wait for a node to serve, not to be ready | Stricter, and as they were before `/ready` changed. `Serves` goes by the words of the refusal, so rewording that would soften them unnoticed. A test now checks those words. |
| `b8690bf` | Three assertions restored | Stricter |
| `95df61d` | Rows are held locked over each rolling restart | Stricter. The same timeout now also covers the stop. No other run draws differently. |
| `6e25650` | A restart counts as one fault; the short fleet run goes at the default rate | The count is only reported. The rate is four times what it was. That is a change of workload, but toward more, in a test two minutes old. |
| `eecdcad` | Nodes get process groups, and their logs a last line | As strict. No assertion changed, and nodes still die with their supervisor. |
| `811ad79` | The skewed table keeps one index for good | Not quite the same: its `lower(b)` index is now built before the faults, and no longer during them. Its other two columns still are, each build is compared twice, and no check changed. But "a divided value was audited" can now be met without a build under faults. |
| `590239b` | Drains are drawn from the nodes that have joined | As strict. The test was wrong: it drained a node that did not exist yet. No check changed. |
| `dc68170` | `TestALeaderKnowsWhenItOutrunsAFollower` takes another round if node 1 loses its leadership | As strict. One round must still show all three things, with the same sizes. A commit that fails once no longer fails the test, but that was its setting up. |
| `17f17c7` | The model of a commit learns the last-agent commit | As strict. Without that switch it has the same steps, and every old case is still there. |
| `329f8a3`, `96df4c5` | Torture gets `--hot-row` | As strict. Without the flag nothing more is drawn. A wrongly predicted row is one more way to meet "reached a rare race". |
| `fb175ab`, `3384268`, `9569a28` | Tests of `backfill`, `shard` and the SST scan follow new interfaces | As strict, with more rows and more cases. The SST scan's test now always takes turns with a fork. |

That is every change up to `7b6a02c`.

Our own changes ([163](163-follow-member-changes-through-tombstones.md), [164](164-stop-a-second-etcd-cluster.md)) only add tests, and that one wait to `TestACrashBetweenASnapshotAndItsLogLosesNothing`.

## A third reading

By someone who wrote none of the above, and has not read the database.

| Commit | Change | Finding |
|---|---|---|
| `96df4c5` | The writers of the hot row are cut to ten, after four runs had failed, and their seeds are run again | **Softer, and undone.** The second reading compared it with having no hot row. Against `329f8a3` it is less load on one row, from four nodes on: ten writers in place of up to 72, all on the first gateways. The fault was the checker's search, which is now fixed ([167](167-prune-the-linearizability-search.md)). |
| `dc7586f` | `cut-from-etcd` cuts a node's renewal batchers too, two times in three | Sound. A node that can reach a renewal batcher may rightly keep its lease. The first ten nodes have none, so all older plans get the same cut and the same check. In the third case the cut is recorded under another name, and only `ledgerline.nodes` judges the lease. The nemesis works out the renewal batchers by itself. If it gets them wrong, the result is a false alarm, not a miss. |
| `811ad79` | The skewed table keeps one index for good | **Softer, and restored.** `lower(b)` is built and dropped during the faults again. The index that stays is on `upper(b)`, and its audits do not count as a divided value. |
| `a5059c3` | `TestACrashBetweenASnapshotAndItsLogLosesNothing` also waits for the node to serve | Stricter. The snapshots are held meanwhile, so the wait cannot let the node catch up, and the crash comes at the same point. |
| `dc68170` | `TestALeaderKnowsWhenItOutrunsAFollower` takes more rounds | Sound, but it does forgive more: a flag that rose only in some rounds would pass, where once it had to rise in the first. In return it must be up as soon as the commit ends. It is not a test of a promise. |
| `4fab009` | A prepare that is waited for must be checked on after six periods, not two | Missed by both readings. The design changed, eight minutes after the test was written, and the last shard's turn is still far later. But the test took its bound from the code, and so could not fail if that grew. It now says six. |
| `052dcab`, `5b3e624`, `3bb11a8` | Harnesses in `txn` and `etcdclient` take more options; a test logs more | As strict. The defaults and the assertions are unchanged. |

That is every change up to `4c828be`. Our own, `b5b7ce1`, changes the checker, and no second person has read it.

Seed 15061 once failed `restart` on a starved host, and was then run again. A later pass does not undo that. It has the symptom of seed 16026, which is listed as open. Its history was not kept.
