package disk

import (
	"io"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

func TestTheBackupAfterAnAcceptedLossIsFull(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}})
	backUp := func(periods int) {
		t.Helper()
		summary, err := backup.Backup(t.Context(), backup.Options{DSNs: c.DSNs(), Dir: c.Node(1).Dir + ".backup",
			Incremental: true, FullPace: true, RetryTimeout: testcluster.WaitTimeout, Progress: io.Discard, ResumeFor: time.Hour})
		if err == nil {
			summary, err = backup.Verify(t.Context(), c.Node(1).Dir+".backup")
		}
		if err != nil || len(summary.Covers) != periods {
			t.Fatalf("the backups cover %q, want %d periods: %v", summary.Covers, periods, err)
		}
	}
	c.Node(1).Connect().Do("CREATE TABLE t (id int PRIMARY KEY, code int); CREATE INDEX by_code ON t (code); INSERT INTO t VALUES (1, 1)")
	backUp(1)
	c.Node(1).Kill()
	conn := acceptALostEnd(t, c.Node(1))
	awaitCode(t, conn, pgerr.IndexCorrupted, "SELECT * FROM ledgerline.check_index('by_code')")
	backUp(2)
	backUp(2)
}
