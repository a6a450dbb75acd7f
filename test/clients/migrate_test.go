//go:build clients

package clients

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"ledgerline/internal/tools/testcluster/traffic"
)

// sqlMigrations are run in order on the table that package traffic writes. The last fails half way.
var sqlMigrations = []string{
	`CREATE TABLE channels (id serial PRIMARY KEY, name text NOT NULL);
	CREATE UNIQUE INDEX ON channels (lower(name));
	INSERT INTO channels (name) VALUES ('web');
	ALTER TABLE orders ADD COLUMN channel text NOT NULL DEFAULT 'web';`,
	"CREATE INDEX orders_by_buyer ON orders (buyer);",
	"DROP INDEX orders_by_buyer;",
	"CREATE INDEX CONCURRENTLY orders_by_buyer ON orders (buyer);",
	"DROP INDEX CONCURRENTLY orders_by_buyer;",
	"DROP TABLE channels; ALTER TABLE orders DROP COLUMN channel; SELECT 1 / 0;",
}

func TestGolangMigrate(t *testing.T) {
	testMigrations(t, "%d_step.up.sql", func(s server, dir string, version int) *exec.Cmd {
		return s.command(installed("go/migrate"), "-path", dir, "-database", s.dsn, "goto", strconv.Itoa(version))
	})
}

func TestFlyway(t *testing.T) {
	testMigrations(t, "V%d__step.sql", func(s server, dir string, version int) *exec.Cmd {
		return s.command("java", "testdata/Migrate.java", dir, strconv.Itoa(version))
	})
}

// testMigrations has a tool run sqlMigrations one by one, under traffic that may get no error.
func testMigrations(t *testing.T, fileName string, migrateTo func(s server, dir string, version int) *exec.Cmd) {
	t.Parallel()
	cluster, s := startLedgerline(t, 3)
	dir := t.TempDir()
	for i, migration := range sqlMigrations {
		must(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf(fileName, i+1)), []byte(migration), 0o600))
	}
	const rows = 2000
	conn := s.connect()
	traffic.Load(conn, rows)
	clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: cluster.Nodes[1:2]})
	for version := 1; version < len(sqlMigrations); version++ {
		if migrate := func() { s.output(migrateTo(s, dir, version)) }; version == 1 {
			migrate()
		} else {
			s.withoutLocking("orders", migrate)
		}
		clients.AwaitWrites(20)
		if version%2 == 0 {
			traffic.CheckIndex(t, conn, "orders_by_buyer", traffic.ByBuyer)
		} else if conn.Int("SELECT count(*) FROM pg_indexes WHERE indexname = 'orders_by_buyer'") != 0 {
			t.Errorf("the index is there at version %d", version)
		}
	}
	if migrateTo(s, dir, len(sqlMigrations)).Run() == nil {
		t.Error("a migration that divides by zero has succeeded")
	}
	if conn.Int("SELECT count(*) FROM orders JOIN channels ON channel = name") == 0 {
		t.Error("the failed migration was not rolled back")
	}
	clients.Stop(conn)
}
