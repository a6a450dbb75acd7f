# Trying to break format version 4

Status: current. An independent check of [1120](1120-a-function-keeps-its-values.md), with the real `ee25312`.

## What broke

- Restores: see [1230](1230-restore-rows-that-met-former-values.md).
- `regexp_matches` and `regexp_split_to_table` had no `Former`. During an upgrade their rows depended on the gateway's release, and disagreed with `regexp_match` on one node.
  They now change with the cluster version, at no cost (`TestFunctionsThatReturnRowsChangeWithTheVersionToo`).

## What held

- Twelve expressions, each as a covering index and as a partial index's predicate, were built by `ee25312`. In version 4, 76 filters, groupings, sorts and joins gave the answers of a table without indexes,
  also after writes, `ANALYZE`, a rewrite, a change of type, `REINDEX` and a restore. A view and a prepared statement changed with the version.
- Backups went from each release to the other. A new cluster has version 4 at its first statement. No code compares the version with 3 for equality.
- Three nodes went to the new binary by `kill -9`, one of them back and forth, under transfers and inserts. Each kill came just after two builds had begun, one of them unique.
  In each mixed state there were a failing unique build, four kinds of `ALTER TABLE`, and a large insert whose gateway was paused beyond its lease. No write was lost, and every index matched its table.
- The black-box checker ran for two minutes on five nodes of both releases, with kills, a rolling restart, a pause and a partition, and saw no promise broken.
  Another run, with cuts and old and empty disks, saw one read lose its connection before any fault. That client's previous statement had just outlasted its patience, so its own watchdog probably broke the socket late. We did not prove that.

## Checkers that were wrong

One founded its cluster with both releases at once. If a new binary writes the first record, the cluster has version 4, and the old founders exit as `too new` before they have any data. It must found with the old release.

Another compared a scan with a later read through the index, and once saw them differ. The version had risen between the two statements, and the function's value with it.
With the comparisons begun as the last node started, it failed in two runs of six, each time with version 3 before the pair and 4 after it. It now repeats a pair that spans the rise, and still fails if the former functions give the new values.
