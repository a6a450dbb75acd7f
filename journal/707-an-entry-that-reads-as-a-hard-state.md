# Notice an entry of etcd's log that reads as a hard state

Status: current.

**How it showed.** `TestNoFlippedBitInTheLogsLastRecordsLosesAnEntry` failed once in CI. With one bit flipped, a member's log ended an entry early, and no damage was reported.

**The cause.** The type of a record in etcd's log has no checksum, and those of an entry and of a hard state differ in one bit. We checked for a hard state that reads as an entry, but not for the reverse.
A later commit index usually gives the gap away. The test failed only when the member had stopped before it wrote one.

**The fix.** Before a member starts, every record in every file of its log must be what its type says. A hard state has a term and no other field than its own, an entry does not look like one, and the metadata is the second record.
Our first fix checked only hard states, in the last file. An independent reading found three cases that it left: a vote that reads as an entry below the snapshot, which etcd skips; a last entry in the file before the last; and the metadata.

**Tests.** `TestTrapNoFlippedBitLosesAnEntryThatIsNotYetCommitted` writes such a log on purpose, and fails every time without the fix. `TestTrapNoFlippedTypeOfAnyRecordGoesUnnoticed` has the other three cases.
The older test now also requires that the sound log is accepted.

**The cost.** A start reads the log once more.
