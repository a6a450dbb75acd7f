package routines

import (
	"os"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestARowInAFieldOfARecordStaysARow(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	conn.Do(`CREATE TYPE pair AS (a numeric, b text); CREATE FUNCTION f(a numeric) RETURNS pair LANGUAGE sql AS $$ SELECT a, 'x' $$;
		CREATE FUNCTION two(OUT f1 pair, OUT f2 pair) LANGUAGE sql AS 'SELECT f(9), f(10)';
		CREATE FUNCTION labels(p pair) RETURNS SETOF text LANGUAGE sql AS 'SELECT p.b'`)
	define := func(fill, result string) {
		conn.Do("CREATE OR REPLACE FUNCTION g() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; s record; c refcursor; BEGIN " + fill + "; RETURN " + result + "; END $$")
	}
	const query = "SELECT f(9) AS f1, f(10) AS f2"
	define(query+" INTO r", "to_json(r.f2)")
	gives(t, conn, "SELECT g()", `{"a":10,"b":"x"}`)
	for _, fill := range []string{
		query + " INTO r", query + " INTO s; r := s", "EXECUTE '" + query + "' INTO r", "FOR r IN " + query + " LOOP END LOOP",
		"OPEN c FOR " + query + "; FETCH c INTO r", "r := ROW(f(9), f(10))", "r := two()", "SELECT * INTO r FROM two()",
	} {
		define(fill, "concat_ws('|', to_json(r), to_json(r.f1), (r.f2).a + 1, r.f1, r.f1::text < r.f2::text)")
		gives(t, conn, "SELECT g()", `{"f1":{"a":9,"b":"x"},"f2":{"a":10,"b":"x"}}|{"a":9,"b":"x"}|11|(9,x)|f`)
		for _, result := range []string{"r.f1 < r.f2", "greatest(r.f1, r.f2)", "r = r"} {
			define(fill, result)
			conn.Fails(pgerr.FeatureNotSupported, "SELECT g()")
		}
	}
	define("SELECT f(9), 'y' AS t INTO s; SELECT s AS q, 1 AS n INTO r; SELECT r AS r INTO s", "to_json(s)")
	gives(t, conn, "SELECT g()", `{"r":{"q":{"f":{"a":9,"b":"x"},"t":"y"},"n":1}}`)
	define("SELECT l, labels(f(1)) INTO r FROM labels(f(9)) l", "r.l = r.labels") // no row, though made of one
	gives(t, conn, "SELECT g()", "true")
	define("SELECT f(9) INTO r", "to_json(r.f)")
	gives(t, conn, "SELECT g()", `{"a":9,"b":"x"}`)
	define("SELECT f(9)::text INTO r", "to_json(r.f)") // which needs another plan
	gives(t, conn, "SELECT g()", `"(9,x)"`)
	define(query+" INTO r; r.f1 := ROW(1, 2, 3)", "r")
	conn.Fails(pgerr.FeatureNotSupported, "SELECT g()")
	define("SELECT 1 AS a INTO r; LOOP SELECT r AS a, r AS b INTO r WHERE false; END LOOP", "r")
	conn.Fails(pgerr.ProgramLimitExceeded, "SELECT g()")
}

func TestTheCallersPathDoesNotRedirectAReturnBody(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	conn.Do(`CREATE SCHEMA other; CREATE SEQUENCE s; CREATE SEQUENCE other.s START 100; CREATE EXTENSION pgcrypto;
		CREATE TYPE size AS ENUM ('s', 'l'); CREATE TYPE other.size AS ENUM ('l', 's'); CREATE TYPE one AS (a int); CREATE TYPE other.one AS (b int)`)
	conn.Do(`CREATE FUNCTION builtin(v varchar) RETURNS text SECURITY DEFINER RETURN upper(v);
		CREATE FUNCTION altered(v varchar) RETURNS text RETURN (SELECT upper(v)); ALTER FUNCTION altered SECURITY DEFINER;
		CREATE FUNCTION named() RETURNS text SECURITY DEFINER RETURN concat('s'::size < 'l'::size, to_json(ROW(1)::one), nextval('s'));
		CREATE FUNCTION special() RETURNS text RETURN concat(pg_typeof(1), length(digest('a', 'md5')), substring('abc', 3), trim(' d '), (SELECT sum(n) FROM generate_series(1, 3) n),
			(SELECT count(*) FROM unnest(ARRAY[1], ARRAY[2, 3])), (SELECT row_number() OVER ()), int4('4'), now() IS NULL)`)
	conn.Fails(pgerr.UndefinedFunction, "CREATE FUNCTION dangling() RETURNS int SECURITY DEFINER RETURN missing()")
	conn.Do(`CREATE FUNCTION other.upper(varchar) RETURNS text RETURN 'redirected';
		CREATE FUNCTION other.builtin(int) RETURNS text RETURN ''; SET search_path = other, public`)
	gives(t, conn, "SELECT public.builtin('a'), altered('b'), named(), special()", `A|B|t{"a":1}1|integer16cd6214f`)
	conn.Do("CREATE FUNCTION public.several(v varchar) RETURNS text RETURN pg_catalog.upper(v) || upper(v) || builtin(v); RESET search_path")
	gives(t, conn, "SELECT several('a')", "AredirectedA")
}

// The answers are PostgreSQL's.
func TestAStoredCallKeepsItsOverload(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	definitions, err := os.ReadFile("testdata/overloads.sql")
	if err != nil {
		t.Fatal(err)
	}
	conn.Do(string(definitions))
	conn.Do("CALL check_callers()")

	// No cast could pin these.
	conn.Do(`CREATE FUNCTION p(anyelement) RETURNS text LANGUAGE sql AS $$ SELECT 'old' $$; CREATE FUNCTION q(VARIADIC int[]) RETURNS text RETURN 'old';
		CREATE FUNCTION earlier() RETURNS text RETURN p(1); CREATE VIEW w AS SELECT p(1), q(1)`)
	conn.Do(`CREATE FUNCTION p(int) RETURNS text RETURN 'new'; CREATE FUNCTION q(int) RETURNS text RETURN 'new'; CREATE FUNCTION later() RETURNS text RETURN p(1)`)
	gives(t, conn, "SELECT earlier(), later(), * FROM w", "old|new|old|old") // the two bodies have one text
	conn.Fails(pgerr.DependentObjectsStillExist, "DROP FUNCTION p(int)")
	conn.Do("DROP FUNCTION p(int) CASCADE")
	conn.Fails(pgerr.UndefinedFunction, "SELECT later()")

	// Nor does a view see the variables of a function that reads it.
	conn.Do(`CREATE VIEW total AS SELECT sum(n) FROM t; CREATE FUNCTION reads(n int) RETURNS int LANGUAGE plpgsql AS '#variable_conflict use_variable
		BEGIN RETURN (SELECT sum + n FROM total); END'`)
	gives(t, conn, "SELECT reads(100)", "103")
}

// The answers are PostgreSQL's.
func TestChecksAndIndexesNeedExecute(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin := node.Connect()
	admin.Do("CREATE USER app; GRANT CREATE ON SCHEMA public TO app")
	admin.Do("CREATE FUNCTION half(n int) RETURNS int IMMUTABLE RETURN n / 2; CREATE FUNCTION outside(n int) RETURNS int IMMUTABLE RETURN half(n)")
	app := testcluster.Connect(t, node.DSN+"&user=app")
	app.Do(`CREATE TABLE checked (id int PRIMARY KEY, v int CHECK (outside(v) > 0), w int); CREATE TABLE indexed (LIKE checked);
		CREATE INDEX ON indexed (half(v)); CREATE TABLE partial (v int); CREATE INDEX ON partial (v) WHERE half(v) > 0`)
	const writes = "INSERT INTO checked VALUES (1, 2); INSERT INTO indexed VALUES (1, 2); INSERT INTO partial VALUES (2); UPDATE checked SET w = 1 WHERE id = 1; UPDATE indexed SET v = v + 2"
	app.Do(writes)
	admin.Do("REVOKE EXECUTE ON FUNCTION half FROM PUBLIC")
	for statement := range strings.SplitSeq(writes+"; CREATE INDEX ON checked (half(v)); DO 'BEGIN CREATE INDEX ON checked (half(v));END'; ALTER TABLE indexed ADD CHECK (half(v) > 0)", "; ") {
		app.Fails(pgerr.InsufficientPrivilege, statement)
	}
	app.Do("UPDATE indexed SET w = 1; DELETE FROM indexed; DELETE FROM checked")
	admin.Do("GRANT EXECUTE ON FUNCTION half TO app")
	app.Do(writes)
}
