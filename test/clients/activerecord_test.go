//go:build clients

package clients

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster/traffic"
)

func (s server) migrateWithRails(directory, version string) string {
	s.t.Helper()
	return s.run("ruby", "testdata/activerecord/migrate.rb", "testdata/activerecord/"+directory, version)
}

// TestActiveRecord migrates up, uses the models and migrates down, on Ledgerline and on PostgreSQL, and compares every dump of the schema.
func TestActiveRecord(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	postgres := startPostgres(t)
	both := func(what string, use func(server) string) { wantSame(t, what, use(ours), use(postgres)) }
	both("the first schema", func(s server) string { return s.migrateWithRails("migrate", "1") })
	both("the rows", func(s server) string { return s.psql("INSERT INTO tags (name) VALUES ('old'), (NULL)") })
	both("the second schema", func(s server) string { return s.migrateWithRails("migrate", "2") })
	both("the models' output", func(s server) string { return s.run("ruby", "testdata/activerecord/use.rb") })
	both("the schema after a rollback", func(s server) string { return s.migrateWithRails("migrate", "1") })
	both("the empty schema", func(s server) string { return s.migrateWithRails("migrate", "0") })
}

func TestActiveRecordAddsAndDropsAnIndexUnderTraffic(t *testing.T) {
	t.Parallel()
	const rows = 2000
	cluster, s := startLedgerline(t, 3)
	conn := s.connect()
	traffic.Load(conn, rows)
	clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: cluster.Nodes[1:2]})
	migrateTo := func(version string) (schema string) {
		s.withoutLocking("orders", func() { schema = s.migrateWithRails("orders", version) })
		return schema
	}
	if schema := migrateTo("2"); !strings.Contains(schema, `t.index ["buyer"], name: "orders_by_buyer"`) {
		t.Errorf("the index is not in the dump:\n%s", schema)
	}
	clients.AwaitWrites(20)
	traffic.CheckIndex(t, conn, "orders_by_buyer", traffic.ByBuyer)
	if schema := migrateTo("0"); strings.Contains(schema, "orders_by_buyer") {
		t.Errorf("the index is still there:\n%s", schema)
	}
	clients.Stop(conn)
}
