package routines

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// The answers are PostgreSQL 15's.
func TestForUpdateSkipsARowThatItsListHasWritten(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0);
		CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1), (2);
		CREATE FUNCTION bump(which int) RETURNS int LANGUAGE plpgsql AS
			'BEGIN UPDATE t SET n = n + 1 WHERE id = which AND id = 1; RETURN which; END'`)
	for query, want := range map[string]string{
		"SELECT bump(id) FROM t FOR UPDATE":                                      "2",
		"SELECT bump(id) FROM t ORDER BY id LIMIT 1 FOR SHARE":                   "2",
		"SELECT bump(id) FROM t JOIN u USING (id) FOR UPDATE":                    "2",
		"SELECT (SELECT bump(id)) FROM u JOIN t USING (id) FOR UPDATE":           "2",
		"SELECT bump(id) FROM t JOIN u USING (id) ORDER BY id FOR UPDATE OF u":   "1 2",
		"SELECT bump(id) FROM (SELECT id FROM t WHERE id = 1 FOR UPDATE) locked": "1",
	} {
		gives(t, conn, query, want)
	}
	gives(t, conn, "SELECT n FROM t ORDER BY id", "6 0")
}
