package txn

import (
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
)

// Both replicas that have a write go back to copies that pass for current. Only its gateway knows of it.
func TestAShardThatHasLostEveryCopyOfAWriteStops(t *testing.T) {
	c := startWith(t, replicatest.Options{Nodes: 4, Shards: 1, PowerLoss: true})
	c.Stop(3)
	copies := map[base.NodeID]replicatest.Disk{}
	for _, node := range []base.NodeID{1, 2} {
		c.LoseEpochReports(node)
		copies[node] = c.CopyDisk(node)
	}
	lost := key(0, "lost")
	must(c.commit(4, put(lost, "acknowledged")))
	c.Stop(1)
	c.Stop(2)
	for node, disk := range copies {
		c.Restore(node, disk)
		c.Start(node)
	}
	c.Start(3)
	for _, node := range c.Replicas(0) {
		c.eventually("the replica has recovered", func() bool { return len(c.Node(node).Host.Awaited()) == 0 })
	}
	// For longer than an election takes. A slower machine only makes the test miss.
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if leader := c.Group(3, 0).Leader(); leader != 0 {
			t.Fatalf("node %d leads without the write", leader)
		}
	}

	// The operator accepts the loss. The shard then satisfies the receipts that the others still have.
	c.TrustDisks = true
	for _, node := range c.Replicas(0) {
		c.Stop(node)
		c.Start(node)
	}
	c.eventually("a write", func() bool { _, err := c.commit(1, put(lost, "later")); return err == nil })
	c.TrustDisks = false
	for _, node := range c.Replicas(0) {
		c.Stop(node)
	}
	for _, node := range c.Replicas(0) {
		c.Start(node)
	}
	c.eventually("a read", func() bool { value, _ := c.readAt(4, c.now(), lost); return value == "later" })
}
