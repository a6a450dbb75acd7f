# A paused split gives way, and other waits that must stay

Status: current.

**How it showed.** While a split was paused, no index could be built, and no `ALTER TABLE` could read its rows, until an operator resumed or cancelled it.

**Cause.** A build waits until no split is under way, and a paused one stays so.

**Fix.** A paused job rolls its unfinished splits back when a build waits for them, as a cancel would. They do not count as failed tries, and begin again once the job is resumed and the builds have ended.
The test is "a paused split gives way to a build", in `TestSplits`. It costs the copying that those splits had done.

## What stays, and why

These were reasoned through, and no code was tried.

- **A split that is copying.** A build needs the same shards from its side logs to its validation. If every build rolled splits back, frequent builds would let a shard grow without limit. The wait is for the present copies only.
- **A slow commit.** Its entries were derived under version v, and P3 forbids v+2 while v is in use. So either the change waits, or the commit is refused and derived again.
  Changes can come faster than such a commit ends, so the second would let them block a write for ever, against P4. The change waits.
- **A locked row, for a volatile default.** The job has to write the row. The lock's holder would get 40001 at its commit if the job did so under its lock, and the row would lack its default if the job passed over it and the holder rolled back.
- **The end of a rewrite** (`TestKnownBugARewriteHoldsUpWritesAtItsEnd`). A node with the old definition reads the old copy until its lease ends, and asks nobody. A write in the new type cannot be converted back in general.
  If one committed before that lease had ended, that node would miss it, which is a wrong answer. So writes must wait for every old lease, unless the shards refuse reads by their version, and reads carry none.
  That needs a new field in every read, and a new format version.
