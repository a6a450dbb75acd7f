package txn

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"

	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// Recovering an attempt takes a call to each participant. If all who suspected a
// wide one did that, the cost would be the square of its width, and would come just
// when the cluster is slow. So they refer it: each node makes one call, and all to
// the same referee, which does the work once.
//
// The first referee is the gateway, which answers when it has the outcome. So a slow
// one is asked once by each node, however long it takes. Nothing rests on there being
// only one referee: any number reach the same outcome (see shard.Tally).

// maxReferees is how many are heard, if none of them can tell the outcome. One may be
// cut off from a shard that the next can reach.
const maxReferees = 3

// The request holds only the attempt's ID and participants.
var referMethod = transport.NewMethod[shard.Attempt, shard.Vote](51, "txn.refer")

// refer has a wide attempt's outcome brought to the shards that this node leads,
// of which own is one. If no referee can tell it, a later round tries again.
func (db *DB) refer(ctx context.Context, own store.ShardID, attempt *shard.Attempt) {
	request, heard := &shard.Attempt{ID: attempt.ID, Participants: attempt.Participants}, 0
	for node := range db.referees(request) {
		if heard == maxReferees || ctx.Err() != nil || !db.host.AwaitsOutcome(own, attempt.ID) {
			return
		}
		switch outcome, err := referMethod.Call(ctx, db.transport, node, request); {
		case err != nil:
		case outcome.Status == shard.Unknown:
			heard++
		default:
			db.host.Resolve(db.transport.Self(), attempt.Participants, shard.Outcome{ID: attempt.ID, Vote: *outcome})
			return
		}
	}
}

// referees yields the gateway, the participants' homes, and last this node, each once.
// It goes by the map and not by who leads, so that all nodes have the same order.
func (db *DB) referees(attempt *shard.Attempt) iter.Seq[transport.NodeID] {
	return func(yield func(transport.NodeID) bool) {
		seen := map[transport.NodeID]bool{}
		offer := func(node transport.NodeID) bool {
			again := seen[node]
			seen[node] = true
			return again || yield(node)
		}
		if !offer(attempt.ID.Gateway) {
			return
		}
		shards := attempt.Participants
		first := int(attempt.ID.Sequence % uint64(len(shards))) // one gateway's attempts go to many referees
		for i := range shards {
			if !offer(db.Replicas(shards[(first+i)%len(shards)])[0]) {
				return
			}
		}
		offer(db.transport.Self())
	}
}

func (db *DB) serveRefer(ctx context.Context, _ transport.NodeID, attempt *shard.Attempt) (*shard.Vote, error) {
	if !attempt.IsWide() || int(slices.Max(attempt.Participants)) >= db.Shards() {
		return nil, errors.New("a referred attempt must name its participants")
	}
	v, opened := db.docket.open(attempt.ID)
	if opened { // not under ctx: others wait for it, whatever becomes of this caller
		db.docket.close(v, db.judge(db.refereeing, attempt))
	}
	select {
	case <-v.reached:
		return &v.outcome, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// judge recovers a wide attempt for all of its participants.
func (db *DB) judge(ctx context.Context, attempt *shard.Attempt) shard.Vote {
	// An inquiry aborts an attempt at a shard that it has yet to reach. That one
	// participant has lost touch with the gateway is not reason enough.
	if _, live := db.probe(ctx, attempt.ID); live {
		return shard.Vote{}
	}
	shards := attempt.Participants
	if len(shards) > maxFanOut {
		// Often any one of them knows the outcome, or has never seen the attempt.
		if vote := db.inquireBriefly(ctx, shards[rand.N(len(shards))], attempt.ID).Vote; vote.IsOutcome() {
			db.conclude(attempt, vote)
			return vote
		}
		if db.widePolls.Acquire(ctx, 1) != nil {
			return shard.Vote{}
		}
		defer db.widePolls.Release(1)
	}
	return db.recover(ctx, attempt)
}
