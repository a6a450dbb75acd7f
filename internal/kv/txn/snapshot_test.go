package txn

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/storage/store"
)

// An interceptor runs a test's code at chosen steps of shard 0's replicas.
type interceptor struct {
	beforeApply func(context.Context, *replica.Group, base.NodeID)
	beforeClose func(base.NodeID)
	failsOn     base.NodeID // the node on which Apply fails
}

// intercepted is a replica that consults its cluster's interceptor, if any.
type intercepted struct {
	replica.Machine
	c     *cluster
	group *replica.Group
	node  base.NodeID
}

func (m intercepted) Apply(ctx context.Context, commands [][]byte, batch *pebble.Batch) error {
	if i := m.c.interceptor.Load(); i != nil && i.beforeApply != nil {
		i.beforeApply(ctx, m.group, m.node)
	}
	if i := m.c.interceptor.Load(); i != nil && i.failsOn == m.node {
		return errors.New("the test has made applying fail")
	}
	return m.Machine.Apply(ctx, commands, batch)
}

func (m intercepted) Close() {
	if i := m.c.interceptor.Load(); i != nil && i.beforeClose != nil {
		i.beforeClose(m.node)
	}
	m.Machine.Close()
}

// holdBeforeSnapshot leaves a node behind until it is sent a snapshot, and
// returns at the last moment before it installs that. It goes on at release.
func (c *cluster) holdBeforeSnapshot(behind base.NodeID, awaitOpen func()) (release func()) {
	var closing atomic.Bool
	held, release := context.WithCancel(c.ctx)
	hold := &interceptor{beforeClose: func(node base.NodeID) {
		if node == behind {
			closing.Store(true)
			<-held.Done()
		}
	}}
	for written := 0; !closing.Load(); {
		c.interceptor.Store(nil)
		check(c.Node(behind).Store.Flush())
		c.Shutdown(behind)
		for range 60 {
			written++
			must(c.commit(other(behind), put(key(0, fmt.Sprint(written)), strings.Repeat("x", 40<<10))))
		}
		c.Isolate(behind)
		c.Start(behind)
		awaitOpen()
		c.interceptor.Store(hold)
		c.Heal(behind)
		c.eventually("it catches up", func() bool { return closing.Load() || c.stored(behind, rows) == written })
	}
	return release
}

// holdFollowers lets only the leader apply, until release.
func (c *cluster) holdFollowers() (release func()) {
	held, release := context.WithCancel(c.ctx)
	c.interceptor.Store(&interceptor{beforeApply: func(ctx context.Context, g *replica.Group, node base.NodeID) {
		for held.Err() == nil && ctx.Err() == nil && g.Leader() != node {
			time.Sleep(time.Millisecond)
		}
	}})
	return release
}

// Node 3 ingests just before it would install a snapshot that lacks the SST set,
// and so counts toward the majority. Node 1, the other holder, logs the SST set
// and loses its disk before anybody has fetched from it.
func TestAShardOutlivesASnapshotThatCrossesAnIngest(t *testing.T) {
	c := startWith(t, replicatest.Options{MaxLogBytes: 128 << 10})
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	awaitPin := func() {
		c.eventually("node 3 has the pin", func() bool {
			return c.db(3).host.ReadPinned(c.ctx, 0, entries, snapshot, func(*store.Store) error { return nil }) == nil
		})
	}
	awaitPin()

	install := c.holdBeforeSnapshot(3, awaitPin)
	check(c.ingest(3, snapshot, "a"))
	install()
	c.eventually("node 3 has caught up", func() bool { return c.stored(3, rows) >= c.stored(1, rows) })

	check(c.ingest(1, snapshot, "a"))
	apply := c.holdFollowers()
	c.eventually("the SST set is logged", func() bool { return c.db(1).MarkIngested(c.ctx, 0, entries) == nil })
	c.Stop(1)
	c.Wipe(1)
	apply()
	c.Start(1)

	c.eventually("the shard serves the SST set", func() bool {
		value, _ := c.readAt(2, c.now(), entry("a"))
		return value == "backfilled"
	})
	c.eventually("every replica has it", func() bool { return c.stored(1, entries)+c.stored(2, entries)+c.stored(3, entries) == 3 })
}
