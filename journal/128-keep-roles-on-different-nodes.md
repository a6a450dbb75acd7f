# Keep etcd's leader, the timekeeper and the job owner on different nodes

Status: removed; see [240](240-remove-mechanisms-that-gain-nothing.md).

## The problem

etcd's leader, the timekeeper and the jobs' owner each answer to every node or shard. The eager candidates for every role, those that poll it most often, were
the first five nodes, which also embed etcd, and the first to start tended to win them all. On five machines the one with all three was the suspect in a backlog
of 7.7 s ([118](118-second-run-on-separate-machines.md)). That was never proved.

## Options

Weighed by argument.

1. **Each role has its own candidates.** No state. But it needs twenty nodes, and the many slow candidates together look more often than the five eager ones, so they would often win.
2. **Win as before, and give a role up later.** Failover is untouched. But every crash is followed by a second change, and an owner that moves redoes work.
3. **A node that already has a role delays its candidacy by a second.** Chosen. It is a local test, and costs no message.

The roles are etcd's leader, the timekeeper and the jobs' owner. With four nodes or more, a node without a role remains after any single failure, and it polls
every 400 ms as before. With three the rule is off. If all others are gone, a node that has a role takes the vacant one a second late.

From ten nodes on, every member of etcd delays its candidacy, since etcd's leadership moves whenever a member restarts. The next five nodes are made as eager as
the first five. Below ten, etcd's leadership may still come to a node that has a role. A node estimates the cluster's size from the number of founders, or the
node's own ID, or the number of members. So in a cluster that grew from a few founders, those delay only while they lead etcd or have a role. Nobody gives up a
role that it has.

## Measured

With twelve nodes, the three were on three different nodes at the start and after each of ten restarts ([one run](../bench/results/rolling-restart-12.txt)).
The time of a failover was not measured again.
