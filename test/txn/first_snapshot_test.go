package txn

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/testcluster"
)

// Each first step of a block either takes its snapshot or does not, as in PostgreSQL, which -postgres checks.
func TestTheFirstStatementTakesTheSnapshot(t *testing.T) {
	t.Parallel()
	dsn := *postgres
	if dsn == "" {
		dsn = testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1).DSN
	}
	reader, writer := testcluster.Connect(t, dsn), testcluster.Connect(t, dsn)
	writer.Do("CREATE TABLE counted (id serial PRIMARY KEY); CREATE TABLE beside (id int PRIMARY KEY)")
	defer writer.Do("DROP TABLE counted, beside")
	run := func(sql string) error { _, err := reader.PgConn().Exec(t.Context(), sql).ReadAll(); return err }
	parse := func(sql string) error { _, err := reader.PgConn().Prepare(t.Context(), "", sql, nil); return err }
	count := func(conn *testcluster.Conn) int64 {
		return conn.Int("SELECT count(*) FROM counted", pgx.QueryExecModeSimpleProtocol)
	}
	for _, c := range []struct {
		send  func(string) error
		sql   string
		takes bool
	}{
		{run, "SELECT 1", true},
		{run, "PREPARE p AS SELECT 1", true},
		{run, "DEALLOCATE ALL", true},
		{run, "DO $$ BEGIN NULL; END $$", true},
		{run, "CREATE TABLE other (id int PRIMARY KEY)", true},
		{run, "ALTER TABLE beside ADD n int", true},
		{run, "CREATE INDEX ON beside (id)", true},
		{run, "TRUNCATE beside", true},
		{run, "GRANT SELECT ON beside TO PUBLIC", true},
		{run, "ANALYZE beside", true},
		{run, "CLOSE ALL", true},
		{run, "DECLARE c CURSOR FOR SELECT 1", true},
		{run, "EXPLAIN SELECT 1", true},
		{run, "SET work_mem = '8MB'", false},
		{run, "SHOW work_mem", false},
		{run, "SET CONSTRAINTS ALL DEFERRED", false},
		{run, "SAVEPOINT s", false},
		{run, "LOCK beside", false},
		{run, "LISTEN c", false},
		{run, "NOTIFY c", false},
		{parse, "SELECT 1", true},
		{parse, "INSERT INTO beside VALUES (1)", true},
		{parse, "DECLARE c CURSOR FOR SELECT 1", true},
		{parse, "CREATE TABLE other AS SELECT 1", true},
		{parse, "COPY beside TO STDOUT", false},
		{parse, "TRUNCATE beside", false},
		{parse, "SET work_mem = '8MB'", false},
	} {
		for _, level := range levels {
			before := count(writer)
			if err := run(fmt.Sprint("BEGIN ISOLATION LEVEL ", level)); err != nil {
				t.Fatal(err)
			}
			if err := c.send(c.sql); err != nil {
				t.Fatalf("%s: %v", c.sql, err)
			}
			writer.Do("INSERT INTO counted DEFAULT VALUES")
			want := c.takes && level != levels[0]
			if took := count(reader) == before; took != want {
				t.Errorf("%s at %s has taken the snapshot: %t, want %t", c.sql, level, took, want)
			}
			reader.Do("ROLLBACK")
			reader.Do("DEALLOCATE ALL")
		}
	}
}
