package bulk

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func startSpilling(t *testing.T, nodes int) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: 2, Faults: []string{"table.spill-early"}, Flags: []string{"--retention", "1h"}})
}

func expect(t *testing.T, conn *testcluster.Conn, query, want string) {
	t.Helper()
	if got := strings.Join(conn.Rows(query), " "); got != want {
		t.Errorf("%s\ngot  %s\nwant %s", query, got, want)
	}
}

// series returns a query of the numbers from first to last, as g.
func series(first, last int) string {
	return fmt.Sprintf(" FROM generate_series(%d, %d) g", first, last)
}

func copyIn(t *testing.T, conn *testcluster.Conn, table string, rows int, line func(int) string) error {
	var data strings.Builder
	for i := 1; i <= rows; i++ {
		data.WriteString(line(i) + "\n")
	}
	_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader(data.String()), "COPY "+table+" FROM STDIN")
	return err
}

// This one has the real limits, which are 11 MB of memory for writes here.
func TestATableLargerThanATransactionIsFilled(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--memory", "128MiB"}}).Node(1).Connect()
	const rows = 4000
	conn.Do("CREATE TABLE copied (id int PRIMARY KEY, note text)")
	line := func(i int) string { return fmt.Sprint(i, "\t", strings.Repeat("x", 1000)) }
	if err := copyIn(t, conn, "copied", rows, line); err != nil {
		t.Fatal(err)
	}
	conn.Do("CREATE MATERIALIZED VIEW kept AS TABLE copied WITH NO DATA")
	conn.Do("REFRESH MATERIALIZED VIEW kept")
	expect(t, conn, "SELECT count(*), sum(id), sum(length(note)) FROM kept", "4000|8002000|4000000")
	if failure := conn.Fails(pgerr.ProgramLimitExceeded, "INSERT INTO copied SELECT -id, note FROM kept"); failure.Hint == "" {
		t.Error("a table with rows is refused without a hint")
	}

	conn.Do("CREATE TABLE searched (id int PRIMARY KEY, tags int[]); CREATE INDEX ON searched USING gin (tags)")
	conn.Do("INSERT INTO searched SELECT g, (SELECT array_agg(n) FROM generate_series(g, g + 99) n)" + series(1, 1100)) // only its entries are too large
	expect(t, conn, "SELECT count(*) FROM searched WHERE tags @> '{500}'", "100")
}

func TestABlockGoesOnWithItsSpilledRows(t *testing.T) {
	t.Parallel()
	n := startSpilling(t, 1).Node(1)
	conn, other := n.Connect(), n.Connect()
	conn.Do("BEGIN; CREATE TABLE t (id int, u int UNIQUE, note text); INSERT INTO t VALUES (0, 0), (-1, -1); DELETE FROM t WHERE id = -1")
	for _, step := range [][2]string{
		{"INSERT INTO t SELECT g, g" + series(1, 40), "41|820"},
		{"INSERT INTO t SELECT id + 41, u + 41 FROM t", "82|3321"}, // appends, and does not meet its own rows
		{"SAVEPOINT s; INSERT INTO t SELECT g, g" + series(100, 139), "122|8101"},
		{"ROLLBACK TO s", "82|3321"},
		{"UPDATE t SET u = -u WHERE id = 5; DELETE FROM t WHERE id = 6; INSERT INTO t SELECT g, g - 195" + series(200, 201), "83|3716"},
		{"INSERT INTO t SELECT g, g" + series(300, 319), "103|9906"}, // copies them, with the buffered ones
		{"ALTER TABLE t ADD PRIMARY KEY (id); CREATE INDEX by_note ON t (note); ALTER TABLE t ADD n serial, ADD CHECK (id >= 0)", "103|9906"},
	} {
		conn.Do(step[0])
		expect(t, conn, "SELECT count(*), sum(id) FROM t", step[1])
	}
	for statement, code := range map[string]pgerr.Code{
		"INSERT INTO t VALUES (1000, 7)":                             pgerr.UniqueViolation,
		"INSERT INTO t SELECT g, 1000 + g % 30" + series(1000, 1030): pgerr.UniqueViolation,
		"CREATE UNIQUE INDEX ON t ((id % 50))":                       pgerr.UniqueViolation,
		"ALTER TABLE t ALTER note SET NOT NULL":                      pgerr.NotNullViolation,
	} {
		conn.Do("SAVEPOINT s")
		conn.Fails(code, statement)
		conn.Do("ROLLBACK TO s")
	}
	other.Fails(pgerr.UndefinedTable, "TABLE t")
	during := other.Int("SELECT ledgerline.snapshot()")
	conn.Do("COMMIT")
	if n.Point("table.loading").Hits() == 0 {
		t.Fatal("nothing has spilled")
	}
	expect(t, other, "SELECT count(*), sum(id), count(DISTINCT n) FROM t", "103|9906|103")
	expect(t, other, "SELECT * FROM ledgerline.check_index('t_u_key') UNION ALL SELECT * FROM ledgerline.check_index('by_note')", "103|0|0 103|0|0")

	other.Do(fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%d'", during))
	other.Fails(pgerr.SnapshotTooOld, "TABLE t")
	other.Do(fmt.Sprintf("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SET ledgerline.past_definitions = on; SET TRANSACTION SNAPSHOT '%d'", during))
	expect(t, other, "SELECT count(*) FROM t", "0")
}

func TestASpillKeepsForeignKeysAndOtherWriters(t *testing.T) {
	t.Parallel()
	n := startSpilling(t, 1).Node(1)
	conn, other := n.Connect(), n.Connect()
	conn.Do(`CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent DEFERRABLE);
		CREATE FUNCTION children() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM child); END'`)
	other.Do("SET lock_timeout = '50ms'; BEGIN; INSERT INTO parent VALUES (0)")
	conn.Do("INSERT INTO parent SELECT g" + series(1, 20))
	other.Do("COMMIT; SET lock_timeout = '50ms'")
	if hits := n.Point("table.loading").Hits(); hits != 0 {
		t.Errorf("a statement has spilled %d batches beside another writer", hits)
	}

	conn.Do("CREATE TABLE listed (n int PRIMARY KEY)")
	conn.Do("INSERT INTO listed VALUES (1), (2), (3), (4), (5), (6), (7), (8)") // which has the time confirmed only as it runs
	expect(t, conn, "SELECT sum(n) FROM listed", "36")

	conn.Fails(pgerr.ForeignKeyViolation, "INSERT INTO child SELECT g, g"+series(1, 21))
	conn.Fails(pgerr.ProgramLimitExceeded, "INSERT INTO child SELECT g + children() * 0"+series(1, 20))
	conn.Do("BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO child SELECT g, g" + series(1, 21))
	conn.Do("SAVEPOINT s")
	conn.Fails(pgerr.ForeignKeyViolation, "SET CONSTRAINTS ALL IMMEDIATE")
	conn.Fails(pgerr.ForeignKeyViolation, "ROLLBACK TO s; COMMIT")
	conn.Do("BEGIN; INSERT INTO child SELECT g, g" + series(1, 20))
	expect(t, other, "SELECT count(*) FROM child", "0")
	other.Fails(pgerr.LockNotAvailable, "DELETE FROM parent WHERE id = 3")
	other.Fails(pgerr.LockNotAvailable, "INSERT INTO child VALUES (99)")
	conn.Do("COMMIT")
	other.Do("RESET lock_timeout")
	other.Fails(pgerr.ForeignKeyViolation, "DELETE FROM parent WHERE id = 3")
	expect(t, other, "SELECT count(*) FROM child", "20")
}

func TestASpillOutlastsASplitAndLeavesNothingIfItsGatewayDies(t *testing.T) {
	t.Parallel()
	c := startSpilling(t, 3)
	gateway, other := c.Node(2), c.Node(3).Connect()
	conn, point := gateway.Connect(), gateway.Point("table.loading")
	conn.Do("BEGIN; CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE); INSERT INTO t SELECT g, -g" + series(1, 50))
	point.HoldNext()
	loading := conn.Go("INSERT INTO t SELECT g, -g" + series(51, 100))
	point.AwaitHeld()
	other.Do("SELECT ledgerline.wait_job(ledgerline.split_shards(3))")
	point.Release()
	if err := <-loading; err != nil {
		t.Fatal(err)
	}
	conn.Do("COMMIT")
	expect(t, other, "SELECT * FROM ledgerline.check_index('t_u_key')", "100|0|0")

	conn.Do("BEGIN; TRUNCATE t; INSERT INTO t SELECT g, g" + series(1, 30))
	gateway.Restart()
	testcluster.Eventually(t, "the removal of the spilled indexes", func() error {
		if removed := c.Node(1).Metric(removedIndexes) + c.Node(2).Metric(removedIndexes) + c.Node(3).Metric(removedIndexes); removed != 2 {
			return fmt.Errorf("%v are removed", removed)
		}
		return nil
	})
	expect(t, other, "SELECT * FROM ledgerline.check_index('t_u_key')", "100|0|0")
}

const removedIndexes = "ledgerline_change_removed_indexes_total"
