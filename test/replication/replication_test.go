package replication

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const (
	rows   = 2000
	shards = 4

	snapshotsInstalled = "ledgerline_replica_snapshots_installed_total"
)

// startBusy starts a cluster with traffic on its first three nodes.
func startBusy(t *testing.T, nodes int) (*testcluster.Cluster, *traffic.Traffic) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: shards})
	traffic.Load(c.Node(1).Connect(), rows)
	return c, traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes[:3], Faults: true})
}

// awaitLeading waits until a node leads a shard, as it does only once it has
// caught up on it.
func awaitLeading(t *testing.T, n *testcluster.Node) {
	t.Helper()
	conn := n.Connect()
	testcluster.Eventually(t, "the node to lead a shard", func() error {
		var shardsLed int
		err := conn.QueryRow(t.Context(), "SELECT count(*) FROM ledgerline.shards WHERE leader = $1", n.ID).Scan(&shardsLed)
		if err == nil && shardsLed == 0 {
			err = fmt.Errorf("node %d leads no shard", n.ID)
		}
		return err
	})
}

// Each node in turn comes back with less than it had, so that in the end all
// the data has passed through a catch-up.
func TestANodeCatchesUpWhateverItsDisk(t *testing.T) {
	c, load := startBusy(t, 3)
	for _, n := range c.Nodes {
		old := n.CopyDisk()
		load.AwaitWrites(200)
		n.Kill()
		load.AwaitWrites(200)
		switch n.ID {
		case 1:
			n.RestoreDisk(old)
		case 2:
			n.WipeDisk()
		}
		n.Restart()
		awaitLeading(t, n)
	}
	load.Stop(c.Node(2).Connect())
}

func TestAPausedLeaderIsReplacedAndReturns(t *testing.T) {
	c, load := startBusy(t, 3)
	c.Node(1).Pause()
	testcluster.Eventually(t, "a write to every shard", func() error {
		return c.Node(2).Connect().Try("UPDATE orders SET buyer = buyer WHERE id <= 40")
	})
	c.Node(1).Resume()
	c.Node(1).AwaitReady()
	awaitLeading(t, c.Node(1))
	load.Stop(c.Node(1).Connect())
}

func TestAllNodesDieAndOneLosesItsDisk(t *testing.T) {
	c, load := startBusy(t, 3)
	load.AwaitWrites(500)
	for _, n := range c.Nodes {
		n.Kill()
	}
	c.Node(1).WipeDisk()
	for _, n := range c.Nodes {
		n.Start()
	}
	c.Node(1).AwaitReady()
	load.AwaitWrites(100)
	load.Stop(c.Node(1).Connect())
}

func TestACrashBetweenASnapshotAndItsLogLosesNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: shards})
	conn, n := c.Node(1).Connect(), c.Node(3)
	traffic.Load(conn, rows)
	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes[:2], Faults: true})
	n.Stop()
	churn(t, conn, 140)
	c.Node(1).Point("replica.send-snapshot").Hold()
	c.Node(2).Point("replica.send-snapshot").Hold()
	n.Start()
	n.Connect()
	n.AwaitServing() // other tests count on that not waiting for the node to catch up
	if n.Ready() {
		t.Error("the node is ready before it has caught up")
	}
	n.Point("replica.snapshot-ingested").KillNode()
	c.Node(1).Point("replica.send-snapshot").Release()
	c.Node(2).Point("replica.send-snapshot").Release()
	n.AwaitExit()
	n.Restart()
	awaitLeading(t, n)
	load.Stop(n.Connect())
}

// churn writes about so many megabytes that do not compress, over and over the
// same few rows.
func churn(t *testing.T, conn *testcluster.Conn, megabytes int) {
	t.Helper()
	const blobs, blobBytes = 16, 256 << 10
	conn.Do("CREATE TABLE IF NOT EXISTS blobs (id int PRIMARY KEY, data bytea)")
	random, data := rand.NewChaCha8([32]byte{}), make([]byte, blobBytes)
	for i := range megabytes << 20 / blobBytes {
		random.Read(data)
		testcluster.Eventually(t, "a write", func() error {
			return conn.Try("INSERT INTO blobs VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET data = excluded.data", i%blobs, data)
		})
	}
}

func megabytesIn(dir string) (total int64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil { // else it was just deleted
				total += info.Size()
			}
		}
		return nil
	})
	return total >> 20
}

func TestDiskUseLevelsOff(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: shards, Flags: []string{"--retention", "1s"}})
	conn := c.Node(1).Connect()
	churn(t, conn, 256)
	for _, n := range c.Nodes {
		testcluster.Eventually(t, "the disk to hold less than half of what was written", func() error {
			churn(t, conn, 1) // only writes set compactions going
			if log, store := megabytesIn(filepath.Join(n.Dir, "raft")), megabytesIn(filepath.Join(n.Dir, "store")); log > 60 || store > 128 {
				return fmt.Errorf("node %d has %d MB of log and %d MB of store", n.ID, log, store)
			}
			return nil
		})
	}
}

func TestARemovedNodesReplicasAreRebuilt(t *testing.T) {
	c, load := startBusy(t, 4)
	conn := c.Node(1).Connect()
	c.Node(4).Kill()
	testcluster.Eventually(t, "the removal", func() error { return conn.Try("SELECT ledgerline.remove_node(4)") })
	testcluster.Eventually(t, "three copies of every shard", func() error {
		if got := conn.Rows("SELECT DISTINCT replicas FROM ledgerline.shards"); !slices.Equal(got, []string{"{1,2,3}"}) {
			return fmt.Errorf("the replicas are %v", got)
		}
		return nil
	})
	if c.Node(1).Metric(snapshotsInstalled) == 0 {
		t.Error("node 1 was given no new replica")
	}
	load.Stop(conn)
}
