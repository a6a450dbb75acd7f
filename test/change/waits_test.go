package change

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// startAlone is a fixture whose one node has every role, and a table t of one row.
func startAlone(t *testing.T, flags ...string) *fixture {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: flags})
	n := c.Node(1)
	f := &fixture{T: t, Cluster: c, owner: n, bystander: n, victim: n, admin: n.Connect()}
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1)")
	return f
}

// stillRuns returns an error if a job has not ended after a second. A slower machine only makes that likelier.
func (f *fixture) stillRuns(id int64) error {
	time.Sleep(time.Second)
	if f.job(id, "finished_at") != "" {
		return nil
	}
	return fmt.Errorf("the job waits for %q", f.job(id, "waiting_for"))
}

func TestDDLThatWaitsForAJobObeysLockTimeout(t *testing.T) {
	f := startAlone(t)
	for _, c := range []struct{ job, point, waiter string }{
		{"CREATE INDEX by_a ON t (a)", "change.built", "CREATE INDEX IF NOT EXISTS by_a ON t (a)"},
		{"DROP INDEX by_a", "change.down.write-only", "ALTER TABLE t ADD b int"},
	} {
		held := f.hold(c.point)
		id := f.detach(f.owner, c.job)
		held.AwaitHeld()
		f.admin.Do("SET lock_timeout = 100; SET statement_timeout = '30s'")
		f.admin.Fails(pgerr.LockNotAvailable, c.waiter)
		f.admin.Do("RESET ALL")
		held.Release()
		f.awaitEnd(id, "done")
		f.admin.Do(c.waiter)
	}
}

// A detached job holds no table lock, so a statement behind it becomes a job, and waits in the queue of jobs.
func TestAQueuedJobObeysLockTimeoutUnlessItIsDetached(t *testing.T) {
	f := startAlone(t)
	const drop = "DROP INDEX by_a"
	f.admin.Do("CREATE INDEX by_a ON t (a)")
	clock := newNodeClock(f)
	held := f.hold("change.down.write-only")
	first := f.detach(f.owner, drop)
	held.AwaitHeld()
	f.admin.Do("SET lock_timeout = 100; SET ledgerline.detach = on")
	detached := f.admin.Int(drop)
	f.admin.Do("RESET ledgerline.detach")
	clock.failsWithin(time.Second, pgerr.LockNotAvailable, f.admin.Go(drop))
	if f.admin.Int("SELECT count(*) FROM ledgerline.jobs WHERE id > $1 AND error LIKE '%lock timeout%'", detached) != 1 {
		t.Error("the statement timed out before it was a job")
	}
	held.Release()
	f.awaitEnd(first, "done")
	f.awaitEnd(detached, "failed")
	if why := f.job(detached, "error"); !strings.Contains(why, "does not exist") {
		t.Errorf("the detached job did not wait until the index was gone: %s", why)
	}
}

// The block holds its table lock until its job ends, so the statement waits at its gateway.
func TestDDLBehindABlocksJobObeysLockTimeout(t *testing.T) {
	f := startAlone(t)
	clock := newNodeClock(f)
	held := f.hold("change.committed")
	altered := f.owner.Connect().Go("BEGIN; INSERT INTO t VALUES (2, 2); ALTER TABLE t ADD b int; COMMIT")
	held.AwaitHeld()
	f.admin.Do("SET lock_timeout = 100")
	clock.failsWithin(time.Second, pgerr.LockNotAvailable, f.admin.Go("CREATE INDEX ON t (id)"))
	held.Release()
	f.must(<-altered)
}

func TestLockTimeoutBehindABlockEndsOnlyTheDDLThatAClientWaitsFor(t *testing.T) {
	f := startAlone(t)
	f.admin.Do("CREATE TABLE log (id int)") // a row in t would make the block lock that, and so keep out even a detached job
	reserved := f.owner.Point("change.commit.reserved")
	reserved.HoldNext()
	altered := f.owner.Connect().Go("BEGIN; INSERT INTO log VALUES (2); ALTER TABLE t ADD b int; COMMIT")
	reserved.AwaitHeld()
	f.admin.Do("SET lock_timeout = 100; SET statement_timeout = '30s'; SET ledgerline.detach = on")
	detached := f.admin.Int("CREATE INDEX detached ON t (id)")
	f.admin.Do("RESET ledgerline.detach")
	f.admin.Fails(pgerr.LockNotAvailable, "CREATE INDEX ON t (id)")
	f.admin.Fails(pgerr.LockNotAvailable, "BEGIN; ALTER TABLE t ADD c int; INSERT INTO t VALUES (3, 3, 3); COMMIT")
	f.admin.Do("ROLLBACK")
	f.admin.Do("CREATE TABLE nothing_is_in_its_way (id int)")
	reserved.Release()
	f.must(<-altered)
	f.awaitEnd(detached, "done")
	if indexes, rows := f.admin.Int("SELECT count(*) FROM pg_indexes WHERE tablename = 't'"), f.admin.Int("SELECT count(*) FROM (SELECT id FROM t UNION ALL TABLE log) both_tables"); indexes != 2 || rows != 2 {
		t.Errorf("there are %d indexes and %d rows, want 2 of each", indexes, rows)
	}
}

func TestAVolatileDefaultObeysLockTimeout(t *testing.T) {
	f := startAlone(t)
	const alter = "ALTER TABLE t ADD r float DEFAULT random()"
	holder := f.owner.Connect()
	holder.Do("BEGIN; SELECT * FROM t FOR UPDATE")
	f.admin.Do("SET lock_timeout = 100; SET statement_timeout = '30s'")
	f.admin.Fails(pgerr.LockNotAvailable, alter)
	holder.Do("UPDATE t SET a = 2; COMMIT")
	f.admin.Do("RESET ALL")
	f.admin.Do(alter)
	if filled := f.admin.Int("SELECT count(r) FROM t WHERE a = 2"); filled != 1 {
		t.Errorf("%d rows have the update and the default", filled)
	}
}

// The block has no rows to commit, but has kept a lock from before its ROLLBACK TO. Its commit is cancelled before it has a job.
func TestACancelledCommitOfDDLReleasesItsLocks(t *testing.T) {
	f := startAlone(t)
	block := f.owner.Connect()
	block.Do("BEGIN; SAVEPOINT s; SELECT * FROM t FOR UPDATE; ROLLBACK TO s; CREATE TABLE u (id int)")
	committing := f.hold("sql.committing-ddl")
	committed := block.Go("COMMIT")
	committing.AwaitHeld()
	f.admin.Do("SELECT pg_cancel_backend($1)", block.PgConn().PID())
	committing.Release()
	if err := <-committed; testcluster.Code(err) != pgerr.QueryCanceled {
		t.Fatalf("the commit ended with %v", err)
	}
	f.admin.Do("SELECT * FROM t FOR UPDATE NOWAIT")
	f.admin.Fails(pgerr.UndefinedTable, "SELECT * FROM u")
}

func TestKnownBugASchemaChangeWaitsForASlowCommit(t *testing.T) {
	f := startAlone(t, "--lease", "10m") // which the commit cannot outlast
	slow := f.owner.Point("table.commit")
	slow.HoldNext()
	written := f.owner.Connect().Go("INSERT INTO t VALUES (2, 2)")
	slow.AwaitHeld()
	id := f.detach(f.owner, "CREATE INDEX by_a ON t (a)")
	bug := f.stillRuns(id)
	slow.Release()
	f.must(<-written)
	f.awaitEnd(id, "done")
	knownbug.Expect(t, bug)
}

func TestKnownBugAVolatileDefaultWaitsForALockedRow(t *testing.T) {
	f := startAlone(t)
	holder := f.owner.Connect()
	for _, change := range []string{"ADD r float DEFAULT random()", "DROP CONSTRAINT t_pkey"} { // the second gives each row a hidden key
		holder.Do("BEGIN; SELECT * FROM t FOR UPDATE")
		id := f.detach(f.owner, "ALTER TABLE t "+change)
		var bug error
		f.eventually("the job to end or wait", func() bool {
			if f.admin.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0 {
				bug = errors.New("the job waits for the row: " + change)
			}
			return bug != nil || f.job(id, "finished_at") != ""
		})
		holder.Do("ROLLBACK")
		f.awaitEnd(id, "done")
		knownbug.Expect(t, bug)
	}
}

func TestADeadlockThroughWaitJobIsFound(t *testing.T) {
	f := startAlone(t)
	clock := newNodeClock(f)
	holder := f.owner.Connect()
	holder.Do("BEGIN; SELECT * FROM t FOR UPDATE")
	id := f.detach(f.owner, "ALTER TABLE t ADD r float DEFAULT random()")
	clock.failsWithin(4*time.Second, pgerr.DeadlockDetected, holder.Go("SELECT ledgerline.wait_job($1)", id))
	holder.Do("ROLLBACK")
	f.awaitEnd(id, "done")
}

func TestKnownBugABuildWaitsForASplitThatIsCopying(t *testing.T) {
	f := startAlone(t)
	copied := f.hold("split.copied")
	f.admin.Do("SELECT ledgerline.split_shards(2)")
	copied.AwaitHeld()
	id := f.detach(f.owner, "CREATE INDEX by_a ON t (a)")
	var bug error
	f.eventually("the job to end or wait", func() bool {
		if waiting := f.job(id, "waiting_for"); strings.Contains(waiting, "splitting") {
			bug = errors.New(waiting)
		}
		return bug != nil || f.job(id, "finished_at") != ""
	})
	copied.Release()
	f.awaitEnd(id, "done")
	knownbug.Expect(t, bug)
}

func TestAForeignKeysScanIsNotRepeatedAfterARestart(t *testing.T) {
	f := startAlone(t)
	scanned := f.hold("change.keys-scanned")
	id := f.detach(f.owner, "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES t")
	scanned.AwaitHeld()
	f.owner.Kill()
	f.owner.Restart()
	f.admin = f.owner.Connect()
	f.awaitEnd(id, "done")
	if f.owner.Point("change.scanning-keys").Hits() > 0 {
		t.Error("the rows were scanned again")
	}
}

// The node fails when it has scanned some shards, and not all. The second time, an orphan is made just before.
func TestAForeignKeysScanGoesOnAfterARestart(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 4})
	n := c.Node(1)
	f := &fixture{T: t, Cluster: c, owner: n, admin: n.Connect()}
	f.admin.Do("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t SELECT n, n FROM generate_series(1, 100) AS n")
	for _, want := range []string{"done", "failed"} {
		slow := n.Point("change.scanning-shard")
		slow.HoldNext()
		recorded := n.Point("change.scan-recorded")
		before := recorded.Hits()
		id := f.detach(n, "ALTER TABLE t ADD CONSTRAINT k FOREIGN KEY (a) REFERENCES t")
		slow.AwaitHeld()
		f.eventually("a shard to be recorded", func() bool { return recorded.Hits() > before })
		if want == "failed" {
			f.admin.Do("UPDATE t SET a = 0 WHERE id = 1")
		}
		n.Kill()
		n.Restart()
		f.admin = n.Connect()
		f.awaitEnd(id, want)
		if again := n.Point("change.scanning-shard").Hits(); again == 0 || again == 4 {
			t.Errorf("%d shards of 4 were scanned after the restart", again)
		}
		f.admin.Do("ALTER TABLE t DROP CONSTRAINT IF EXISTS k")
	}
}
