package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// trustDisks starts the nodes with --trust-disk, and returns a connection once the loss has been announced.
func trustDisks(t *testing.T, c *testcluster.Cluster) *testcluster.Conn {
	for _, n := range c.Nodes {
		n.Argv = slices.Concat(n.Argv, []string{"--trust-disk"})
		n.Start()
	}
	c.Node(1).AwaitServing()
	testcluster.Eventually(t, "a node to announce the loss", func() error {
		if !slices.ContainsFunc(c.Nodes, func(n *testcluster.Node) bool {
			return strings.Contains(n.Log(), "every secondary index needs a REINDEX")
		}) {
			return errors.New("none has")
		}
		return nil
	})
	return c.Node(1).Connect()
}

// checkOrders checks that the orders are back, each in its shard, and that they can be written.
func checkOrders(t *testing.T, conn *testcluster.Conn) {
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	if got := conn.Int("SELECT count(*) FROM orders"); got != 1000 {
		t.Fatalf("there are %d orders", got)
	}
	awaitCode(t, conn, "", "INSERT INTO orders SELECT generate_series(1, 1100) ON CONFLICT DO NOTHING")
	if got := conn.Int("SELECT count(*) FROM orders"); got != 1100 {
		t.Fatalf("there are %d orders after an insert", got)
	}
}

// The placement has only the new shards, and the disks have only the shard that they came from, with its rows in the log.
func TestShardsAreFilledAgainIfEveryDiskIsFromBeforeTheirSplit(t *testing.T) {
	c, conn := withOrders(t, testcluster.Options{Shards: 1})
	before := copyDisks(c)
	conn.Do("SELECT ledgerline.wait_job(ledgerline.split_shards(2))")
	goBack(t, c, before)
	checkOrders(t, trustDisks(t, c))
}

func TestShardsAreFilledAgainFromTheMiddleOfTheirSplit(t *testing.T) {
	t.Parallel()
	for _, point := range []string{"split.begun", "split.sealed"} {
		t.Run(point, func(t *testing.T) {
			c, _ := withOrders(t, testcluster.Options{Shards: 1})
			goBack(t, c, copyDisksAt(t, c, point))
			checkOrders(t, trustDisks(t, c))
		})
	}
}

// The insert has several participants, and a table has been dropped since. The parents are erased in the end.
func TestShardsAreFilledAgainFromBeforeTwoSplits(t *testing.T) {
	c, conn := withOrders(t, testcluster.Options{Shards: 2})
	conn.Do("CREATE TABLE dropped AS SELECT generate_series(1, 100) id")
	before := copyDisks(c)
	conn.Do("DROP TABLE dropped")
	splitInto(t, c, 4, 2)
	splitInto(t, c, 8, 6)
	goBack(t, c, before)
	erased := strings.Count(c.Node(2).Log(), erasingParent)
	checkOrders(t, trustDisks(t, c))
	awaitErased(t, c.Node(2), erased+2)
}

func TestShardsAreFilledAgainFromTheOnlyCopyOfTheirParent(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c, _ := withOrders(t, testcluster.Options{Nodes: nodes, Shards: 1})
			c.Node(1).Restart()
			c.Node(1).AwaitReady() // its own log has every row
			before := copyDisks(c)
			splitInto(t, c, 2, 1)
			goBack(t, c, before)
			for _, n := range c.Nodes[1:] {
				must(t, errors.Join(os.RemoveAll(filepath.Join(n.Dir, "store")), os.RemoveAll(filepath.Join(n.Dir, "raft"))))
			}
			checkOrders(t, trustDisks(t, c))
		})
	}
}

// Node 1 has every row, and has to lead the parent without nodes 2 and 3.
func TestAShardIsFilledAgainThoughMostOfItsParentsNodesAreRemoved(t *testing.T) {
	c, conn := withOrders(t, testcluster.Options{Shards: 1})
	for range 2 {
		c.Add(c.Node(1)).Restart()
	}
	testcluster.Eventually(t, "five members of etcd", func() error { // so that no disk is copied while its node joins
		if members, err := conn.TryRows("SELECT id FROM ledgerline.nodes WHERE etcd"); len(members) != 5 {
			return fmt.Errorf("they are %v (%v)", members, err)
		}
		return nil
	})
	const count = "SELECT count(*) FROM orders"
	rows, before := conn.Int(count), copyDisks(c)
	conn.Do("SELECT ledgerline.wait_job(ledgerline.split_shards(2))")
	for _, n := range c.Nodes[1:3] {
		awaitCode(t, conn, "", fmt.Sprintf("SELECT ledgerline.drain_node(%d)", n.ID))
		testcluster.Eventually(t, "the drain", func() error {
			if state, err := conn.TryRows("SELECT state FROM ledgerline.nodes WHERE id = $1", n.ID); !slices.Equal(state, []string{"drained"}) {
				return fmt.Errorf("node %d is %v (%v)", n.ID, state, err)
			}
			return nil
		})
		awaitCode(t, conn, "", fmt.Sprintf("SELECT ledgerline.remove_node(%d)", n.ID))
	}
	for _, n := range c.Nodes[1:3] {
		n.Kill()
	}
	rest := &testcluster.Cluster{Nodes: slices.Delete(slices.Clone(c.Nodes), 1, 3)}
	goBack(t, rest, slices.Delete(before, 1, 3))
	if !storesShard(t, c.Node(1), 0) {
		t.Fatal("the old disk of node 1 lacks the shard")
	}
	conn = trustDisks(t, rest)
	awaitCode(t, conn, "", count)
	if got := conn.Int(count); got != rows {
		t.Errorf("%d rows of %d are left", got, rows)
	}
}

// The other nodes have the new shards, so nothing is lost.
func TestOneTrustedDiskFromBeforeASplitGivesUpNothing(t *testing.T) {
	c, conn := withOrders(t, testcluster.Options{Shards: 1})
	n := c.Node(3)
	before := n.CopyDisk()
	splitInto(t, c, 2, 1)
	n.Kill()
	restoreShards(t, n, before)
	n.Argv = slices.Concat(n.Argv, []string{"--trust-disk"})
	n.Start()
	awaitErased(t, n, 2)
	checkOrders(t, conn)
	if strings.Contains(n.Log(), "every secondary index needs a REINDEX") {
		t.Error("the node has announced a loss")
	}
}

// storesShard reports whether a dead node's store has anything of a shard.
func storesShard(t *testing.T, n *testcluster.Node, shard base.ShardID) bool {
	s, err := store.OpenOn(vfs.Default, filepath.Join(n.Dir, "store"), 64<<20)
	must(t, err)
	empty, err := s.IsEmpty(store.ShardSpan(shard))
	must(t, errors.Join(err, s.Close()))
	return !empty
}
