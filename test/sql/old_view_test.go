package sql

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestAnOldViewsNameWithoutACastIgnoresTheReadersPath(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Faults: []string{"ddl.no-name-casts"}}).Node(1).Connect()
	const query = `SELECT concat(ARRAY['t'::regclass] && '{t}', coalesce(NULL::regtype, 'mood') = pg_typeof(m), ARRAY[pg_typeof(m)] && '{mood}', 't') FROM t`
	conn.Do("CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE t (m mood); INSERT INTO t VALUES ('ok')")
	conn.Do("CREATE VIEW v AS " + query + "; CREATE VIEW above AS TABLE v; CREATE MATERIALIZED VIEW kept AS " + query)
	conn.Do("CREATE SCHEMA a; SET search_path = a, public; CREATE TABLE t (); CREATE TYPE mood AS ENUM ()")
	conn.Do("REFRESH MATERIALIZED VIEW kept")
	for _, read := range []string{"TABLE v", "TABLE above", "TABLE kept", conn.Text("SELECT pg_get_viewdef('v'::regclass)")} {
		if got := conn.Text(read); got != "tttt" {
			t.Errorf("%s gives %s", read, got)
		}
	}
}
