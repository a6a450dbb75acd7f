package txn

import (
	"errors"
	"fmt"
	"strings"
	"testing"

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
func TestKnownBugALostLockGivesAFalseViolation(t *testing.T) {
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
			bug := writer.Try(c.writer)
			if bug != nil && !strings.Contains(bug.Error(), code) {
				bug = nil
			}
			knownbug.Intermittent(t, bug)
		})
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
