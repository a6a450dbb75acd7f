# Were the tests loosened?

A fault test may be replaced only by one as strict, and someone who did not write the change must check. We read every change to a test or its
harness that existed at `6d5be66`, up to `6c36726`.

No limit, seed, kept plan or workload of a fault test was changed. But one change to the server made several gentler, and it shows in no diff of a test.

## Waiting for `/ready`

It used to mean that a node serves SQL. Since [126](126-a-rolling-restart.md) it also means that the node has caught up. The torture test waits for it after each
burst of faults and each kill of all nodes. So the next fault no longer met a node that was still behind. Five directed tests waited for it before they wrote or read through such a node.

`/ready` now says when a node serves but is behind. The torture test and those five wait only for that, as before. The other callers go on to wait or to retry, or are only setting up.

## The rest

| Test | Change | Verdict |
|---|---|---|
| `TestACrashBetweenASnapshotAndItsLogLosesNothing` | Waits for a connection, not for `/ready`, and requires the node not to be ready | Stricter |
| `TestWrongDirectoriesAreRefused` | Pauses two nodes while it makes a foreign directory | As strict. It is the setting up: the others would call an empty node back. The refusal is unchanged. |
| `TestALayoutIsEvenAndHasFewPeers`, `TestAShardSpansZones` | Moved to `balance`, with more sizes | Same bounds, but no longer checked that a shard's nodes differ. **Restored.** |
| `TestALoneNodeGrowsToThreeCopies` | 12 shards, not 300; no fourth node | A fourth now gets a share, by design. Edits that take several commits moved to `TestAnEditOfAStaleMapIsRefused`. It checked the founders of one shard, not all. **Restored.** |
| `TestRemoveReplacesADeadNode` | Waits for the balancer; one refusal became a test of its own | As strict |
| `TestSkew` | The case of one value in 30% of the rows got other input | That value is now divided, by design. **The old input is back**, with the new answer. |
| `testcluster/traffic` | One node's clients may be excused | Only inside `Excuse`, which no older test calls |
| Torture: nemesis, clients, checks | Fleets, volleys, new faults and targets | Below ten nodes and with no variant, a seed draws the same faults, with the same bounds. The check of errors is the same condition, rearranged. |
| `FuzzHostileBytes`, `TestFlushNeverWaitsForTheSocket` | The new hello and the new frame | As strict |
| Tests of `backfill`, `control`, `etcdclient`, `lease`, `layers`, `makeEtcdLeader` | Names and arguments | As strict |

Our own change gave `MarkIngested` a list of holders, and so touched three tests in `txn`. Each names the nodes that it had ingest. The one that expects a refusal
names all three, so that the leader's own check is still what refuses. Nobody else has checked that.
