# An edit of the shard map says what it wrote, and a node starts from one key

Status: current. It closes what [122](122-shard-map-tree.md) left.
Subject: Placement and leadership.

## The problem

A starting node had etcd read every key of the map, so a restart of all cost nodes times shards. Reading the code showed the larger case: etcd filters by revision only after it has read each key, so every edit cost as much.
A split makes four edits. Doubling 800 shards that have moved, on 400 nodes, would read up to 3,200 × 400 × 1,200 keys. All this is arithmetic; only the scans are counted, by `TestOnlyANodeThatHasMissedEditsScansTheMap`.

## The options

| | |
|---|---|
| **The watched key holds what the edit wrote** | Its version in etcd shows whether a node has missed one, and only then does it scan. |
| Watch all the keys | A stream that breaks after a compaction reloads them all, on every node of that member at once. |
| **The balancer keeps a copy of all the keys in one** | No key is ever deleted, so any old copy is a good start. One of over 1 MB is not written. |
| A copy on each node's disk | No bytes at all, but a revision does not identify a map if etcd's disks have gone back. |

An earlier release ignores both values, and leaves the watched key empty, so neither waits for the cluster's version.

## What is left

The bytes of a restart still grow by nodes times shards: about 10 MB for 400 and 800. The copy is up to 10 s old, so nodes that start after two newer edits scan once, as before.
