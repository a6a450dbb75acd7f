# A notary needed a free block

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check of [6800](6800-the-time-quorum-notarizes-etcd.md). With `--etcd`, and two disks of three full to the last byte, `DROP TABLE` and `TRUNCATE` hung. No release has this bug.

**The cause.** A notary answers once its mark is on disk, and it wrote a new file for that. So the statements that make room waited for room.

**The fix.** If the file cannot be replaced, it is overwritten. Its text is padded to 512 bytes: that is one sector, and a shorter checksum leaves no old digit behind.

To answer from memory would have been simpler, but a crash of the full nodes would then forget a confirmed write. To exchange two standing files needs `renameat2`, which not every file system has.

**What is left.** A file system that copies on write needs a block for the overwrite too.

**The test** is `TestANotaryAnswersWithoutRoomForANewFile`.
