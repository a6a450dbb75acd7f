# A restart of all nodes waits for one that was lost just before

Status: current. The bug is open.
Subject: Recovery from old, empty, full and corrupt disks.

**How it showed.** In CI, seeds 1799491870031 and 1799491870042 of the simulation failed at 1a2b514d: "no writes succeed, although the faults are over". Both replay. About 570 other fresh seeds of that day did not meet it.

**The cause.** One of eight nodes, no member of etcd, is lost for good. All the others are killed 1 to 6 s later, before it has been declared dead.
Three of etcd's five members then wait for it, by the rule of [1773](1773-a-cold-start-hears-from-the-other-nodes.md). The simulated operator never passes `--trust-disk`.
With three other nodes that rule should allow one to be silent. We have not yet looked at why those members count fewer.

**A wrong guess.** Two failures in one run, after none in hundreds, looked like a regression. The rule's code has not changed since 5bde22ab.

**Next step.** Print each member's list in a replay. To lower the quorum would weaken the protection against old disks.
