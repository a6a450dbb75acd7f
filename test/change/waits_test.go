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
func startAlone(t *testing.T) *fixture {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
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

// A statement that is a job from its start waits in the queue of jobs, and not at its gateway.
func TestKnownBugAQueuedJobIgnoresLockTimeout(t *testing.T) {
	f := startAlone(t)
	held := f.hold("change.committed")
	altered := f.owner.Connect().Go("BEGIN; ALTER TABLE t ADD b int; INSERT INTO t VALUES (2, 2, 2); COMMIT")
	held.AwaitHeld()
	f.admin.Do("SET lock_timeout = 100; SET statement_timeout = 1000")
	err := f.admin.Try("CREATE INDEX ON t (id)")
	held.Release()
	f.must(<-altered)
	switch testcluster.Code(err) {
	case pgerr.LockNotAvailable:
		err = nil
	case pgerr.QueryCanceled:
	default:
		t.Fatalf("the build ended with %v", err)
	}
	knownbug.Expect(t, err)
}

func TestKnownBugASchemaChangeWaitsForASlowCommit(t *testing.T) {
	f := startAlone(t)
	slow := f.owner.Point("table.commit")
	slow.HoldNext()
	written := f.owner.Connect().Go("INSERT INTO t VALUES (2, 2)")
	slow.AwaitHeld()
	id := f.detach(f.owner, "CREATE INDEX by_a ON t (a)")
	bug := f.stillRuns(id)
	slow.Release()
	f.must(<-written)
	f.awaitEnd(id, "done")
	knownbug.Intermittent(t, bug) // on a slow machine the commit's lease may have run out first
}

func TestKnownBugAVolatileDefaultWaitsForALockedRow(t *testing.T) {
	f := startAlone(t)
	holder := f.owner.Connect()
	holder.Do("BEGIN; SELECT * FROM t FOR UPDATE")
	id := f.detach(f.owner, "ALTER TABLE t ADD r float DEFAULT random()")
	var bug error
	f.eventually("the job to end or wait", func() bool {
		if f.admin.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0 {
			bug = errors.New("the job waits for the row")
		}
		return bug != nil || f.job(id, "finished_at") != ""
	})
	holder.Do("ROLLBACK")
	f.awaitEnd(id, "done")
	knownbug.Expect(t, bug)
}

func TestKnownBugADeadlockThroughWaitJobIsNotFound(t *testing.T) {
	f := startAlone(t)
	holder := f.owner.Connect()
	holder.Do("BEGIN; SELECT * FROM t FOR UPDATE")
	id := f.detach(f.owner, "ALTER TABLE t ADD r float DEFAULT random()")
	holder.Do("SET statement_timeout = '4s'")
	bug := holder.Try("SELECT ledgerline.wait_job($1)", id)
	if testcluster.Code(bug) == pgerr.DeadlockDetected {
		bug = nil
	}
	holder.Do("ROLLBACK")
	f.awaitEnd(id, "done")
	knownbug.Expect(t, bug)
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

func TestKnownBugAForeignKeysScanStartsAgainAfterARestart(t *testing.T) {
	f := startAlone(t)
	scanned := f.hold("change.keys-scanned")
	id := f.detach(f.owner, "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES t")
	scanned.AwaitHeld()
	f.owner.Kill()
	f.owner.Restart()
	f.admin = f.owner.Connect()
	f.awaitEnd(id, "done")
	var bug error
	if f.owner.Point("change.scanning-keys").Hits() > 0 {
		bug = errors.New("the rows were scanned again")
	}
	knownbug.Expect(t, bug)
}
