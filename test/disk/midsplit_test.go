package disk

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
)

// holdSplit begins to split the only shard in two, and returns just before the seal.
func holdSplit(t *testing.T, c *testcluster.Cluster) (job int64, driver *testcluster.Node) {
	for _, n := range c.Nodes {
		n.Point("split.sealing").Hold()
	}
	job = c.Node(1).Connect().Int("SELECT ledgerline.split_shards(2)")
	testcluster.Eventually(t, "the copy to end", func() error {
		for _, n := range c.Nodes {
			if n.Point("split.sealing").Held() > 0 {
				driver = n
				return nil
			}
		}
		return errors.New("no node has reached it")
	})
	return job, driver
}

// A node that wakes from a pause, and has yet to hear from Raft, still believes that it leads a child, and that the child is filling.
func TestADeposedLeaderOfAChildGivesUpNothing(t *testing.T) {
	c, _ := withOrders(t, testcluster.Options{Shards: 1, Flags: []string{"--trust-disk"}})
	job, driver := holdSplit(t, c)
	const leaders = "ledgerline_replica_leaders"
	var deposed *testcluster.Node
	testcluster.Eventually(t, "another node to lead a child", func() error {
		for _, deposed = range c.Nodes {
			if deposed != driver && deposed.Metric(leaders) > 0 {
				return nil
			}
		}
		return errors.New("none does")
	})
	deposed.SetFault("replica.frozen", true)
	deposed.Pause()
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *testcluster.Node) bool { return n == deposed })
	testcluster.Eventually(t, "the others to lead the parent and both children", func() error {
		if led := others[0].Metric(leaders) + others[1].Metric(leaders); led < 3 {
			return fmt.Errorf("they lead %v", led)
		}
		return nil
	})
	for _, n := range others {
		n.Point("split.sealing").Release()
	}
	testcluster.Eventually(t, "the split to end", func() error { // a slow machine may roll it back, and then shows nothing
		if log := others[0].Log() + others[1].Log(); !strings.Contains(log, "a shard is split") && !strings.Contains(log, "a split is rolled back") {
			return errors.New("it has not")
		}
		return nil
	})
	deposed.Resume()
	deposed.Point("split.sealing").Release()
	time.Sleep(5 * time.Second) // the nodes ask about the children twice a second
	deposed.SetFault("replica.frozen", false)
	conn := driver.Connect()
	awaitCode(t, conn, "", fmt.Sprintf("SELECT ledgerline.wait_job(%d)", job))
	checkOrders(t, conn)
	for _, n := range c.Nodes {
		awaitErased(t, n, 1)
		if strings.Contains(n.Log(), "every secondary index needs a REINDEX") {
			t.Errorf("node %d has announced a loss", n.ID)
		}
	}
}

// The map says that the children are being filled, and no disk has them.
func TestASplitBeginsAgainIfEveryDiskIsFromBeforeIt(t *testing.T) {
	c, _ := withOrders(t, testcluster.Options{Shards: 1})
	before := copyDisks(c)
	job, _ := holdSplit(t, c)
	goBack(t, c, before)
	conn := trustDisks(t, c)
	awaitCode(t, conn, "", fmt.Sprintf("SELECT ledgerline.wait_job(%d)", job))
	checkOrders(t, conn)
	for _, n := range c.Nodes {
		n.AwaitReady()
	}
}

// The checks for replicas that are never erased rely on this.
func TestAKeptParentCountsAsHosted(t *testing.T) {
	c, _ := withOrders(t, testcluster.Options{Shards: 1})
	before := copyDisks(c)
	splitInto(t, c, 2, 1)
	goBack(t, c, before)
	for _, n := range c.Nodes {
		n.Start()
	}
	n := c.Node(1)
	n.AwaitServing()
	testcluster.Eventually(t, "the parent and both children to count", func() error {
		if hosted := n.Metric("ledgerline_replica_hosted"); hosted != 3 {
			return fmt.Errorf("the node hosts %v replicas", hosted)
		}
		return nil
	})
}
