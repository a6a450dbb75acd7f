# An emptied etcd ended every node

Status: current.
Subject: The control plane: etcd and the elected roles (bug).

An independent check restarted the etcd of `--etcd` on an empty disk. Its ID follows from its flags, so the clients took it for theirs. Each node in turn became the balancer there, planned its cached map against an empty registry, and ended with SIGSEGV.

A check in the planner would have left the nodes electing roles and writing leases in the wrong etcd. So the client's check of each new connection ([2433](2433-nodes-served-an-old-snapshot-of-etcd.md)) also reads the cluster's record.
A running node treats a member that fails it as down, logs why, tells `status`, and returns by itself once etcd has its data back.

`TestARunningNodeWaitsUntilEtcdHasItsDataBack` shows it. It costs nothing beyond that check.
