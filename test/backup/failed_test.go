package backup

import (
	"context"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

// The backup's COPY is planned, and then waits for the migration's lock.
func TestAChainGoesOnAfterDDLHasFailedItsFullBackup(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}})
	conn, migration, chain := c.Node(1).Connect(), c.Node(1).Connect(), options(c, t.TempDir())
	chain.Incremental, chain.FullPace, chain.Streams = true, true, 1
	run := func(ctx context.Context) error { _, err := backup.Backup(ctx, chain); return err }
	waits := func() bool {
		return conn.Int(`SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'COPY %"t" TO%'`) > 0
	}
	conn.Do("CREATE TABLE a (n int); CREATE TABLE t (id int, v int); INSERT INTO t VALUES (1, 2)")
	for _, change := range []string{"ALTER TABLE t DROP v", "ALTER TABLE t ADD w int", "DROP TABLE t; CREATE INDEX t ON a (n)"} {
		conn.Do("CREATE TABLE IF NOT EXISTS needs_a_full_backup ()")
		migration.Do("BEGIN; LOCK TABLE t")
		err := interrupted(t, run, waits, func(func()) { migration.Do(change + "; COMMIT") })
		refused(t, "the next run begins again")(backup.Summary{}, err)
		conn.Do("DROP TABLE needs_a_full_backup")
		conn.Do("INSERT INTO a VALUES (1)") // which the failed run has copied already
		if err := run(t.Context()); err != nil {
			t.Fatalf("after %s: %v", change, err)
		}
	}
	must(backup.Verify(t.Context(), chain.Dir))
	conn.Do("DROP TABLE a")
	restoreWhole(t, chain)
	expect(t, conn, "SELECT count(*) FROM a", "3")
}

func TestAnInterruptedBackupIsKeptWhileARunCouldResumeIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}})
	conn, holder, chain := c.Node(1).Connect(), c.Node(1).Connect(), options(c, t.TempDir())
	chain.Incremental, chain.FullPace = true, true
	conn.Do("CREATE DATABASE shop")
	conn.Do("CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
	conn.Do("SET ledgerline.database = shop; CREATE TABLE t (n int); INSERT INTO t VALUES (2); RESET ledgerline.database")
	run := func(ctx context.Context) error { _, err := backup.Backup(ctx, chain); return err }
	waits := func() bool {
		return conn.Int(`SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'COPY %"t" TO%'`) > 0
	}
	holder.Do("BEGIN; LOCK TABLE t")
	if err := interrupted(t, run, waits, func(stop func()) { stop() }); err == nil {
		t.Fatal("it has finished")
	}
	holder.Do("ROLLBACK")

	elsewhere := chain
	elsewhere.DSNs = []string{c.Node(1).DSNFor("ledgerline", "shop")}
	refused(t, `connect to database "ledgerline"`)(backup.Backup(t.Context(), elsewhere))
	refused(t, "is unfinished")(backup.Verify(t.Context(), chain.Dir))

	conn.Do("DROP TABLE t") // now no run can
	refused(t, "the next run begins again")(backup.Backup(t.Context(), chain))
	must(backup.Backup(t.Context(), chain))
}
