package bulk

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

var (
	fillSeed   = flag.Uint64("fill-seed", 1, "of the generated fills")
	fillBlocks = flag.Int("fill-blocks", 25, "how many to generate")
)

const family = `CREATE TABLE parent (id int PRIMARY KEY, u int UNIQUE, up int REFERENCES parent DEFERRABLE INITIALLY DEFERRED, n int);
	CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED, n int)`

// randomFill returns a block that loads the empty tables of family. Most of its keys are new, and some come again or late.
func randomFill(r *rand.Rand) []string {
	block, next := []string{"BEGIN"}, map[string]int{"parent": 1, "child": 1}
	ids := func(table string, rows int) string {
		first := next[table]
		if r.IntN(4) == 0 {
			first = max(first-1-r.IntN(2), 1)
		}
		next[table] = first + rows
		return series(first, first+rows-1)
	}
	for range 3 + r.IntN(7) {
		table, some := []string{"parent", "child"}[r.IntN(2)], 1+r.IntN(14)
		var statement string
		switch n := r.IntN(14); {
		case n < 4:
			statement = fmt.Sprintf("INSERT INTO parent SELECT g, -g, %d, 0%s", some, ids("parent", []int{2, 14, 14}[r.IntN(3)]))
		case n < 7:
			statement = fmt.Sprintf("INSERT INTO child SELECT g, %d, 0%s", some, ids("child", []int{2, 14}[r.IntN(2)]))
		case n < 9:
			statement = fmt.Sprintf("UPDATE %s SET n = n + 1 WHERE id = %d", table, some)
		case n == 9:
			statement = fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, max(next[table]-1, some))
		case n == 10:
			statement = fmt.Sprintf("INSERT INTO %s AS t (id, n) VALUES (%d, 0) ON CONFLICT (id) DO UPDATE SET n = t.n + 10", table, some)
		case n == 11:
			statement = "SET CONSTRAINTS ALL " + []string{"IMMEDIATE", "DEFERRED"}[r.IntN(2)]
		case n == 12:
			statement = fmt.Sprintf("CREATE INDEX ON %s (n)", table)
		default:
			statement = "SAVEPOINT s"
		}
		block = append(block, statement)
	}
	return block
}

// outcomes runs a block on new tables, and returns what its client sees. After an error it goes on from the last savepoint, if any.
func outcomes(conn *testcluster.Conn, block []string) (seen []string) {
	conn.Do("DROP TABLE IF EXISTS child, parent; " + family)
	contents := func() []string {
		return conn.Rows("SELECT 'parent', * FROM parent UNION ALL SELECT 'child', id, 0, parent, n FROM child ORDER BY 1, 2")
	}
	for _, statement := range block {
		err := conn.Try(statement)
		seen = append(seen, fmt.Sprint(statement, ": ", testcluster.Code(err)))
		if err != nil && conn.Try("ROLLBACK TO s") != nil {
			conn.Do("ROLLBACK")
			return seen
		}
	}
	seen = append(seen, contents()...)
	seen = append(seen, fmt.Sprint("COMMIT: ", testcluster.Code(conn.Try("COMMIT"))))
	return append(seen, contents()...)
}

func TestSizeChangesNoAnswer(t *testing.T) {
	t.Parallel()
	n := startSpilling(t, 1).Node(1)
	conn, r := n.Connect(), rand.New(rand.NewPCG(*fillSeed, 0))
	parents := func(first, last, up int) string {
		return fmt.Sprintf("INSERT INTO parent SELECT g, -g, %d, 0%s", up, series(first, last))
	}
	blocks := [][]string{
		{"BEGIN", parents(1, 20, 1), "SAVEPOINT s", "INSERT INTO parent SELECT g, g, 1, 1" + series(19, 40)},
		{"BEGIN", parents(1, 20, 1), "UPDATE parent SET n = 1 WHERE id = 1", "INSERT INTO parent SELECT g, g, 1, 1" + series(19, 40)},
		{"BEGIN", parents(1, 20, 20)},
		{"BEGIN", parents(1, 20, 20), "ALTER TABLE parent ADD FOREIGN KEY (n) REFERENCES child INITIALLY DEFERRED NOT VALID"},
		{"BEGIN", "INSERT INTO child SELECT g, 99" + series(1, 20), "ALTER TABLE child ALTER CONSTRAINT child_parent_fkey NOT DEFERRABLE"},
		{"BEGIN", "INSERT INTO child VALUES (1, 20)", parents(1, 20, 1)},
		{"BEGIN", parents(30, 30, 30), "INSERT INTO child VALUES (1, 30)", "DELETE FROM parent", parents(11, 30, 11)},
		{"BEGIN", parents(30, 30, 30), "SET CONSTRAINTS ALL IMMEDIATE", "INSERT INTO child SELECT g, 30" + series(1, 20),
			"SET CONSTRAINTS ALL DEFERRED", "DELETE FROM parent", parents(1, 20, 1)},
	}
	for range *fillBlocks {
		blocks = append(blocks, randomFill(r))
	}
	for _, block := range blocks {
		n.SetFault("table.spill-early", false)
		small := outcomes(conn, block)
		n.SetFault("table.spill-early", true)
		if large := outcomes(conn, block); !slices.Equal(small, large) {
			t.Errorf("in memory:\n%s\nspilled:\n%s", strings.Join(small, "\n"), strings.Join(large, "\n"))
		}
	}
	if hits := n.Point("table.loading").Hits(); hits < len(blocks)/2 {
		t.Errorf("only %d batches have spilled", hits)
	}
}

func TestOthersTakeAFillForAnInsert(t *testing.T) {
	t.Parallel()
	n := startSpilling(t, 1).Node(1)
	conn, other, locker := n.Connect(), n.Connect(), n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX by_n ON t (n); INSERT INTO t VALUES (0, 7)")
	other.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	conn.Do("DELETE FROM t")
	locker.Do("BEGIN; LOCK TABLE t IN ACCESS SHARE MODE")
	conn.Do("INSERT INTO t SELECT g, g" + series(1, 20))
	between := conn.Int("SELECT ledgerline.snapshot()")
	expect(t, locker, "SELECT count(*) FROM t", "20")
	conn.Do("DELETE FROM t")

	conn.Do("BEGIN; INSERT INTO t SELECT g, g" + series(1, 30))
	changer := n.Connect()
	changer.Do("ALTER INDEX by_n SET (visible = false)")
	conn.Do("INSERT INTO t VALUES (31, 31)")
	changer.Do("CREATE VIEW v AS SELECT id FROM t")
	conn.Do("COMMIT")
	if hits := n.Point("table.loading").Hits(); hits != 5 {
		t.Fatalf("%d batches have spilled", hits)
	}
	expect(t, locker, "SELECT count(*), (SELECT visible FROM ledgerline.indexes WHERE name = 'by_n') FROM v", "31|f")
	locker.Do("COMMIT")
	expect(t, other, "SELECT count(*), (SELECT id FROM t WHERE n = 7), (SELECT n FROM t WHERE id = 0) FROM t", "1|0|7")
	other.Do(fmt.Sprintf("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%d'", between))
	expect(t, other, "SELECT count(*) FROM t", "20")
	other.Do("COMMIT")

	conn.Do("DELETE FROM t")
	other.Do("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1")
	conn.Do("INSERT INTO t SELECT g, g" + series(1, 20))
	expect(t, other, "SELECT count(*) FROM t", "0")
	other.Fails(pgerr.SerializationFailure, "INSERT INTO t VALUES (100); COMMIT")
}

// The small refill stays in the transaction's memory, and the large one spills.
func TestAnOlderSnapshotsChildMeetsARefilledParent(t *testing.T) {
	t.Parallel()
	n := startSpilling(t, 1).Node(1)
	conn, older, loading := n.Connect(), n.Connect(), n.Point("table.loading")
	for _, c := range []struct {
		name, key  string
		had, wants int
		code       pgerr.Code
	}{
		{"gone", "id", 0, 0, pgerr.SerializationFailure},
		{"back", "id", 1, 1, pgerr.SerializationFailure},
		{"gone from a unique column", "code", 0, 0, pgerr.SerializationFailure},
		{"back in a unique column", "code", 1, 1, pgerr.SerializationFailure},
		{"never there", "id", 0, 99, pgerr.ForeignKeyViolation},
		{"new", "id", 0, 1, ""},
	} {
		for _, rows := range []int{1, 20} {
			t.Log(c.name, rows)
			conn.Do("DROP TABLE IF EXISTS child, parent; CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE); CREATE TABLE child (p int REFERENCES parent (" + c.key + "))")
			conn.Do(fmt.Sprintf("INSERT INTO parent VALUES (%d, %[1]d)", c.had))
			older.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
			conn.Do("DELETE FROM parent")
			before := loading.Hits()
			conn.Do("INSERT INTO parent SELECT g, g" + series(1, rows))
			if spilled := loading.Hits() > before; spilled != (rows > 1) {
				t.Fatalf("spilled: %v", spilled)
			}
			if insert := fmt.Sprintf("INSERT INTO child VALUES (%d)", c.wants); c.code == "" {
				older.Do(insert)
			} else {
				older.Fails(c.code, insert)
			}
			older.Do("COMMIT")
		}
	}
}

// This one has the real limits, which are 11 MB of memory for writes here.
func TestAnEmptyTableTakesItsRowsInAnyPortions(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--memory", "128MiB"}}).Node(1)
	conn, other := n.Connect(), n.Connect()
	rows := func(table string, first, last int) string {
		return "INSERT INTO " + table + " (id, note) SELECT g, repeat('x', 5000)" + series(first, last)
	}
	create := func(table, more string) {
		conn.Do("CREATE TABLE " + table + " (id int PRIMARY KEY, note text" + more + ")")
	}

	conn.Do("CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1)")
	create("child", ", parent int DEFAULT 1 REFERENCES parent")
	conn.Do("BEGIN")
	for i := range 50 {
		conn.Do(rows("child", 20*i+1, 20*i+20))
	}
	conn.Do("SAVEPOINT s")
	conn.Fails(pgerr.ForeignKeyViolation, "INSERT INTO child VALUES (0, '', 2)")
	conn.Do("ROLLBACK TO s; COMMIT")
	expect(t, conn, "SELECT count(*) FROM child", "1000")

	var creations, fills []string
	for i := range 30 {
		creations = append(creations, fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, note text)", i))
		fills = append(fills, rows(fmt.Sprint("t", i), 1, 30))
	}
	conn.Do(strings.Join(creations, "; "))
	conn.Do(strings.Join(fills, "; "))
	expect(t, conn, "SELECT count(*) FROM (TABLE t0 UNION ALL TABLE t29) t", "60")

	create("kept", "")
	conn.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; " + rows("kept", 1, 1000))
	conn.Do("INSERT INTO kept VALUES (1, '') ON CONFLICT (id) DO UPDATE SET note = 'again'; COMMIT")
	expect(t, conn, "SELECT note FROM kept WHERE id = 1", "again")

	create("built", "")
	building, waiting := n.Point("change.logging"), n.Point("sql.awaiting-change")
	building.Hold()
	built := other.Go("CREATE INDEX by_length ON built (length(note))")
	building.AwaitHeld()
	filled := conn.Go(rows("built", 1, 1000))
	testcluster.Eventually(t, "the fill's wait for the build", func() error {
		if waiting.Hits() == 0 && len(filled) == 0 && n.Connect().Int("SELECT count(*) FROM pg_locks WHERE NOT granted") == 0 {
			return fmt.Errorf("it is still running")
		}
		return nil
	})
	building.Release()
	for _, done := range []<-chan error{built, filled} {
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
	expect(t, conn, "SELECT * FROM ledgerline.check_index('by_length')", "1000|0|0")

	create("deferred", ", n int UNIQUE DEFERRABLE INITIALLY DEFERRED")
	create("watched", "")
	conn.Do(`CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER pass AFTER INSERT ON watched FOR EACH ROW EXECUTE FUNCTION pass()`)
	for table, cause := range map[string]string{"deferred": "deferred unique", "watched": "trigger"} {
		if failure := conn.Fails(pgerr.ProgramLimitExceeded, rows(table, 1, 4000)+"; SELECT 1"); !strings.Contains(failure.Message, cause) {
			t.Errorf("%s is refused with %q", table, failure.Message)
		}
	}
}
