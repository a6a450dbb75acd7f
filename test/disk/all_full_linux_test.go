package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// leaveFree takes all of a node's space but so many bytes.
func leaveFree(t *testing.T, n *testcluster.Node, bytes int64) {
	if spare := freeBytes(t, n) - bytes; spare > 0 {
		if err := os.WriteFile(filepath.Join(n.Dir, "most"+rand.Text()), make([]byte, spare), 0o600); !errors.Is(err, syscall.ENOSPC) {
			must(t, err)
		}
	}
}

// dropOnFullDisks returns a cluster whose disks are full, and whose stores are stuck in deleting a large table.
func dropOnFullDisks(t *testing.T, nodes int) *testcluster.Cluster {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: 1, Flags: []string{"--retention", "1s", "--memory", "256MB"}})
	for _, n := range c.Nodes {
		moveToSmallDisk(t, n)
	}
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE kept (id int PRIMARY KEY); CREATE TABLE bulk (id int PRIMARY KEY, data bytea)")
	awaitCode(t, conn, "", "INSERT INTO kept VALUES (1) ON CONFLICT DO NOTHING")
	data := make([]byte, 256<<10)
	for row := range 150 {
		rand.Read(data)
		testcluster.Eventually(t, "an insert", func() error {
			return conn.Try("INSERT INTO bulk VALUES ($1, $2) ON CONFLICT DO NOTHING", row, data)
		})
	}
	for _, n := range c.Nodes {
		n.Point("store.discarding").Hold()
	}
	conn.Do("DROP TABLE bulk")
	for _, n := range c.Nodes {
		n.Point("store.discarding").AwaitHeld()
	}
	for _, n := range c.Nodes {
		testcluster.Eventually(t, "the full node to find what it can delete", func() error {
			leaveFree(t, n, 20<<20)
			if n.Point("store.discarding").Held() < 2 {
				return errors.New("only the shard's collector has")
			}
			return nil
		})
	}
	return c
}

func awaitKept(t *testing.T, c *testcluster.Cluster) {
	for _, n := range c.Nodes {
		n.AwaitReady()
	}
	conn := c.Node(1).Connect()
	awaitCode(t, conn, "", "SELECT count(*) FROM kept")
	if rows := conn.Int("SELECT count(*) FROM kept"); rows != 1 {
		t.Fatalf("%d rows are left", rows)
	}
}

// No node is left that the others could ask what has been dropped.
func TestDropFreesSpaceWhenAllNodesStartWithNothingLeft(t *testing.T) {
	c := dropOnFullDisks(t, 3)
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range c.Nodes {
		fill(t, n)
		n.Start()
	}
	awaitKept(t, c)
}

func TestALoneNodeRestartsToApplyADrop(t *testing.T) {
	c := dropOnFullDisks(t, 1)
	n := c.Node(1)
	n.SetFault("disk.full", true) // until it has restarted
	awaitLog(t, n, "the store waits for space")
	testcluster.Eventually(t, "the table's space to be freed", func() error {
		if freeBytes(t, n) < 36<<20 {
			return errors.New("it is not")
		}
		return nil
	})
	awaitKept(t, c)
}

func TestADiskWithoutInodesIsFull(t *testing.T) {
	n := startLoaded(t, 1).Node(1)
	moveToSmallDisk(t, n)
	must(t, syscall.Mount("tmpfs", n.Dir, "tmpfs", syscall.MS_REMOUNT, "nr_inodes=1000"))
	others := filepath.Join(n.Dir, "others")
	must(t, os.Mkdir(others, 0o700))
	var usage syscall.Statfs_t
	must(t, syscall.Statfs(n.Dir, &usage))
	for i := range usage.Ffree - 25 {
		must(t, os.WriteFile(filepath.Join(others, fmt.Sprint(i)), nil, 0o600))
	}
	conn := n.Connect()
	awaitCode(t, conn, pgerr.DiskFull, touch)
	if left := conn.Int("SELECT count(*) FROM orders"); left != rows {
		t.Fatalf("%d rows are left", left)
	}
	must(t, os.RemoveAll(others))
	awaitCode(t, conn, "", touch)
}

// Their tombstones would take the space that the log needs for a drop.
func TestLargeDeletionsStopBeforeTheReserveIsGone(t *testing.T) {
	n := startLoaded(t, 1).Node(1)
	moveToSmallDisk(t, n)
	conn := n.Connect()
	conn.Do("CREATE TABLE wide (id int, key text PRIMARY KEY)")
	conn.Do("INSERT INTO wide SELECT g, g || repeat('x', 1000) FROM generate_series(1, 15000) g")
	leaveFree(t, n, 14<<20) // of a reserve of 40 MB
	awaitCode(t, conn, pgerr.DiskFull, touch)
	conn.Do("DELETE FROM wide WHERE id = 1")
	leaveFree(t, n, 14<<20)
	conn.Fails(pgerr.DiskFull, "DELETE FROM wide")
	if left := conn.Int("SELECT count(*) FROM wide"); left != 14999 {
		t.Fatalf("%d rows are left", left)
	}
	conn.Do("DROP TABLE wide")
}

func TestABulkJobAndAnExpiryDeleteOnAFullDisk(t *testing.T) {
	n := startLoaded(t, 1).Node(1)
	moveToSmallDisk(t, n)
	conn := n.Connect()
	conn.Do("CREATE TABLE events (id int PRIMARY KEY, at date); INSERT INTO events SELECT g, '2000-01-01' FROM generate_series(1, 100) g")
	leaveFree(t, n, 30<<20) // of a reserve of 40 MB
	awaitCode(t, conn, pgerr.DiskFull, touch)
	conn.Do("SELECT ledgerline.wait_job(ledgerline.run_in_batches('DELETE FROM events WHERE id > 50'))")
	conn.Do("ALTER TABLE events SET (ttl_column = at, ttl = '1 day')")
	testcluster.Eventually(t, "the rows to expire", func() error {
		if left := conn.Int("SELECT count(*) FROM events"); left > 0 {
			return fmt.Errorf("%d are left", left)
		}
		return nil
	})
}

func TestKnownBugFullFollowersRefuseALargeDeletionThatWouldFit(t *testing.T) {
	c := startLoaded(t, 3)
	followers := c.Nodes[1:]
	for _, n := range followers {
		moveToSmallDisk(t, n)
		n.AwaitReady()
	}
	conn := c.Node(1).Connect()
	awaitCode(t, conn, "", "CREATE TABLE IF NOT EXISTS wide (key text PRIMARY KEY)")
	awaitCode(t, conn, "", "INSERT INTO wide SELECT g || repeat('x', 1000) FROM generate_series(1, 1500) g ON CONFLICT DO NOTHING") // more than the ration
	for _, n := range followers {
		n.SetFault("node.cannot-lead", true)
		awaitLeading(t, n, false)
	}
	testcluster.Eventually(t, "updates to be refused", func() error {
		for _, n := range followers {
			leaveFree(t, n, 36<<20) // of a reserve of 40 MB, and again if the node has freed some
		}
		if err := conn.Try(touch); testcluster.Code(err) != pgerr.DiskFull {
			return fmt.Errorf("one ended with %v", err)
		}
		return nil
	})
	err := conn.Try("DELETE FROM wide")
	if err == nil && conn.Int("SELECT count(*) FROM ledgerline.shards WHERE leader IS DISTINCT FROM 1") > 0 {
		knownbug.Intermittent(t, nil) // a stall has given a shard to a full node, which goes by its own disk
		return
	}
	knownbug.Expect(t, err)
}
