package disk

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/tools/testcluster"
)

func awaitHosted(t *testing.T, n *testcluster.Node, replicas float64) {
	testcluster.Eventually(t, "replicas to come and go", func() error {
		if hosted := n.Metric("ledgerline_replica_hosted"); hosted != replicas {
			return fmt.Errorf("node %d hosts %v, not %v", n.ID, hosted, replicas)
		}
		return nil
	})
}

// No node has the children, but only because they have been split in turn. The node with the parent has yet to learn that.
func TestATrustedDiskWithAStaleMapGivesUpNothing(t *testing.T) {
	c, conn := withOrders(t, testcluster.Options{Shards: 1})
	n := c.Node(3)
	before := n.CopyDisk()
	splitInto(t, c, 2, 1)
	others := []*testcluster.Node{c.Node(1), c.Node(2), c.Add(c.Node(1))}
	others[2].Restart()
	awaitCode(t, conn, "", "SELECT ledgerline.drain_node(3)")
	awaitHosted(t, n, 0)

	n.Kill()
	restoreShards(t, n, before)
	cuts := []string{"cut-to/1", "cut-to/2", "cut-to/4"}
	n.Argv = slices.Concat([]string{"/usr/bin/env", fault.Variable + "=" + strings.Join(cuts, ",")}, n.Argv, []string{"--trust-disk"})
	logged := len(n.Log())
	n.Start()
	testcluster.Eventually(t, "the node to keep the parent", func() error {
		if !strings.Contains(n.Log()[logged:], keepingParent) {
			return errors.New("it has not said so")
		}
		return nil
	})
	n.SetFault("placement.stale", true)
	conn.Do("SELECT ledgerline.wait_job(ledgerline.split_shards(4))")
	for _, other := range others {
		awaitHosted(t, other, 4)
	}
	for _, cut := range cuts {
		n.SetFault(cut, false)
	}
	time.Sleep(8 * time.Second) // it connects again, and asks about the children twice a second
	n.SetFault("placement.stale", false)
	awaitCode(t, n.Connect(), "", "SELECT moving FROM ledgerline.nodes") // which reads the shard map afresh
	awaitHosted(t, n, 0)
	checkOrders(t, conn)
	if strings.Contains(n.Log(), "every secondary index needs a REINDEX") {
		t.Error("the node has announced a loss")
	}
}

func TestShardsAreFilledAgainThoughANodeIsRemoved(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before", "during"} {
		t.Run(when, func(t *testing.T) {
			c, _ := withOrders(t, testcluster.Options{Shards: 1})
			before := copyDisks(c)
			splitInto(t, c, 2, 1)
			goBack(t, c, before)
			removed := c.Node(3)
			for _, n := range c.Nodes {
				n.Argv = slices.Concat(n.Argv, []string{"--trust-disk"})
				if n != removed || when == "during" {
					n.Start()
				}
			}
			if when == "during" {
				for _, n := range c.Nodes {
					n.AwaitServing()
					n.Point("split.begun").Hold()
				}
				testcluster.Eventually(t, "the copy to begin", func() error { // on a slow machine it may be over, and then shows less
					for _, removed = range c.Nodes {
						if removed.Point("split.begun").Held() > 0 || strings.Contains(removed.Log(), "has filled the new shards again") {
							return nil
						}
					}
					return errors.New("it has not")
				})
				removed.Kill()
			}
			rest := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *testcluster.Node) bool { return n == removed })
			rest[0].AwaitServing()
			added := c.Add(rest[0])
			added.Start()
			added.AwaitServing()
			conn := rest[0].Connect()
			awaitCode(t, conn, "", fmt.Sprintf("SELECT ledgerline.remove_node(%d)", removed.ID))
			for _, n := range rest {
				n.Point("split.begun").Release()
			}
			checkOrders(t, conn)
			for _, n := range append(rest, added) {
				awaitHosted(t, n, 2)
			}
		})
	}
}
