# Disks from before a split leave the new shards down

Status: superseded by [1520](1520-keep-a-parent-until-its-children-serve.md) and [1521](1521-a-parent-fills-its-children-again.md), which fix the bug.

**How it showed.** In an independent check, the shards of all three nodes went back to copies from before a split, and etcd did not. With `--trust-disk` everywhere the loss was announced, but no query answered.

**The cause.** The placement has only the new shards, and no disk has a replica of them. An empty replica does not campaign. The old shard counts as left over, so each node erases it as it starts. Receipts play no part: it happens without a build.

**It loses data.** The old shard had the last copies of every row from before the split. The nodes erase it even without `--trust-disk`, once etcd says that nobody needs it, which is seconds after the split.

**What a fix needs.** A node must keep the old shard until the new ones are known to have a copy, and `--trust-disk` must split it again. That has not been tried.
Skipping the erasure is not enough: the latest rows are only in the old shard's log, which nothing would apply or truncate.
