# A node that was meant to be alone joined a cluster

Status: current.
Subject: The control plane: etcd and the elected roles (bug).

**Found by** a reading of the code, in [2435](2435-a-second-cluster-joined-the-first.md). A new node with `--etcd` and no other node in `--join` joined whatever cluster that etcd held, and could be given its rows.

**Cause.** The check of `--join` was skipped if it named nobody, since the last release lets a cluster grow so.

**Fix.** That command line may mean a database of its own or one more node, and nothing tells which. The manual has only ever given it the first meaning.
So the node exits, and says which `--join` would add it. A node at a known address still returns without one, even on an empty disk. The changelog has the step.

Test: `TestTheFoundersOfASecondClusterDoNotJoinTheFirstThroughItsEtcd`.
