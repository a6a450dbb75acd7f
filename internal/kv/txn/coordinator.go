package txn

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
)

// Recovering an attempt takes a call to each participant. If every participant of a wide
// attempt (see shardapi.Attempt.IsWide) did that, the calls would grow with the square of
// their number, just when the cluster is slow. So each node instead makes one call, all
// to the same recovery coordinator, which does the work once.
//
// The first coordinator is the gateway, which replies when it has the outcome. So each
// node asks a slow gateway only once. Safety does not depend on there being a single
// coordinator: any number reach the same outcome (see shardapi.DecideOutcome).

// maxRecoveryCoordinators is how many may answer Unknown before a node gives up for now.
// One may be cut off from a shard that the next can reach.
const maxRecoveryCoordinators = 3

// The request holds only the attempt's ID and participants.
var recoverMethod = transport.NewMethod[shardapi.Attempt, shardapi.PrepareResult](51, "txn.recover").FailFast()

// delegateRecovery gets a wide attempt's outcome from a recovery coordinator, and
// resolves it on the shards that this node leads, of which own is one. If no coordinator
// knows the outcome, a later survey tries again.
func (db *DB) delegateRecovery(ctx context.Context, own base.ShardID, attempt *shardapi.Attempt) {
	request, heard := &shardapi.Attempt{ID: attempt.ID, Participants: attempt.Participants}, 0
	for node := range db.recoveryCoordinators(request) {
		if heard == maxRecoveryCoordinators || ctx.Err() != nil || !db.host.AwaitsOutcome(own, attempt.ID) {
			return
		}
		switch outcome, err := recoverMethod.Call(ctx, db.transport, node, request); {
		case err != nil:
		case outcome.Status == shardapi.Unknown:
			heard++
		default:
			db.host.Resolve(db.transport.Self(), attempt.Participants, shardapi.Outcome{ID: attempt.ID, PrepareResult: *outcome})
			return
		}
	}
}

// recoveryCoordinators yields the gateway, the participants' preferred leaders, and last
// this node, each once. It follows the shard map and not the actual leaders, so that all
// nodes have the same order.
func (db *DB) recoveryCoordinators(attempt *shardapi.Attempt) iter.Seq[base.NodeID] {
	return func(yield func(base.NodeID) bool) {
		seen := map[base.NodeID]bool{}
		offer := func(node base.NodeID) bool {
			again := seen[node]
			seen[node] = true
			return again || yield(node)
		}
		if !offer(attempt.ID.Gateway) {
			return
		}
		shards := attempt.Participants
		first := int(attempt.ID.Sequence % uint64(len(shards))) // spreads one gateway's attempts over many coordinators
		for i := range shards {
			if !offer(db.candidates(shards[(first+i)%len(shards)])[0]) {
				return
			}
		}
		offer(db.transport.Self())
	}
}

func (db *DB) serveRecover(ctx context.Context, _ base.NodeID, attempt *shardapi.Attempt) (*shardapi.PrepareResult, error) {
	if !attempt.IsWide() || int(slices.Max(attempt.Participants)) >= db.Layout().IDBound() {
		return nil, errors.New("an attempt to recover must name its participants")
	}
	v, opened := db.outcomes.open(attempt.ID)
	if opened { // not under ctx: others wait for it, whatever becomes of this caller
		db.outcomes.close(v, db.coordinateRecovery(db.coordinating, attempt))
	}
	select {
	case <-v.reached:
		return &v.outcome, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// coordinateRecovery recovers a wide attempt for all of its participants.
func (db *DB) coordinateRecovery(ctx context.Context, attempt *shardapi.Attempt) shardapi.PrepareResult {
	// A query aborts an attempt at a shard that its prepare has not reached yet. So the
	// coordinator first checks for itself that the gateway is gone.
	gateway := db.probe(ctx, attempt.ID)
	if gateway.Live {
		return shardapi.PrepareResult{}
	}
	if gateway.Outcome.IsOutcome() {
		return gateway.Outcome
	}
	shards := attempt.Participants
	if len(shards) > maxFanOut {
		// Often any one of them knows the outcome, or has never seen the attempt.
		if result := db.queryBriefly(ctx, shardapi.FinalizeOrAbortMethod, shards[rand.N(len(shards))], attempt.ID).PrepareResult; result.IsOutcome() {
			db.conclude(attempt, result)
			return result
		}
		if db.wideRecoveries.Acquire(ctx, 1) != nil {
			return shardapi.PrepareResult{}
		}
		defer db.wideRecoveries.Release(1)
	}
	return db.recover(ctx, attempt)
}
