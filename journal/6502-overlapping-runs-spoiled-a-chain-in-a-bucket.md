# Overlapping runs spoiled a chain in a bucket

Status: current.
Subject: Backups, restores and undo (bug).

An independent check ran two increments at once. The second replaced the first's `changes.zst`, and was then refused its manifest. The chain could not be restored from there on. A reading showed the same for a full backup: a run that was slow to write its plan overwrote the parts of a finished one, at another snapshot.

A conditional upload would not do, since the file of a crashed run would block its link for good, and to remove it races again. Now each upload to a bucket has a random name, and the manifest, of which only one can be created, says which count. Whoever writes or is refused a manifest removes the rest. A directory is locked, and keeps the plain names. See [6500](6500-go-on-only-when-the-earlier-try-cannot-act.md).

The loser of two full backups also advised removing the files, which were by then the winner's. It now says that the other has finished.

The cost is one listing for each link. Earlier releases cannot read such an increment.

Test: `TestRunsThatOverlapLeaveAChainInABucketWhole`.
