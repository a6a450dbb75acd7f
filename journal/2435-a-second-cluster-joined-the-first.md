# The founders of a second cluster joined the first

Status: current.
Subject: The control plane: etcd and the elected roles (bug).

An independent check started three founders whose `--join` named only themselves, with another cluster's `--etcd`. They became its nodes 4 to 6 and were given most of its replicas, which were lost when they were thrown away. With `--etcd`, nothing compared `--join` with the cluster that etcd holds.

Now a node with an empty directory and an unknown address must name a node of that cluster: a founder, a registered address, or an alias that answers with the cluster's ID. Otherwise it exits if it is in its own `--join`, and waits if it is not, since the node that it names may be about to join.

`TestTheFoundersOfASecondClusterDoNotJoinTheFirstThroughItsEtcd` shows it.

A node with `--etcd` and no other node in `--join` still joins whatever cluster is there. That works in the last release, and nothing in its command line says otherwise.
[3003](3003-a-lone-node-joined-a-cluster.md) has since ended that.
