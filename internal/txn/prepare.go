package txn

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"ledgerline/internal/fault"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// maxParcelledBytes bounds an attempt whose prepares share calls. A node works
// through a call's parts in turn, so those of a larger one are better off apart.
const maxParcelledBytes = 32 << 10

// A parcel is the prepares for one node, and the place for their votes.
type parcel struct {
	node     transport.NodeID
	prepares shard.Prepares
	replies  []*shard.VoteReply
	call     transport.Pending[shard.Prepares, shard.Votes]
}

// gather returns the participants' votes, in the order in which it leaves the requests.
func (db *DB) gather(ctx context.Context, requests []shard.PrepareRequest) []*shard.VoteReply {
	replies := make([]*shard.VoteReply, len(requests))
	small := len(requests) > 1 && len(requests) <= maxFanOut && sizeOf(requests) <= maxParcelledBytes
	if small {
		db.sendParcels(ctx, requests, replies)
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
		if doomed.Load() { // never to be sent, which is as good as refused
			replies[i] = &shard.VoteReply{Vote: shard.Vote{Status: shard.Aborted}, Refusal: &Refusal{Reason: shard.Busy}}
		} else if replies[i] = asVote(db.prepare(ctx, requests[i:i+1])); callsForRetry(replies[i].Refusal) {
			doomed.Store(true)
		}
	})
	return replies
}

// callsForRetry reports whether a refusal only leads to another attempt. That
// will bring out whatever else the shards have against the writes.
func callsForRetry(r *Refusal) bool {
	return r != nil && (r.Reason == shard.Busy || r.Reason == shard.Leaderless || r.Reason == shard.StaleLease)
}

func sizeOf(requests []shard.PrepareRequest) (bytes int) {
	for i := range requests {
		bytes += requests[i].Size()
	}
	return bytes
}

// sendParcels makes one call to each node that seems to lead some of the shards.
// A request that had no effect is left without a reply.
func (db *DB) sendParcels(ctx context.Context, requests []shard.PrepareRequest, replies []*shard.VoteReply) {
	parcels := make([]parcel, 0, len(requests))
	for node, led := range byLeader(db, requests, func(r *shard.PrepareRequest) store.ShardID { return r.Shard }) {
		parcels, replies = append(parcels, parcel{node: node, prepares: led, replies: replies[:len(led)]}), replies[len(led):]
	}
	// This node's own is served as it is waited for: sent last, and waited for first.
	last := len(parcels) - 1
	if own := slices.IndexFunc(parcels, func(p parcel) bool { return p.node == db.transport.Self() }); own >= 0 {
		parcels[own], parcels[last] = parcels[last], parcels[own]
	}
	for i := range parcels {
		if i == last {
			fault.Reach("txn.between-prepares")
		}
		parcels[i].call = shard.PrepareMethod.Start(ctx, db.transport, parcels[i].node, &parcels[i].prepares)
	}
	for i := last; i >= 0; i-- {
		votes, err := parcels[i].call.Wait(ctx)
		db.unpack(&parcels[i], votes, err)
	}
}

func (db *DB) unpack(p *parcel, votes *shard.Votes, err error) {
	for i := range p.prepares {
		switch id := p.prepares[i].Shard; {
		case errors.Is(err, transport.ErrNotSent):
			db.missed(id, p.node, 0)
		case err != nil || len(*votes) != len(p.prepares):
			p.replies[i] = &shard.VoteReply{Vote: shard.Vote{Status: shard.Unknown}}
		case (*votes)[i].Needed:
			db.missed(id, p.node, (*votes)[i].Leader)
		default:
			p.replies[i] = &(*votes)[i]
		}
	}
}

// prepare asks one participant for its vote, wherever its leader is. Its errors
// are those of askOnce.
func (db *DB) prepare(ctx context.Context, one shard.Prepares) (*shard.VoteReply, error) {
	votes, err := route(ctx, db, one[0].Shard, shard.PrepareMethod, &one, manner{holding: len(one[0].Participants) > 0})
	if err == errLeaderless {
		return leaderless(one[0].Shard), nil
	} else if err != nil {
		return nil, err
	}
	return &(*votes)[0], nil
}
