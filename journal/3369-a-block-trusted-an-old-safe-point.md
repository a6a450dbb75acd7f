# A block trusted its node's old safe point

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check cut a block's node off from etcd for longer than its lease and the retention. A rival had taken the block's value in a new index and given it up, and that trace was collected. The block committed as soon as the lease was back. It showed with a fault switch, and never with real cuts.

The gateway judged by its own safe point whether all traces were still there ([3020](3020-a-block-looks-in-each-index-that-it-leaves.md)). That comes by a watch, which can be behind.

After a lapse the block no longer relies on having held collection back, so the commit's leaders judge by their own safe points. In a retired index it reads as of the time from which traces count, which a shard refuses if it may have collected any.

**A failed try.** We first read the safe point from etcd, and the block still committed. Our explanation is that the published one goes down again when such a node returns with its old snapshot, while each node keeps the highest.

The cost is one more read for each key in a retired index. Test: `TestABlockDoesNotTrustAnOldSafePoint`.
