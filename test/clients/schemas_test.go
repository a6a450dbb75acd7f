//go:build clients

package clients

import (
	"net/url"
	"regexp"
	"strings"
	"testing"
)

// ownSchemas is what a user makes who is no superuser.
const ownSchemas = `
	CREATE SCHEMA app; CREATE SCHEMA "Other"; COMMENT ON SCHEMA app IS 'ours'; GRANT USAGE ON SCHEMA app TO reader;
	ALTER DEFAULT PRIVILEGES IN SCHEMA app GRANT SELECT ON TABLES TO reader; ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO reader;
	ALTER DEFAULT PRIVILEGES GRANT USAGE ON SEQUENCES TO reader;
	CREATE TYPE "Other".mood AS ENUM ('ok'); CREATE SEQUENCE "Other".s; GRANT ALL ON SEQUENCE "Other".s TO reader;
	CREATE TABLE t (id serial PRIMARY KEY); CREATE UNLOGGED TABLE "Other".t (id serial, n int, EXCLUDE (n WITH =) WHERE (n > 0));
	CREATE TABLE app.t (id bigint DEFAULT nextval('"Other".s'), m "Other".mood DEFAULT 'ok', p int REFERENCES t); CREATE INDEX ON app.t (m) WHERE m = 'ok';
	INSERT INTO t DEFAULT VALUES; INSERT INTO app.t (p) VALUES (1); INSERT INTO "Other".t (n) VALUES (5)`

// Each server restores the other's dump. The user owns the databases, and does all of it.
func TestAnOwnerMovesItsSchemasBothWays(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	servers := []server{ours, startPostgres(t)}
	as := func(s server, database string) server {
		dsn, err := url.Parse(s.dsn)
		must(t, err)
		dsn.User, dsn.Path = url.User("shop"), database
		s.dsn = dsn.String()
		return s
	}
	dump := func(s server) string {
		return regexp.MustCompile(`(?m)^(--.*|\\(un)?restrict .*)\n`).ReplaceAllString(s.run("pg_dump", s.dsn), "")
	}
	var dumps []string
	for _, s := range servers {
		s.psql("CREATE USER shop; CREATE USER reader; CREATE DATABASE first OWNER shop; CREATE DATABASE second OWNER shop;")
		as(s, "first").connect().Do(ownSchemas)
		dumps = append(dumps, dump(as(s, "first")))
	}
	wantSame(t, "the dump", dumps[0], dumps[1])
	for i, s := range servers {
		second := as(s, "second")
		restore := s.command("psql", "-Xq", "-v", "ON_ERROR_STOP=1", second.dsn)
		restore.Stdin = strings.NewReader(dumps[1-i])
		s.output(restore)
		wantSame(t, "the restored dump", dump(second), dumps[1])
	}
}
