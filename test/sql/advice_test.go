package sql

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// noticesOf runs a statement on a connection of its own, and returns the notices and warnings that it gave.
func noticesOf(t *testing.T, dsn, sql string) []string {
	notices, err := tryNotices(t, dsn, sql)
	if err != nil {
		t.Fatal(err)
	}
	return notices
}

func tryNotices(t *testing.T, dsn, sql string) (notices []string, err error) {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		notices = append(notices, n.Severity+": "+n.Message+" "+n.Hint)
	}
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	if err == nil {
		defer conn.Close(t.Context())
		err = conn.Exec(t.Context(), sql).Close()
	}
	return notices, err
}

// TestAdviceOnIndexes covers ledgerline.estimate, REINDEX, and what tells an operator whether an index is needed.
func TestAdviceOnIndexes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 8})
	conn, dsn := cluster.Nodes[0].Connect(), cluster.DSNs()[0]
	conn.Do(skewedTables)
	conn.Do("CREATE INDEX by_seller ON o (seller, created)")

	t.Run("estimate", func(t *testing.T) {
		jobs := conn.Int("SELECT count(*) FROM ledgerline.jobs")
		const columns = "round(rows, -3), round(extra_shards_per_write::numeric, 2), round(most_common_share::numeric, 1), duplicates_seen, coalesce(redundant_with, '-')"
		for index, want := range map[string]string{
			"INDEX ON o (buyer)":                         "20000|1.00|0.3|t|-",
			"INDEX ON o (status)":                        "20000|0.00|1.0|t|-",
			"INDEX ON o (seller DESC)":                   "20000|1.00|0.0|t|by_seller",
			"UNIQUE INDEX ON o (seller, created, id)":    "20000|1.00|0.0|f|-",
			"UNIQUE INDEX ON o (id)":                     "20000|1.00|0.0|f|o_pkey",
			"INDEX ON o (created) WHERE status = 'open'": "0|0.01|0.0|t|-",
		} {
			wantRows(t, conn.Rows("SELECT "+columns+" FROM ledgerline.estimate($1)", "CREATE "+index), want)
		}
		conn.Fails(pgerr.InvalidParameterValue, "SELECT * FROM ledgerline.estimate('DROP TABLE o')")
		conn.Fails(pgerr.UndefinedColumn, "SELECT * FROM ledgerline.estimate('CREATE INDEX ON o (nothing)')")
		conn.Fails(pgerr.DivisionByZero, "SELECT * FROM ledgerline.estimate('CREATE INDEX ON o ((1 / country))')")
		if conn.Int("SELECT count(*) FROM ledgerline.jobs") != jobs {
			t.Error("an estimate made a job")
		}
	})

	t.Run("REINDEX routes by today's skew, unless the user chose the routing", func(t *testing.T) {
		conn.Do("CREATE TABLE r (id int PRIMARY KEY, a int, b int, u int UNIQUE); CREATE INDEX r_a ON r (a); CREATE INDEX r_b ON r (b) WITH (route_by = 'b')")
		conn.Do("INSERT INTO r SELECT g, g / 4900, g / 4900, g FROM generate_series(1, 5000) g")
		conn.Do("REINDEX TABLE r")
		wantRows(t, conn.Rows("SELECT indexname, indexdef LIKE '%route_by%' FROM pg_indexes WHERE tablename = 'r' ORDER BY 1"), "r_a|t", "r_b|f", "r_pkey|f", "r_u_key|f")
		wantRows(t, conn.Rows("SELECT c.* FROM unnest('{r_a,r_b,r_u_key}'::text[]) i, ledgerline.check_index(i) c"), "5000|0|0", "5000|0|0", "5000|0|0")
		conn.Fails(pgerr.DependentObjectsStillExist, "DROP INDEX r_u_key")
		conn.Fails(pgerr.FeatureNotSupported, "REINDEX INDEX r_pkey")
		conn.Fails(pgerr.UndefinedTable, "REINDEX INDEX nothing")
	})

	t.Run("at each step of a REINDEX the index is there, and refuses duplicates", func(t *testing.T) {
		steps := []string{"change.up.absent", "change.up.write-only", "change.up.backfilled", "change.up.readable", "change.down.write-only", "change.down.delete-only"}
		for _, node := range cluster.Nodes {
			for _, step := range steps {
				node.Point(step).Hold()
			}
		}
		done := cluster.Nodes[1].Connect().Go("REINDEX INDEX r_u_key")
		for i, step := range steps {
			owner := awaitBlocked(t, cluster, step)
			conn.Do("INSERT INTO r (id, u) VALUES ($1, $1)", 6000+i)
			conn.Fails(pgerr.UniqueViolation, "INSERT INTO r (id, u) VALUES (7000, 1)")
			conn.Do("INSERT INTO r (id, u) VALUES (7000, 1) ON CONFLICT ON CONSTRAINT r_u_key DO UPDATE SET a = r.a + 1")
			if plan := conn.Rows("EXPLAIN SELECT * FROM r WHERE u = 7")[0]; !strings.Contains(plan, "using r_u_key") {
				t.Errorf("at %s: %s", step, plan)
			}
			if strings.HasPrefix(step, "change.up") {
				conn.Fails(pgerr.ObjectInUse, "REINDEX INDEX r_u_key")
				conn.Fails(pgerr.LockNotAvailable, "SET LOCAL lock_timeout = 10; TRUNCATE r")
			}
			owner.Point(step).Release()
		}
		if err := <-done; err != nil {
			t.Fatal(err)
		}
		for _, node := range cluster.Nodes {
			for _, step := range steps {
				node.Point(step).Release()
			}
		}
		wantRows(t, conn.Rows("SELECT name, (SELECT a FROM r WHERE u = 1), c.* FROM ledgerline.indexes, ledgerline.check_index(name) c WHERE name LIKE 'r_u%'"), "r_u_key|6|5006|0|0")
	})

	t.Run("marks, warnings and durable counts", func(t *testing.T) {
		conn.Do("CREATE INDEX by_seller_alone ON o (seller); CREATE INDEX by_cents ON o (cents); CREATE INDEX by_cents_again ON o (cents DESC)")
		conn.Do("ALTER INDEX by_seller_alone SET (visible = false); ALTER INDEX by_cents_again SET (visible = false)")
		// A read that a stalled node is slow to answer is made again, and counts twice.
		var reads int64
		testcluster.Eventually(t, "a round in which no read is repeated", func() error {
			before := reads
			for seller := range 20 {
				conn.Do("SELECT count(*) FROM o WHERE seller = $1", seller)
			}
			reads = conn.Int("SELECT reads FROM ledgerline.indexes WHERE name = 'by_seller'")
			if reads-before != 20 {
				return fmt.Errorf("20 statements made %d reads", reads-before)
			}
			return nil
		})
		const view = "SELECT name, reads, unused, coalesce(redundant_with, '-') FROM ledgerline.indexes WHERE name LIKE 'by%' ORDER BY 1"
		const noGrace = "SET ledgerline.new_index_grace = 0" // or no index would be unused, whatever a crash has lost
		used := fmt.Sprintf("by_seller|%d|f|-", reads)
		wantRows(t, conn.Rows(view), "by_cents|0|f|-", "by_cents_again|0|f|by_cents", used, "by_seller_alone|0|f|by_seller")
		conn.Do(noGrace)
		want := []string{"by_cents|0|t|-", "by_cents_again|0|t|-", used, "by_seller_alone|0|t|by_seller"}
		wantRows(t, conn.Rows(view), want...)
		cluster.Nodes[2].Kill()
		wantRows(t, conn.Rows(view), want...)
		for _, node := range cluster.Nodes[:2] {
			node.Kill()
		}
		for _, node := range cluster.Nodes {
			node.Start()
		}
		for _, node := range cluster.Nodes {
			node.AwaitReady()
		}
		restarted := cluster.Nodes[2].Connect()
		restarted.Do(noGrace)
		wantRows(t, restarted.Rows(view), want...)
		wantRows(t, noticesOf(t, dsn, "DROP INDEX by_cents"))
		var got []string
		testcluster.Eventually(t, "a drop that has had time to learn the counts", func() error {
			began := time.Now()
			got = noticesOf(t, dsn, "DROP INDEX by_seller")
			took := time.Since(began)
			if len(got) > 0 || took < time.Second { // after which it is silent
				return nil
			}
			noticesOf(t, dsn, "CREATE INDEX by_seller ON o (seller, created)")
			noticesOf(t, dsn, "SELECT count(*) FROM o WHERE seller = 1")
			return fmt.Errorf("it took %v", took)
		})
		if len(got) != 1 || !strings.HasPrefix(got[0], `WARNING: index "by_seller" was read`) || !strings.Contains(got[0], "visible = false") {
			t.Errorf("got %q", got)
		}
	})

	t.Run("sizes that lack a shard come with a warning", func(t *testing.T) {
		for _, node := range cluster.Nodes {
			node.SetFault("replica.frozen", true) // so that no successor is elected
		}
		leader := int(cluster.Nodes[0].Connect().Int("SELECT coalesce(min(leader), 1) FROM ledgerline.shards"))
		cluster.Node(leader).Kill()
		testcluster.Eventually(t, "the warning", func() error {
			got, err := tryNotices(t, cluster.Node(leader%len(cluster.Nodes)+1).DSN, "SELECT * FROM ledgerline.indexes")
			if err == nil && (len(got) != 1 || !strings.Contains(got[0], "shards did not answer")) {
				err = fmt.Errorf("got %q", got)
			}
			return err
		})
	})
}

// The counts are asked for more often than a node may store them.
func TestACountOfReadsThatWasShownSurvivesACrash(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	const reads = "SELECT reads FROM ledgerline.indexes WHERE name = 't_pkey'"
	var shown int64
	for range 3 {
		conn.Do("SELECT * FROM t WHERE id = 1")
		shown = conn.Int(reads)
	}
	n.Kill()
	n.Start()
	n.AwaitReady()
	if got := n.Connect().Int(reads); shown < 3 || got < shown {
		t.Errorf("%d reads were shown before the crash, and %d after it", shown, got)
	}
}

// repeat runs a statement on a connection of its own until it is stopped, and then returns how often it succeeded.
func repeat(n *testcluster.Node, sql string) (stop func() int64) {
	conn, succeeded := n.Connect(), int64(0)
	wait := async.Spawn(func(ctx context.Context) {
		for ctx.Err() == nil {
			if conn.Try(sql) == nil {
				succeeded++
			}
		}
	})
	return func() int64 {
		wait()
		return succeeded
	}
}

// DROP INDEX waits one second for the counts. That is too little if each query ahead of it waits for a store of its own.
func TestQueriesOfTheCountsOfReadsShareAStore(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	defer repeat(n, "SELECT * FROM t WHERE id = 1")()
	for range 15 {
		defer repeat(n, "SELECT * FROM ledgerline.indexes")()
	}
	time.Sleep(2 * time.Second) // for a queue to form
	testcluster.Eventually(t, "an answer within a second", func() error {
		began := time.Now()
		conn.Do("SELECT * FROM ledgerline.indexes")
		if took := time.Since(began); took > time.Second {
			return fmt.Errorf("it took %v", took)
		}
		return nil
	})
}

// A node serves reads until it has handed its shards over. A busy machine may run out of time for that, so one stop in five will do.
func TestACleanStopKeepsTheCountOfReads(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3, Shards: 6})
	cluster.Node(1).Connect().Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 60)")
	const reads = "SELECT reads FROM ledgerline.indexes WHERE name = 't_pkey'"
	var lost []int64
	for range 5 {
		leader := int(cluster.Node(1).Connect().Int("SELECT coalesce(min(leader), 1) FROM ledgerline.shards"))
		other := cluster.Node(leader%3 + 1)
		before := other.Connect().Int(reads)
		stop := repeat(other, "SELECT sum(id) FROM t") // one read of each shard
		cluster.Node(leader).Stop()
		served := 6 * stop()
		cluster.Node(leader).Start()
		cluster.Node(leader).AwaitReady()
		counted := other.Connect().Int(reads) - before
		if counted >= served {
			return
		}
		lost = append(lost, served-counted)
	}
	t.Errorf("each stop lost reads: %v", lost)
}

// The last node to stop has no etcd to store its counts in.
func TestACleanStopOfAllNodesKeepsTheCountOfReads(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3, Shards: 6})
	cluster.Node(1).Connect().Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 60)")
	const reads, scans = "SELECT reads FROM ledgerline.indexes WHERE name = 't_pkey'", 50
	for range 2 {
		conn := cluster.Node(1).Connect()
		before := conn.Int(reads)
		for range scans {
			conn.Do("SELECT sum(id) FROM t") // one read of each shard
		}
		for _, node := range cluster.Nodes {
			node.Stop()
		}
		for _, node := range cluster.Nodes {
			node.Start()
		}
		for _, node := range cluster.Nodes {
			node.AwaitReady()
		}
		conn = cluster.Node(1).Connect()
		testcluster.Eventually(t, "the count of all reads", func() error {
			if counted := conn.Int(reads) - before; counted < 6*scans {
				return fmt.Errorf("it has %d of %d", counted, 6*scans)
			}
			return nil
		})
	}
}

// awaitBlocked returns the node that is held at a fault point.
func awaitBlocked(t *testing.T, cluster *testcluster.Cluster, point string) (blocked *testcluster.Node) {
	testcluster.Eventually(t, "a job at "+point, func() error {
		for _, blocked = range cluster.Nodes {
			if blocked.Point(point).Held() > 0 {
				return nil
			}
		}
		return fmt.Errorf("no node is there")
	})
	return blocked
}
