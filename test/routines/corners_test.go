package routines

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The script function_corners of test/sql has the corners that PostgreSQL can confirm.
func TestCornersWithoutARightAnswerAreRefused(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	refused := func(statement string) {
		t.Helper()
		conn.Fails(pgerr.FeatureNotSupported, statement)
	}
	conn.Do("CREATE TABLE r (b text, c text); CREATE FUNCTION make() RETURNS r RETURN ROW('b', 'c')::r; CREATE FUNCTION absent() RETURNS r RETURN NULL::r")
	refused("ALTER TABLE r DROP b")
	refused("ALTER TABLE r ADD d text")
	conn.Do("DROP FUNCTION make; ALTER TABLE r DROP b, ADD d text")

	conn.Do(`CREATE FUNCTION size() RETURNS bigint LANGUAGE sql AS 'SELECT 7'; CREATE MATERIALIZED VIEW m AS SELECT size();
		DO 'BEGIN REFRESH MATERIALIZED VIEW m; ASSERT (TABLE m) = 7; END';
		CREATE OR REPLACE FUNCTION size() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM m'`)
	refused("REFRESH MATERIALIZED VIEW m")
	gives(t, conn, "TABLE m", "7")

	conn.Do(`CREATE FUNCTION positive(n int) RETURNS bool IMMUTABLE RETURN n > 0; CREATE TABLE checked (n int CHECK (positive(n)));
		CREATE FUNCTION loosen() RETURNS int LANGUAGE plpgsql AS 'BEGIN DROP FUNCTION positive CASCADE; RETURN 0; END'`)
	refused("INSERT INTO checked VALUES (loosen())")
	conn.Fails(pgerr.CheckViolation, "INSERT INTO checked VALUES (0)")
	conn.Do("SELECT loosen(); INSERT INTO checked VALUES (0)")

	conn.Do("CREATE FUNCTION put() RETURNS int LANGUAGE sql AS 'INSERT INTO checked VALUES (1) RETURNING n'; PREPARE q (int) AS SELECT FROM checked WHERE n = $1")
	refused("EXECUTE q (put())")
	gives(t, conn, "TABLE checked", "0")

	conn.Do(`CREATE TABLE t (a text[]); CREATE FUNCTION same(a text[]) RETURNS text[] IMMUTABLE RETURN a;
		CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'; CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fire(1, 2)`)
	for _, statement := range []string{
		"NEW.a := TG_ARGV", "UPDATE t SET a = TG_ARGV", "PERFORM same(TG_ARGV)", "PERFORM TG_ARGV::int[]", "PERFORM array_dims(TG_ARGV)", "PERFORM TG_ARGV = '{1,2}'",
		"PERFORM either[1]", "PERFORM either[1:]", "PERFORM array_lower(either, 1)", "PERFORM either::text", "RAISE NOTICE '%', either",
	} {
		conn.Do("CREATE OR REPLACE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE either text[] := coalesce(NEW.a, TG_ARGV); BEGIN " + statement + "; RETURN NEW; END$$")
		refused("INSERT INTO t DEFAULT VALUES")
	}
}

func TestEachCallHasItsOwnCollation(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE FUNCTION small(s text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN lower(s); END';
		CREATE FUNCTION copied(s text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(s)';
		CREATE FUNCTION bound(s text) RETURNS text IMMUTABLE RETURN lower(s);
		CREATE TABLE t (plain text, c text COLLATE "C"); CREATE INDEX ON t (copied(plain)); CREATE UNIQUE INDEX ON t (copied(c));
		INSERT INTO t VALUES ('É', 'É'), (NULL, 'é')`)
	gives(t, conn, `SELECT min(small(plain)), min(small(plain COLLATE "C")), min(small(c)), min(small(c COLLATE "default")), min(copied(plain)), min(copied(c)) FROM t`, "é|É|É|é|é|É")
	gives(t, conn, `SELECT min(bound(c)), min(bound(plain COLLATE "C")) FROM t`, "é|é")
	conn.Fails(pgerr.UniqueViolation, "CREATE UNIQUE INDEX ON t (bound(c))")
	conn.Fails(pgerr.FeatureNotSupported, `CREATE INDEX ON t (copied(plain COLLATE "C"))`)
	conn.Do(`ALTER TABLE t ALTER plain TYPE text COLLATE "C"`)
	conn.Do("SET enable_seqscan = off")
	gives(t, conn, "SELECT plain FROM t WHERE copied(plain) = 'É'", "É")
}

func TestFunctionsKeepTheirPlansAndArguments(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE FUNCTION fallback() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 3; END'; CREATE TABLE n (id int PRIMARY KEY, v int)`)
	conn.Do(`INSERT INTO n SELECT i, i FROM generate_series(1, 1000) i`)
	conn.Do(`ANALYZE n`)
	for query, bad := range map[string]string{
		`SELECT v FROM n WHERE id = coalesce(nullif(7, 0), (SELECT fallback()))`:        "Seq Scan",
		`SELECT count(*) FROM n a JOIN n b ON a.v = coalesce(b.v, (SELECT fallback()))`: "Nested Loop",
	} {
		if plan := strings.Join(conn.Rows("EXPLAIN "+query), "\n"); strings.Contains(plan, bad) {
			t.Errorf("%s:\n%s", query, plan)
		}
	}

	conn.Do(`CREATE FUNCTION generate_series(date, date) RETURNS SETOF date LANGUAGE sql AS 'VALUES ($1), ($2)'`)
	gives(t, conn, `SELECT count(*) FROM generate_series(date '2020-01-01', date '2020-01-03')`, "2")

	conn.Do(`CREATE TABLE a (shown text); CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE y text[] := ARRAY['id']; BEGIN
		y := y || TG_ARGV; NEW.shown := concat_ws(' ', y[1], 2 = ANY (TG_ARGV::int[]), (SELECT sum(i) FROM unnest(TG_ARGV::int[]) i)); RETURN NEW; END$$;
		CREATE TRIGGER g BEFORE INSERT ON a FOR EACH ROW EXECUTE FUNCTION fire(1, 2)`)
	gives(t, conn, `INSERT INTO a DEFAULT VALUES RETURNING shown`, "id t 3")
}

func TestADumpHasAReturnBodyUnlessThatNeedsItself(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE FUNCTION f(anyelement) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE TABLE t (id serial);
		CREATE FUNCTION body() RETURNS int RETURN f(nextval('t_id_seq'));
		CREATE FUNCTION again() RETURNS int RETURN 1; CREATE OR REPLACE FUNCTION again() RETURNS int RETURN again()`)
	gives(t, conn, "SELECT proname FROM pg_proc WHERE pg_get_function_sqlbody(oid) LIKE 'RETURN public.%'", "body")
	gives(t, conn, "SELECT count(*) FROM pg_depend WHERE objid = 'body'::regproc AND refobjid IN ('f'::regproc::oid, 't_id_seq'::regclass::oid)", "2")
}

func TestADumpedRecursiveBodyKeepsItsCalls(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do(`CREATE FUNCTION f(anyelement) RETURNS text LANGUAGE sql AS $$SELECT 'old'$$; CREATE FUNCTION again(n int) RETURNS text RETURN '';
		CREATE OR REPLACE FUNCTION again(n int) RETURNS text RETURN CASE n WHEN 0 THEN f(n) ELSE again(n - 1) END`)
	dumped := conn.Rows("SELECT format('CREATE OR REPLACE FUNCTION again(n int) RETURNS text LANGUAGE sql AS %L', prosrc) FROM pg_proc WHERE proname = 'again'")[0]
	conn.Do(conn.Rows("SELECT pg_get_functiondef('again'::regproc)")[0])
	conn.Do("CREATE FUNCTION f(int) RETURNS text RETURN 'new'")
	gives(t, conn, "SELECT again(1), f(1)", "old|new")
	conn.Do("CREATE OR REPLACE FUNCTION again(n int) RETURNS text LANGUAGE sql AS 'SELECT CASE n WHEN 0 THEN public.f(n) ELSE public.again(n - 1) END'")
	gives(t, conn, "SELECT again(1)", "new")
	conn.Do(dumped)
	gives(t, conn, "SELECT again(1)", "old")
}
