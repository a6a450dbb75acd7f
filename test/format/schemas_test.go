package format

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A node of the last release would take an object of another schema for one of public, and would not know a member's rights.
func TestSchemasAndTeamsWaitForTheUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Release: testcluster.LastRelease})
	c.Node(1).Connect().Do(`CREATE USER shop; CREATE ROLE team; CREATE TYPE mood AS ENUM ('ok'); CREATE SEQUENCE s START 7;
		CREATE TABLE t (id bigint DEFAULT nextval('s')); CREATE VIEW v AS SELECT id, 'ok'::mood FROM t; ALTER TABLE t OWNER TO shop`)
	c.Node(1).Upgrade()
	c.Node(1).Restart()
	c.Node(1).AwaitServing()
	statements := []string{
		"CREATE SCHEMA a", "CREATE DATABASE d", "CREATE TEMP TABLE w ()", "CREATE UNLOGGED TABLE u ()", "CREATE TABLE x (n int, EXCLUDE (n WITH =))",
		"GRANT team TO shop", "ALTER USER shop CREATEDB", "ALTER USER shop SET lock_timeout = 1", "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO shop",
		"GRANT CREATE ON SCHEMA public TO shop", "LISTEN jobs", "NOTIFY jobs", "ALTER SCHEMA public RENAME TO former",
	}
	conn := c.Node(1).Connect()
	for _, statement := range statements {
		conn.Fails(pgerr.FeatureNotSupported, statement)
	}
	conn.Do("CREATE SCHEMA IF NOT EXISTS public; GRANT USAGE ON SCHEMA public TO shop; COMMENT ON SCHEMA public IS 'ours'; ALTER USER shop NOCREATEDB")
	c.Node(1).ConnectAs("shop", "ledgerline").Fails(pgerr.InsufficientPrivilege, "ALTER TABLE t ADD n int")

	for _, n := range c.Nodes[1:] {
		n.Upgrade()
		n.Restart()
		n.AwaitServing()
	}
	testcluster.Eventually(t, "the new cluster version", func() error { return conn.Try("NOTIFY jobs") })
	for _, statement := range statements {
		conn.Do(statement)
	}
	conn.Do("SET search_path = a; CREATE SEQUENCE s; CREATE TABLE t (); INSERT INTO former.t DEFAULT VALUES")
	if got := conn.Text("TABLE former.v"); got != "7|ok" {
		t.Errorf("the old default and view give %s", got)
	}
}
