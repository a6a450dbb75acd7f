package txn

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The statement loses a deadlock to an older block. When it is run again, it wins one against a block that began after its first attempt.
func TestARetriedStatementKeepsItsAge(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn, older, younger := node.Connect(), node.Connect(), node.Connect()
	conn.Do("create table items (id int primary key, n int); insert into items values (1, 0), (2, 0), (3, 0)")
	awaitWaiter := func(id string) {
		testcluster.Eventually(t, "a waiter for row "+id, func() error {
			if conn.Int("select count(*) from pg_locks where not granted and btrim(key, '(id)=') = $1", id) == 0 {
				return errors.New("nobody waits")
			}
			return nil
		})
	}
	older.Do("begin; select * from items where id = 2 for update")
	done := node.Connect().Go("insert into items values (1, 1), (2, 1), (3, 1) on conflict (id) do update set n = 1")
	awaitWaiter("2")
	younger.Do("begin; select * from items where id = 3 for update")
	older.Do("select * from items where id = 1 for update; commit")
	awaitWaiter("3")
	younger.Fails(pgerr.DeadlockDetected, "select * from items where id = 1 for update")
	younger.Do("rollback")
	if err := <-done; err != nil {
		t.Error(err)
	}
}

// Every two of these statements deadlock. None may starve, which its connection would report as a timeout.
func TestUpsertsInDifferentOrdersAllEnd(t *testing.T) {
	t.Parallel()
	const clients, statements, rows = 12, 3, 600
	cluster := startWithoutElections(t, 12)
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table items (id int primary key, n int)")
	var committed atomic.Int64
	var running sync.WaitGroup
	for i := range clients {
		client := cluster.Nodes[i%len(cluster.Nodes)].Connect()
		running.Go(func() {
			for range statements {
				err := client.Try("insert into items select unnest($1::int[]), 1 on conflict (id) do update set n = items.n + 1", rand.Perm(rows))
				if err == nil {
					committed.Add(1)
				} else if testcluster.Code(err) != pgerr.DeadlockDetected {
					t.Error(err)
					return
				}
			}
		})
	}
	running.Wait()
	if got := conn.Int("select count(*) from items where n = $1", committed.Load()); got != rows && !t.Failed() {
		t.Errorf("%d of %d rows show the %d statements that committed", got, rows, committed.Load())
	}
}

// The same with more clients. If all retried at once, each would lose dozens of deadlocks.
func TestManyUpsertsInDifferentOrdersTakeTurns(t *testing.T) {
	t.Parallel()
	rows := 600
	if invariant.UnderRaceDetector { // where so many would outlast a turn
		rows = 100
	}
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 12}).Node(1)
	node.Connect().Do("create table items (id int primary key, n int)")
	clients := make([]*testcluster.Conn, 80)
	for i := range clients {
		clients[i] = node.Connect()
	}
	failures := make([]error, len(clients))
	var running sync.WaitGroup
	for i, client := range clients {
		running.Go(func() {
			failures[i] = client.Try("insert into items select unnest($1::int[]), 1 on conflict (id) do update set n = items.n + 1", rand.Perm(rows))
		})
	}
	running.Wait()
	if err := cmp.Or(failures...); err != nil {
		t.Fatal(err)
	}
	each := node.Metric("ledgerline_sql_retries_total") / float64(len(clients))
	t.Logf("they took %.1f retries each", each)
	if each > 20 {
		t.Fail()
	}
}
