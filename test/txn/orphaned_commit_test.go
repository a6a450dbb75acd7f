package txn

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The job that commits a block's DDL outlives the block's locks, if its session ends first.
func TestALockIsNeverLeftOnATableThatALostSessionReplaces(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1})
	node := c.Node(1)
	admin, holder, writer := node.Connect(), node.Connect(), node.Connect()
	writer.Do("set lock_timeout = 100")

	// orphan leaves a commit held in a phase, with no session and no locks.
	orphan := func(phase, block string) *testcluster.Point {
		admin.Do("drop table if exists test, other")
		admin.Do("create table test (id int primary key); insert into test values (1); create table other (id int primary key)")
		lost, point := node.Connect(), node.Point("change.commit."+phase)
		pid := lost.Int("select pg_backend_pid()")
		point.Hold()
		ended := lost.Go(block)
		point.AwaitHeld()
		admin.Do(fmt.Sprintf("select pg_terminate_backend(%d)", pid))
		<-ended
		return point
	}

	for _, lock := range []string{"lock test", "alter table test add check (id > 0)", "create index on test (id)"} {
		install := orphan("installing", "lock test; insert into other table test; drop table test; alter table other rename to test")
		waits := node.Point("sql.awaiting-change")
		before := waits.Hits()
		locked := holder.Go("begin; " + lock + "; select from test")
		waits.AwaitHits(before + 1)
		install.Release()
		succeeds(t, locked)
		if err := writer.Try("insert into test values (2)"); testcluster.Code(err) != pgerr.LockNotAvailable {
			t.Errorf("a write after %q: %v", lock, err)
		}
		holder.Do("commit")
	}

	// Nobody can know of a job that has not begun. So the lock is granted, and then lost.
	for _, block := range []string{"truncate test", "drop table test", "alter table test rename to swap"} {
		admission := orphan("admitting", block)
		holder.Do("begin; lock test in share mode; select from test")
		job := admin.Int("select max(id) from ledgerline.jobs")
		admission.Release()
		admin.Do(fmt.Sprintf("select ledgerline.wait_job(%d)", job))
		if block != "truncate test" {
			admin.Do("alter table other rename to test")
		}
		if err := holder.Try("select from test"); testcluster.Code(err) != pgerr.SerializationFailure || !strings.Contains(err.Error(), "lost its lock") {
			t.Errorf("a read after %q: %v", block, err)
		}
		holder.Do("rollback")
	}

	// A block that replaces a table holds its lock, and so needs its session for a commit point. Its job ends without effect.
	admin.Do("drop table swap")
	for _, block := range []string{"drop table test; alter table other rename to test",
		"alter table test rename to swap; alter table other rename to test; alter table swap rename to other"} {
		admission := orphan("admitting", block)
		holder.Do("begin; lock test in share mode; select from test")
		job := admin.Int("select max(id) from ledgerline.jobs")
		admission.Release()
		if admin.Try(fmt.Sprintf("select ledgerline.wait_job(%d)", job)) == nil || holder.Int("select count(*) from test") != 1 {
			t.Errorf("%q has taken effect under another's lock", block)
		}
		holder.Do("commit")
	}
}
