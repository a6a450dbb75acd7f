# Hundreds of builds took the store past its descriptors

Status: current.
Subject: Backfill: scanning, sorting and SST ingestion (bug).

The check of [2720](2720-temporary-files-used-up-the-descriptors.md) was repeated with 209 builds at once: 48 shards, 1,024 descriptors, and three cores that other work shared.
The store got "too many open files", and a replica was broken for a while. Had the Raft log begun a segment just then, the node would have ended.

The store's limit bounds only its cache of files. A file that is being read stays open. About 1,100 calls of `MarkIngested` were reading at once, since each build makes one for each shard, and repeats it after a second.

Two builds at a time may now do that on a shard. And since any burst of reads could do the same, the Raft log and the store wait up to 30 s for the descriptor of a file that they write, or of a directory.
Reads still fail at once, as they hold other descriptors meanwhile.

A second run reached 151 builds with no such error, but **they still made almost no progress**: two had ended after five minutes. The guess that these calls alone held the log back was wrong.
Applying then waited in the store's commit pipeline, probably behind ingests, and 3,000 calls of `OpenSideLog` kept timing out and proposing again. Builds probably need a queue. That was not tried, and the bug is open.

Tests: `TestBuildsTakeTurnsToLogTheirFilesOnAShard`, `TestAWriteThatMustNotFailWaitsForADescriptor`.
