package backup

import (
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

func TestAnIncrementHasSpilledRowsFromTheirCommitOn(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}})
	conn, chain := c.Node(1).Connect(), options(c, t.TempDir())
	chain.Incremental = true
	conn.Do("CREATE TABLE empty (n int PRIMARY KEY)")
	must(backup.Backup(t.Context(), chain))
	c.Node(1).SetFault("table.spill-early", true)
	conn.Do("BEGIN; INSERT INTO empty SELECT generate_series(1, 40)")
	during := c.Node(1).Connect().Text("SELECT ledgerline.snapshot()")
	conn.Do("COMMIT")
	must(backup.Backup(t.Context(), chain))
	conn.Do("CREATE TABLE made AS TABLE empty")
	must(backup.Backup(t.Context(), chain))
	c.Node(1).SetFault("table.spill-early", false)
	conn.Do("DROP TABLE empty, made")

	must(backup.Restore(t.Context(), chain))
	if got := conn.Text("SELECT count(*), sum(n) FROM (TABLE empty UNION ALL TABLE made) t"); got != "80|1640" {
		t.Errorf("the tables have the count and sum %s", got)
	}
	conn.Do("DROP TABLE empty, made")
	chain.At = during
	must(backup.Restore(t.Context(), chain))
	if got := conn.Int("SELECT count(*) FROM empty"); got != 0 {
		t.Errorf("before the commit the table has %d rows", got)
	}
}

func TestARestoreLeavesExpiryPaused(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, chain := c.Node(1).Connect(), options(c, t.TempDir())
	conn.Do("CREATE TABLE t (day date) WITH (ttl_column = day, ttl = '1 day', ttl_interval = '1 minute')")
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t")
	must(backup.Restore(t.Context(), chain))
	if got := conn.Text("SELECT array_to_string(reloptions, ', ') FROM pg_class WHERE relname = 't'"); got != "ttl_column=day, ttl=1 day, ttl_interval=00:01:00, ttl_paused=true" {
		t.Errorf("the table has the options %s", got)
	}
}
