package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

func TestSchemasAndDatabasesAreRestored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2})
	conn := c.Node(1).Connect()
	conn.Do("CREATE USER shop CREATEDB; CREATE USER guest; CREATE ROLE staff; GRANT staff TO guest; ALTER ROLE guest SET search_path = 'a b', '$user'")
	conn.Do("CREATE TEMP TABLE left_out (id serial)")
	conn.Do(`CREATE DATABASE "Se'cond" OWNER shop`)
	conn.Do(`REVOKE CONNECT ON DATABASE "Se'cond" FROM PUBLIC; GRANT CREATE ON DATABASE ledgerline TO shop; GRANT CREATE ON SCHEMA public TO shop`)
	databases := []string{"ledgerline", "Se'cond"}
	for i, database := range databases {
		shop := c.Node(1).ConnectAs("shop", database)
		shop.Do(fmt.Sprintf(`CREATE SCHEMA "a.b"; COMMENT ON SCHEMA "a.b" IS 'mine'; GRANT USAGE ON SCHEMA "a.b" TO guest;
			CREATE TYPE "a.b".mood AS ENUM ('ok'); CREATE SEQUENCE "a.b".s START %d;
			CREATE TABLE t (id int PRIMARY KEY DEFAULT nextval('"a.b".s')); CREATE TABLE """x"".""y"".""z""" AS SELECT 1 AS n;
			CREATE TABLE "a.b".t (id int GENERATED ALWAYS AS IDENTITY, n serial, m "a.b".mood DEFAULT 'ok' CHECK (m = 'ok'), p int REFERENCES t);
			CREATE INDEX i ON "a.b".t (m) WHERE m = 'ok'; CREATE INDEX i ON t (id);
			INSERT INTO t DEFAULT VALUES; INSERT INTO "a.b".t (p) TABLE t; GRANT SELECT ON "a.b".t TO guest;
			CREATE UNLOGGED TABLE u (n int, EXCLUDE ((n + 1) WITH =) WHERE (n > 0)); ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO staff;
			ALTER DEFAULT PRIVILEGES IN SCHEMA "a.b" GRANT INSERT ON TABLES TO PUBLIC; ALTER DATABASE "Se'cond" SET TimeZone = 'Asia/Tokyo';
			SET search_path = "a.b"; CREATE VIEW public.v AS SELECT *, 't'::regclass::text AS r FROM t; CREATE MATERIALIZED VIEW m AS TABLE t`, 10+10*i))
		_ = shop.Close(t.Context())
	}
	const definitions = "SELECT statement FROM ledgerline.definitions ORDER BY 1"
	want, dir := conn.Rows(definitions), t.TempDir()
	for _, part := range []string{"UNLOGGED", "EXCLUDE", "GRANT staff", "Asia/Tokyo", "'a b', '$user'", "DEFAULT PRIVILEGES", "CREATEDB", "VIEW public.v OWNER TO shop", "REVOKE CONNECT", "'mine'"} {
		if !strings.Contains(strings.Join(want, ""), part) {
			t.Errorf("no definition has %s", part)
		}
	}
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do(`DROP SCHEMA public, "a.b" CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC;
		ALTER SCHEMA public OWNER TO pg_database_owner; COMMENT ON SCHEMA public IS 'standard public schema'; DROP USER shop, guest, staff; DISCARD TEMP`)
	refused(t, "it has the database")(backup.Restore(t.Context(), options(c, dir)))
	testcluster.Eventually(t, "the session to end", func() error { return conn.Try(`DROP DATABASE "Se'cond"`) })
	must(backup.Restore(t.Context(), options(c, dir)))
	if got := conn.Rows(definitions); !slices.Equal(got, want) {
		t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	for i, database := range databases {
		got := c.Node(1).ConnectAs("shop", database).Text(`SELECT v.p, m.p, r, nextval('"a.b".s'), z.n FROM v, "a.b".m, """x"".""y"".""z""" z`)
		if want := fmt.Sprintf(`%d|%[1]d|"a.b".t|%d|1`, 10+10*i, 11+10*i); got != want {
			t.Errorf("%s has %s, want %s", database, got, want)
		}
	}
}
