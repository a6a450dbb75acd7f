# A child that is deleted and inserted again marks its parent

Status: current.

**How it showed.** By reading, and then in a script. One transaction deleted a child, and inserted one with the same primary key and the same parent, under a deferred foreign key. Another deleted the parent meanwhile. Both committed, and left an orphan.

**The cause.** The commit compared the new row with the committed row under its key, saw the same reference, and so neither checked the parent nor left a mark. The parent's remover had waited for the old row, and rightly skipped the new one as another row.
With an immediate key, only the statement's lock on the mark was in the way, and a failover can lose that.

**The fix.** A reference counts as old only if that very row had it before (`versionBefore`).

**The test.** `aChildThatIsReplacedUnderItsKey` in `TestForeignKeys`.

**The cost.** Such a commit now involves the parent's shard, like any insertion of a child.
