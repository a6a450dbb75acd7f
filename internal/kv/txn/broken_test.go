package txn

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/tools/tier"
)

// breakNode makes a node fail to apply, now and at every later try.
func (c *cluster) breakNode(node base.NodeID) {
	c.interceptor.Store(&interceptor{failsOn: node})
	c.eventually("the replica breaks", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, _ = c.db(3).Fence(ctx, 0, 0) // any entry will do
		_, broken := c.Node(node).Host.Condition()
		return slices.Contains(broken, 0)
	})
}

// Node 3 has missed the set and node 2 loses its disk, so the broken node 1 has the only copy.
func TestABrokenReplicaServesItsSSTSet(t *testing.T) {
	c := start(t)
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	check(c.ingest(1, snapshot, "a"))
	check(c.ingest(2, snapshot, "a"))
	c.breakNode(1)
	c.Shutdown(3)
	c.eventually("the SST set is logged", func() bool { return c.db(2).MarkIngested(c.ctx, 0, entries) == nil })
	c.Stop(2)
	c.Wipe(2)
	c.Start(2)
	c.Start(3)
	c.awaitSSTSet(2, 3)
}

// With node 3 down, the set's entry commits only if the broken node 2 fetches the set.
func TestABrokenReplicaFetchesAnSSTSet(t *testing.T) {
	c := start(t)
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	check(c.ingest(1, snapshot, "a"))
	c.breakNode(2)
	c.Shutdown(3)
	c.eventually("the SST set is logged", func() bool { return c.db(1).MarkIngested(c.ctx, 0, entries) == nil })
	if c.stored(2, entries) != 1 {
		t.Error("node 2 acknowledged the entry without the set")
	}
}

// Node 1 has the set's entry in its log, and its store loses the set, as an old store would have. The peers'
// markers go too, so that its fetch never ends. It is then the preferred leader.
func TestAReplicaThatWaitsForAnSSTSetDoesNotLead(t *testing.T) {
	tier.Long(t)
	c := start(t)
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	for node := range base.NodeID(nodes) {
		check(c.ingest(node+1, snapshot, "a"))
	}
	c.Move(0, 2, 3, 1)
	c.eventually("node 2 leads", func() bool { return c.Leader(0) == 2 })
	var released atomic.Bool
	c.interceptor.Store(&interceptor{beforeApply: func(ctx context.Context, g *replica.Group, node base.NodeID) {
		for node == 1 && g.ID() == 0 && !released.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}})
	c.eventually("the SST set is logged", func() bool { return c.db(2).MarkIngested(c.ctx, 0, entries) == nil })
	must(c.commit(2, put(key(0, "before"), "")))
	c.eventually("node 3 has applied it", func() bool { return c.stored(3, rows) == 1 })
	lo, hi := store.RecordSpan(0, 'p')
	for node := range base.NodeID(nodes) {
		check(c.Node(node+1).Store.DeleteRange(lo, hi, pebble.NoSync))
	}
	released.Store(true)
	c.Move(0, 1, 2, 3)
	time.Sleep(4 * time.Second) // in which a leader tries a transfer
	c.eventually("the shard serves", func() bool {
		_, err := c.commit(2, put(key(0, "after"), ""))
		return err == nil
	})
}
