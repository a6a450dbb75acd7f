# A row's lock had two holders after a rewrite

Status: current.

**How it showed.** A transaction locked a show with `FOR UPDATE` and saw that its one seat was free. `ALTER COLUMN TYPE` rewrote the table of shows. A second transaction locked the same show, booked the seat, and committed. So did the first.

**The cause.** A lock is on a key of one primary index, and its holder takes the new one only at its next statement. It then notices another's write, but not another's lock.

**The fix.** Before it commits, a transaction that has only locked a row of a rewritten table also takes the row's lock in the old index (`awaitEarlierHolders`). If an earlier holder follows meanwhile, the two deadlock, and one commits.
A transaction that has lost locks with a leader no longer follows: the next leader would vouch for its new locks, which it did not have in the term before.

Failing every transaction that holds a lock at a rewrite would have been less code, but it would fail all those that have only updated a row, too.

**Test.** `TestAlterTable/a_lock_and_a_rewrite`. No test covers the lost locks.

**The cost.** For good, a commit that has locked rows of a rewritten table and has not written them takes one more round trip to each of their shards. A `TRUNCATE` or a new primary key ends that.
An election and a rewrite during one transaction give it 40001. `pg_locks` does not show the wait, and a node that does not have this fix does not wait.
