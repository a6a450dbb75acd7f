# Nodes served an old snapshot of the operator's etcd

Status: current.
Subject: The control plane: etcd and the elected roles (bug).

## The problem

An independent check put the etcd of `--etcd` back to a copy of itself, and restarted the nodes. A dropped index was read again and gave wrong rows, and a later table was gone. A node compared only the cluster's ID.

## Options

| What a node compares | Against it |
|---|---|
| Its disk epoch | A crash before the report leaves the disk ahead too, by any amount. |
| etcd's revision | Other users of that etcd raise it, and so can a restore. |
| A key of its own, written every second | A write a second for each node. |
| **The revision, and the last writes of the catalog's head and of the shard map** | It does not see other keys go back in an etcd whose revision has been raised. |

Only the last was built. The node keeps them in `etcd-seen.json`, and checks each member by linearizable reads before it uses a new connection. A start ends with the reason. `--trust-disk` does not waive that, since it is etcd that is old: the operator deletes the file, to take a backup.

`TestANodeDoesNotStartOnAnEtcdThatHasGoneBack` shows it.

## Cost and limits

With `--etcd`, a node replaces one small file a second, and makes three reads for each connection. The file's revision lags by up to a second after a crash. A node with an empty disk, or in its first start after an upgrade, remembers nothing.
A proxy that keeps its connection while the etcd behind it is replaced escapes the check until the next connection. The embedded etcd is not checked so: its members compare their logs.

[3002](3002-peers-and-shards-remember-etcd.md) has since added peers and shards as witnesses, and changed how the check is waived.
