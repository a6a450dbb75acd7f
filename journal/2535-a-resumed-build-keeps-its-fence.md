# A resumed build replayed all the writes of its pause

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness.

**Who found it.** CI: on a starved machine, `TestABuildNeitherDelaysNorRefusesAWrite` said that a build did not end in two minutes. An independent check traced it, and proposed the fix.

**The cause.** The test pauses a build after its fence, and inserts 26 MB, which adds its own entries. At the resume the step began again with a new fence, and so replayed all of that too, at a background pace.

**The fix.** A run remembers its fence, with the schema version that it was taken for.

**Why that is safe.** A fence says that every write above it maintains the index. That stays true for as long as the job's version does, since a rollback or a new start publishes another.
And the shards cannot tell a pause from an owner that is slow between its fence and its replay, which was always possible.

**What we left out.** The proposal also had a job take its fence while it is paused, if the pause came in the moment between write-only and the fence. That saves only work, and a paused job should ask nothing of the shards.
Such a build still replays its whole pause, and so does one whose owner has changed. The index is right either way.

**The test.** `TestAResumedBuildReplaysNoWriteFromAfterItsFence`. Without the fix it replays 1,002 writes where 9 were lacking.

**The cost.** None in the product. The older test no longer makes a large replay by accident.
