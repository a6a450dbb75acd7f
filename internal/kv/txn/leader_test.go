package txn

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/tools/tier"
)

// Node 3 is all that is left of shard 0. Requests that each tried for themselves
// would ask it a dozen times or more.
func TestOneRequestLooksForALostLeaderForAll(t *testing.T) {
	c := startWith(t, replicatest.Options{Nodes: 5})
	c.Shutdown(1)
	c.Shutdown(2)
	var asked atomic.Int32
	shardapi.GetMethod.Handle(c.Node(3).Transport, func(context.Context, base.NodeID, *shardapi.ReadRequest[Key]) (*shardapi.ReadReply[Entry], error) {
		asked.Add(1)
		return &shardapi.ReadReply[Entry]{Answers: []shardapi.Answer[Entry]{{Redirect: shardapi.Redirect{Redirected: true}}}}, nil
	})
	c.eventually("node 3 does not lead", func() bool {
		return must(shardapi.IsLeaderMethod.Call(c.ctx, c.Node(3).Transport, 3, &shardapi.Reference{})).Redirected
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

// The leader is overloaded. It works on a scan for longer than leaderTimeout, and has the gateway
// ask again both before and after that.
func TestASlowLeaderIsNotTakenForAMissingOne(t *testing.T) {
	tier.Long(t)
	c := start(t)
	var asked atomic.Int32
	for node := range base.NodeID(nodes) {
		shardapi.ScanMethod.Handle(c.Node(node+1).Transport, func(ctx context.Context, _ base.NodeID, _ *shardapi.ReadRequest[Scan]) (*shardapi.ReadReply[Page], error) {
			try := asked.Add(1)
			if try == freeTries+1 {
				async.Sleep(ctx, leaderTimeout)
			}
			again := shardapi.Redirect{Redirected: try <= freeTries+1, Leader: 1}
			return &shardapi.ReadReply[Page]{Answers: []shardapi.Answer[Page]{{Redirect: again}}}, nil
		})
	}
	tx := c.begin(1, RepeatableRead)
	defer tx.Rollback()
	if _, err := tx.Scan(c.ctx, []Scan{{Index: rows}}); err != nil {
		t.Fatal(err)
	}
}
