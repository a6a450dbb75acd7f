package txn

import (
	"context"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
)

// hang makes a node sit on a method's calls until ctx ends. It first calls arrived.
func hang[Req, Rep any](ctx context.Context, m *transport.Method[Req, Rep], t *transport.Transport, arrived func()) {
	m.Handle(t, func(context.Context, base.NodeID, *Req) (*Rep, error) {
		arrived()
		<-ctx.Done()
		return nil, ctx.Err()
	})
}

// Node 1 leads shard 0. Node 3 says that it does, and answers no request. The gateway is node 5, which has
// no replica, and so makes no other calls.
func TestAGatewayLeavesAHungLeaderForItsSuccessor(t *testing.T) {
	t.Parallel()
	read := func(ctx context.Context, tx *Txn) { tx.Get(ctx, nil, []Key{key(0, "k")}) }
	write := func(shards ...base.ShardID) func(context.Context, *Txn) {
		return func(ctx context.Context, tx *Txn) {
			batch := Batch{Lease: forever}
			for _, id := range shards {
				batch.Writes = append(batch.Writes, Write{Key: key(id, "k"), Op: Put})
			}
			tx.Commit(ctx, batch)
		}
	}
	for name, test := range map[string]struct {
		request func(context.Context, *Txn)
		givenUp bool
	}{
		"a read that is given up": {read, true},
		"a read":                  {read, false},
		"a commit on one shard":   {write(0), false},
		"a commit on two shards":  {write(0, 1), false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWith(t, replicatest.Options{Nodes: 5, Shards: 2})
			gateway, hung := c.db(5), c.Node(3).Transport
			ctx, giveUp := context.WithCancel(c.ctx)
			defer giveUp()
			arrived := func() {
				if test.givenUp {
					giveUp()
				}
			}
			hang(c.ctx, shardapi.GetMethod, hung, arrived)
			hang(c.ctx, shardapi.PrepareMethod, hung, arrived)
			shardapi.IsLeaderMethod.Handle(hung, func(context.Context, base.NodeID, *shardapi.Reference) (*shardapi.Redirect, error) {
				return &shardapi.Redirect{}, nil
			})
			gateway.missed(0, 1, 3)

			go test.request(ctx, c.begin(5, RepeatableRead))
			c.eventually("the gateway turns to the successor", func() bool { return gateway.leaderOf(0) == 1 })
			gateway.findSuccessor(c.ctx, 0)
			if leader := gateway.leaderOf(0); leader != 1 {
				t.Errorf("the gateway has gone back to node %d", leader)
			}
		})
	}
}
