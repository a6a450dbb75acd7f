# Two old disks of three: no fix is possible, and their age does not matter

Status: current. The bug is open (`TestKnownBugTwoOldDisksLoseAWriteThatNoNodeRemembers`).

**How it showed.** An independent check ran it on three processes. With node 3 down, nodes 1 and 2 were copied, acknowledged 19 inserts in 19 s, were killed, and started on the copies, together with node 3. The cluster served without those rows.
The documents spoke of copies from the last 5 s. That bound comes from the disk epochs in etcd, and here etcd's majority goes back too. So any copies from after node 3 went down will do. The documents now say so.

**Why no fix is possible.** We checked the proof in [865](865-receipts-outlast-a-restart.md), and it holds. Node 3 is down before the copies are made, so its disk is the same whether or not the inserts happen. So are the copies.
After the start, the three nodes therefore have exactly what they would have after a power cut at the moment of the copy. Whatever they do in one history, they do in the other. That leaves three choices:

- Serve in both, as now.
- Refuse writes while one node of three is down. That breaks O1.
- Wait for an operator whenever two nodes have lost power while the third was down. That breaks O3, and the operator of a sound cluster could go on only by `--trust-disk`.

**What else could remember.** These were rejected by reasoning, and not built:

- **The file system.** A copy made file by file has new inode numbers, which a node could compare with those that it has recorded. A snapshot of a volume or a machine keeps them, and that is the usual way in which running disks go back together.
  A sound cluster whose directories were moved after a crash, or whose file system numbers its inodes afresh, would stop.
- **An etcd of the operator's own,** where there is one. It already bounds the age to 5 s. To close that, it would take a write for each group of commits while a node is down. Ledgerline does not compact that etcd,
  so a long absence of one node could fill it, which stops the whole cluster.
- **The clock.** A node sees that time has passed since its last write, as it does after any power cut.
- **The client,** which alone knows of the write. PostgreSQL's protocol has no way for it to say so.

A fourth node gives the receipt a disk that does not go back.
