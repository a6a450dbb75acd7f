package txn

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/replica/replicatest"
	"ledgerline/internal/shard"
	"ledgerline/internal/transport"
)

// Node 3 is all that is left of shard 0. Requests that each tried for themselves
// would ask it a dozen times or more.
func TestOneRequestLooksForALostLeaderForAll(t *testing.T) {
	c := startWith(t, replicatest.Options{Nodes: 5})
	c.Shutdown(1)
	c.Shutdown(2)
	var asked atomic.Int32
	shard.GetMethod.Handle(c.Node(3).Transport, func(context.Context, transport.NodeID, *shard.ReadRequest[Key]) (*shard.ReadReply[Entry], error) {
		asked.Add(1)
		return &shard.ReadReply[Entry]{Answers: []shard.Answer[Entry]{{Redirect: shard.Redirect{Needed: true}}}}, nil
	})
	c.eventually("node 3 does not lead", func() bool {
		return must(shard.LeadsMethod.Call(c.ctx, c.Node(3).Transport, 3, &shard.Reference{})).Needed
	})

	const readers = 100
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() {
			tx := c.begin(5, RepeatableRead)
			defer tx.Rollback()
			if _, err := tx.Get(ctx, nil, []Key{key(0, "k")}); err == nil {
				t.Error("a shard without a majority was read")
			}
		})
	}
	reading.Wait()
	if n := asked.Load(); n > readers*(freeTries+1) {
		t.Errorf("%d readers asked %d times", readers, n)
	}
}
