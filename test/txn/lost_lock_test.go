package txn

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// The statement locks a row, and waits for the key that it will give it. Meanwhile it loses the lock, and the
// holder of the key moves the row there. The two keys never had a row at the same time.
func TestAStatementThatLostALockReportsNoFalseDuplicate(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]string{"read committed": "begin", "repeatable read": "begin isolation level repeatable read"} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{Shards: 6})
			conn := cluster.Nodes[0].Connect()
			conn.Do("create table items (id int primary key); insert into items select generate_series(1, 30)")
			var from, to, doomed, survivor int
			testcluster.Eventually(t, "two rows with different leaders", func() error {
				conn.Do("begin; select * from items for update")
				defer conn.Do("rollback")
				const rows = "(select btrim(key, '(id)=')::int id, leader from pg_locks join ledgerline.shards s on s.id = shard)"
				pair := conn.Rows("select a.id, b.id, a.leader, b.leader from " + rows + " a join " + rows + " b on a.leader <> b.leader limit 1")
				_, err := fmt.Sscanf(strings.Join(pair, ""), "%d|%d|%d|%d", &from, &to, &doomed, &survivor)
				return err
			})
			conn.Do("delete from items where id <> $1", from)
			writer, rival := cluster.Node(survivor).Connect(), cluster.Node(survivor).Connect()
			rival.Do(fmt.Sprintf("begin; insert into items values (%d)", to))
			writer.Do(begin)
			done := writer.Go(fmt.Sprint("update items set id = ", to))
			testcluster.Eventually(t, "the writer waits", func() error {
				if conn.Int("select count(*) from pg_locks where not granted") == 0 {
					return errors.New("nobody waits")
				}
				return nil
			})
			cluster.Node(doomed).Kill()
			// If the leadership had moved before the kill, the lock is not lost, and the two deadlock.
			if rival.Try("delete from items where id = $1", from) == nil {
				_ = rival.Try("commit")
			}
			rival.Do("rollback")
			if err := <-done; err != nil && strings.Contains(err.Error(), "23505") {
				t.Errorf("a table of one row gave %v", err)
			}
		})
	}
}

// The shard finds the new key taken before it finds the old one changed.
func TestAnAutocommitStatementThatLostALockReportsNoFalseDuplicate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table items (id int primary key); insert into items values (1)")
	leader := cluster.Node(int(conn.Int("select coalesce(min(leader), 1) from ledgerline.shards")))
	survivor := cluster.Nodes[leader.ID%3]
	writer, rival := survivor.Connect(), survivor.Connect()
	committing := survivor.Point("table.commit")
	committing.HoldNext()
	done := writer.Go("update items set id = -id")
	committing.AwaitHeld()
	leader.Kill()
	testcluster.Eventually(t, "a new leader", func() error { return rival.Try("select * from items") })
	// If the leadership had moved before the kill, the lock is not lost.
	if rival.Try("begin; select * from items for update nowait") == nil {
		_ = rival.Try("update items set id = -id; commit")
	}
	rival.Do("rollback")
	committing.Release()
	if err := <-done; err != nil && strings.Contains(err.Error(), "23505") {
		t.Errorf("a table of one row gave %v", err)
	}
}

// The writer's first statement locks the row. Its second would succeed whether it came before the rival or after it, and should get 40001.
func TestALockLostBetweenStatementsGivesNoFalseViolation(t *testing.T) {
	t.Parallel()
	for code, c := range map[string]struct{ rival, writer string }{
		"23505": {"update items set id = -id", "update items set id = -id where id = 1"},
		"23503": {"update items set parent = 2; delete from parents where id = 11", "update items set parent = parent + 10"},
	} {
		t.Run(code, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{Shards: 1})
			conn := cluster.Nodes[0].Connect()
			conn.Do("create table parents (id int primary key); create table items (id int primary key, parent int references parents, n int)")
			conn.Do("insert into parents values (1), (2), (11), (12); insert into items values (1, 1, 0)")
			leader := cluster.Node(int(conn.Int("select coalesce(min(leader), 1) from ledgerline.shards")))
			survivor := cluster.Nodes[leader.ID%3]
			writer, rival := survivor.Connect(), survivor.Connect()
			writer.Do("begin; update items set n = 1")
			leader.Kill()
			testcluster.Eventually(t, "a new leader", func() error { return rival.Try("select * from items") })
			// If the leadership had moved before the kill, the lock is not lost.
			if rival.Try("begin; select * from items for update nowait") == nil {
				_ = rival.Try(c.rival + "; commit")
			}
			rival.Do("rollback")
			if err := writer.Try(c.writer); err != nil && strings.Contains(err.Error(), code) {
				t.Error(err)
			}
		})
	}
}

// A lossOfLocks is a cluster of one shard, with two sessions on a node that does not lead it.
type lossOfLocks struct {
	leader, survivor *testcluster.Node
	writer, rival    *testcluster.Conn
}

func prepareLossOfLocks(t *testing.T) lossOfLocks {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table parents (id int primary key, n int default 0); create table names (id int primary key, name text unique)")
	conn.Do("create table items (id int primary key, parent int references parents deferrable, n int check (n >= 0))")
	conn.Do("insert into parents values (1), (2), (11), (12); insert into items values (1, 1, 0)")
	leader := cluster.Node(int(conn.Int("select coalesce(min(leader), 1) from ledgerline.shards")))
	survivor := cluster.Nodes[leader.ID%3]
	return lossOfLocks{leader, survivor, survivor.Connect(), survivor.Connect()}
}

func (l lossOfLocks) failOver(t *testing.T) {
	l.leader.Kill()
	testcluster.Eventually(t, "a new leader", func() error { return l.rival.Try("select * from items") })
}

// overtake reports whether the rival has committed. If the leadership had moved before the kill, the writer still has its locks.
func (l lossOfLocks) overtake(t *testing.T, statements string) bool {
	l.failOver(t)
	defer l.rival.Do("rollback")
	return l.rival.Try("begin; set local lock_timeout = '2s'; "+statements+"; commit") == nil
}

// The writer's statements would all succeed, whether they came before the rival or after it.
func TestALostLockGivesNoFalseViolation(t *testing.T) {
	t.Parallel()
	const (
		write, lock = "update items set n = 1", "select * from items for update"
		reparent    = "update items set parent = 2; delete from parents where id = 11"
		deferred    = "set constraints all deferred; update items set parent = parent + 10"
		raiseBoth   = "update items set n = n + 5; update parents set n = n + 5"
	)
	for name, c := range map[string]struct{ first, rival, second string }{
		"duplicate":       {write, "update items set id = -id", "update items set id = -id where id = 1"},
		"no parent":       {write, reparent, "update items set parent = parent + 10"},
		"only locked":     {lock, reparent, "insert into items values (2, 11, 0)"},
		"deferred":        {deferred, reparent, "commit"},
		"set constraints": {deferred, reparent, "set constraints all immediate"},
		"child":           {"update parents set n = 1 where id = 2", "update parents set id = 3 where id = 2; insert into parents values (2); update items set parent = 2", "delete from parents where id = 2 and n = 1"},
		"inserted parent": {"insert into parents values (3, 1) on conflict do nothing", "insert into parents values (3); update items set parent = 3", "delete from parents where id = 3 and n = 1"},
		"check":           {write, raiseBoth, "update items set n = n - (select max(n) from parents)"},
		"division":        {"update items set n = n + 5", raiseBoth, "select 1 / (i.n - p.n) from items i, parents p"},
		"upsert":          {"insert into names values (1, 'a') on conflict (name) do nothing", "insert into names values (2, 'a') on conflict (name) do nothing", "commit"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := prepareLossOfLocks(t)
			l.writer.Do("begin; " + c.first)
			if l.overtake(t, c.rival) {
				l.writer.Fails(pgerr.SerializationFailure, c.second)
			}
		})
	}
}

// The statement has locked its row, and loses the lock before it looks at the other table.
func TestAStatementThatLostALockViolatesNoForeignKey(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ writer, rival string }{
		"child":  {"update items set parent = parent + 10", "update items set parent = 2; delete from parents where id = 11"},
		"parent": {"delete from parents where id = 2 and n = 0", "update parents set n = 1 where id = 2; update items set parent = 2"},
	} {
		for mode, begin := range map[string]string{"autocommit": "", "block": "begin"} {
			t.Run(name+" "+mode, func(t *testing.T) {
				t.Parallel()
				l := prepareLossOfLocks(t)
				gate := l.survivor.Connect()
				gate.Do("select pg_advisory_lock(1)")
				l.writer.Do(begin)
				done := l.writer.Go(c.writer + " returning pg_advisory_xact_lock(1)::text")
				testcluster.Eventually(t, "the writer waits", func() error {
					if gate.Int("select count(*) from pg_locks where not granted") == 0 {
						return errors.New("nobody waits")
					}
					return nil
				})
				l.overtake(t, c.rival)
				gate.Do("select pg_advisory_unlock(1)")
				if err := <-done; err != nil && testcluster.Code(err) != pgerr.SerializationFailure {
					t.Error(err)
				}
			})
		}
	}
}

// While a block has its locks, an error costs it no reads. Once it has lost them it still gets true errors, but not without end.
func TestABlockCatchesViolationsInLinearTime(t *testing.T) {
	t.Parallel()
	const rows, violations = 4000, 100 // their product is more than a transaction may compare
	l := prepareLossOfLocks(t)
	l.writer.Do("insert into items select id, 1, 0 from generate_series(2, $1::int) id", rows)
	l.writer.Do("begin; update items set n = 1; savepoint s")
	catch := func() (caught int) {
		for ; caught < violations; caught++ {
			err := l.writer.Try("insert into items values (1, 1, 0)")
			l.writer.Do("rollback to s")
			if testcluster.Code(err) == pgerr.SerializationFailure {
				break
			} else if testcluster.Code(err) != pgerr.UniqueViolation {
				t.Fatalf("a duplicate gave %v", err)
			}
		}
		return caught
	}
	hasLocks := func() bool {
		return l.rival.Int("select count(*) from pg_locks where granted and locktype = 'tuple'") > 0
	}
	if caught := catch(); caught < violations {
		if hasLocks() {
			t.Errorf("a block that has its locks got 40001 after %d violations", caught)
		}
		return // an election has come early
	}
	l.failOver(t)
	if caught := catch(); !hasLocks() && caught == violations {
		t.Errorf("a block that has lost its locks compared its rows %d times", caught)
	}
}

// The rival has the row under a second leader, and commits without a trace in the log. A third leader must not vouch for the first holder.
func TestALockThatARivalHadBetweenTwoFailoversIsLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table items (id int primary key, n int); insert into items values (1, 0), (2, 0)")
	gateway := cluster.Node(int(conn.Int("select id from ledgerline.nodes order by replicas limit 1")))
	writer, locker, rival := gateway.Connect(), gateway.Connect(), gateway.Connect()
	failOver := func() {
		if leader := cluster.Node(int(rival.Int("select coalesce(min(leader), $1) from ledgerline.shards", gateway.ID))); leader != gateway {
			leader.Kill()
			testcluster.Eventually(t, "a new leader", func() error { return rival.Try("select * from items") })
			leader.Start()
			leader.AwaitReady()
		}
	}
	writer.Do("begin; update items set n = 1 where id = 1")
	locker.Do("begin; select * from items where id = 2 for update")
	failOver()
	// If the leadership had moved before the kill, the locks are not lost.
	overtaken := rival.Try("begin; select * from items for update nowait; commit") == nil
	rival.Do("rollback")
	failOver()
	for name, holder := range map[string]*testcluster.Conn{"writer": writer, "locker": locker} {
		if holder.Try("commit") == nil && overtaken {
			t.Errorf("the %s and the rival held one row, and both committed", name)
		}
	}
}

// Locks are not in the log, so a new leader cannot always tell that nobody else has had one.
func TestKnownBugFailoversFailATransactionThatHasNoRival(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table items (id int primary key, n int); insert into items values (1, 0)")
	gateway := cluster.Node(int(conn.Int("select id from ledgerline.nodes order by replicas limit 1")))
	writer, observer := gateway.Connect(), gateway.Connect()
	writer.Do("begin; update items set n = 1")
	for range 2 {
		leader := cluster.Node(int(observer.Int("select coalesce(min(leader), $1) from ledgerline.shards", gateway.ID)))
		if leader != gateway {
			leader.Kill()
			testcluster.Eventually(t, "a new leader", func() error { return observer.Try("select * from items") })
			leader.Start()
			leader.AwaitReady()
		}
	}
	knownbug.Intermittent(t, writer.Try("commit"))
}
