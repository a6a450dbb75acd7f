# Keeping the heavy roles apart

## The problem

etcd's leader, the timekeeper and the jobs' owner each answer to every node or shard. The eager candidates for
every role were the first five nodes, which also embed etcd, and the first to start tended to win them all. On five machines the one
with all three was the suspect in a backlog of 7.7 s ([118](118-separate-machines-again.md)). That was never proved.

## Options

Weighed by argument.

1. **Each role has its own candidates.** No state. But it needs twenty nodes, and the many slow candidates together look more often than the five eager ones, so they would often win.
2. **Win as before, and give a role up later.** Failover is untouched. But every crash is followed by a second change, and an owner that moves redoes work.
3. **A burdened node stands back for a second.** Chosen. It is a local test, and costs no message.

A node is burdened if it leads etcd, keeps the time or owns the jobs. With four nodes or more, one that is not remains after any single
failure, and it looks every 400 ms as before. With three the rule is off. If all others are gone, the burdened node takes the role a second late.

From ten nodes on, every member of etcd stands back, since etcd's lead moves whenever a member restarts. The next five nodes are made as eager as the first five.
Below ten, etcd's lead may still come to a node that has a role. The size is the number of founders, or the node's own ID, or the number of members. So in a cluster
that grew from a few founders, those stand back only while they lead etcd or have a role. Nobody gives up a role that it has.

## Measured

With twelve nodes, the three were on three different nodes at the start and after each of ten restarts ([one run](../bench/results/rolling-restart-12.txt)).
The time of a failover was not measured again.
