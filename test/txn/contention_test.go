package txn

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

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
