package overload

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// surge has a crowd repeat a request until one has been refused for the queue of a shard or a row. The timeout
// is a few times what the request takes alone, so that the crowd is too large on any machine.
func surge(t *testing.T, node *testcluster.Node, queue string, request func(*testcluster.Conn) error) {
	const crowd, minTimeout = 128, 40 * time.Millisecond
	conns, alone := make([]*testcluster.Conn, crowd), time.Hour
	for i := range conns {
		conns[i] = node.Connect()
	}
	for range 5 {
		began := time.Now()
		if err := request(conns[0]); err != nil {
			t.Fatal(err)
		}
		alone = min(alone, time.Since(began))
	}
	for _, conn := range conns {
		defer conn.Close(t.Context())
		conn.Do(fmt.Sprint("SET statement_timeout = ", max(4*alone, minTimeout).Milliseconds()))
	}
	var refused, over atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer over.Store(true)
	for _, conn := range conns {
		clients.Go(func() {
			for !over.Load() {
				err := request(conn)
				if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && strings.Contains(refusal.Detail, queue+" that is overloaded") {
					refused.Store(true)
				}
				if err != nil && testcluster.Code(err) != pgerr.QueryCanceled {
					t.Error(err)
					return
				}
			}
		})
	}
	testcluster.Eventually(t, "a refusal", func() error {
		if !refused.Load() && !t.Failed() {
			return errors.New("there has been none")
		}
		return nil
	})
}

func TestAnOverloadedShardOrRowRefusesWhatCannotBeOnTime(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn := node.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t SELECT i, repeat('x', 100) FROM generate_series(1, 2000) i")
	count := func(conn *testcluster.Conn) error {
		rows, err := conn.TryRows("SELECT count(*) FROM t WHERE md5(repeat(v, 20)) <> ''")
		if err == nil && rows[0] != "2000" {
			return fmt.Errorf("it counts %s rows", rows[0])
		}
		return err
	}
	surge(t, node, "shard", count)
	if err := count(conn); err != nil {
		t.Error(err)
	}

	conn.Do("CREATE TABLE stock (id int PRIMARY KEY, sold int); INSERT INTO stock VALUES (1, 0)")
	var sales atomic.Int64
	surge(t, node, "row", func(conn *testcluster.Conn) error {
		err := conn.Try("BEGIN; SELECT sold FROM stock WHERE id = 1 FOR UPDATE; SELECT pg_sleep(0.002); UPDATE stock SET sold = sold + 1 WHERE id = 1")
		if err != nil {
			rollBack(conn)
			return err
		}
		if err := conn.Try("SET LOCAL statement_timeout = 0"); err != nil { // so that the commit's outcome is known
			rollBack(conn)
			return err
		}
		sales.Add(1)
		return conn.Try("COMMIT")
	})
	if sold := conn.Int("SELECT sold FROM stock"); sold != sales.Load() {
		t.Errorf("%d of %d sales are there", sold, sales.Load())
	}
}

// rollBack tries until the timeout spares it.
func rollBack(conn *testcluster.Conn) {
	for testcluster.Code(conn.Try("ROLLBACK")) == pgerr.QueryCanceled {
	}
}
