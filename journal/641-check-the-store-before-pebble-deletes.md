# Check a store against its log before Pebble deletes any file

Status: current.

**How it showed.** A single node started with its manifest's marker missing, or with a bad byte at the end of its manifest. It refused to serve, but had by then deleted table files,
so putting the small file right no longer brought the data back.

**The cause.** On opening, Pebble deletes every table file that its manifest does not name. Without the marker it makes an empty store, and it takes a bad last record for a torn one.
The comparison with the Raft log came only afterwards.

**The fix.** A directory with table files and no manifest is not opened. If the manifest leaves some file unnamed, the store is first opened read-only and compared with the log.
One that is behind counts as damaged: an only copy is left as it is, and any other is set aside with its log until the peers have restored it. `--trust-disk` waives the comparison.

The log cannot make up for the ingest of a build's files. When we made that the damaged record, the files were deleted and the shard waited for them for ever.
So a shard's only replica now flushes the store before it reports the ingest as logged, which puts another record behind it.

**The tests.** `TestAnOnlyReplicasSSTSetOutlivesTheEndOfItsManifest`, `TestTheOnlyCopyIsKeptThoughItsManifestPassesForTorn`, `TestAStoreWhoseManifestIsNotNamedKeepsItsFiles` and `TestAStoreIsCheckedOnlyIfOpeningItWouldDeleteFiles`.

**The cost.** A start reads the manifest twice and, after a crash during a flush or a compaction, the log too. On a single node, a build costs a flush for each shard.
