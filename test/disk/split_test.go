package disk

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/tools/testcluster"
)

const (
	erasingParent = "erasing a replica that a split has left over"
	keepingParent = "is kept until the new shards serve"
)

// withOrders starts a cluster that has 1,000 orders.
func withOrders(t *testing.T, options testcluster.Options) (*testcluster.Cluster, *testcluster.Conn) {
	t.Parallel()
	c := testcluster.Start(t, options)
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY)")
	conn.Do("INSERT INTO orders SELECT generate_series(1, 1000)")
	return c, conn
}

func copyDisks(c *testcluster.Cluster) (disks []testcluster.Disk) {
	for _, n := range c.Nodes {
		disks = append(disks, n.CopyDisk())
	}
	return disks
}

// splitInto splits the shards, and waits until every node has begun to erase so many parents in all.
func splitInto(t *testing.T, c *testcluster.Cluster, shards, parents int) {
	c.Node(1).Connect().Do(fmt.Sprintf("SELECT ledgerline.wait_job(ledgerline.split_shards(%d))", shards))
	for _, n := range c.Nodes {
		awaitErased(t, n, parents)
	}
}

func awaitErased(t *testing.T, n *testcluster.Node, parents int) {
	testcluster.Eventually(t, "the parents to be erased", func() error {
		if count := strings.Count(n.Log(), erasingParent); count < parents {
			return fmt.Errorf("node %d has erased %d", n.ID, count)
		}
		return nil
	})
}

// goBack kills every node, and gives it an old disk, but for its member of etcd.
func goBack(t *testing.T, c *testcluster.Cluster, disks []testcluster.Disk) {
	for _, n := range c.Nodes {
		n.Kill()
	}
	for i, n := range c.Nodes {
		restoreShards(t, n, disks[i])
	}
}

// copyDisksAt splits the only shard in two, and copies the disks when that has reached a point.
func copyDisksAt(t *testing.T, c *testcluster.Cluster, point string) []testcluster.Disk {
	for _, n := range c.Nodes {
		n.Point(point).Hold()
	}
	conn := c.Node(1).Connect()
	job := conn.Int("SELECT ledgerline.split_shards(2)")
	testcluster.Eventually(t, "a node at "+point, func() error {
		for _, n := range c.Nodes {
			if n.Point(point).Held() > 0 {
				return nil
			}
		}
		return errors.New("none has reached it")
	})
	disks := copyDisks(c)
	for _, n := range c.Nodes {
		n.Point(point).Release()
	}
	conn.Do("SELECT ledgerline.wait_job($1)", job)
	for _, n := range c.Nodes {
		awaitErased(t, n, 1)
	}
	return disks
}

// checkKept starts the nodes, and checks that each keeps shard 0 and says so.
func checkKept(t *testing.T, c *testcluster.Cluster) {
	for _, n := range c.Nodes {
		if !storesShard(t, n, 0) {
			t.Fatalf("the old disk of node %d lacks the shard", n.ID)
		}
	}
	for _, n := range c.Nodes {
		n.Start()
	}
	for _, n := range c.Nodes {
		n.AwaitServing()
		awaitText(t, n, keepingParent)
	}
	for _, n := range c.Nodes {
		n.Kill()
		if !storesShard(t, n, 0) {
			t.Errorf("node %d has erased the old shard", n.ID)
		}
	}
}

// No disk has the new shards, so the old one has the only copies of the rows. Nobody accepts their loss.
func TestNodesKeepTheLastCopiesOfAShardFromBeforeItsSplit(t *testing.T) {
	c, _ := withOrders(t, testcluster.Options{Shards: 1})
	before := copyDisks(c)
	splitInto(t, c, 2, 1)
	goBack(t, c, before)
	checkKept(t, c)
}

// The new shards elect leaders, but have none of the rows.
func TestNodesKeepTheLastCopiesOfAShardFromTheMiddleOfItsSplit(t *testing.T) {
	c, _ := withOrders(t, testcluster.Options{Shards: 1})
	goBack(t, c, copyDisksAt(t, c, "split.begun"))
	checkKept(t, c)
}

// The children of its shard are gone too.
func TestANodeThatHasMissedTwoSplitsErasesTheFirstParent(t *testing.T) {
	c, conn := withOrders(t, testcluster.Options{Shards: 1})
	n := c.Node(3)
	before := n.CopyDisk()
	splitInto(t, c, 2, 1)
	splitInto(t, c, 4, 3)
	n.Kill()
	restoreShards(t, n, before)
	erased := strings.Count(n.Log(), erasingParent)
	n.Start()
	awaitErased(t, n, erased+1)
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	for tries := 0; ; tries++ { // a stop may come before the erasure's end
		n.Stop()
		if !storesShard(t, n, 0) {
			return
		} else if tries == 3 {
			t.Fatal("the node still has the old shard")
		}
		erased = strings.Count(n.Log(), erasingParent)
		n.Start()
		awaitErased(t, n, erased+1)
		n.AwaitReady()
	}
}

// storesShard reports whether a dead node's store has anything of a shard.
func storesShard(t *testing.T, n *testcluster.Node, shard base.ShardID) bool {
	s, err := store.Open(filepath.Join(n.Dir, "store"), 64<<20, func(error) {})
	must(t, err)
	empty, err := s.IsEmpty(store.ShardSpan(shard))
	must(t, errors.Join(err, s.Close()))
	return !empty
}
