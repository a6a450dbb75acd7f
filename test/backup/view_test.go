package backup

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

func TestViewsThatGroupByAKeyAreRestoredAfterTheirTablesGrow(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, s text, j json); CREATE TABLE u (k int PRIMARY KEY, id int, z int)")
	conn.Do("INSERT INTO t VALUES (1, 'x', '[]'); INSERT INTO u VALUES (5, 1, 7)")
	queries := []string{
		"SELECT t.*, count(u.k) FROM t LEFT JOIN u ON u.id = t.id GROUP BY t.id",
		"SELECT *, count(*) FROM t GROUP BY 1",
		"SELECT count(*), x.* FROM t x (p) GROUP BY 2",
		"SELECT t.id AS n, s, sum(z) FROM t, u GROUP BY n",
		"SELECT id, s, count(*) FROM t NATURAL JOIN u GROUP BY id",
		"SELECT * FROM t JOIN u USING (id) GROUP BY id, k",
		"SELECT * FROM (SELECT id, s FROM t GROUP BY (id, s || 'y')) q",
		"SELECT id, (SELECT q.s FROM (SELECT t.*) q) FROM t GROUP BY id",
		"SELECT a, b, d FROM (t CROSS JOIN u) w (a, b, c, d) GROUP BY a, d",
		"SELECT a, b, d FROM (t CROSS JOIN u) w (a, b, c, d)",
		"SELECT d FROM (t JOIN u ON to_json(t) IS NOT NULL) w (a, b, c, d)",
		"SELECT * FROM (t JOIN u USING (id)) w (a) WHERE a > 0 GROUP BY a, k",
		"SELECT w.* FROM ((t JOIN u USING (id)) i (a, b) CROSS JOIN abs(1)) w (c, d, e, f, g, h) GROUP BY c, f, h",
		"SELECT b, e FROM ((t CROSS JOIN u) i CROSS JOIN abs(1)) w (a, b, c, d, e) GROUP BY a, d",
	}
	var views []string
	for i, query := range queries {
		conn.Do(fmt.Sprintf("CREATE VIEW v%d AS %s; CREATE MATERIALIZED VIEW m%[1]d AS %[2]s", i, query))
		views = append(views, fmt.Sprint("v", i), fmt.Sprint("m", i))
	}
	want := map[string]string{}
	for _, view := range views {
		want[view] = conn.Text("TABLE " + view)
	}
	conn.Do("ALTER TABLE t RENAME id TO renamed")
	for _, column := range []string{"z", "y"} { // the second time, the views are those that a restore has made
		conn.Do("ALTER TABLE t ADD " + column + " int DEFAULT 9")
		dir := t.TempDir()
		must(backup.Backup(t.Context(), options(c, dir)))
		conn.Do("DROP TABLE t, u CASCADE")
		if _, err := backup.Restore(t.Context(), options(c, dir)); err != nil {
			t.Fatal(err)
		}
		for _, view := range views {
			if got := conn.Text("TABLE " + view); got != want[view] {
				t.Errorf("%s gives %s, and gave %s", view, got, want[view])
			}
		}
	}
}
