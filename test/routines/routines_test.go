package routines

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func gives(t *testing.T, conn *testcluster.Conn, query, want string) {
	t.Helper()
	if got := strings.Join(conn.Rows(query), " "); got != want {
		t.Errorf("%s: got %q, want %q", query, got, want)
	}
}

func TestRoutinesObeyLimits(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--memory", "256MiB"}}).Node(1).Connect()
	conn.Do(`CREATE FUNCTION flood() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN LOOP RETURN NEXT repeat('x', 100000); END LOOP; END $$;
		CREATE FUNCTION hoard(s text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN hoard(s); END'`)
	for statement, code := range map[string]pgerr.Code{
		"SET LOCAL statement_timeout = 50; DO 'BEGIN LOOP END LOOP; END'":                                                                              pgerr.QueryCanceled,
		"SET LOCAL statement_timeout = 50; DO 'BEGIN LOOP BEGIN PERFORM pg_sleep(9); EXCEPTION WHEN others OR query_canceled THEN END; END LOOP; END'": pgerr.QueryCanceled,
		"DO 'BEGIN PERFORM pg_cancel_backend(pg_backend_pid()); WHILE true LOOP END LOOP; END'":                                                        pgerr.QueryCanceled,

		"SELECT count(*) FROM flood()":                                                          pgerr.OutOfMemory,
		"SELECT hoard(repeat('x', 1000000))":                                                    pgerr.OutOfMemory,
		"DO 'DECLARE a int[] := ARRAY[1]; BEGIN a[2000000000] := 1; END'":                       pgerr.OutOfMemory,
		"DO '" + strings.Repeat("BEGIN ", 150) + strings.Repeat("END; ", 150) + "'":             pgerr.StatementTooComplex,
		"DO 'BEGIN PERFORM " + strings.Repeat("(", 5000) + strings.Repeat(")", 5000) + "; END'": pgerr.StatementTooComplex,
	} {
		if err := conn.Try(statement); testcluster.Code(err) != code {
			t.Errorf("%.100s: %v", statement, err)
		}
	}
	conn.Do("DO $$ DECLARE s text; BEGIN FOR i IN 1..300 LOOP s := repeat('x', 1000000 + i); END LOOP; END $$") // all has been given back
}

func TestAFunctionCannotMakeAnIndexOrACheckLie(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	conn, other := node.Connect(), node.Connect()
	const define = "CREATE OR REPLACE FUNCTION half(n int) RETURNS int LANGUAGE sql IMMUTABLE AS "
	conn.Do(define + `'SELECT n / 2'; CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10), (2, 20);
		CREATE FUNCTION quarter(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN half(half(n)); END';
		CREATE FUNCTION claims(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n + random()';
		CREATE FUNCTION reads(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT max(v) FROM t'`)
	for _, function := range []string{"claims", "reads"} {
		conn.Fails(pgerr.FeatureNotSupported, "CREATE INDEX ON t ("+function+"(v))")
		conn.Fails(pgerr.FeatureNotSupported, "ALTER TABLE t ADD CHECK ("+function+"(v) > 0)")
	}

	// Of a new use and a replacement that overlap, one fails.
	other.Do("BEGIN; " + define + "'SELECT 0'")
	conn.Do("CREATE INDEX by_quarter ON t (quarter(v))")
	other.Fails(pgerr.SerializationFailure, "COMMIT")

	conn.Do("SET enable_seqscan = off")
	gives(t, conn, "SELECT id FROM t WHERE quarter(v) = 5", "2")
	if plan := strings.Join(conn.Rows("EXPLAIN SELECT id FROM t WHERE quarter(v) = 5"), "\n"); !strings.Contains(plan, "by_quarter") {
		t.Errorf("the index is not used:\n%s", plan)
	}
	conn.Fails(pgerr.DependentObjectsStillExist, define+"'SELECT 0'")
	conn.Fails(pgerr.DependentObjectsStillExist, "ALTER FUNCTION quarter VOLATILE")
	conn.Fails(pgerr.FeatureNotSupported, "ALTER FUNCTION half RENAME TO third")
	conn.Do(define + "'select n/2 -- the same'")
	conn.Do("DROP INDEX by_quarter")

	other.Do("BEGIN; CREATE TABLE u (v int CHECK (half(v) > 0))")
	conn.Do(define + "'SELECT 0'")
	other.Fails(pgerr.SerializationFailure, "COMMIT")
}

func TestRoutinesObeyPrivileges(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin := node.Connect()
	admin.Do(`CREATE USER guest; CREATE USER clerk; CREATE TABLE secret (n int); CREATE TABLE open (n int); GRANT INSERT ON open TO guest;
		CREATE FUNCTION peek() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM secret';
		CREATE FUNCTION trusted() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$ SELECT concat_ws(' ', peek(), current_user, session_user) $$;
		CREATE FUNCTION fails() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT 1 / (count(*) * 0) FROM secret';
		CREATE FUNCTION one() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO secret VALUES (NEW.n); RETURN NULL; END';
		CREATE TRIGGER audit AFTER INSERT ON open FOR EACH ROW EXECUTE FUNCTION audit()`)
	guest := testcluster.Connect(t, node.DSN+"&user=guest")
	denied := func(statements ...string) {
		t.Helper()
		for _, statement := range statements {
			guest.Fails(pgerr.InsufficientPrivilege, statement)
		}
	}
	denied("SELECT peek()", "INSERT INTO open VALUES (1)", "DO 'BEGIN EXECUTE ''TABLE secret''; END'", "DO 'BEGIN DROP TABLE secret; END'",
		"SELECT trusted(), peek()", "DO 'BEGIN PERFORM fails(); EXCEPTION WHEN division_by_zero THEN PERFORM FROM secret; END'",
		"DROP FUNCTION one", "ALTER FUNCTION peek SECURITY DEFINER", "ALTER FUNCTION one RENAME TO two", "ALTER FUNCTION one OWNER TO guest", "COMMENT ON FUNCTION one IS ''",
		"CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 2'", "REVOKE ALL ON FUNCTION one FROM PUBLIC",
		"DROP TRIGGER audit ON open", "ALTER TABLE open DISABLE TRIGGER audit", "ALTER TRIGGER audit ON open RENAME TO x",
		"CREATE TRIGGER spy AFTER INSERT ON secret FOR EACH ROW EXECUTE FUNCTION audit()")
	admin.Do("ALTER FUNCTION audit SECURITY DEFINER")
	guest.Do("BEGIN; INSERT INTO open VALUES (1); INSERT INTO open VALUES (2); COMMIT")
	gives(t, guest, "SELECT trusted(), one()", "2 ledgerline guest|1")

	admin.Do("REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC")
	denied("SELECT trusted(), one()", "SELECT one()", "DO 'BEGIN IF one() = 1 THEN END IF; END'")
	admin.Do("GRANT EXECUTE ON FUNCTION trusted TO guest")
	gives(t, guest, "SELECT trusted()", "2 ledgerline guest")
	admin.Do("ALTER FUNCTION trusted OWNER TO clerk")
	denied("SELECT trusted()")
	admin.Fails(pgerr.DependentObjectsStillExist, "DROP USER clerk") // or its function would run as the administrator
}

func TestAnOwnerWhoIsNoSuperuserGainsNothingByRoutines(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	admin := node.Connect()
	admin.Do("CREATE USER guest; CREATE USER app; CREATE SCHEMA inside AUTHORIZATION app; GRANT CREATE ON SCHEMA public TO app")
	app, guest := testcluster.Connect(t, node.DSN+"&user=app"), testcluster.Connect(t, node.DSN+"&user=guest")
	app.Do(`CREATE FUNCTION inside.who() RETURNS text LANGUAGE sql AS 'SELECT current_user';
		CREATE FUNCTION door() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = inside AS 'SELECT who()';
		CREATE MATERIALIZED VIEW refresher AS SELECT inside.who();
		CREATE TABLE t (id int); CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER skip BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION skip()`)
	gives(t, guest, "SELECT door(), current_schema()", "app|public")
	guest.Fails(pgerr.InsufficientPrivilege, "SELECT inside.who()")
	admin.Do("REFRESH MATERIALIZED VIEW refresher")
	gives(t, app, "TABLE refresher", "app")
	app.Fails(pgerr.InsufficientPrivilege, "ALTER FUNCTION door OWNER TO ledgerline")
	app.Fails(pgerr.InsufficientPrivilege, "CREATE FUNCTION f(b bool DEFAULT ledgerline.cancel_job(1)) RETURNS bool LANGUAGE sql AS 'SELECT b'")

	// Its function leaves nothing in the session of whoever refreshes its view.
	redefine := func(statement string) {
		app.Do("CREATE OR REPLACE FUNCTION inside.who() RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE '" + statement + "'; RETURN ''; END $$")
	}
	admin.Do("GRANT TEMPORARY ON DATABASE ledgerline TO app")
	for _, statement := range []string{"PREPARE p AS SELECT 1", "DEALLOCATE ALL", "DECLARE c CURSOR WITH HOLD FOR SELECT 1", "CREATE TEMP TABLE shadow (n int)", "UNLISTEN *"} {
		redefine(statement)
		admin.Fails(pgerr.InsufficientPrivilege, "REFRESH MATERIALIZED VIEW refresher")
	}
	redefine("SET search_path = inside, public")
	admin.Do("REFRESH MATERIALIZED VIEW refresher")
	gives(t, admin, "SELECT current_schema()", "public")

	// No definition reaches a function in a schema that it may not use.
	admin.Do(`CREATE SCHEMA closed; CREATE FUNCTION closed.f(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n';
		CREATE FUNCTION closed.g() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`)
	for _, statement := range []string{
		"CREATE TABLE u (n int DEFAULT closed.f(1))", "ALTER TABLE t ALTER id SET DEFAULT closed.f(1)", "CREATE INDEX ON t (closed.f(id))",
		"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION closed.g()",
	} {
		app.Fails(pgerr.InsufficientPrivilege, statement)
	}

	// Its search_path does not redirect a body in the standard's form, nor does its snapshot lead a definer to the past.
	admin.Do("CREATE FUNCTION helper() RETURNS int RETURN 1; CREATE FUNCTION front() RETURNS int SECURITY DEFINER RETURN helper()")
	app.Do("CREATE FUNCTION inside.helper() RETURNS int RETURN 2; SET search_path = inside, public")
	gives(t, app, "SELECT front()", "1")
	admin.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
	app.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + admin.Rows("SELECT pg_export_snapshot()")[0] + "'")
	app.Fails(pgerr.SnapshotTooOld, "SELECT front()")
	app.Do("ROLLBACK")
	admin.Do("ROLLBACK")

	// A handler does not get the rows of a table that it may only write.
	admin.Do("CREATE TABLE blind (s text, n int CHECK (n < 9)); INSERT INTO blind VALUES ('hidden', 1); GRANT UPDATE ON blind TO app")
	app.Do(`CREATE FUNCTION detail(OUT d text) LANGUAGE plpgsql AS
		'BEGIN UPDATE blind SET n = 9; EXCEPTION WHEN check_violation THEN GET STACKED DIAGNOSTICS d = PG_EXCEPTION_DETAIL; END'`)
	gives(t, app, "SELECT detail() LIKE '%hidden%'", "f")
	admin.Do("GRANT SELECT ON blind TO app")
	gives(t, app, "SELECT detail() LIKE '%hidden%'", "t")

	// Nor does a superuser's REFRESH fetch them for it.
	app.Do("CREATE MATERIALIZED VIEW public.copied AS TABLE blind")
	admin.Do("REFRESH MATERIALIZED VIEW copied")
	admin.Do("REVOKE SELECT ON blind FROM app")
	admin.Fails(pgerr.InsufficientPrivilege, "REFRESH MATERIALIZED VIEW copied")
}

func TestOnlyAnEmptyTableIsConvertedByAFunctionThatNeedsASession(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	const convert = "ALTER TABLE t ALTER v TYPE int USING lenient(v)"
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, '7');
		CREATE FUNCTION lenient(s text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN s; EXCEPTION WHEN others THEN RETURN 0; END'`)
	conn.Fails(pgerr.FeatureNotSupported, convert)
	gives(t, conn, "DELETE FROM t RETURNING v || 'th'", "7th")
	conn.Do("BEGIN; " + convert + "; DROP FUNCTION lenient; INSERT INTO t VALUES (2, 8); COMMIT")
	gives(t, conn, "SELECT v + 1 FROM t", "9")
}

// The answers are PostgreSQL's.
func TestARowIsNeverMistakenForItsText(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).Connect()
	conn.Do(`CREATE TYPE pair AS (a numeric, b text); CREATE TABLE t (n numeric); INSERT INTO t VALUES (9), (10);
		CREATE FUNCTION f(a numeric) RETURNS pair LANGUAGE sql AS $$ SELECT a, 'x' $$;
		CREATE FUNCTION show(x anyelement) RETURNS json LANGUAGE sql AS 'SELECT to_json(x)'`)
	for _, query := range []string{
		"n FROM t ORDER BY f(n)", "DISTINCT f(n) FROM t", "1 FROM t GROUP BY f(n)", "count(DISTINCT f(n)) FROM t", "rank() OVER (ORDER BY f(n)) FROM t",
		"array_agg(n ORDER BY f(n)) FROM t", "f(10) > f(9)", "f(9) IN (f(9.0), f(1))", "f(9) IN (SELECT f(9.0))", "f(9) = ANY ('{}')", "greatest(f(9), f(10))",
		"nullif(f(9), f(9.0))", "f(9) UNION SELECT f(9.0)", "to_json(array_agg(f(n))) FROM t", "to_json(ARRAY[f(9)])", "to_json(ARRAY(SELECT f(9)))", "show(t) FROM t",
		"1 FROM (SELECT f(9)) l JOIN (SELECT f(9.0)) r USING (f)",
	} {
		conn.Fails(pgerr.FeatureNotSupported, "SELECT "+query)
	}
	for _, query := range []string{
		"WITH c AS (SELECT f(9)) SELECT to_json(f) FROM c", "SELECT to_json(f) FROM (VALUES (f(9))) v (f)", "SELECT to_json(s) -> 'f' FROM (SELECT f(9)) s",
		"SELECT to_json(f) FROM (SELECT f(9) UNION ALL SELECT f(9)) s LIMIT 1", "SELECT to_json(first_value(f(9)) OVER ())", "SELECT to_json(CASE 1 WHEN 1 THEN f(9) END)",
	} {
		gives(t, conn, query, `{"a":9,"b":"x"}`)
	}
	for _, test := range []string{"r IN (r, r)", "r <> ROW(1, 'x')"} { // a NULL field would make these NULL
		conn.Fails(pgerr.FeatureNotSupported, "DO $$ DECLARE r pair := ROW(1, NULL); BEGIN ASSERT "+test+"; END $$")
	}
	gives(t, conn, "SELECT format('%s', f(n)) || f(n) FROM t ORDER BY f(n)::text", "(10,x)(10,x) (9,x)(9,x)")
}
