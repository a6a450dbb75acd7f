package sql

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func wantRows(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// TestSessions has the tests that need more than a script. They share a cluster, in turn.
func TestSessions(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	for _, test := range []struct {
		name string
		run  func(*testing.T, *testcluster.Cluster)
	}{
		{"ReadCommittedRechecksTheNewestRow", readCommittedRechecksTheNewestRow},
		{"RowsLockedThroughAnIndexAreRechecked", rowsLockedThroughAnIndexAreRechecked},
		{"AutocommitNeverSeesAConflict", autocommitNeverSeesAConflict},
		{"ABatchIsOneTransaction", aBatchIsOneTransaction},
		{"AFailedBatchCommitsNoneOfItsDDL", aFailedBatchCommitsNoneOfItsDDL},
		{"ADumpFailsIfNamesAreSwappedBeneathIt", aDumpFailsIfNamesAreSwappedBeneathIt},
		{"TheStartupZoneIsReadAsBySet", theStartupZoneIsReadAsBySet},
		{"SnapshotsTravelBetweenNodes", snapshotsTravelBetweenNodes},
		{"LookAlikesShareAPlan", lookAlikesShareAPlan},
		{"NowIsTheTransactionsTime", nowIsTheTransactionsTime},
		{"PreparedStatementsFollowIndexChanges", preparedStatementsFollowIndexChanges},
		{"ADetachedBuildIsSteeredByItsID", aDetachedBuildIsSteeredByItsID},
		{"OnlyACancelRollsABuildBack", onlyACancelRollsABuildBack},
		{"DeepNestingIsRefused", deepNestingIsRefused},
	} {
		c.Nodes[0].Connect().Do(`DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v int);
			INSERT INTO t SELECT g, 0 FROM generate_series(1, 10) g`)
		t.Log(test.name)
		if !t.Failed() {
			test.run(t, c)
		}
	}
}

func nowIsTheTransactionsTime(t *testing.T, c *testcluster.Cluster) {
	conn := c.Nodes[0].Connect().PgConn()
	for range 2 { // the second run finds the first one's plan
		const query = "SELECT $1::timestamptz = now() AND '{now}' = ARRAY[now()]"
		result := conn.ExecParams(t.Context(), query, [][]byte{[]byte("now")}, nil, nil, nil).Read()
		if result.Err != nil || string(result.Rows[0][0]) != "t" {
			t.Errorf("got %q, %v", result.Rows, result.Err)
		}
	}
}

func aFailedBatchCommitsNoneOfItsDDL(t *testing.T, c *testcluster.Cluster) {
	conn := c.Nodes[0].Connect()
	for name, failing := range map[string]func(*pgconn.Batch){
		"in a statement": func(b *pgconn.Batch) { b.ExecParams("SELECT 1 / (id - id) FROM t", nil, nil, nil, nil) },
		"in a parameter": func(b *pgconn.Batch) { b.ExecParams("SELECT $1::int", [][]byte{[]byte("x")}, nil, nil, nil) },
		"in a name":      func(b *pgconn.Batch) { b.ExecPrepared("missing", nil, nil, nil) },
	} {
		var batch pgconn.Batch
		batch.ExecParams("UPDATE t SET v = v + 1", nil, nil, nil, nil)
		batch.ExecParams("CREATE INDEX other ON t (v)", nil, nil, nil, nil)
		failing(&batch)
		_, err := conn.PgConn().ExecBatch(t.Context(), &batch).ReadAll()
		if err == nil {
			t.Errorf("no error %s", name)
		}
		conn.Fails(pgerr.UndefinedObject, "DROP INDEX other")
	}
	wantRows(t, conn.Rows("SELECT DISTINCT v FROM t"), "0")
}

func aDumpFailsIfNamesAreSwappedBeneathIt(t *testing.T, c *testcluster.Cluster) {
	dump, migration := c.Node(1).Connect(), c.Node(2).Connect()
	migration.Do("CREATE TABLE dumped (a int, b int, at timestamp); CREATE TABLE also_dumped (a int, b int); CREATE TYPE side AS ENUM ('l', 'r')")
	for _, swap := range []string{
		"ALTER TABLE dumped RENAME a TO c; ALTER TABLE dumped RENAME b TO a; ALTER TABLE dumped RENAME c TO b",
		"ALTER TYPE side RENAME VALUE 'l' TO 'x'; ALTER TYPE side RENAME VALUE 'r' TO 'l'; ALTER TYPE side RENAME VALUE 'x' TO 'r'",
		"ALTER TABLE dumped ALTER at TYPE timestamptz",
		"ALTER TABLE dumped RENAME TO aside; ALTER TABLE also_dumped RENAME TO dumped; ALTER TABLE aside RENAME TO also_dumped",
	} {
		dump.Do("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
		dump.Do("SELECT count(*) FROM pg_class")
		migration.Do(swap)
		dump.Fails(pgerr.SerializationFailure, "SELECT a, b FROM dumped")
		dump.Do("ROLLBACK")
	}
}

func theStartupZoneIsReadAsBySet(t *testing.T, c *testcluster.Cluster) {
	for zone, want := range map[string]string{"-8": "<-08>+08", "asia/tokyo": "Asia/Tokyo", "utc-3": "UTC-3"} {
		conn := testcluster.Connect(t, c.Nodes[0].DSN+"&timezone="+zone)
		wantRows(t, []string{conn.PgConn().ParameterStatus("TimeZone")}, want)
		conn.Do("SET TIME ZONE 5; RESET timezone")
		wantRows(t, conn.Rows("SHOW timezone"), want)
	}
}

func readCommittedRechecksTheNewestRow(t *testing.T, c *testcluster.Cluster) {
	first, second := c.Nodes[0].Connect(), c.Nodes[1].Connect()
	first.Do("BEGIN; UPDATE t SET v = -1 WHERE id = 1; UPDATE t SET v = 10 WHERE id = 2; DELETE FROM t WHERE id = 3")
	second.Do("BEGIN")
	snapshotTaken := c.Nodes[1].Point("table.statement")
	before := snapshotTaken.Hits()
	waiting := second.Go("UPDATE t SET v = v + 1 WHERE v >= 0 AND id <= 4")
	snapshotTaken.AwaitHits(before + 1)
	first.Do("COMMIT")
	if err := <-waiting; err != nil {
		t.Fatal(err)
	}
	second.Do("COMMIT")
	wantRows(t, first.Rows("SELECT * FROM t WHERE id <= 4 ORDER BY id"), "1|-1", "2|11", "4|1")

	// A queue: the row that a sort put first is taken by another before it is locked.
	first.Do("BEGIN; UPDATE t SET v = 0 WHERE id = 2")
	waiting = second.Go("INSERT INTO t SELECT id + 100, 0 FROM t WHERE v > 0 ORDER BY v DESC LIMIT 1 FOR UPDATE")
	snapshotTaken.AwaitHits(before + 2)
	first.Do("COMMIT")
	if err := <-waiting; err != nil {
		t.Fatal(err)
	}
	wantRows(t, first.Rows("SELECT id FROM t WHERE id > 100"), "104")
}

func rowsLockedThroughAnIndexAreRechecked(t *testing.T, c *testcluster.Cluster) {
	first, second := c.Nodes[0].Connect(), c.Nodes[1].Connect()
	first.Do("UPDATE t SET v = 5 WHERE id <= 4")
	first.Do("CREATE INDEX ON t (v)")
	first.Do("BEGIN; UPDATE t SET v = 6 WHERE id = 1; UPDATE t SET v = 5 WHERE id IN (2, 5); DELETE FROM t WHERE id = 3")
	snapshotTaken := c.Nodes[1].Point("table.statement")
	before := snapshotTaken.Hits()
	waiting := second.Go("UPDATE t SET v = v + 10 WHERE v = 5")
	snapshotTaken.AwaitHits(before + 1)
	first.Do("COMMIT")
	if err := <-waiting; err != nil {
		t.Fatal(err)
	}
	wantRows(t, first.Rows("SELECT * FROM t WHERE id <= 5 ORDER BY id"), "1|6", "2|15", "4|15", "5|5")
}

func autocommitNeverSeesAConflict(t *testing.T, c *testcluster.Cluster) {
	const rounds = 20
	statements := []string{
		"UPDATE t SET v = v + 1 WHERE id = 1",
		"UPDATE t SET v = v + 1 WHERE id <= 3",
		"UPDATE t SET v = v + 1 WHERE id IN (3, 2, 1) RETURNING v",
		"INSERT INTO t VALUES (3), (2), (1) ON CONFLICT (id) DO UPDATE SET v = t.v + 1",
		"INSERT INTO t VALUES (1), (2), (3) ON CONFLICT (id) DO UPDATE SET v = t.v + 1",
		"SET default_transaction_isolation = serializable",
	}
	last := len(statements) - 1
	var group errgroup.Group
	for i, statement := range statements {
		conn := c.Nodes[i%len(c.Nodes)].Connect()
		if i == last {
			conn.Do(statement)
			statement = statements[1]
		}
		group.Go(func() (err error) {
			for round := 0; round < rounds && err == nil; round++ {
				err = conn.Try(statement)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	wantRows(t, c.Nodes[0].Connect().Rows("SELECT v FROM t WHERE id <= 2 ORDER BY id"), fmt.Sprint(rounds*len(statements)), fmt.Sprint(rounds*last))
}

func aBatchIsOneTransaction(t *testing.T, c *testcluster.Cluster) {
	conn := c.Nodes[0].Connect()
	send := func(lastID int) error {
		batch := &pgx.Batch{}
		batch.Queue("UPDATE t SET v = v + 1 WHERE id = $1", 1)
		batch.Queue("INSERT INTO t VALUES ($1, 5)", lastID)
		return conn.SendBatch(t.Context(), batch).Close()
	}
	if err := send(2); testcluster.Code(err) != pgerr.UniqueViolation {
		t.Fatalf("a batch with a duplicate: %v", err)
	}
	if err := send(11); err != nil {
		t.Fatal(err)
	}
	wantRows(t, conn.Rows("SELECT * FROM t WHERE v > 0 ORDER BY id"), "1|1", "11|5")
}

func snapshotsTravelBetweenNodes(t *testing.T, c *testcluster.Cluster) {
	writer, reader := c.Nodes[0].Connect(), c.Nodes[1].Connect()
	exported := writer.Text("SELECT pg_export_snapshot()")
	writer.Do("UPDATE t SET v = 1")
	committed := writer.Int("SELECT ledgerline.last_commit()")
	writer.Do("UPDATE t SET v = 2")
	for snapshot, sum := range map[string]string{exported: "0", fmt.Sprint(committed - 1): "0", fmt.Sprint(committed): "10"} {
		reader.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + snapshot + "'")
		wantRows(t, reader.Rows("SELECT sum(v), ledgerline.snapshot() FROM t"), sum+"|"+snapshot)
		reader.Do("COMMIT")
	}
	for snapshot, code := range map[string]pgerr.Code{"soon": pgerr.InvalidParameterValue, fmt.Sprint(2 * committed): pgerr.InvalidParameterValue} {
		reader.Fails(code, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"+snapshot+"'")
		reader.Do("ROLLBACK")
	}
}

func lookAlikesShareAPlan(t *testing.T, c *testcluster.Cluster) {
	node := c.Nodes[0]
	work := func() float64 {
		return node.Metric("ledgerline_sql_parses_total") + node.Metric("ledgerline_sql_plans_total")
	}
	conns, round := []*testcluster.Conn{node.Connect(), node.Connect()}, 0
	// A new schema version or a new sample adds a plan, and nothing takes one away. Each round has a statement of its own.
	testcluster.Eventually(t, "a round with one plan", func() error {
		round++
		before := work()
		for id := 1; id <= 10; id++ {
			sql := fmt.Sprintf("SELECT id, 'row %d' AS round%d FROM t WHERE id = %[1]d", id, round)
			wantRows(t, conns[id%2].Rows(sql, pgx.QueryExecModeSimpleProtocol), fmt.Sprintf("%d|row %[1]d", id))
		}
		if done := work() - before; done != 2 {
			return fmt.Errorf("%v parses and plans, want one of each", done)
		}
		return nil
	})
}

func preparedStatementsFollowIndexChanges(t *testing.T, c *testcluster.Cluster) {
	conn, admin := c.Nodes[0].Connect(), c.Nodes[1].Connect()
	conn.Do("PREPARE q AS SELECT count(*) FROM t WHERE v = $1")
	check := func(value int, scan, count string) {
		t.Helper()
		execute := fmt.Sprintf("EXECUTE q (%d)", value)
		if plan := strings.Join(conn.Rows("EXPLAIN "+execute), "\n"); !strings.Contains(plan, scan) {
			t.Errorf("want a %s, got\n%s", scan, plan)
		}
		wantRows(t, conn.Rows(execute), count)
	}
	check(0, "Seq Scan", "10")
	admin.Do("CREATE INDEX few ON t (v) WHERE v > 0; UPDATE t SET v = 1 WHERE id = 1")
	check(1, "Scan using few", "1")
	check(0, "Seq Scan", "9")
	admin.Do("DROP INDEX few; UPDATE t SET v = 1 WHERE id = 2")
	check(1, "Seq Scan", "2")
}

func aDetachedBuildIsSteeredByItsID(t *testing.T, c *testcluster.Cluster) {
	conn, other := c.Nodes[0].Connect(), c.Nodes[1].Connect()
	release := holdBuilds(c)
	conn.Do("SET ledgerline.detach = on")
	id := conn.Int("CREATE UNIQUE INDEX once ON t (v)")
	other.Do("SELECT ledgerline.pause_job($1), ledgerline.set_pace($1, 'full')", id)
	wantRows(t, other.Rows("SELECT index_name, status FROM ledgerline.jobs WHERE id = $1", id), "once|paused")
	wantRows(t, other.Rows("SELECT count(*) FROM pg_stat_progress_create_index"), "1")
	other.Do("SELECT ledgerline.resume_job($1)", id)
	release()
	other.Fails(pgerr.UniqueViolation, "SELECT ledgerline.wait_job($1)", id)
	wantRows(t, other.Rows("SELECT value, count(*) FROM ledgerline.duplicates($1) GROUP BY 1", id), "0|10")
	wantRows(t, other.Rows("SELECT ledgerline.wait_job($1)", conn.Int("CREATE INDEX once ON t (v)")), "done")
}

// holdBuilds keeps index builds from ending.
func holdBuilds(c *testcluster.Cluster) (release func()) {
	for _, node := range c.Nodes {
		node.Point("backfill.scan").Hold()
	}
	return func() {
		for _, node := range c.Nodes {
			node.Point("backfill.scan").Release()
		}
	}
}

func onlyACancelRollsABuildBack(t *testing.T, c *testcluster.Cluster) {
	watcher := c.Nodes[1].Connect()
	awaitJob := func(index, want string) {
		t.Helper()
		testcluster.Eventually(t, index+" is "+want, func() error {
			if got := watcher.Rows("SELECT status, index_state FROM ledgerline.jobs WHERE index_name = $1", index); !slices.Equal(got, []string{want}) {
				return fmt.Errorf("it is %v", got)
			}
			return nil
		})
	}
	release := holdBuilds(c)
	cancelled, lost := c.Nodes[0].Connect(), c.Nodes[0].Connect()
	cancelledResult := cancelled.Go("CREATE INDEX cancelled ON t (v)")
	// Not through pgx, which sends a cancel request when it loses a connection.
	lost.PgConn().Exec(t.Context(), "CREATE INDEX lost ON t (v)")
	const indexes = "SELECT name, state FROM ledgerline.indexes ORDER BY name"
	// A job is running from the moment it is recorded, before its index is in the catalog.
	testcluster.Eventually(t, "both indexes to be listed", func() error {
		if got := watcher.Rows(indexes); len(got) < 3 {
			return fmt.Errorf("there are %v", got)
		}
		return nil
	})
	awaitJob("cancelled", "running|absent")
	awaitJob("lost", "running|absent")
	wantRows(t, watcher.Rows(indexes), "cancelled|absent", "lost|absent", "t_pkey|readable")
	lost.PgConn().Conn().Close()
	if err := cancelled.PgConn().CancelRequest(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := <-cancelledResult; testcluster.Code(err) != pgerr.QueryCanceled {
		t.Fatalf("the cancelled build: %v", err)
	}
	wantRows(t, watcher.Rows(indexes), "lost|absent", "t_pkey|readable")
	release()
	awaitJob("lost", "done|readable")
}

func deepNestingIsRefused(t *testing.T, c *testcluster.Cluster) {
	conn := c.Nodes[0].Connect()
	conn.Fails(pgerr.StatementTooComplex, "SELECT 1"+strings.Repeat("+1", 200000))
	wantRows(t, conn.Rows("SELECT count(*) FROM t WHERE v"+strings.Repeat("+1", 900)+" = 900"), "10")

	// These texts are flat, and only their plans are deep.
	wantRows(t, conn.Rows(chainOfQueries(500, "SELECT n FROM c%d LIMIT 1")), "1")
	conn.Fails(pgerr.StatementTooComplex, chainOfQueries(3000, "SELECT n FROM c%d LIMIT 1"))
	conn.Fails(pgerr.StatementTooComplex, chainOfQueries(3000, "SELECT (SELECT n FROM c%d) AS n"))
	conn.Fails(pgerr.StatementTooComplex, chainOfQueries(600, "SELECT z.n FROM c0 a, c0 b, c0 c, c0 d, c0 e, c0 f, c0 g, c0 h, c0 i, c%d z"))
}

// chainOfQueries returns a list of WITH queries, each of which is made from the number of the one before.
func chainOfQueries(length int, format string) string {
	var text strings.Builder
	text.WriteString("WITH c0 AS (SELECT 1 AS n)")
	for i := range length {
		fmt.Fprintf(&text, ", c%d AS (%s)", i+1, fmt.Sprintf(format, i))
	}
	return fmt.Sprintf("%s SELECT n FROM c%d", &text, length)
}

func TestExplainChargesItsIndentation(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "128MB"}}).Nodes[0].Connect()
	deep := chainOfQueries(1000, "SELECT DISTINCT n FROM c%d LIMIT 1")
	wantRows(t, conn.Rows(deep), "1")
	conn.Fails(pgerr.OutOfMemory, "EXPLAIN "+deep)
}

// TestLargeSortsAndGroupsSpill asks a node with the least memory for more than it may keep.
func TestLargeSortsAndGroupsSpill(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "128MB"}}).Nodes[0]
	conn := node.Connect()
	const wide = "(SELECT lpad((g * 7919 % 50000)::text, 200, '0') AS k, g FROM generate_series(0::bigint, 99999) g) wide"
	wantRows(t, conn.Rows("SELECT k::int FROM "+wide+" ORDER BY k DESC OFFSET 99995"), "2", "1", "1", "0", "0")
	wantRows(t, conn.Rows("SELECT k::int FROM "+wide+" ORDER BY k LIMIT 3 OFFSET 20000"), "10000", "10000", "10001")
	wantRows(t, conn.Rows("SELECT count(*), min(n), max(n), sum(s) FROM (SELECT count(*) n, sum(g) s FROM "+wide+" GROUP BY k) groups"),
		"50000|2|2|4999950000")
	const sorted = "SELECT k::int FROM " + wide + " ORDER BY k OFFSET 99999"
	conn.Do("SET temp_file_limit = 64")
	wantRows(t, conn.Rows("SHOW temp_file_limit"), "64kB")
	conn.Fails(pgerr.ConfigurationLimitExceeded, sorted)
	conn.Fails(pgerr.ConfigurationLimitExceeded, "DECLARE held CURSOR WITH HOLD FOR SELECT * FROM "+wide)
	conn.Fails(pgerr.InvalidParameterValue, "SET temp_file_limit = -2")
	conn.Do("SET temp_file_limit = '4MB'")
	wantRows(t, conn.Rows(sorted), "49999")
	conn.Do("RESET temp_file_limit")
	const other = "(SELECT lpad(g::text, 200, '0') AS k FROM generate_series(40000, 99999) g) other"
	before := node.Metric("ledgerline_spool_spilled_bytes_total")
	for query, want := range map[string]string{
		"SELECT count(*), count(g), count(other.k) FROM " + wide + " FULL JOIN " + other + " USING (k)":                  "150000|100000|70000",
		"SELECT count(*) FROM " + other + " WHERE k NOT IN (SELECT k FROM " + wide + ")":                                 "50000",
		"SELECT count(*) FROM (SELECT k FROM " + wide + " EXCEPT ALL SELECT k FROM " + other + ") s":                     "90000",
		"WITH w AS (SELECT * FROM " + wide + ") SELECT count(k), (SELECT sum(g) FROM w) FROM w":                          "100000|4999950000",
		"SELECT count(*) FROM (SELECT k, lead(k, 50000) OVER (ORDER BY g) AS later FROM " + wide + ") s WHERE k = later": "50000",
	} {
		wantRows(t, conn.Rows(query), want)
		after := node.Metric("ledgerline_spool_spilled_bytes_total")
		if after == before {
			t.Errorf("%s did not spill", query)
		}
		before = after
	}
	for range 3 { // were memory not given back, the sort would fail too
		conn.Fails(pgerr.OutOfMemory, "SELECT cardinality(array_agg(k)) FROM "+wide)
		conn.Do("SELECT k FROM " + wide + " ORDER BY k OFFSET 99999")
	}
}
