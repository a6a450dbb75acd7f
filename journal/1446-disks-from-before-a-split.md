# Disks from before a split leave the new shards down

Status: current. The bug is open.

**How it showed.** In an independent check, the shards of all three nodes went back to copies from before a split, and etcd did not. With `--trust-disk` everywhere the loss was announced, but no query answered.

**The cause.** The placement has only the new shards, and no disk has a replica of them. An empty replica does not campaign. The old shard counts as left over, so each node erases it as it starts. Receipts play no part: it happens without a build.

**What a fix needs.** A node must keep the old shard until the new ones are known to have a copy, and `--trust-disk` must split it again. That has not been tried.

**The test.** `TestKnownBugShardsStayDownIfEveryDiskIsFromBeforeTheirSplit`.
