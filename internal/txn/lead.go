package txn

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/control"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// Every gateway looks for a lost leader at the same two replicas, which have an
// election to hold. So in a large cluster each asks less often than maxPause.
const pausePerShard = 250 * time.Microsecond

// A lead is what a gateway knows of a shard's leader.
type lead struct {
	guess atomic.Uint32 // the node to try first; 0 for the first of its replicas
	lost  atomic.Bool   // a node could neither serve nor name one, and none has been found since

	turn  chan struct{} // holds a token while a request is looking
	tries int           // since the leader was lost; it goes with the turn
}

func newLeads(shards int) []lead {
	leads := make([]lead, shards)
	for i := range leads {
		leads[i].turn = make(chan struct{}, 1)
	}
	return leads
}

// leaderOf returns the best guess at a shard's leader.
func (db *DB) leaderOf(id store.ShardID) transport.NodeID {
	if node := db.leaders[id].guess.Load(); node != 0 {
		return transport.NodeID(node)
	}
	return db.Replicas(id)[0]
}

// missed improves the guess, after a node has failed to serve a shard.
func (db *DB) missed(id store.ShardID, tried, hint transport.NodeID) {
	l := &db.leaders[id]
	if hint == 0 {
		l.lost.Store(true)
		replicas := db.Replicas(id)
		hint = replicas[(slices.Index(replicas, tried)+1)%len(replicas)]
	}
	if db.leaderOf(id) == tried { // else another request has found out more
		l.guess.Store(uint32(hint))
	}
}

// awaitLeader returns once a shard's leader is not lost, or at the deadline.
//
// Requests pile up on a shard without a leader, in every gateway. If each tried
// for itself they would swamp the replicas that are left. So one asks for all.
func (db *DB) awaitLeader(ctx context.Context, id store.ShardID, deadline time.Time) {
	l := &db.leaders[id]
	if !l.lost.Load() {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return
	}
	for l.lost.Load() && !db.transport.Closed() {
		if l.tries++; l.tries > freeTries {
			control.Sleep(ctx, backoff(l.tries-freeTries, max(maxPause, time.Duration(len(db.leaders))*pausePerShard)))
		}
		node := db.leaderOf(id)
		switch reply, err := shard.LeadsMethod.Call(ctx, db.transport, node, &shard.Reference{Shard: id}); {
		case ctx.Err() != nil:
			return
		case err != nil:
			db.missed(id, node, 0)
		case reply.Needed:
			db.missed(id, node, reply.Leader)
		default:
			l.tries = 0
			l.lost.Store(false)
		}
	}
}
