package feed

import (
	"fmt"
	"testing"
)

func TestALateConsumerGetsUpdatesInTheOrderOfTheKeysOfTheirTime(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	// By u, row 2 must come first. By v, which is not unique then, row 1 would.
	const pass = "UPDATE t SET u = 3, v = 1 WHERE id = 2; UPDATE t SET u = 2, v = 0 WHERE id = 1"
	for i, transactions := range [][]string{
		{pass, "CREATE UNIQUE INDEX ON t (u)", "DROP INDEX by_u"},
		{pass, "CREATE UNIQUE INDEX ON t (v)", "REINDEX TABLE t"},
		{pass + "; DROP INDEX by_u", "CREATE UNIQUE INDEX ON t (v)"},
		{"CREATE UNIQUE INDEX by_v ON t (v)", "REINDEX INDEX by_u", "DROP INDEX by_v; " + pass},
		{"DROP INDEX by_u", "CREATE UNIQUE INDEX by_u ON t (u); " + pass, "DROP INDEX by_u"},
	} {
		t.Log(transactions)
		conn.Do("CREATE TABLE t (id int PRIMARY KEY, u int, v int); CREATE UNIQUE INDEX by_u ON t (u); INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)")
		some := subscribe(t, conn, fmt.Sprint("some", i), "FOR TABLE t WITH (publish = 'insert, update')")
		for _, transaction := range transactions {
			conn.Do(transaction)
		}
		some.start(n)
		some.expect(conn, "update t 2|3|1, update t 1|2|0")
		conn.Do("DROP TABLE t")
	}
}

func TestARowIsDisplacedByAKeyThatItsTransactionDrops(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE); INSERT INTO t VALUES (1, 1), (2, 2)")
	c := subscribe(t, conn, "p", "FOR TABLE t")
	c.start(n)
	conn.Do("ALTER TABLE t ADD w int; UPDATE t SET u = 3, w = 7 WHERE id = 2; UPDATE t SET u = 2, w = 8 WHERE id = 1; ALTER TABLE t DROP CONSTRAINT t_u_key")
	c.expect(conn, "delete t 2|NULL|NULL, update t 1|2|8, insert t 2|3|7")
	conn.Do("UPDATE t SET u = 5 - u")
	c.expect(conn, "update t 1|3|8, update t 2|2|7")
}
