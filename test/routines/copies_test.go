package routines

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestACopiedBodyKeepsTheFunctionsThatItCalls(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	define := func(head, body string) string {
		return "CREATE FUNCTION " + head + " RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT " + body + "';"
	}
	t.Run("a closer overload", func(t *testing.T) {
		conn := testcluster.Connect(t, node.DSN)
		conn.Do(define("m(x bigint)", "x % 10") + define("k(x int)", "m(x)") + "CREATE TABLE t (v int); CREATE UNIQUE INDEX by_k ON t (k(v))")
		conn.Fails(pgerr.DependentObjectsStillExist, define("m(x int)", "x % 3"))
		conn.Do("CREATE SCHEMA aside;" + define("aside.m(x int)", "x % 3") + define("n(x int)", "x % 3") + define("m(x text)", "0") + define("k(x bigint)", "0"))
		conn.Fails(pgerr.DependentObjectsStillExist, "ALTER FUNCTION n RENAME TO m")
		conn.Fails(pgerr.DependentObjectsStillExist, "ALTER FUNCTION aside.m SET SCHEMA public")
		conn.Do("DROP INDEX by_k; ALTER FUNCTION n RENAME TO m")
	})
	t.Run("a new default", func(t *testing.T) {
		conn := testcluster.Connect(t, node.DSN)
		conn.Do("CREATE SCHEMA d; SET search_path = d;" + define("m(x bigint)", "x % 10") + define("m(x int, y int)", "0") + define("k(x int)", "m(x)"))
		conn.Do("CREATE TABLE t (v int CHECK (k(v) > 0))")
		conn.Fails(pgerr.DependentObjectsStillExist, "CREATE OR REPLACE FUNCTION m(x int, y int DEFAULT 0) RETURNS int IMMUTABLE RETURN 0")
	})
	t.Run("a type off the path", func(t *testing.T) {
		conn := testcluster.Connect(t, node.DSN)
		conn.Do("CREATE SCHEMA o; SET search_path = o; CREATE TYPE e AS ENUM ('a');" + define("m(x bigint)", "x % 10") + define("k(x int)", "CASE WHEN NULL::e IS NULL THEN m(x) END"))
		conn.Do("CREATE TABLE t (v int CHECK (k(v) > 0)); RESET search_path")
		conn.Fails(pgerr.DependentObjectsStillExist, define("o.m(x int)", "0"))
	})
	t.Run("another search_path", func(t *testing.T) {
		conn := testcluster.Connect(t, node.DSN)
		conn.Do("CREATE SCHEMA a; CREATE SCHEMA b;" + define("a.digit(x int)", "x % 10") + define("b.digit(x int)", "x % 3") + define("last(x int)", "digit(x)"))
		conn.Do("CREATE TABLE u (v int); SET search_path = a, public; ALTER TABLE u ADD CHECK (last(v) <> 2)")
		conn.Do("SET search_path = b, public; ALTER TABLE u ALTER v TYPE smallint")
		conn.Fails(pgerr.CheckViolation, "INSERT INTO u VALUES (12)")
		conn.Do("RESET search_path; ALTER TABLE u ALTER v TYPE int")
		conn.Fails(pgerr.CheckViolation, "INSERT INTO u VALUES (12)")
	})
}

func TestAnOverloadAndACopyThatItWouldChangeDoNotBothCommit(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	const overload = "CREATE FUNCTION m(x int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT x % 3'"
	for schema, order := range map[string]struct{ open, meanwhile string }{
		"index_meanwhile":    {overload, "CREATE UNIQUE INDEX ON t (k(v))"},
		"check_meanwhile":    {overload, "ALTER TABLE t ADD CHECK (k(v) > 0)"},
		"rename_is_open":     {"ALTER FUNCTION n RENAME TO m", "CREATE INDEX ON t (k(v))"},
		"overload_meanwhile": {"CREATE TABLE u (v int CHECK (k(v) > 0))", overload},
	} {
		t.Run(schema, func(t *testing.T) {
			block, rival := testcluster.Connect(t, node.DSN), testcluster.Connect(t, node.DSN)
			block.Do("CREATE SCHEMA " + schema + "; SET search_path = " + schema + `; CREATE TABLE t (v int);
				CREATE FUNCTION m(x bigint) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT x % 10';
				CREATE FUNCTION n(x int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT x % 3';
				CREATE FUNCTION k(x int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT m(x)'`)
			rival.Do("SET search_path = " + schema)
			block.Do("BEGIN;" + order.open)
			rival.Do(order.meanwhile)
			block.Fails(pgerr.SerializationFailure, "COMMIT")
		})
	}
}
