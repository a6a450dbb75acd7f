# Back up with COPY at one retained snapshot, and restore in recorded batches

Status: current.

## Logical or physical

Copying the stores' SST files would be faster. But the files are keyed by shard and carry the format version, and a restore must work into a cluster of any size.
A physical backup would also keep a corrupt index, and would need a way to move files between each node and the operator. A logical one is an ordinary SQL client, so it gets TLS, logins and failover for nothing,
and `zstd -d` and `\copy` can load one of its files into PostgreSQL. The price is that everything passes through one client, and that a restore builds the indexes again.

The server gained four small things: a view of the statements that make the schema, a setting that limits COPY to one shard, one that paces it, and a way to retain a snapshot.
A test fails when the catalog gains a field that the view does not know of, because the worst fault of a backup is to leave something out in silence.

## Keeping the snapshot

An open transaction holds garbage collection back, but only while its node and its client live. With the default retention of a minute, a backup that was interrupted could almost never resume.
So the snapshot is recorded in etcd, with an expiry that the backup keeps extending. One that is abandoned costs an hour of old versions, and needs no cleaning up.

## A batch whose outcome is unknown

A restore must not commit a batch twice. At first every batch inserted its number into a marker table, in the batch's own transaction. That also lets a killed restore resume, and shows that a cluster is only half restored.
But a COPY in a transaction block locks each key, and one that stands alone does not. In a table with a primary key a repeated batch fails by itself, so there the COPY now goes alone, and the marker follows.

## Speed

These are measured, with `bench/backup.sh`: 2 million Tallow rows, three nodes and the client on four cores of a machine that was busy with other work. Each line is three runs ([backup.txt](../bench/results/backup.txt)).
The backup was of 12 shards, and was restored into 20. The load's and the restore's times include two index builds.

| | Thousand rows a second | CPU of the nodes, s |
|---|---|---|
| `workload load` (six runs) | 289 to 346 | 16.5 to 19.8 |
| `backup` (six runs), with no traffic to yield to | 735 to 1,013 | 3.3 to 4.1 |
| `restore`, with every batch in a transaction block | 140 to 170 | 39.4 to 49.0 |
| `restore`, as it is now | 205 to 239 | 26.5 to 30.3 |

The two restores were not run alternately, and other changes were merged between them, which left the load's figures as they were. We guess that the rest of the gap to the load is because the load sends each batch to one shard,
while a restored batch spans two or three and is parsed from text. That has not been traced. What a paced backup does to the traffic's p99 has not been measured.
