package sql

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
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

// As in PostgreSQL, one of the two is refused, whichever comes first.
func TestAViewCannotNameAnIndexThatIsBeingDropped(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn, dropper := n.Connect(), n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int)")
	const create, drop, view = "CREATE INDEX i ON t (v)", "DROP INDEX i", "CREATE VIEW named AS SELECT 'i'::regclass::text"
	// during calls do while the statement's job is held at a point, and then expects the job's outcome.
	during := func(statement, name string, want pgerr.Code, do func()) {
		t.Helper()
		point := n.Point(name)
		point.HoldNext()
		ended := dropper.Go(statement)
		point.AwaitHeld()
		do()
		point.Release()
		if err := <-ended; testcluster.Code(err) != want || want == "" && err != nil {
			t.Fatalf("%s, held at %s, ends with %v, want %q", statement, name, err, want)
		}
	}
	refused := func() { conn.Fails(pgerr.ObjectInUse, view) }

	conn.Do(create)
	during(drop, "change.down.write-only", "", refused)
	during(create, "change.up.write-only", "", refused) // a build that fails drops its index too

	conn.Do("BEGIN; " + view)
	during(drop, "change.down.write-only", "", func() { conn.Fails(pgerr.SerializationFailure, "COMMIT") })

	conn.Do(create)
	during(drop, "change.queued", pgerr.DependentObjectsStillExist, func() { conn.Do(view) })
	conn.Do("TABLE named")

	conn.Do("BEGIN; CREATE TABLE u (v int); CREATE INDEX own ON u (v); CREATE VIEW of_own AS SELECT 'own'::regclass::text; COMMIT")
	conn.Do("REINDEX INDEX own")
	conn.Do("TABLE of_own")
}

func TestDropIndexBindsAnOlderViewThatNamesItWithoutACast(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (v int); CREATE INDEX i ON t (v); CREATE INDEX unnamed ON t (v)")
	n.SetFault("ddl.no-name-casts", true)
	conn.Do("CREATE VIEW older AS SELECT ARRAY['t'::regclass] && '{i}' AS found")
	n.SetFault("ddl.no-name-casts", false)
	conn.Fails(pgerr.DependentObjectsStillExist, "DROP INDEX i")
	conn.Do("DROP INDEX unnamed")
	conn.Do("TABLE older")
}
