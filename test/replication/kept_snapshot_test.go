package replication

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// retainNew retains a snapshot of a new table t, and returns it with the statements that import it.
func retainNew(conn *testcluster.Conn, lasts time.Duration) (snapshot int64, importIt string) {
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	conn.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
	snapshot = conn.Int("SELECT ledgerline.snapshot()")
	conn.Do("SELECT ledgerline.retain_snapshot($1, $2)", snapshot, int(lasts.Seconds()))
	conn.Do("COMMIT")
	return snapshot, fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%d'", snapshot)
}

// awaitSafePoints waits until a safe point that was computed after the call has had a round to take effect.
func awaitSafePoints(coordinator *testcluster.Node) {
	published := coordinator.Point("txn.gc-published")
	published.AwaitHits(published.Hits() + 4)
}

func TestAnImportedSnapshotOutlastsItsKeeper(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Flags: []string{"--retention", "1s", "--lease", "60s"}})
	var coordinator *testcluster.Node
	keeper := c.Node(1).Connect()
	snapshot, importIt := retainNew(keeper, time.Hour)
	testcluster.Eventually(t, "the retention to pass", func() error {
		for _, n := range c.Nodes {
			if n.Metric(`ledgerline_role{role="gc-coordinator"}`) == 1 && keeper.Int("SELECT ledgerline.snapshot()") > snapshot+int64(2*time.Second) {
				coordinator = n
				return nil
			}
		}
		return errors.New("not yet")
	})
	keeper.Do("CREATE TABLE renews_every_lease (id int PRIMARY KEY)")

	node := c.Nodes[coordinator.ID%len(c.Nodes)]
	importer := node.Connect()
	importer.Do(importIt)
	keeper.Do("SELECT ledgerline.retain_snapshot($1, 0)", snapshot)
	awaitSafePoints(coordinator)
	importer.Do("TABLE t")

	// An import or a retention that comes just too late may be refused, but not accepted and then lost.
	published, asked := coordinator.Point("txn.gc-published"), coordinator.Point("txn.gc-asked")
	published.Hold()
	published.AwaitHeld()
	importer.Do("COMMIT")
	keeper.Do("DROP TABLE renews_every_lease")
	asked.Hold()
	published.Release()
	asked.AwaitHeld()
	awaiting := node.Point("txn.awaiting-safe-point")
	late := importer.Go(importIt)
	lateRetention := coordinator.Connect().Go("SELECT ledgerline.retain_snapshot($1, 3600)", snapshot)
	testcluster.Eventually(t, "both to wait, or to end", func() error {
		if awaiting.Hits()+len(late) == 0 || coordinator.Point("txn.awaiting-safe-point").Hits()+len(lateRetention) == 0 {
			return errors.New("not yet")
		}
		return nil
	})
	asked.Release()
	check := func(err error, conn *testcluster.Conn, read string) {
		t.Helper()
		if err == nil {
			awaitSafePoints(coordinator)
			conn.Do(read)
		} else if testcluster.Code(err) != pgerr.SnapshotTooOld {
			t.Error(err)
		}
	}
	check(<-late, importer, "TABLE t")
	check(<-lateRetention, keeper, importIt+"; TABLE t")
}

func TestRestartsEndNoRetainedSnapshotEarly(t *testing.T) {
	t.Parallel()
	const lasts = 25 * time.Second // three cold starts skip about that much
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1s", "--lease", "2s"}}).Node(1)
	began := time.Now()
	_, importIt := retainNew(n.Connect(), lasts)
	for range 4 {
		n.Restart()
	}
	awaitSafePoints(n)
	err := n.Connect().Try(importIt + "; TABLE t")
	if took := time.Since(began); err != nil && (took < lasts || testcluster.Code(err) != pgerr.SnapshotTooOld) {
		t.Errorf("after %v of %v: %v", took, lasts, err)
	}
}
