# Restore the four tests that were eased without a check

Status: current.

## The problem

A fault test may be replaced only by one as strict, and someone who did not write the change must check that. Four commits eased a test without that check, and the reviews of
[162](162-reviews-of-changed-tests.md) do not mention them. This is the check, by someone who wrote none of the code.

## The findings

For each we asked whether the original asserted something that is not promised. None did, so all four are restored.

| Commit | What it eased | Finding |
|---|---|---|
| `31086cd` | The overload test of one node got 600 connections instead of 900, and had to give 20 answers instead of 100 (answers, not refusals). The open transaction ran two statements instead of four. The table had 10,000 rows instead of 20,000. The test of small nodes got another mix, and its last COPY had 20,000 rows instead of 25,000. | Softer in every point but the mix, and the message says nothing of it. OPERATIONS.md promises all that the originals check. **Restored,** the mix too. |
| `66e6ead` | It dropped the assertion that the three successors are still etcd's voters after the founders have returned with old and empty disks. | Softer. The assertion that it added, of no second timekeeper, checks something else. **Restored,** beside the new one. |
| `3d39acd` | A leadership that had moved for load got four tries to come back for load. The check that it had left for load was dropped too. | Softer: a node that ignored load three times in four would have passed. **Restored.** |
| `a1c0b3d` | Both balance tests made replicas wait 30 s before an election. | Softer: a leader that a long lock queue kept from its heartbeats no longer lost its shard. **Restored.** The assertion that this commit added stays. |

`31086cd` also replaced a unit test of `admission`, which had required a single waiting statement to be refused. That follows a change of design, which OPERATIONS.md states: statements are refused only when the queue is long.
The new test checks both the refusal and the admission, so it is as strict, and stays.

## Measured

The restored tests ran on the database of `d48e71f`, on a machine that other work shared. "Shared cores" means that the three packages also shared the same two cores with each other.
These are the passes of all runs ([restored-tests.txt](../bench/results/restored-tests.txt)).

| Test | Two cores | Two cores, race detector | Shared cores |
|---|---|---|---|
| `TestABusyNodeRefusesNewWorkAndFinishesOld` | 3 of 3 | 3 of 3, and 3 of 3 on eight cores | 3 of 3 |
| `TestSmallNodesStayInsideTheirMemory` | 3 of 3 | it skips itself | **2 of 3** |
| The three other overload tests, with the larger table | 3 of 3 each | 3 of 3 each | not run |
| `TestEveryFounderIsReplaced` | 4 of 4 | 4 of 4 | 4 of 4 |
| `TestABusyNodeTransfersLeadershipAndGetsItBack` | 10 of 10 | 10 of 10 | 10 of 10, with the detector |
| `TestALockQueueForOneRowHoldsUpNoOther` | 10 of 10 | 10 of 10 | 10 of 10, with the detector |

We had expected the restored tests to fail, and to need fixes. For the overload tests, journals [81](081-refuse-only-a-standing-queue.md) and [82](082-yield-by-time.md) had probably made those since.
We did not run the originals at their own commits, so we do not know what made their authors ease them.

## The one failure

In one shared-cores run of the test of small nodes, nine requests got 57P03, which the test does not allow. Its three nodes shared two cores with a dozen others. By their logs they could not reach etcd
for about three seconds, and lost the cluster's time. No answer was wrong, and no node passed its memory.

Journal 82 saw the same with the eased test, in two runs of four at a sixth of a core for each node, and put it down to commits and compactions that do not yield. We did not confirm that cause, and did not fix it.
The eased test passed two runs here, but with less contention for the cores, so they are no comparison. The test stays strict, and the bug is in [KNOWN-BUGS.md](../docs/KNOWN-BUGS.md).
