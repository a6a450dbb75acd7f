package sql

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestDatabases(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2})
	main := c.Node(1).Connect()
	want := func(conn *testcluster.Conn, query, want string) {
		t.Helper()
		if got := strings.Join(conn.Rows(query), " "); got != want {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
	main.Do("CREATE DATABASE second ENCODING 'UTF8' TEMPLATE template0")
	main.Fails(pgerr.DuplicateDatabase, "CREATE DATABASE second")
	main.Fails(pgerr.FeatureNotSupported, "CREATE DATABASE third TEMPLATE second")
	main.Fails(pgerr.FeatureNotSupported, "CREATE DATABASE third LC_COLLATE 'en_US.UTF-8'")
	main.Fails(pgerr.ActiveTransaction, "SELECT; CREATE DATABASE third")

	second := c.Node(1).ConnectAs("ledgerline", "second") // which shares the first session's plan cache
	const define = "CREATE SEQUENCE s START %d; CREATE TABLE t (id int PRIMARY KEY DEFAULT nextval('s')); CREATE VIEW v AS TABLE t; INSERT INTO t DEFAULT VALUES"
	main.Do(fmt.Sprintf(define, 10))
	second.Fails(pgerr.UndefinedTable, "SELECT nextval('s')")
	second.Do(fmt.Sprintf(define, 20))
	second.Do("ALTER TABLE t ADD n int DEFAULT nextval('s')")
	second.Do("CREATE INDEX by_n ON t (n) WHERE n > 0") // which no query here can read
	want(main, "TABLE v", "10")
	want(second, "TABLE v", "20")
	want(main, "SELECT id FROM second.public.t WHERE n - id >= 1", "20")
	want(main, "SELECT indexname FROM pg_indexes", "t_pkey")
	want(main, "SELECT name, table_name FROM ledgerline.indexes WHERE NOT is_primary", "second.public.by_n|second.public.t")
	want(main, "SELECT * FROM ledgerline.check_index('second.public.by_n')", "1|0|0")
	want(second, "SELECT index_name FROM ledgerline.jobs WHERE statement LIKE 'CREATE INDEX%'", "by_n")
	main.Fails(pgerr.FeatureNotSupported, "CREATE VIEW across AS TABLE second.public.t")
	main.Do("SET ledgerline.new_index_grace = 0")
	main.Do(main.Text("SELECT statement FROM ledgerline.advice WHERE action = 'drop'"))
	want(second, "SELECT indexname FROM pg_indexes", "t_pkey")

	second.Fails(pgerr.ObjectInUse, "DROP DATABASE second")
	second.Fails(pgerr.ObjectInUse, "DROP DATABASE ledgerline")
	main.Fails(pgerr.ObjectInUse, "ALTER DATABASE second RENAME TO third")
	testcluster.Eventually(t, "the session to end", func() error { return main.Try("DROP DATABASE second WITH (FORCE)") })
	main.Do("CREATE DATABASE second")
	c.Node(2).ConnectAs("ledgerline", "second").Fails(pgerr.UndefinedTable, "TABLE t")

	// Whichever commits second fails, so nothing is left in a schema that has gone.
	other := c.Node(3).Connect()
	main.Do("CREATE SCHEMA a; CREATE SCHEMA b")
	main.Do("BEGIN; CREATE TABLE a.t ()")
	other.Do("DROP SCHEMA a")
	main.Fails(pgerr.SerializationFailure, "COMMIT")
	main.Do("BEGIN; DROP SCHEMA b")
	other.Do("CREATE TABLE b.t ()")
	main.Fails(pgerr.SerializationFailure, "COMMIT")

	// The first public has no record until it changes, and must not come back when a node loads the catalog.
	main.Do("DROP SCHEMA public CASCADE")
	other.Do("CREATE TEMP TABLE killed (id int PRIMARY KEY)")
	c.Node(3).Kill()
	c.Node(3).Restart()
	c.Node(3).AwaitServing()
	want(c.Node(3).Connect(), "SELECT nspname FROM pg_namespace ORDER BY 1", "b information_schema pg_catalog")

	// A temporary table ends with its session, or with its node's process.
	main, closed := c.Node(1).Connect(), c.Node(1).ConnectAs("ledgerline", "second")
	main.Do("CREATE TEMP TABLE open (id int PRIMARY KEY)")
	closed.Do("CREATE TEMP TABLE closed (id int PRIMARY KEY)")
	_ = closed.Close(t.Context())
	testcluster.Eventually(t, "two temporary tables to go", func() error { return main.Try("SELECT 1 / (count(*) = 1)::int FROM ledgerline.indexes") })
	want(main, "SELECT count(*) FROM open", "0")
	c.Node(2).Connect().Fails(pgerr.UndefinedTable, "TABLE "+main.Text("SELECT table_name FROM ledgerline.indexes"))
}
