# Breaking the disks, the founding and the upgrade

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

An independent check read [1770](1770-found-a-cluster-only-on-request.md) to [1773](1773-a-cold-start-hears-from-the-other-nodes.md), [1840](1840-test-upgrades-with-the-releases-themselves.md) and [1841](1841-rebuild-first-and-then-change-the-function.md) for hypotheses, and tried them on running clusters.

## Two files that were trusted

Seed 79304, with foreign keys, dialled an address with one wrong byte. The first guess was a member's record in a damaged page of etcd. That was wrong.
The address had a replacement character, so it had come through JSON, and watching the files during the run showed the byte in `nodes.json`, the list that a cold start waits for.
It was the one new file, and had no checksum. A cluster of four could have waited for a node that does not exist. Now a damaged list counts as none, and the other members go by theirs.
The seed passes, but its trace has changed with the file's length. So the proof is a test that flips every bit.

The wrong guess still led somewhere. A member with no checkpoint and no file of its applied index copied etcd's own database, which has no checksums, and made it a checkpoint. That served directories from before any release.
With that small file lost and one page damaged, keys vanished without a word. The code is deleted: such a member replays its log, or counts as damaged.

## Why the test of etcd's log passed without the rewrite

[1771](1771-write-the-end-of-each-log-again.md) could read back only a little of its 50 KB entry, and suspected the kernel. But that entry had never been written.
A statement writes small entries first. The first of them to cross into a new page failed, 448 bytes on, and the next append dirtied that page again, which saved it.
The fault does harm only when a whole page fails behind the log's end. The test now leaves 16 KB in the pool for the small entries, and requires the wide one to be in the cache.
With `disk.trust-cache` the node then does not start: "the checkpoint and the log end at entry 59, but the member had entry 93".

## The hold of a shard whose peers restart together

[1772](1772-check-for-a-loss-after-the-read.md) had no test for it, since its test chooses neither the leader nor the moment of the announcement. The new one chooses both, by two switches.
Without the hold, the replica that had not restarted served an index that lacked a row, in 3 runs of 3.

## Open: a rebuilt index is ahead of the statements

1841 rejected an index that "admits a row that the statement's own function calls a duplicate". The migration has that state all the same. Each `REINDEX` drops its old index when it ends, and the revision rises only after the last.
In between, lookups scan the table, and a unique index judges by the corrected values. No stored row is wrong once the revision has risen. With one index that takes a moment, but otherwise as long as the slowest build.

| Cure | Why not yet |
|---|---|
| Each job waits for the revision before its swap | The jobs hold their places in the queue and keep other DDL off their tables, and the revision waits for the jobs behind them. |
| Keep the old index, marked, and drop it after the revision | The likely cure. But `DROP INDEX`, `REINDEX` in and out of a block, a change of type and a backup must each know the mark. |

## What held

| Tried | Result |
|---|---|
| Four `init` at once, at three nodes; a second one later; two founders wiped while the third was down | One cluster, or a refusal |
| `init` killed up to 0.2 s into the founding, with one to three founders, two times in eight with a wipe | A second `init` finished it each time |
| `dev` without one node's directory, without that and its layout, without two, and with all three emptied | All rows in the first two. The others wait, and found nothing |
| Nine jobs of `32c6bd69`, held half-way: a retype, a new key, a fill, a unique build, a `REINDEX`, a check, a foreign key, and a commit before and after its rows. Then its gateway, or all nodes, killed and upgraded, under inserts | No lost row, no index that differs, and each change whole or absent |
| An old gateway's block with a lossy `USING`, beside new nodes and another's write | Refused, as before |
| Going back with two nodes of three upgraded, and from formats 3 and 4 before the last node had started | The old binaries serve |
| All nodes killed five times, within 1.2 s of serving, from formats 3 and 4 | The migration ends, and the indexes are sound |
| A sequence drawn on old and new nodes, through the rollback | No value twice, and in order from version 6 |
| A transaction, a snapshot and a prepared statement that are older than the revision, against a check | 23514, or the corrected value |
| Every kind of rewrite, copy and rebuild of an index that keeps duplicates | It stays invalid, or the statement gets 23505 |

The operator's own etcd and the rule for a cold start were only read.
