package routines

import (
	"errors"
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

func TestASelectListIsComputedAgainForARowThatHasChanged(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	conn, rival := node.Connect(), node.Connect()
	// The function waits for the rival's advisory lock, which shows that it runs before the row is locked.
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0); CREATE TABLE log (n int);
		CREATE FUNCTION noted(n int) RETURNS int LANGUAGE sql AS
			'SELECT pg_advisory_xact_lock(1); INSERT INTO log VALUES (n) RETURNING n'`)
	rival.Do("BEGIN; SELECT pg_advisory_xact_lock(1)")
	done := conn.Go("INSERT INTO log SELECT 100 + noted(n) FROM t WHERE n < 9 ORDER BY id FOR UPDATE")
	watcher := node.Connect()
	testcluster.Eventually(t, "the function's wait", func() error {
		if watcher.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") == 0 {
			return errors.New("nobody waits")
		}
		return nil
	})
	rival.Do("UPDATE t SET n = 5 * id; COMMIT")
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	gives(t, conn, "SELECT n FROM log ORDER BY n", "0 0 5 105")
}
