package routines

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAReturnBodyKeepsTheColumnThatItNames(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, a text, b text, c text, d text); INSERT INTO t VALUES (1, 'a', 'b', 'c', 'd'); CREATE TABLE other (LIKE t);
		CREATE FUNCTION f(r t, d text) RETURNS text LANGUAGE sql RETURN r.a || ($1).b || d;
		CREATE FUNCTION one() RETURNS t LANGUAGE sql AS 'SELECT * FROM t';
		CREATE FUNCTION g() RETURNS text LANGUAGE sql RETURN (one()).c`)
	for _, change := range []string{"RENAME a TO former", "RENAME b TO former", "RENAME c TO former", "DROP a", "DROP a, ADD a text"} {
		conn.Fails(pgerr.FeatureNotSupported, "ALTER TABLE t "+change)
	}
	for _, change := range []string{"t RENAME d TO e", "t DROP e", "t ADD e int", "other RENAME a TO former", "other DROP b"} {
		conn.Do("ALTER TABLE " + change)
	}
	gives(t, conn, "SELECT f(t, '!'), g() FROM t", "ab!|c")
	conn.Do("DROP FUNCTION f; ALTER TABLE t RENAME a TO former")
}

func TestNoDroppedColumnShiftsTheRowThatAViewPasses(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, note text, payee text); INSERT INTO t VALUES (1, 'a note', 'bank'); CREATE TABLE archive AS TABLE t;
		CREATE FUNCTION f(r t) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN r.payee; END'`)
	for _, view := range []string{
		"SELECT f(s) FROM (SELECT * FROM archive) s",
		"WITH s AS (TABLE archive) SELECT (SELECT f(r => s)) FROM s",
		"SELECT f(ROW(id, note, payee)) FROM archive",
		"SELECT f('(1,x,bank)')",
	} {
		conn.Do("CREATE VIEW v AS " + view)
		conn.Fails(pgerr.FeatureNotSupported, "ALTER TABLE t DROP note")
		conn.Fails(pgerr.FeatureNotSupported, "ALTER TABLE t DROP note, ADD extra text")
		gives(t, conn, "TABLE v", "bank")
		conn.Do("DROP VIEW v")
	}
	conn.Do("CREATE VIEW own AS SELECT f(t) FROM t")
	conn.Do("ALTER TABLE t ADD spare int")
	conn.Do("CREATE VIEW v AS SELECT f(s) FROM (SELECT * FROM t) s")
	conn.Fails(pgerr.DependentObjectsStillExist, "ALTER TABLE t DROP spare")
	conn.Do("ALTER TABLE t DROP spare CASCADE")
	conn.Fails(pgerr.UndefinedTable, "TABLE v")
	gives(t, conn, "TABLE own", "bank")
}
