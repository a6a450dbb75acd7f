package backup

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

func TestARestoredPolymorphicCallCannotBeRedirected(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Secure: true}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do(`CREATE FUNCTION f(anyelement) RETURNS text LANGUAGE sql AS $$SELECT 'old'$$; CREATE USER app PASSWORD 'secret';
		CREATE FUNCTION body(s text DEFAULT f(1)) RETURNS text SECURITY DEFINER RETURN s || f(1) || f(true);
		CREATE TABLE t (s text DEFAULT f(1), fired bool); CREATE VIEW v AS SELECT f(1);
		CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.fired := true; RETURN NEW; END';
		CREATE TRIGGER fire BEFORE INSERT ON t FOR EACH ROW WHEN (f(1) = 'old') EXECUTE FUNCTION fire();
		CREATE FUNCTION f(int) RETURNS text RETURN 'new'`)
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t; DROP FUNCTION f(int), f(anyelement), fire CASCADE")
	restoreWhole(t, options(c, dir))
	conn.Do("CREATE FUNCTION f(bool) RETURNS text RETURN 'newer'")
	expect(t, conn, "INSERT INTO t DEFAULT VALUES RETURNING body(), s, fired, (TABLE v), f(1)", "oldoldold|old|t|old|new")
	app := testcluster.Connect(t, supervisor.SecureDSN(c.Node(1).Address(), c.Certs(), "app", "secret"))
	app.Fails(pgerr.CantChangeRuntimeParam, "ALTER ROLE app SET ledgerline.unseen_routines = 'f'")
	app.Fails(pgerr.InsufficientPrivilege, "SET ledgerline.unseen_routines = 'f'")
	app.Fails(pgerr.InsufficientPrivilege, "SET ledgerline.implied_extensions = on")
}

func TestARestoreKeepsApartTheOverloadsOfOneTable(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do(`CREATE FUNCTION f(anyelement) RETURNS text LANGUAGE sql AS $$SELECT 'old'$$; CREATE FUNCTION ok(bigint) RETURNS bool IMMUTABLE RETURN $1 > 0;
		CREATE TABLE t (n int CHECK (ok(n)), m int, early text DEFAULT f(1), late text); CREATE VIEW v AS SELECT count(early) FROM t;
		CREATE FUNCTION f(int) RETURNS text RETURN 'new'; CREATE FUNCTION ok(int) RETURNS bool IMMUTABLE RETURN $1 < 0; CREATE FUNCTION count(text) RETURNS int RETURN 0;
		ALTER TABLE t ALTER late SET DEFAULT f(1), ADD CHECK (ok(m)); INSERT INTO t VALUES (1, -1)`)
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t CASCADE; DROP FUNCTION f(int), f(anyelement), ok(int), ok(bigint), public.count(text)")
	restoreWhole(t, options(c, dir))
	expect(t, conn, "INSERT INTO t VALUES (1, -1) RETURNING early, late, (TABLE v)", "old|new|1")
	conn.Fails(pgerr.CheckViolation, "INSERT INTO t VALUES (-1, -1)")
	conn.Fails(pgerr.CheckViolation, "INSERT INTO t VALUES (1, 1)")
}

func TestDefinitionsThatNeedFunctionsAreRestoredWhole(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do(`CREATE SCHEMA app; SET search_path = app; CREATE TYPE e AS ENUM ('a', 'b');
		CREATE FUNCTION inner_ok(x e) RETURNS bool LANGUAGE sql IMMUTABLE AS $$SELECT x <> 'b'::e$$;
		CREATE FUNCTION ok(e) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT inner_ok($1)';
		CREATE TABLE t (x e CHECK (ok(x))); CREATE INDEX ON t (ok(x)); INSERT INTO t VALUES ('a');
		CREATE FUNCTION public.inner_ok(e) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT true';
		CREATE VIEW early AS SELECT 1 AS id; CREATE VIEW late AS SELECT 2 AS id;
		CREATE FUNCTION h() RETURNS SETOF late LANGUAGE sql AS 'TABLE app.late'; CREATE OR REPLACE VIEW early AS SELECT id FROM h()`)
	conn.Do(`CREATE USER ann; CREATE ROLE readers; GRANT readers TO ann; GRANT SELECT ON t TO readers; GRANT ALL ON SCHEMA app TO ann;
		CREATE FUNCTION n() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM app.t'`)
	conn.Do("CREATE MATERIALIZED VIEW m AS SELECT n(); ALTER MATERIALIZED VIEW m OWNER TO ann")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP SCHEMA app CASCADE; DROP ROLE ann, readers")
	restoreWhole(t, options(c, dir))
	expect(t, conn, "SELECT * FROM t, early, m", "a|2|1")
	conn.Fails(pgerr.CheckViolation, "INSERT INTO t VALUES ('b')")
}
