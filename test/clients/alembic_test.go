//go:build clients

package clients

import (
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/tools/testcluster/traffic"
)

// TestAlembic has autogenerate compare the models with the catalogs, and write the migrations that add and drop an index under traffic.
func TestAlembic(t *testing.T) {
	t.Parallel()
	cluster, s := startLedgerline(t, 3)
	project := t.TempDir()
	must(t, os.CopyFS(project, os.DirFS("testdata/alembic")))
	must(t, os.Mkdir(filepath.Join(project, "versions"), 0o700))
	migrateTo := func(models string) {
		s.env = []string{"MODELS=" + models, "ALEMBIC_CONFIG=" + filepath.Join(project, "alembic.ini")}
		s.python("-m", "alembic", "revision", "--autogenerate")
		s.withoutLocking("orders", func() { s.python("-m", "alembic", "upgrade", "head") })
		s.python("-m", "alembic", "check") // fails if the catalogs still differ from the models
	}

	const rows = 2000
	conn := s.connect()
	traffic.Load(conn, rows)
	clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: cluster.Nodes[1:2]})
	migrateTo("")
	migrateTo("index")
	clients.AwaitWrites(20)
	traffic.CheckIndex(t, conn, "orders_by_buyer", traffic.ByBuyer)
	migrateTo("")
	if conn.Int("SELECT count(*) FROM pg_indexes WHERE indexname = 'orders_by_buyer'") != 0 {
		t.Error("the index is still there")
	}
	clients.Stop(conn)
}
