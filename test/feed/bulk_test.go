package feed

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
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
