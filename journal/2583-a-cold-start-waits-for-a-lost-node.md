# A restart of all nodes waits for one that was lost just before

Status: current. The wait remains.
Subject: Recovery from old, empty, full and corrupt disks.

**How it showed.** In CI, seeds 1799491870031 and 1799491870042 of the simulation failed: "no writes succeed, although the faults are over". Both replay at 59ae876a. About 570 other fresh seeds of that day did not meet it.

**The cause.** One of eight nodes, no member of etcd, is lost for good. All the others are killed 1 to 6 s later, before it has been declared dead.
A `println` in the replay showed that every member listed only the other four members and the lost node. The remaining two were leaving just then, and so did not count.
So the lost node was the only other one, and the rule of [1773](1773-a-cold-start-hears-from-the-other-nodes.md) waited for it, as its cost says. The simulated operator knew only `remove_node`, which needs a cluster that serves.

**Wrong guesses.** Two failures in one run, after none in hundreds, looked like a regression, but the rule had not changed. Then we took it for a miscount, since one silent node of three is allowed.

| Way out | Against it |
|---|---|
| Allow one silent node if every member answers | `TestTrapFormerMembersWaitForTheOtherNodesThatTheyKnowOf` shows the members just that, on old disks. They would fork, and lose writes. |
| Let leaving nodes vouch | They are the ones most likely to have been off while the members changed. It leaves a cluster with no leaving node as it is. |
| Go by the age of the disks | It would trust a wall clock with safety. |
| **The operator follows the manual** | Chosen. |

So the wait stays, as the recorded cost of a fix for lost writes.
`status` and RECOVERY.md advise to start the missing node, even with an empty directory. The operator now does so, but only while no node answers it and a member's log names that one node in this very wait.
Once the cluster answers, it loses the node again and removes it as before. It never passes `--trust-disk`, and no check has changed. Both seeds still reach the wait, and now pass.

`TestKnownBugAColdStartWaitsForTheOnlyOtherNode` shows the wait and the remedy on real processes. `TestAColdStartWaitsOnlyWhileHalfOfTheOtherNodesAreSilent` pins the rule, since the operator's help could hide one that waits too readily.

**The cost** stays that of 1773: with one or two nodes beyond the members, such a restart needs an operator. 32c6bd69 served the shards without a replica on the lost node unaided.

**The independent verdict** did not accept our first account, that the test was wrong and the new one as strict. Its checks of safety are as strict, but it asks for less liveness, by exactly this case, which is a real breach of O3.
In these two seeds the leaving nodes could have told the histories apart, so not to count them is a choice. And the product's own log was the only judge of whether a wait was due.
It would accept the stand-in as a recorded cost, with an expected failure, if the operator judged by its own view. A second verdict refused our first form of that: it allowed for a drain that nobody had asked for, and so never refused among eight nodes, and it passed with no view at all.
The operator now keeps one view for the whole run. It helps only if it has lately seen the lost node active, and at most one other that stayed up, active and unasked to drain.

A third verdict accepts that as a recorded cost, and names what it can still hide. A refused drain counts, as does a node that was seen down. And the lost node may have been dead or removed for 15 s, so a list that is stale by less goes unnoticed.
