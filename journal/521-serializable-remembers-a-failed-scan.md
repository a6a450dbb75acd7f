# SERIALIZABLE remembers a scan that failed, and remembers long keys by their beginnings

Status: current.

**A failed scan.** A filter that divided by a stored zero failed at the shard, and the scan was left out of the transaction's reads. The client had learned of the zero all the same.
Two transactions did so, rolled back to a savepoint, removed each other's zero, and both committed. `Txn.Scan` now notes every span that it asked for when it fails.
The script "an error is a read" in `test/txn/testdata/anomalies.txt` shows it. It costs nothing.

**Long keys.** The spans that were read go into the commit's log entry, and only their number was bounded. Eighteen lookups of 8 MB keys made an entry that could not be sent, and the shard served nobody.
A span's ends are now cut to 1 KB, which widens it, so that a shard gets at most 1 MB of them. `TestReadsOfHugeKeysAreRememberedByTheirBeginnings` shows it.
Keys that share their first kilobyte can now cause a needless 40001.
