package txn

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
)

// maxBatchedBytes bounds an attempt whose prepares are sent in one call for each node. A
// node handles a call's prepares one by one, so larger ones get a call each.
const maxBatchedBytes = 32 << 10

// A nodeBatch holds the prepares for one node, and the place for their replies.
type nodeBatch struct {
	node     base.NodeID
	prepares shardapi.PrepareRequests
	replies  []*shardapi.PrepareReply
	call     transport.Pending[shardapi.PrepareRequests, shardapi.PrepareReplies]
}

// prepareAll sends the prepares. It may reorder requests, and returns the replies in the
// same order.
func (db *DB) prepareAll(ctx context.Context, requests []shardapi.PrepareRequest) []*shardapi.PrepareReply {
	replies := make([]*shardapi.PrepareReply, len(requests))
	small := len(requests) > 1 && len(requests) <= maxFanOut && sizeOf(requests) <= maxBatchedBytes
	if small {
		db.prepareByNode(ctx, requests, replies)
		if !slices.Contains(replies, nil) {
			return replies
		}
	}
	window := newWindow(requests, db.windowBytes, db.clock.Now)
	defer window.close()
	var doomed atomic.Bool
	inParallel(len(requests), func(i int) {
		if replies[i] != nil {
			return
		}
		if i > 0 {
			fault.Reach("txn.between-prepares")
		}
		defer window.leave(window.enter(&requests[i].Attempt))
		if doomed.Load() { // a prepare that is never sent counts as refused
			replies[i] = refused(shardapi.Busy, requests[i].Shard)
			return
		}
		replies[i] = db.prepare(ctx, requests[i:i+1])
		if callsForRetry(replies[i].Refusal) {
			doomed.Store(true)
		}
	})
	return replies
}

// callsForRetry reports whether a refusal only leads to another attempt. The remaining
// prepares then need not be sent: that attempt will find any other reason to refuse.
func callsForRetry(r *Refusal) bool {
	return r != nil && (r.Reason == shardapi.Busy || r.Reason == shardapi.Leaderless || r.Reason == shardapi.StaleLease || r.Reason == shardapi.Unvalidated)
}

func sizeOf(requests []shardapi.PrepareRequest) (bytes int) {
	for i := range requests {
		bytes += requests[i].Size()
	}
	return bytes
}

// prepareByNode makes one call to each node that seems to lead some of the shards.
// A request that had no effect is left without a reply.
func (db *DB) prepareByNode(ctx context.Context, requests []shardapi.PrepareRequest, replies []*shardapi.PrepareReply) {
	batches := make([]nodeBatch, 0, len(requests))
	for node, led := range byLeader(db, requests, func(r *shardapi.PrepareRequest) base.ShardID { return r.Shard }) {
		batches, replies = append(batches, nodeBatch{node: node, prepares: led, replies: replies[:len(led)]}), replies[len(led):]
	}
	// A call to this node runs inside Wait, so it is started last and waited for first.
	last := len(batches) - 1
	if own := slices.IndexFunc(batches, func(p nodeBatch) bool { return p.node == db.transport.Self() }); own >= 0 {
		batches[own], batches[last] = batches[last], batches[own]
	}
	open := make([]leaderCall, 0, 8)
	for i := range batches {
		for j := range batches[i].prepares {
			open = append(open, db.beginCall(batches[i].prepares[j].Shard))
		}
		if i == last {
			fault.Reach("txn.between-prepares")
		}
		batches[i].call = shardapi.PrepareMethod.Start(ctx, db.transport, batches[i].node, &batches[i].prepares)
	}
	for i := last; i >= 0; i-- {
		results, err := batches[i].call.Wait(ctx)
		for range batches[i].prepares {
			open[len(open)-1].end(ctx, err)
			open = open[:len(open)-1]
		}
		db.unpack(&batches[i], results, err)
	}
}

func (db *DB) unpack(p *nodeBatch, results *shardapi.PrepareReplies, err error) {
	for i := range p.prepares {
		switch id := p.prepares[i].Shard; {
		case errors.Is(err, transport.ErrNotSent):
			db.missed(id, p.node, 0)
		case err != nil || len(*results) != len(p.prepares):
			p.replies[i] = &shardapi.PrepareReply{PrepareResult: shardapi.PrepareResult{Status: shardapi.Unknown}}
		case (*results)[i].Redirected:
			db.missed(id, p.node, (*results)[i].Leader)
		default:
			p.replies[i] = &(*results)[i]
		}
	}
}

// prepare sends one participant its prepare, wherever its leader is.
func (db *DB) prepare(ctx context.Context, one shardapi.PrepareRequests) *shardapi.PrepareReply {
	replies, err := route(ctx, db, one[0].Shard, shardapi.PrepareMethod, &one, routeOptions{blocksOthers: len(one[0].Participants) > 0, refusable: true})
	if err != nil {
		return failedPrepare(one[0].Shard, err)
	}
	return &(*replies)[0]
}
