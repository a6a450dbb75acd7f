# An etcd log that has committed nothing counts as an empty disk

Status: current.

An independent check killed the first founder just as its etcd log was created. The cluster then never started, with one founder or with three.

etcd creates its log, which holds the cluster's ID, before it writes the first members into it. We took the ID for a founded cluster, and ran etcd with no members.

A log with no commit index now counts as an empty disk, and a founder clears its directory before it begins. That is safe because every entry that a member acknowledges is stored with a commit index.
If a checkpoint or the file of the applied index shows that the member has had more, its files count as damaged instead, and are kept. That covers a missing log too, which used to pass for a new directory.

`TestTrapAFounderThatWasKilledWithAnEmptyLogFoundsAgain` and `TestAMemberThatHasLostItsLogKeepsItsCheckpoint` show both. The fix has no cost.
