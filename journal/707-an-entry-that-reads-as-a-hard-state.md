# Notice an entry of etcd's log that reads as a hard state

Status: current.

**How it showed.** `TestNoFlippedBitInTheLogsLastRecordsLosesAnEntry` failed once in CI. With one bit flipped, a member's log ended an entry early, and no damage was reported.

**The cause.** The type of a record in etcd's log has no checksum, and those of an entry and of a hard state differ in one bit. We checked for a hard state that reads as an entry, but not for the reverse.
A later commit index usually gives the gap away. The test failed only when the member had stopped before it wrote one.

**The fix.** A record of the type of a hard state must have a term, and no other field than a hard state has.

**Test.** `TestTrapNoFlippedBitLosesAnEntryThatIsNotYetCommitted` writes such a log on purpose, and fails every time without the fix. The older test is unchanged, but for a function that the two share.

**The cost.** None.
