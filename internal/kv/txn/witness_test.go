package txn

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/tools/tier"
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
	if c.LossesAnnounced.Load() == 0 {
		t.Error("the shard goes on, and nobody was told of the loss")
	}
	c.TrustDisks = false
	for _, node := range c.Replicas(0) {
		c.Stop(node)
	}
	for _, node := range c.Replicas(0) {
		c.Start(node)
	}
	c.eventually("a read", func() bool { value, _ := c.readAt(4, c.now(), lost); return value == "later" })
}

// As above, but every node loses power, and the one that has the receipt starts after the two. That is node 4,
// either as the gateway, or because the gateway is one of the two and has deposited the receipt there.
func TestAReceiptOutlastsAPowerCut(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, gateway := range []base.NodeID{4, 1} {
		t.Run(fmt.Sprint("gateway=", gateway), func(t *testing.T) {
			c := startWith(t, replicatest.Options{Nodes: 4, Shards: 2, PowerLoss: true, NoFalseSuspicion: true})
			c.Stop(3)
			c.eventually("node 3 is suspected", func() bool { return c.Node(1).Transport.Suspects(3) })
			copies := map[base.NodeID]replicatest.Disk{}
			for _, node := range []base.NodeID{1, 2} {
				c.LoseEpochReports(node)
				copies[node] = c.CopyDisk(node)
			}
			must(c.commit(gateway, put(key(0, "lost"), "acknowledged")))
			for _, node := range []base.NodeID{1, 2, 4} {
				c.Stop(node)
			}
			for node, disk := range copies {
				c.Restore(node, disk)
				c.Start(node)
			}
			c.Start(4)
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
		})
	}
}

// As above, but there is no fourth node. Every disk that was running goes back. This is a limit of the fault
// model: the replicas see exactly what a power cut would show them, and must serve after that.
func TestLimitTwoOldDisksLoseAWriteThatNoNodeRemembers(t *testing.T) {
	c := startWith(t, replicatest.Options{Shards: 1, PowerLoss: true})
	c.Stop(3)
	copies := map[base.NodeID]replicatest.Disk{}
	for _, node := range []base.NodeID{1, 2} {
		c.LoseEpochReports(node)
		copies[node] = c.CopyDisk(node)
	}
	lost := key(0, "lost")
	must(c.commit(1, put(lost, "acknowledged")))
	c.Stop(1)
	c.Stop(2)
	for node, disk := range copies {
		c.Restore(node, disk)
		c.Start(node)
	}
	c.Start(3)
	c.eventually("a read", func() bool {
		value, err := c.readAt(3, c.now(), lost)
		if err == nil && value != "" {
			t.Errorf("the shard has %q, which none of its disks can hold", value)
		}
		return err == nil
	})
}

// Pebble takes a damaged last record of its manifest for a torn one. If that was the ingest, the set's
// entry could never be applied again.
func TestAnOnlyReplicasSSTSetOutlivesTheEndOfItsManifest(t *testing.T) {
	c := startWith(t, replicatest.Options{Nodes: 1, Shards: 1})
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	check(c.ingest(1, snapshot, "a"))
	check(c.db(1).MarkIngested(c.ctx, 0, entries))
	dir := c.Node(1).Dir
	c.Stop(1)
	manifest := slices.Max(must(filepath.Glob(filepath.Join(dir, "store/MANIFEST-*"))))
	check(os.Truncate(manifest, must(os.Stat(manifest)).Size()-1))
	c.Start(1)
	c.eventually("the entry is served", func() bool { value, _ := c.readAt(1, c.now(), entry("a")); return value == "backfilled" })
}
