package feed

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestSpilledRowsArriveOnce(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	n.SetFault("table.spill-early", true)
	prompt, late := subscribe(t, conn, "prompt", "FOR ALL TABLES"), subscribe(t, conn, "late", "FOR ALL TABLES")
	prompt.start(n)
	inserts := func(table string, first, last int) string {
		var all []string
		for id := first; id <= last; id++ {
			all = append(all, fmt.Sprint("insert ", table, " ", id))
		}
		return strings.Join(all, ", ")
	}
	var all []string
	for _, step := range [][2]string{
		{"BEGIN; CREATE TABLE made (id int PRIMARY KEY); INSERT INTO made SELECT generate_series(1, 20)", ""},
		{"INSERT INTO made VALUES (21); COMMIT", inserts("made", 1, 21)},
		{"CREATE TABLE empty (id int PRIMARY KEY)", ""},
		{"INSERT INTO empty SELECT generate_series(1, 20)", inserts("empty", 1, 20)},
		{"TRUNCATE made; INSERT INTO made SELECT generate_series(31, 50)", "truncate made, " + inserts("made", 31, 50)},
	} {
		conn.Do(step[0])
		prompt.expect(n.Connect(), step[1])
		if step[1] != "" {
			all = append(all, step[1])
		}
	}
	late.start(n)
	late.expect(conn, strings.Join(all, ", "))
	if hits := n.Point("table.loading").Hits(); hits != 7 {
		t.Errorf("%d batches have spilled, want one for each 16 rows of a statement", hits)
	}
	for _, hides := range []string{"DELETE FROM made WHERE id = 1; INSERT INTO made SELECT generate_series(21, 40)", "TRUNCATE made", "DROP TABLE made"} {
		conn.Fails(pgerr.ProgramLimitExceeded, "TRUNCATE made; INSERT INTO made SELECT generate_series(1, 20); "+hides)
	}
}

func TestABulkJobsWritesArriveOnce(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	n.SetFault("bulk.small-batches", true)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 50) g")
	c := subscribe(t, conn, "p", "FOR ALL TABLES")
	c.start(n)
	conn.Do("SELECT ledgerline.wait_job(ledgerline.run_in_batches('UPDATE t SET n = n + 1'))")
	var got []string
	c.catchUp(conn, func(changes []change) {
		for _, x := range changes {
			got = append(got, x.after)
		}
	})
	slices.Sort(got)
	if want := conn.Rows("SELECT id, 1 FROM t ORDER BY id || '|'"); !slices.Equal(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

// runs describes each transaction by its runs of one kind of change to one table, with the first row of each.
func (c *consumer) runs(sql *testcluster.Conn) (transactions []string) {
	c.catchUp(sql, func(changes []change) {
		var runs []string
		for len(changes) > 0 {
			first, count := changes[0], 0
			for ; len(changes) > 0 && changes[0].kind == first.kind && changes[0].table == first.table; changes = changes[1:] {
				count++
			}
			runs = append(runs, strings.TrimSpace(fmt.Sprintf("%d %s %s %s", count, first.kind, first.table, max(first.before, first.after))))
		}
		transactions = append(transactions, strings.Join(runs, ", "))
	})
	return transactions
}

func TestABlockArrivesWholeAndAsItWasWritten(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	c := subscribe(t, conn, "p", "FOR ALL TABLES")
	c.start(n)
	conn.Do("CREATE TABLE log (n int)")
	const (
		fill    = "INSERT INTO s.t SELECT g, 'a' FROM generate_series(1, 20) g; "
		more    = "INSERT INTO s.t SELECT g, 'a' FROM generate_series(21, 40) g; "
		one     = "INSERT INTO s.t VALUES (0, 'a'); "
		log     = "INSERT INTO log VALUES (1); "
		filled  = "20 insert t 1|a"
		refused = "54000"
	)
	for _, test := range []struct{ before, block, want string }{
		{"", fill + log, filled + ", 1 insert log 1"},
		{"", one + fill + more, "41 insert t 0|a"},
		{"", fill + "UPDATE s.t SET v = 'b' WHERE id = 2; DELETE FROM s.t WHERE id = 3", filled + ", 1 update t 2|b, 1 delete t 3|NULL"},
		{"", fill + "ALTER TABLE s.t DROP v", filled},
		{"", fill + "ALTER TABLE s.t RENAME TO later; CREATE INDEX ON s.later (v)", filled},
		{"", fill + "ALTER TYPE s.e RENAME VALUE 'a' TO 'c'", filled},
		{"ALTER TABLE s.t DROP CONSTRAINT t_pkey", fill + "ALTER TABLE s.t ADD PRIMARY KEY (id)", filled},
		{one + "ALTER TABLE s.t SET UNLOGGED; DELETE FROM s.t", fill + "ALTER TABLE s.t SET LOGGED", "1 truncate t, " + filled},
		{"", fill + "ALTER TABLE s.t ALTER v TYPE text", refused},
		{"", fill + "ALTER TABLE s.t RENAME v TO w; " + more, refused},
		{"", one + "ALTER TABLE s.t RENAME v TO w; " + fill, refused},
		{"", one + "DELETE FROM s.t; " + fill, refused},
		{"", "CREATE TABLE s.brief AS SELECT generate_series(1, 20); DROP TABLE s.brief", refused},
		// These are small.
		{one, "TRUNCATE s.t; " + log, "1 truncate t, 1 insert log 1"},
		{one, log + "TRUNCATE s.t; INSERT INTO s.t VALUES (1, 'b')", "1 truncate t, 1 insert t 1|b, 1 insert log 1"},
		{one, "ALTER TABLE s.t ALTER v TYPE text; " + log, "1 truncate t, 1 insert t 0|a, 1 insert log 1"},
		{"", "CREATE TABLE s.made (n int); TRUNCATE s.made; INSERT INTO s.made VALUES (1)", "1 truncate made, 1 insert made 1"},
		{"", one + "ALTER TYPE s.e RENAME VALUE 'a' TO 'c'; INSERT INTO s.t VALUES (1, 'c'); DELETE FROM s.t WHERE id = 0", "2 insert t 0|a, 1 delete t 0|NULL"},
		{"", one + "ALTER TYPE s.e RENAME VALUE 'a' TO 'c'", "1 insert t 0|a"},
	} {
		conn.Do("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; CREATE TYPE s.e AS ENUM ('a', 'b'); CREATE TABLE s.t (id int PRIMARY KEY, v s.e)")
		for statement := range strings.SplitSeq(test.before, "; ") {
			conn.Do(statement)
		}
		c.runs(conn)
		n.SetFault("table.spill-early", true)
		err := conn.Try("BEGIN; " + test.block + "; COMMIT")
		n.SetFault("table.spill-early", false)
		if got := string(testcluster.Code(err)) + strings.Join(c.runs(conn), "; then "); got != test.want {
			t.Errorf("%s\ngot  %s (%v)\nwant %s", test.block, got, err, test.want)
		}
	}
}
