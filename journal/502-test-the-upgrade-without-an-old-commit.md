# The upgrade was not tested, and a cluster of version 1 was refused for the wrong reason

Status: current.

**How it showed.** `TestAnUpgradeUnderTrafficFailsNothingOnTheOtherNodes` built its old binary from a commit that the history no longer has. It was skipped, and CI only warned.

**Fix.** The old nodes run the present binary under the switch `version.oldest`. They found a cluster of version 2, take every path for that version, and cannot decode a later encoding.
The test can no longer be skipped.

**Cost.** Such a node still knows the newer methods and JSON fields, which a real one would not. The bytes that version 2 really wrote are in `test/format`.

**Version 1.** We started this binary on a directory of `d48e71f`. It said `too old`, and changed only the process number in the lock file.
With an empty directory beside running nodes of `d48e71f` it also refused, but asked for "a Go release that has Unicode" of no version, because it checked the cluster's record before the cluster's version.
It now says that the cluster is too old (`TestAClusterOfVersionOneIsRefusedAsTooOld`).
