package replication

import (
	"fmt"
	"os"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAStartWithAnAbsurdWallClockLosesNothing(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	n.Connect().Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	n.RestartWith("clock.wall-at-end")
	n.Connect().Do("INSERT INTO t VALUES (2)")
	n.Restart()
	if got := n.Connect().Text("SELECT count(*) FROM t"); got != "2" {
		t.Errorf("%s rows, want 2", got)
	}
}

func TestAStartWithAFastWallClockEndsNoRetainedSnapshot(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "5s"}}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	snapshot := conn.Text("SELECT ledgerline.snapshot()")
	conn.Do(fmt.Sprintf("SELECT ledgerline.retain_snapshot(%s, 3600)", snapshot))
	n.RestartWith("clock.wall-ahead")

	read := fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'; TABLE t; COMMIT", snapshot)
	conn = n.Connect()
	later := conn.Text("SELECT ledgerline.snapshot()")
	testcluster.Eventually(t, "the retention to pass four times", func() error {
		if conn.Int("SELECT ledgerline.snapshot() - "+later) < int64(20*time.Second) {
			return os.ErrNotExist
		}
		return nil
	})
	conn.Do(read)

	conn.Do(fmt.Sprintf("SELECT ledgerline.retain_snapshot(%s, 0)", snapshot))
	testcluster.Eventually(t, "the released snapshot to end", func() error {
		if err := conn.Try("ROLLBACK; " + read); testcluster.Code(err) != pgerr.SnapshotTooOld {
			return fmt.Errorf("got %v", err)
		}
		return nil
	})
}

func TestAStepOfEveryWallClockEndsNoAdvisoryLock(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	holder := c.Node(1).Connect()
	holder.Do("SELECT pg_advisory_lock(7)")
	for _, n := range c.Nodes {
		n.SetFault("clock.stepped", true)
	}
	holder.Do("SELECT pg_sleep(5), pg_advisory_unlock(7)")
}
