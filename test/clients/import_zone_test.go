//go:build clients

package clients

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestAnImportThatFailsACheckGoesOnInTheZoneThatItIsGiven(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	s, postgres := server{t: t, dsn: cluster.DSNs()[0]}, startPostgres(t)
	postgres.connect().Do(`ALTER ROLE ALL SET timezone = 'Asia/Tokyo'; SET timezone = 'UTC';
		CREATE TABLE t (at timestamptz CHECK (extract(hour FROM at) = 0)); INSERT INTO t VALUES ('2026-01-02')`)
	command := []string{"import", "--from", postgres.dsn, "--pg-dump", postgresBin + "pg_dump", "--dsn", s.dsn}
	if output, err := s.command(testcluster.Binary(t), command...).CombinedOutput(); err == nil || !strings.Contains(string(output), "PGTZ") {
		t.Fatalf("the import gives no advice: %v\n%s", err, output)
	}
	s.env = []string{"PGTZ=UTC"}
	s.run(testcluster.Binary(t), command...)
	wantSame(t, "the number of rows", cluster.Node(1).Connect().Text("SELECT count(*) FROM t"), "1")
}
