package routines

import (
	"regexp"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestAFilterDrawsOnlyIfARowNeedsIt(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, v int, tags int[]); CREATE INDEX ON t USING gin (tags); CREATE SEQUENCE q;
		INSERT INTO t SELECT i, i, ARRAY[i] FROM generate_series(1, 500) i`)
	conn.Do("ANALYZE t")
	for _, c := range []struct{ from, count, next, plan string }{
		{"t WHERE coalesce(v, $) > 0", "500", "2", "Seq Scan"},
		{"t WHERE CASE WHEN v > 0 THEN true ELSE (SELECT $) > 0 END", "500", "2", "Seq Scan"},
		{"t WHERE coalesce(nullif(v % 2, 0), $) = 2", "250", "3", "Seq Scan"},
		{"t WHERE id = 7 AND coalesce(v, $) > 0", "1", "2", "Index Scan"},
		{"t WHERE tags @> '{7}' AND coalesce(v, $) > 0", "1", "2", "Inverted Index Scan"},
		{"t WHERE tags @> ARRAY[$::int] AND v > 0", "1", "3", "Inverted Index Scan"},
		{"t a JOIN t b ON a.v = coalesce(b.v, $)", "500", "2", "(Hash|Lookup) Join"},
	} {
		query := "SELECT count(*) FROM " + strings.Replace(c.from, "$", "(SELECT nextval('q'))", 1)
		conn.Do("SELECT setval('q', 1)")
		gives(t, conn, query, c.count)
		if next := conn.Rows("SELECT nextval('q')")[0]; next != c.next {
			t.Errorf("after %s the next value is %s, and not %s", query, next, c.next)
		}
		if plan := strings.Join(conn.Rows("EXPLAIN "+query), "\n"); !regexp.MustCompile(c.plan).MatchString(plan) {
			t.Errorf("%s has no %s:\n%s", query, c.plan, plan)
		}
	}
}
