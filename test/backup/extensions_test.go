package backup

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

const listExtensions = "SELECT coalesce(string_agg(extname, ' ' ORDER BY extname), 'none') FROM pg_extension"

func TestALaterTwinTakesOverNoStoredCall(t *testing.T) {
	t.Parallel()
	_, conn, chain := startChain(t, `CREATE EXTENSION pg_trgm; CREATE FUNCTION g(x real DEFAULT similarity('a', 'a')) RETURNS real RETURN x;
		CREATE TABLE t (s varchar(20), CHECK (similarity(s, s) = 1));
		CREATE SCHEMA app; CREATE FUNCTION app.similarity(text, text) RETURNS real IMMUTABLE RETURN 7;
		CREATE FUNCTION digest(text, text) RETURNS int RETURN 7`)
	conn.Do("DROP SCHEMA app CASCADE; DROP TABLE t; DROP FUNCTION g, digest; DROP EXTENSION pg_trgm; CREATE EXTENSION pgcrypto")
	restoreWhole(t, chain)
	expect(t, conn, listExtensions, "pg_trgm")
	conn.Fails(pgerr.DuplicateFunction, "CREATE FUNCTION similarity(text, text) RETURNS real IMMUTABLE RETURN 7")
	expect(t, conn, "SELECT g(), digest('a', 'b')", "1|7")
	conn.Do("SET search_path = app, public")
	conn.Do("ALTER TABLE t ALTER s TYPE text")
	conn.Do("INSERT INTO t VALUES ('a')")
}

// The last release let a twin come after the calls of an extension's function.
func TestADatabaseFromBeforeHasEachExtensionWithoutATwin(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Release: testcluster.FormatSix})
	old := c.Node(1).Connect()
	old.Do(`CREATE TABLE t (s varchar(9) CHECK (similarity(s, s) = 1), id uuid DEFAULT uuid_generate_v4()); INSERT INTO t VALUES ('a');
		CREATE INDEX ON t USING gin (s gin_trgm_ops);
		CREATE FUNCTION similarity(a int, b int) RETURNS real RETURN similarity(a::text, b::text);
		CREATE VIEW below AS SELECT similarity(1, 1) AS a;
		CREATE VIEW older AS SELECT a, similarity(s, s), s % s AS alike FROM t, below;
		CREATE TRIGGER skip BEFORE UPDATE ON t FOR EACH ROW WHEN (similarity(old.s, new.s) = 1) EXECUTE FUNCTION suppress_redundant_updates_trigger();
		CREATE FUNCTION similarity(text, text) RETURNS real RETURN 7;
		CREATE VIEW newer AS SELECT similarity('a', 'a')`)
	old.Do(`CREATE FUNCTION digest(anyelement, text) RETURNS bytea LANGUAGE sql AS $$SELECT 'mine'::bytea$$;
		CREATE VIEW loose AS SELECT length(digest(1, 'md5')) AS mine, length(digest('a'::text, 'md5')) AS theirs`)
	old.Do(`CREATE DATABASE "Other"`)
	wantWhole := func(node *testcluster.Node) {
		t.Helper()
		conn := node.Connect()
		expect(t, conn, listExtensions, "btree_gin pg_stat_statements pgcrypto uuid-ossp")
		expect(t, conn, "SELECT *, similarity('a', 'a') FROM older, newer", "1|1|t|7|7")
		expect(t, conn, "SELECT * FROM loose", "4|16") // a namesake that is no twin
		expect(t, conn, "WITH changed AS (UPDATE t SET s = s RETURNING s) SELECT count(*) FROM changed", "0")
		conn.Do("BEGIN; INSERT INTO t VALUES ('b'); ROLLBACK")
		conn.Fails(pgerr.DuplicateFunction, "CREATE EXTENSION pg_trgm")
		conn.Fails(pgerr.DuplicateFunction, "CREATE FUNCTION uuid_nil() RETURNS int RETURN 7")
		expect(t, node.ConnectAs("ledgerline", "Other"), listExtensions, "btree_gin pg_stat_statements pg_trgm pgcrypto uuid-ossp")
	}
	before, after := options(c, t.TempDir()), options(c, t.TempDir())
	must(backup.Backup(t.Context(), before))
	c.Node(1).Upgrade()
	c.Node(1).Restart()
	c.AwaitNewest()
	wantWhole(c.Node(1))
	c.Node(1).Connect().Do("CREATE DATABASE fresh") // from now on a backup lists the extensions
	must(backup.Backup(t.Context(), after))

	for _, from := range []backup.Options{before, after} {
		target := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
		restoreWhole(t, options(target, from.Dir))
		wantWhole(target.Node(1))
		if from.Dir == after.Dir {
			expect(t, target.Node(1).ConnectAs("ledgerline", "fresh"), listExtensions, "none")
		}
	}
}
