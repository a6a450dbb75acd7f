package sql

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestRareSpellings(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10), (2, 20)")
	conn.Do(`CREATE VIEW v AS SELECT sum(v) OVER "My ""w" AS s, count(*) OVER ("order" ORDER BY id) FROM t WINDOW "order" AS (), "My ""w" AS ("order")`)
	conn.Do("SET TIME ZONE 'Asia/Tokyo'")
	conn.Do("BEGIN") // or the driver would prepare each statement, and so read its 'now', in a transaction of its own
	for _, condition := range []string{
		"'now()'::timestamptz = now()",
		"'today allballs'::timestamptz = current_date::timestamp AT TIME ZONE 'UTC'",
		`'a.[b\' ~ '***=.[b\' AND 'axb' !~ '***=a.b' AND 'A{1}' ~* '***=a{1}' AND '(?i)' ~ '***=(?i)'`,
		"(SELECT sum(s + count) FROM v) = 63",
	} {
		if got := conn.Text("SELECT " + condition); got != "t" {
			t.Errorf("%s is %s", condition, got)
		}
	}
}
