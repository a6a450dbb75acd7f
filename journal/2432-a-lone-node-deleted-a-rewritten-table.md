# A lone node deleted the only copy of a rewritten table

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

## The problem

An independent check zeroed the last 100 bytes of a lone node's manifest after an `ALTER COLUMN TYPE`. Pebble took that for a torn write, and deleted the ingested files. The shard then waited for ever for a peer to send them.

`CheckStore` let a store open if the log continued it. But a sideloaded entry's data is not in the log.

## The fix

If opening the store would delete files, a shard's only replica rehearses its unapplied commands on the read-only store. If one would have to fetch an SST set, the node exits with its files as they are, and a sound manifest brings it back.
A missing marker alone would not do, since a set whose pin has ended is logged and never taken.

The same check used to pass if the log could not be opened, and was skipped under `--trust-disk`. Now the first ends the start, and the second moves the unnamed files to `damaged/`.

`TestALoneNodeKeepsIngestedFilesThatItsManifestHasLost` shows it for a rewrite and for an index.

## What we did not do

The files are not ingested again, because nothing shows that all of a set's are there. So without a sound manifest the shard stays down, even if the set is only an index's.

## Cost

After a crash that has left unnamed files, a lone node decodes its unapplied log once more.
