package txn

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// runConcurrently runs two clients on each node, each of which does work so many times.
func runConcurrently(t *testing.T, cluster *testcluster.Cluster, times int, work func(*testcluster.Conn) error) {
	var clients sync.WaitGroup
	for _, conn := range append(connectAll(cluster), connectAll(cluster)...) {
		conn.Do("set enable_seqscan = off")
		clients.Go(func() {
			for range times {
				if err := work(conn); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	clients.Wait()
}

// Each client books a seat only if it has counted fewer than two in the room,
// and frees one only if it has counted two. Any write skew or phantom leaves a
// room with none or with three.
func TestSerializableKeepsAnInvariantThatNoConstraintKnows(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table seats (id serial primary key, room int); create index on seats (room)")
	conn.Do("insert into seats (room) values (0), (1)")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	toggle := func(tx pgx.Tx) error {
		room := rand.IntN(2)
		rows, _ := tx.Query(ctx, "select id from seats where room = $1", room)
		seats, err := pgx.CollectRows(rows, pgx.RowTo[int])
		switch {
		case err != nil:
		case len(seats) == 1:
			_, err = tx.Exec(ctx, "insert into seats (room) values ($1)", room)
		case len(seats) == 2:
			_, err = tx.Exec(ctx, "delete from seats where id = $1", seats[rand.IntN(2)])
		default:
			err = fmt.Errorf("room %d has the seats %v", room, seats)
		}
		return err
	}
	runConcurrently(t, cluster, 30, func(conn *testcluster.Conn) error {
		for {
			if err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.Serializable}, toggle); !isConflict(err) {
				return err
			}
		}
	})
}

// A few rows contend for a few values, by every path that can write one.
func TestAUniqueValueNeverHasTwoRows(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	cluster.Nodes[0].Connect().Do("create table names (id int primary key, name int unique)")
	statements := []struct {
		text        string
		mayConflict bool
	}{
		{"insert into names values (%d, %d)", true},
		{"update names set name = %[2]d where id = %[1]d", true},
		{"update names set id = %d where name = %d", true},
		{"insert into names values (%d, %d) on conflict do nothing", false},
		{"insert into names values (%d, %d) on conflict (name) do update set name = null", true},
		{"delete from names where id = %d or name = %d", false},
		{"delete from names where name = %[2]d; insert into names values (%[1]d, %[2]d)", true},
	}
	runConcurrently(t, cluster, 150, func(conn *testcluster.Conn) error {
		chosen := statements[rand.IntN(len(statements))]
		text := fmt.Sprintf(chosen.text, rand.IntN(8), rand.IntN(5))
		err := conn.Try(text)
		code, isBlock := testcluster.Code(err), strings.Contains(text, ";")
		if err != nil && !(code == pgerr.UniqueViolation && chosen.mayConflict) && !(code == pgerr.DeadlockDetected && isBlock) {
			return fmt.Errorf("%s: %w", text, err)
		}
		var rows, names int
		if err := conn.QueryRow(t.Context(), "select count(name), count(distinct name) from names").Scan(&rows, &names); err != nil || rows != names {
			return fmt.Errorf("after %s, %d rows share %d names: %v", text, rows, names, err)
		}
		return nil
	})
	if got := cluster.Nodes[0].Connect().Text("select missing, extra from ledgerline.check_index('names_name_key')"); got != "0|0" {
		t.Errorf("missing and extra entries: %s", got)
	}
}

// Each attempt of the large statement finds that some row has changed since its snapshot, unless it still has that row's lock.
func TestSmallWritesDoNotStarveALargeStatement(t *testing.T) {
	t.Parallel()
	const rows = 3000
	cluster := testcluster.Start(t, testcluster.Options{Shards: 4})
	conn := cluster.Nodes[0].Connect()
	conn.Do("create table items (id int primary key, small int, large int)")
	conn.Do("insert into items select id, 0, 0 from generate_series(1, $1::int) id", rows)
	var written atomic.Int64
	var stopped atomic.Bool
	var writers sync.WaitGroup
	stop := func() { stopped.Store(true); writers.Wait() }
	defer stop()
	for _, writer := range append(connectAll(cluster), connectAll(cluster)...) {
		writers.Go(func() {
			for !stopped.Load() {
				if err := writer.Try("update items set small = small + 1 where id = $1", 1+rand.IntN(rows)); err != nil {
					t.Error(err)
					return
				}
				written.Add(1)
			}
		})
	}
	for _, level := range []string{"repeatable read", "serializable"} {
		conn.Do("set default_transaction_isolation = '" + level + "'")
		conn.Do("update items set large = large + 1")
	}
	stop()
	if got, want := conn.Text("select sum(small) || ' ' || sum(large) from items"), fmt.Sprint(written.Load(), 2*rows); got != want {
		t.Errorf("the sums are %s, want %s", got, want)
	}
}

// No lock helps a statement whose commit is refused for what it has only read. It gets PostgreSQL's error, and soon.
func TestASlowStatementIsNotRunAgainForMinutes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	conn, rival := cluster.Nodes[0].Connect(), cluster.Nodes[0].Connect()
	conn.Do("create table items (id int primary key, n int); insert into items values (1, 0), (2, 0)")
	conn.Do("set default_transaction_isolation = serializable")
	conn.Do("create sequence attempts")
	done := conn.Go("update items set n = (select n from items where id = 2) + nextval('attempts') where id = 1 and (select 1 from pg_sleep(0.5)) = 1")
	for len(done) == 0 {
		rival.Do("update items set n = n + 1 where id = 2")
		time.Sleep(20 * time.Millisecond)
	}
	// It succeeds only if the machine has held up the rival for a whole attempt.
	if err, attempts := <-done, conn.Int("select currval('attempts')"); attempts > 21 || err != nil && !strings.Contains(err.Error(), "40001") {
		t.Errorf("it got %v after %d attempts", err, attempts)
	}
}

// Both lock their rows in order. But the statement comes to want an earlier row than the one whose lock it has kept.
func TestKeptLocksCostNoOtherTransactionADeadlock(t *testing.T) {
	t.Parallel()
	cluster := startWithoutElections(t, 1)
	gateway := cluster.Node(1)
	conn, rival := gateway.Connect(), cluster.Node(2).Connect()
	conn.Do("create table items (id int primary key, n int); insert into items values (1, -1), (2, 1)")
	conn.Do("set default_transaction_isolation = 'repeatable read'")

	// Two attempts find that row 2 has changed. The third begins with its lock, and chooses row 1 too.
	snapshotTaken, locking := gateway.Point("table.statement"), gateway.Point("table.lock")
	locking.Hold()
	done := conn.Go("select id from items where n > 0 order by id for update")
	for range 2 {
		locking.AwaitHeld()
		rival.Do("update items set n = n + 1")
		snapshotTaken.Hold()
		locking.Release()
		snapshotTaken.AwaitHeld()
		locking.Hold()
		snapshotTaken.Release()
	}
	locking.AwaitHeld()
	rival.Do("begin; select from items where id = 1 for update")
	locking.Release()
	rival.Do("select from items where id = 2 for update")
	rival.Do("commit")
	if err := <-done; err != nil {
		t.Error(err)
	}
}

// If it lost every deadlock, a steady flow of small transactions would keep a large statement from ever ending.
func TestAStatementThatKeepsNoLocksWinsADeadlockByAge(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn, gate, younger := node.Connect(), node.Connect(), node.Connect()
	conn.Do("create table items (id int primary key, n int); insert into items values (1, 0), (2, 0), (3, 0)")
	conn.Do("set default_transaction_isolation = 'repeatable read'")

	gate.Do("begin; select from items where id = 2 for update")
	done := conn.Go("update items set n = n + 1")
	testcluster.Eventually(t, "the statement to lock row 1", func() error {
		if free := younger.Rows("select id from items where id = 1 for update skip locked"); len(free) > 0 {
			return fmt.Errorf("row %s is free", free[0])
		}
		return nil
	})
	younger.Do("begin; select from items where id = 3 for update")
	gate.Do("rollback")
	younger.Fails(pgerr.DeadlockDetected, "select from items where id = 1 for update")
	younger.Do("rollback")
	if err := <-done; err != nil {
		t.Error(err)
	}
}
