package routines

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestAJoinOnAViewsCostlyColumnKeepsItsIndex(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE o (id int PRIMARY KEY, alt int, ref text); CREATE TABLE u (id int PRIMARY KEY, n int);
		INSERT INTO o VALUES (6, NULL, '6'); INSERT INTO u SELECT g, g FROM generate_series(1, 2000) g;
		CREATE FUNCTION parse(x text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'DECLARE n int = x; BEGIN RETURN n; END';
		CREATE VIEW v AS SELECT id, alt, parse(ref) AS called, id + current_setting('my.k')::int AS shifted FROM o; SET my.k = 1`)
	conn.Do("ANALYZE")
	for _, query := range []string{
		"SELECT n FROM v JOIN u ON u.id = coalesce(alt, called) WHERE v.id = 6",
		"SELECT n FROM v JOIN u ON u.id = CASE WHEN alt IS NULL THEN shifted END WHERE v.id = 6",
		"SELECT n FROM (SELECT id, coalesce(alt, called) AS k FROM v) w JOIN u ON u.id = k WHERE w.id = 6",
		"UPDATE u SET n = 0 FROM v WHERE u.id = coalesce(alt, called) AND v.id = 6",
	} {
		if plan := strings.Join(conn.Rows("EXPLAIN "+query), "\n"); strings.Contains(plan, "Seq Scan on u") {
			t.Errorf("%s scans its table:\n%s", query, plan)
		}
	}
}
