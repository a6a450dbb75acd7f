package sql

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// A backup restores a view from its printed definition, which must give the same rows.
func TestAViewWithAWholeRowIsPrintedAsItIsRead(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	for i, query := range []string{
		"SELECT to_json(t)::text FROM t",
		"SELECT to_json(t.*)::text, *, 1 AS c FROM t",
		"SELECT to_json(t)::text, t.*, c FROM t, u",
		"SELECT to_json(x)::text, * FROM t x (p, q) JOIN u ON true, generate_series(1, 1), (SELECT 5 AS five) s",
		"SELECT to_json(t)::text, * FROM t JOIN u USING (a)",
		"SELECT to_json(t)::text, * FROM u NATURAL JOIN t",
		"SELECT to_json(t)::text, * FROM t JOIN (SELECT a, 5 AS five FROM u) s USING (a)",
		"SELECT to_json(t)::text, * FROM t JOIN (SELECT * FROM u) s USING (a)",
		"WITH w AS (SELECT * FROM u) SELECT to_json(t)::text, * FROM t NATURAL JOIN w",
		"SELECT to_json(t)::text, s.* FROM t, LATERAL (SELECT t.*) s",
		"SELECT to_json(t)::text, * FROM t JOIN generate_series(1, 2) AS a USING (a)",
		"SELECT to_json(t)::text, * FROM t JOIN unnest(ARRAY[1], ARRAY[7]) WITH ORDINALITY AS g (a) USING (a)",
		`SELECT to_json(t)::text, * FROM t NATURAL JOIN json_each_text('{"k": 1}') e`,
		`SELECT to_json(t)::text, * FROM t NATURAL JOIN jsonb_array_elements_text('[1]') e`,
		`SELECT to_json(t)::text, * FROM t JOIN json_to_record('{"a": 1}') AS r (q int, a int) USING (a)`,
		"SELECT to_json(t)::text, * FROM t JOIN abs(-1) a USING (a)",
		"SELECT to_json(t)::text, * FROM (VALUES (1, 8)) v (a) JOIN t USING (a)",
		"SELECT * FROM (t JOIN (SELECT c FROM u) s ON to_json(t)::text LIKE '%3%') j",
		"SELECT to_json(t)::text, * FROM t JOIN (u CROSS JOIN abs(1)) j (p) USING (a)",
	} {
		conn.Do("DROP TABLE IF EXISTS t, u CASCADE; CREATE TABLE t (a int, z int); CREATE TABLE u (c int, a int); INSERT INTO t VALUES (1, 2); INSERT INTO u VALUES (4, 1)")
		conn.Do("CREATE VIEW v AS " + query + "; ALTER TABLE t RENAME a TO b; ALTER TABLE t ADD c int DEFAULT 3")
		printed := conn.Text("SELECT pg_get_viewdef('v')")
		if read, again := conn.Text(fmt.Sprintf("SELECT * FROM v AS v%d", i)), conn.Text(printed); read != again {
			t.Errorf("%s gives %s, but is printed as %s, which gives %s", query, read, printed, again)
		}
	}
}
