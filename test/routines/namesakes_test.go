package routines

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestARoutineIsNotTakenForItsBuiltInNamesake(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn := node.Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, 'x'); CREATE SEQUENCE q;
		CREATE FUNCTION digest(n int) RETURNS TABLE (id int, more int) LANGUAGE sql AS 'SELECT n, n + 1';
		CREATE VIEW v AS SELECT * FROM t JOIN digest(1) USING (id) WHERE row_to_json(t) IS NOT NULL`)
	gives(t, conn, "SELECT count(*) FROM pg_extension WHERE extname = 'pgcrypto'", "0")
	conn.Do("ALTER TABLE t ADD later int")
	conn.Fails(pgerr.FeatureNotSupported, "SELECT pg_get_viewdef('v')") // and not a query that lacks a column

	conn.Do(`CREATE FUNCTION "[]"(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'`)
	conn.Do(`EXPLAIN SELECT FROM t WHERE "[]"(id) = 1`)

	conn.Do(`CREATE FUNCTION nextval(text) RETURNS bigint RETURN 77; CREATE FUNCTION currval(text, int) RETURNS text RETURN $1;
		CREATE FUNCTION to_json(int, int) RETURNS int RETURN $2; CREATE FUNCTION row_to_json(int) RETURNS int RETURN -$1;
		CREATE VIEW drawn AS SELECT nextval('q'), currval('none', 1)`)
	gives(t, conn, "SELECT nextval('q'), nextval('q'::regclass), currval('q'), currval('q'::regclass), currval('q', 0)", "77|1|1|1|q")
	gives(t, conn, "TABLE drawn", "77|none")
	gives(t, conn, "SELECT to_json(t) ->> 's', row_to_json(t) ->> 's', to_json(1, 2), row_to_json(id) FROM t", "x|x|2|-1")

	conn.Do("CREATE USER app")
	conn.Do("CREATE EXTENSION pg_trgm; CREATE FUNCTION set_limit(account int, cents int) RETURNS int RETURN cents")
	gives(t, node.ConnectAs("app", "ledgerline"), "SELECT set_limit(1, 2), set_limit(0.5), show_limit()", "2|0.5|0.5")
}
