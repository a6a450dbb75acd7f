# OTHERS caught the refusal of an upgrade or an invalid index

Status: current.
Subject: Functions and triggers (bug).

**Found by** a reading of the code for [3400](3400-others-caught-our-limits.md). A guarded `UPDATE` was skipped in silence while a unique index was invalid. So was a statement with a new function while nodes were being upgraded.

**The cause.** Those refusals have 55000 or 42501, which PostgreSQL gives too, as for `lastval()`. The handler went by the code.

**The fix.** We read every error of those two codes. `OTHERS` now skips the ones for states that only a cluster has: an unfinished upgrade, an index that cannot judge, unlike machines, and a past moment in the middle of a commit. A handler that names the code still gets them.

**Rejected.** Other codes would break programs that know these. A flag in the error would not come from a node of the last release, nor from a job's record. So they are known by their words, and whoever rewords one must look at `ownRefusals`.

**The test** is `TestOthersCatchesNoRefusalOfAnUpgradeOrAnInvalidIndex`. It does not run the 42501, unlike machines or the past moment.
