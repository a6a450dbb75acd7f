package sql

import (
	"context"
	"flag"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

var series = flag.Int("name-series", 20, "how many series TestRandomNamesOnPostgres runs")

// In these, @ is a name that may have a schema, # is a bare name, and & is a schema.
var nameStatements = []string{
	"CREATE SCHEMA &", "CREATE SCHEMA &", "DROP SCHEMA &", "DROP SCHEMA & CASCADE", "ALTER SCHEMA & RENAME TO &",
	"SET search_path = &, &", "SET search_path = &, &, &", "RESET search_path",
	"CREATE TABLE t@ (id serial PRIMARY KEY, n bigint)", "CREATE TABLE t@ (id serial PRIMARY KEY, n bigint)",
	"CREATE TABLE t@ (id int DEFAULT nextval('s@'), n bigint, e e@ DEFAULT 'x')", "CREATE TABLE t@ (id serial, n bigint REFERENCES t@)", "CREATE TABLE t@ AS SELECT id, n FROM t@",
	"CREATE SEQUENCE s@", "CREATE TYPE e@ AS ENUM ('x')", "CREATE INDEX i# ON t@ (n)", "REINDEX INDEX i@",
	"CREATE OR REPLACE VIEW v@ AS SELECT id::bigint FROM t@", "CREATE VIEW v@ AS SELECT nextval('s@') AS id", "CREATE VIEW v@ AS SELECT 'x'::e@ AS e, 't@'::regclass::text AS r",
	"INSERT INTO t@ DEFAULT VALUES RETURNING *", "INSERT INTO t@ DEFAULT VALUES RETURNING *", "SELECT * FROM t@ ORDER BY 1", "SELECT * FROM v@ ORDER BY 1", "SELECT 't@'::regclass",
	"ALTER TABLE t@ SET SCHEMA &", "ALTER VIEW v@ SET SCHEMA &", "ALTER SEQUENCE s@ SET SCHEMA &", "ALTER TYPE e@ SET SCHEMA &",
	"ALTER TABLE t@ RENAME TO t#", "ALTER SEQUENCE s@ RENAME TO s#", "ALTER TYPE e@ RENAME TO e#", "ALTER INDEX i@ RENAME TO i#", "ALTER SEQUENCE s@ OWNED BY t@.id",
	"DROP TABLE t@", "DROP TABLE t@ CASCADE", "DROP INDEX i@", "DROP VIEW v@", "DROP SEQUENCE s@", "DROP TYPE e@", "TRUNCATE t@ CASCADE",
}

var nameState = []string{
	"SELECT nspname, relname, relkind, c.oid::regclass FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname IN ('a', 'B', 'c', 'public') ORDER BY 1, 2",
	"SELECT oid::regtype::text FROM pg_type WHERE typtype = 'e' ORDER BY 1",
	"SELECT adrelid::regclass::text, pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY 1, 2",
	"SELECT conrelid::regclass::text, conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' ORDER BY 1, 2",
	"SELECT current_schemas(false)",
}

// TestRandomNamesOnPostgres makes, moves and uses objects of a few names in a few schemas, under a changing search path.
func TestRandomNamesOnPostgres(t *testing.T) {
	if *postgres == "" {
		t.Skip("needs -postgres")
	}
	s := &script{t: t, ctx: context.Background()}
	s.connect(*postgres)
	s.connect(testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).DSN)
	for round := range uint64(*series) {
		compareNames(s, rand.New(rand.NewPCG(*seed, round)))
		for _, conn := range s.conns {
			s.query(conn, "DISCARD ALL", false)
			s.query(conn, `DROP SCHEMA IF EXISTS a, "B", c, public CASCADE; CREATE SCHEMA public`, false)
		}
	}
}

// compareNames runs one series. Which of several errors comes first may differ.
func compareNames(s *script, random *rand.Rand) {
	pick := func(items ...string) string { return items[random.IntN(len(items))] }
	schema := func(string) string { return pick("a", `"B"`, "c", "public") }
	name := func(text string) string {
		if text[1] == '#' {
			return text[:1] + pick("1", "2")
		}
		return pick("", "", schema("")+".") + text[:1] + pick("1", "1", "2")
	}
	var sent []string
	for range 150 {
		statement := regexp.MustCompile(`\w[@#]`).ReplaceAllStringFunc(pick(nameStatements...), name)
		statement = regexp.MustCompile(`&`).ReplaceAllStringFunc(statement, schema)
		for i, query := range append([]string{statement}, nameState...) {
			want := s.query(s.conns[0], query, false)
			if strings.HasPrefix(want, "error") && (strings.HasPrefix(query, "CREATE VIEW") || strings.Contains(query, "nextval")) {
				break // here a view's literal may name what does not exist, and nextval looks in public too
			}
			got := s.query(s.conns[1], query, false)
			if strings.HasPrefix(want, "error") && strings.HasPrefix(got, "error") && !strings.HasPrefix(got, "error XX") {
				break
			}
			if got != want {
				s.t.Errorf("%s gave\n%s\nand on PostgreSQL\n%s\nafter %s", query, got, want, strings.Join(sent, "; "))
				return
			}
			if i == 0 {
				sent = append(sent, statement)
			}
		}
	}
}
