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

func TestAChangeThatWouldAlterAStoredTextIsRefused(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(slips)
	for _, c := range []struct{ define, refused, allowed string }{
		{"CREATE VIEW v AS SELECT shown('(,bank,Rome,,)')", "DROP TYPE tag CASCADE", "ALTER TABLE slip RENAME city TO town"},
		{"CREATE VIEW v AS SELECT * FROM all_slips()", "ALTER TABLE slip RENAME city TO town", "ALTER TABLE slip RENAME TO bill"},
		{"CREATE VIEW v AS SELECT (a_slip()).*", "ALTER TABLE slip RENAME city TO town", "ALTER TABLE slip RENAME TO bill"},
		{"CREATE FUNCTION f(r slip) RETURNS json RETURN (SELECT to_json(s) FROM (SELECT r.*) s)", "ALTER TABLE slip ADD extra int", "ALTER TABLE slip RENAME TO bill"},
		{"CREATE FUNCTION f(r slip) RETURNS text RETURN upper(r.city)", `ALTER TABLE slip ALTER city TYPE text COLLATE "C"`, "ALTER TABLE slip DROP note"},
		{"CREATE VIEW v AS SELECT city FROM all_slips()", "ALTER TABLE slip ALTER city TYPE int USING 7", "ALTER TABLE slip ADD extra int"},
		{"CREATE FUNCTION f() RETURNS slip RETURN ROW(NULL, 'bank', 'Rome', NULL, 1)", "ALTER TABLE slip DROP note, ADD extra int", "ALTER TABLE slip RENAME note TO memo"},
		{"CREATE FUNCTION f() RETURNS mood RETURN 'fine'", "ALTER TYPE mood RENAME VALUE 'fine' TO 'good'", "ALTER TYPE mood RENAME TO temper"},
		{"CREATE FUNCTION f(r slip DEFAULT ROW(NULL, 'bank', 'Rome', NULL, 1)) RETURNS int RETURN 1", "ALTER TABLE slip DROP note", "ALTER TABLE slip RENAME note TO memo"},
		{"CREATE FUNCTION f(r slip) RETURNS text RETURN r.payee || (SELECT city FROM (SELECT 'fine' AS city) s)", "ALTER TABLE slip DROP payee",
			"ALTER TABLE slip RENAME city TO town; ALTER TABLE slip ALTER payee TYPE text; ALTER TYPE mood RENAME VALUE 'fine' TO 'good'"},
		{"CREATE FUNCTION f(n int) RETURNS int RETURN f.n", "ALTER FUNCTION f RENAME TO g", "CREATE OR REPLACE FUNCTION f(n int) RETURNS int RETURN 2"},
		{"CREATE SCHEMA s; CREATE TABLE s.t (id serial); CREATE FUNCTION f() RETURNS bigint RETURN nextval('s.t_id_seq')", "ALTER SCHEMA s RENAME TO z",
			"ALTER TABLE s.t RENAME TO u; ALTER TABLE s.u ALTER id DROP DEFAULT; TRUNCATE s.u RESTART IDENTITY"},
		{"CREATE FUNCTION f(a int) RETURNS int RETURN 1; CREATE FUNCTION f(a int, b int) RETURNS int RETURN 2; CREATE VIEW v AS SELECT f(1) + f(1, 2)",
			"CREATE OR REPLACE FUNCTION f(a int, b int DEFAULT 0) RETURNS int RETURN 2", "CREATE OR REPLACE FUNCTION f(a int DEFAULT 0) RETURNS int RETURN 3"},
		{"CREATE VIEW u AS SELECT (a_slip()).city AS c; CREATE VIEW v AS TABLE u", "ALTER TABLE slip DROP city",
			"CREATE OR REPLACE VIEW u AS SELECT (a_slip()).note::text AS c; ALTER TABLE slip DROP city"},
		{"CREATE FUNCTION f(n int) RETURNS int RETURN n; CREATE FUNCTION g(n int DEFAULT f(1)) RETURNS int RETURN n",
			"CREATE OR REPLACE FUNCTION f(n int DEFAULT g(2)) RETURNS int RETURN n", "CREATE OR REPLACE FUNCTION f(n int DEFAULT 2) RETURNS int RETURN n"},
		{"CREATE FUNCTION f(n int) RETURNS int RETURN n", "CREATE OR REPLACE FUNCTION f(n int DEFAULT f(1)) RETURNS int RETURN n", "DROP FUNCTION f"},
		// In a dump, these arguments have no cast, and so would go to the new overload.
		{"CREATE VIEW v AS SELECT shown('(,bank,Rome,,)')", "CREATE FUNCTION shown(text) RETURNS int RETURN 1", "CREATE FUNCTION shown(text, int) RETURNS int RETURN 1"},
		{"CREATE FUNCTION f() RETURNS text RETURN shown(NULL); CREATE FUNCTION g(text) RETURNS int RETURN 1", "ALTER FUNCTION g RENAME TO shown",
			"SET LOCAL check_function_bodies = off; ALTER FUNCTION g RENAME TO shown"},
		{"CREATE FUNCTION f(t text DEFAULT shown(NULL)) RETURNS int RETURN 1; CREATE VIEW v AS SELECT shown(slip) FROM slip",
			"CREATE FUNCTION shown(t text, n int DEFAULT 0) RETURNS int RETURN 1", "DROP FUNCTION f; CREATE FUNCTION shown(text) RETURNS int RETURN 1"},
	} {
		conn.Do("BEGIN; " + c.define + "; SAVEPOINT s")
		conn.Fails(pgerr.FeatureNotSupported, c.refused)
		conn.Do("ROLLBACK TO s; " + c.allowed + "; ROLLBACK")
	}
}

// Neither transaction sees what the other does, so the later one must fail.
func TestANewTextConflictsWithAChangeToWhatItMeans(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	first, second := node.Connect(), node.Connect()
	first.Do(slips)
	for _, c := range [][2]string{
		{"CREATE FUNCTION f() RETURNS text RETURN (a_slip()).city", "ALTER TABLE slip RENAME city TO town"},
		{"ALTER TABLE slip RENAME payee TO paid", "CREATE VIEW v AS SELECT (a_slip()).payee"},
		{"ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'", "CREATE FUNCTION g() RETURNS bool RETURN (a_slip()).feels = 'sad'"},
	} {
		second.Do("BEGIN; " + c[1])
		first.Do(c[0])
		second.Fails(pgerr.SerializationFailure, "COMMIT")
	}
}
