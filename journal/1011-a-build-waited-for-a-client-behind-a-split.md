# A build waited for a client, behind a split

Status: current.

**How it showed.** An idle transaction held 10 MB of row locks on a shard that was being split. `CREATE INDEX` on another table then waited for as long as that transaction stayed open, which breaks P4e.
A shard splits by itself when it is large, so that needed no operator.

**Cause.** Since [942](942-row-locks-through-a-split.md) such a split waits for the transaction, and a build waits for every split that is under way.

**Fix.** A split that waits for that reason is rolled back as soon as a build waits for it. That does not count as a failure, and its job begins it again after the build.

**Test.** `TestABuildGoesBeforeASplitThatWaitsForATransaction`.

**Cost.** The shard is copied once more. During a rolling upgrade, a shard whose leader has the old binary does not wait for the transaction at all.
