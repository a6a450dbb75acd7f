package txn

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/kv/shardapi"
)

// Every gateway looks for a lost leader at the same two replicas, which are busy with an
// election. So the longest pause between two tries grows by this much for each shard.
const pausePerShard = 250 * time.Microsecond

// A leaderHint is what a gateway knows of a shard's leader.
type leaderHint struct {
	guess atomic.Uint32 // the node to try first; 0 for the first of its replicas
	lost  atomic.Bool   // a node could neither serve nor name the leader, and none has been found since

	turn  chan struct{} // holds a token while a request is looking
	tries int           // since the leader was lost; guarded by turn

	breaker breaker
	calls   openCalls
}

// leaderHints has a hint for each shard. It grows when splits add shards.
type leaderHints struct {
	growing sync.Mutex
	byShard atomic.Pointer[[]*leaderHint]
	period  atomic.Uint32 // counts those of watchForSuccessors
}

// all returns the hints so far, by shard.
func (h *leaderHints) all() []*leaderHint {
	if hints := h.byShard.Load(); hints != nil {
		return *hints
	}
	return nil
}

func (h *leaderHints) of(id base.ShardID) *leaderHint {
	if hints := h.all(); int(id) < len(hints) {
		return hints[id]
	}
	h.growing.Lock()
	defer h.growing.Unlock()
	hints := h.all()
	for len(hints) <= int(id) {
		hints = append(hints, &leaderHint{turn: make(chan struct{}, 1)})
	}
	h.byShard.Store(&hints)
	return hints[id]
}

// candidates returns the nodes that may lead a shard. A prepare may name a participant that is too new
// for this node's map. Requests for it go to this node, and miss, until the map has caught up.
func (db *DB) candidates(id base.ShardID) []base.NodeID {
	if nodes := db.Replicas(id); len(nodes) > 0 {
		return nodes
	}
	return []base.NodeID{db.transport.Self()}
}

// leaderOf returns the best guess at a shard's leader.
func (db *DB) leaderOf(id base.ShardID) base.NodeID {
	if node := db.leaders.of(id).guess.Load(); node != 0 {
		return base.NodeID(node)
	}
	return db.candidates(id)[0]
}

// missed improves the guess, after a node has failed to serve a shard.
func (db *DB) missed(id base.ShardID, tried, hint base.NodeID) {
	l := db.leaders.of(id)
	if hint == 0 {
		l.lost.Store(true)
		replicas := db.candidates(id)
		hint = replicas[(slices.Index(replicas, tried)+1)%len(replicas)]
	}
	if db.leaderOf(id) == tried { // else another request has found out more
		l.guess.Store(uint32(hint))
	}
}

// awaitLeader returns once a shard's leader is not lost, or at the deadline.
//
// Requests for a shard without a leader pile up in every gateway. If each retried by
// itself, they would overload the remaining replicas. So one at a time probes for all.
func (db *DB) awaitLeader(ctx context.Context, id base.ShardID, deadline time.Time) {
	l := db.leaders.of(id)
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
		if db.Layout().IsRetired(id) { // it may have been erased
			return
		}
		l.tries++
		if l.tries > freeTries {
			async.Sleep(ctx, backoff(l.tries-freeTries, max(maxPause, time.Duration(db.Shards())*pausePerShard)))
		}
		node := db.leaderOf(id)
		switch reply, err := shardapi.IsLeaderMethod.Call(ctx, db.transport, node, &shardapi.Reference{Shard: id}); {
		case ctx.Err() != nil:
			return
		case err != nil:
			db.missed(id, node, 0)
		case reply.Redirected:
			db.missed(id, node, reply.Leader)
		default:
			l.tries = 0
			l.lost.Store(false)
		}
	}
}
