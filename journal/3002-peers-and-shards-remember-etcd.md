# Peers and shards remember the operator's etcd too

Status: current, but its proof is wrong: see [6800](6800-the-time-quorum-notarizes-etcd.md).
Subject: The control plane: etcd and the elected roles (bug).

**Found by** a reading of the code, in [2433](2433-nodes-served-an-old-snapshot-of-etcd.md). A node on an empty disk, or in its first start after an upgrade, served an old snapshot of the etcd of `--etcd`.

**Cause.** It asked only its own `etcd-seen.json`.

**Fix.** There are two more witnesses.

- A peer tells its landmarks with its identity. The transport gets no peer's address before those have been compared with etcd. To ask only at the start would miss a peer that is silent just then,
  and to wait for most peers would count the removed ones. An empty directory also asks its `--join` before it registers.
- A shard's fence is a schema version that has been published, and every release stores it. A node exits if etcd lacks that version. It looks every 100 ms,
  since a stop does not flush the store, and so the fence may show only once the log is replayed. That is normally before the shard serves, but nothing orders the two.

To delete the file no longer gets past these. For a last backup, the operator writes `off` to it.

**What cannot be fixed.** Take a cluster whose nodes keep no landmarks, and a snapshot of its etcd. In one history it stops there. In another it first creates a view, and etcd is then put back.
The view has touched no shard. So the next start finds the same etcd and nothing else to tell them apart, and it must serve in the first.
The same holds if all nodes that remember are down. A fence is also one version behind the last write, and says nothing of the shard map.

**Cost.** Only with `--etcd`: one HTTP request for each peer in a process's life, a read for each landmark that the peer has seen first, and a read when a fence rises. While etcd is down, a first connection to such a peer waits.

Tests: `TestPeersTellANodeThatEtcdHasGoneBack`, `TestShardsTellAnUpgradedNodeThatEtcdHasGoneBack`, and `TestLimitNothingRemembersWhatAnOldEtcdLacks` for what is left.

**Later.** The proof was challenged again and held, so this is now the fourth stated limit of the fault model, and no longer a listed bug.
One gap was ours: the file was written in the background, so a node could serve a version, crash and have forgotten it. A node now waits for
that write before it leases the version. It waits for at most a sixteenth of the lease period, since a hung disk must not cost a node its lease.

**Later still.** An independent check refuted the proof. It shows only that the nodes recorded too little. [6800](6800-the-time-quorum-notarizes-etcd.md) has replaced that wait, and narrowed the limit.
