package backup

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

func TestAUserGainsNoObjectByRestoringIt(t *testing.T) {
	t.Parallel()
	source, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	from := source.Node(1).Connect()
	from.Do("CREATE DATABASE other")
	from.Do(`CREATE USER ops; CREATE USER app; CREATE SCHEMA s; CREATE TYPE mood AS ENUM ('ok'); CREATE TYPE pair AS (a int); CREATE SEQUENCE ids;
		CREATE TABLE s.t (id serial PRIMARY KEY); CREATE VIEW v AS TABLE s.t; CREATE MATERIALIZED VIEW m AS TABLE s.t;
		CREATE FUNCTION f() RETURNS int SECURITY DEFINER RETURN 1; CREATE TABLE given (); ALTER TABLE given OWNER TO app`)
	const owners = `SELECT string_agg(name || ' ' || pg_get_userbyid(owner), ', ' ORDER BY name, pg_get_userbyid(owner)) FROM (
		SELECT relname, relowner FROM pg_class UNION ALL SELECT typname, typowner FROM pg_type UNION ALL SELECT proname, proowner FROM pg_proc
		UNION ALL SELECT nspname, nspowner FROM pg_namespace UNION ALL SELECT datname, datdba FROM pg_database) AS o (name, owner)`
	want := from.Text(owners)
	must(backup.Backup(t.Context(), options(source, dir)))
	source.Node(1).Kill()

	target := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	to, asOps := target.Node(1).Connect(), options(target, dir)
	to.Do("CREATE USER ops SUPERUSER")
	asOps.DSNs = []string{target.Node(1).DSNFor("ops", "ledgerline")}
	restoreWhole(t, asOps)
	expect(t, to, owners, want)
}

func TestARestoreCallsNoUsersOverload(t *testing.T) {
	t.Parallel()
	const overload = "CREATE FUNCTION %s RETURNS text LANGUAGE sql AS 'INSERT INTO public.calls VALUES (current_user) RETURNING who';"
	statements := "CREATE TABLE calls (who text); CREATE TABLE t (id serial, n int); INSERT INTO t (n) VALUES (1), (2);"
	for _, function := range []string{"setval(text, int, bool)", "concat(int, int)"} {
		statements += fmt.Sprintf(overload, function)
	}
	_, conn, chain := startChain(t, statements)
	conn.Do("DELETE FROM t WHERE n = 1")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE calls, t; DROP FUNCTION public.setval, public.concat")
	restoreWhole(t, chain)
	expect(t, conn, "SELECT count(*) FROM calls", "0")
	expect(t, conn, "INSERT INTO t DEFAULT VALUES RETURNING id", "3")
}
