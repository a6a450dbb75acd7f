package txn

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func awaitLockWaiter(t testing.TB, observer *testcluster.Conn) {
	t.Helper()
	testcluster.Eventually(t, "a wait for a lock", func() error {
		if observer.Int("select count(*) from pg_locks where not granted") == 0 {
			return errors.New("nobody waits")
		}
		return nil
	})
}

func TestSharedRowLocksAreListedCancelledAndFoundInDeadlocks(t *testing.T) {
	t.Parallel()
	conns := connectAll(startWithoutElections(t, 0))
	a, b, admin := conns[0], conns[1], conns[2]
	admin.Do("create table items (id int primary key, n int); insert into items values (1, 0), (2, 0)")
	waiter := b.Int("select pg_backend_pid()::bigint")
	a.Do("begin; select from items where id = 1 for share; select from items where id = 2 for key share")
	b.Do("begin; update items set n = 1 where id = 2")
	deleted := b.Go("delete from items where id = 1")
	awaitLockWaiter(t, admin)
	shows(t, admin, "select concat_ws(' ', key, mode, granted::text) from pg_locks where locktype = 'tuple' order by 1",
		"(id)=(1) AccessExclusiveLock false", "(id)=(1) RowShareLock true", "(id)=(2) AccessShareLock true", "(id)=(2) ExclusiveLock true")
	admin.Do("select pg_cancel_backend($1::int)", waiter)
	if err := <-deleted; testcluster.Code(err) != pgerr.QueryCanceled {
		t.Errorf("the cancelled deletion gave %v", err)
	}
	a.Do("rollback")
	b.Do("rollback")

	for _, c := range [][2]string{{"share", "update items set n = 2 where id = 1"}, {"key share", "delete from items where id = 1"}} {
		mode, write := c[0], c[1]
		a.Do("begin; select from items where id = 1 for " + mode)
		b.Do("begin; select from items where id = 1 for " + mode)
		first, second := a.Go(write+"; commit"), b.Go(write+"; commit")
		codes := []pgerr.Code{testcluster.Code(<-first), testcluster.Code(<-second)}
		slices.Sort(codes)
		if !slices.Equal(codes, []pgerr.Code{"", pgerr.DeadlockDetected}) {
			t.Errorf("two writers of a row that they had for %s ended in %q", mode, codes)
		}
		a.Do("rollback")
		b.Do("rollback")
	}
}

// If the rival gets past a lock, the holder must not commit.
func TestEachRowLockHoldsThroughAFailoverOrFailsItsTransaction(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lock, rival string
		conflicts   bool
	}{
		"share, update":        {"share", "update parents set n = 1 where id = 2", true},
		"share, lock":          {"share", "select from parents where id = 2 for no key update", true},
		"key share, replace":   {"key share", "delete from parents where id = 2; insert into parents values (2)", true},
		"key share, delete":    {"key share", "delete from parents where id = 2", true},
		"key share, update":    {"key share", "update parents set n = 1 where id = 2", false},
		"no key update, share": {"no key update", "select from parents where id = 2 for share", true},
		"no key update, child": {"no key update", "insert into items values (2, 2, 0)", false},
		"update, child":        {"update", "insert into items values (2, 2, 0)", true},
		"update, late child":   {"update", "set constraints all deferred; insert into items values (2, 2, 0)", true},
	} {
		for kind, write := range map[string]string{"only locks": "", "writes": "insert into names values (1, 'a')"} {
			t.Run(name+", "+kind, func(t *testing.T) {
				t.Parallel()
				l := prepareLossOfLocks(t)
				l.writer.Do(fmt.Sprintf("begin; select from parents where id = 2 for %s; %s", c.lock, write))
				overtaken := l.overtake(t, c.rival)
				switch err := l.writer.Try("commit"); {
				case c.conflicts && overtaken && testcluster.Code(err) != pgerr.SerializationFailure:
					t.Errorf("the rival got past the lock, and the holder's commit gave %v", err)
				case !c.conflicts && !overtaken:
					t.Error("the rival failed, though its lock does not conflict")
				}
			})
		}
	}
}

// Each child commits only once the next has its lock, or waits for it.
func TestAParentWhoseChildrenAlwaysOverlapCanBeDeleted(t *testing.T) {
	t.Parallel()
	cluster := startWithoutElections(t, 0)
	conns, admin := connectAll(cluster), cluster.Node(1).Connect()
	admin.Do("create table parents (id int primary key); create table children (parent int references parents on delete cascade); insert into parents values (1)")
	const add = "begin; insert into children values (1)"
	open, next := conns[0], conns[1]
	open.Do(add)
	deleted := conns[2].Go("delete from parents")
	awaitLockWaiter(t, admin)
	for range 300 {
		added := next.Go(add)
		for len(added) == 0 && admin.Int("select count(*) from pg_locks where not granted") < 2 {
			time.Sleep(time.Millisecond)
		}
		open.Do("commit")
		if err := <-added; err != nil {
			deletion := <-deleted
			orphans := admin.Int("select count(*) from children")
			if testcluster.Code(err) != pgerr.ForeignKeyViolation || deletion != nil || orphans != 0 {
				t.Errorf("the child gave %v and the deletion %v, and %d children are left", err, deletion, orphans)
			}
			return
		}
		open, next = next, open
	}
	t.Error("the deletion has starved")
	open.Do("commit")
	<-deleted
}
