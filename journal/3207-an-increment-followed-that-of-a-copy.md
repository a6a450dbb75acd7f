# An increment followed one that was taken from a copy

Status: current.
Subject: Backups, restores and undo (bug).

An independent check copied a lone node's directory, and ran `backup --incremental` once against the copy. The original's next run went on from there. The restore had the copy's row, and lacked the original's.

The guard compared cluster ids, which a copy shares. A new id for a copy cannot work, as a node cannot tell being copied from being moved. To compare addresses would miss a copy on another machine.

Each run leaves its cluster's slot exactly at the chain's end. So a run that finds the slot elsewhere now takes a full backup. That also covers a node that has gone back to an old directory.

The test then showed that the two clusters' times overlap, so "the latest" must mean the last link, and not its timestamp.

The cost is a full backup after a crash between a manifest and the move of its slot, or after the slot was dropped. A chain of one plain backup has no slot. So [3343](3343-a-backup-leaves-a-record.md) has since put a record in the place of this test.
We first refused that too, and `TestIncrementsRestoreAnyMomentThatTheyCover` objected.
We then believed any chain of one backup, until an independent check began one with `--incremental` on the copy. A manifest now says whether it has left a slot.

Test: `TestAnIncrementDoesNotFollowThatOfACopy`.
