package txn

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// resolveDoubt fills in the prepare results whose replies were lost, as far as the
// attempt's outcome depends on them.
//
// A shard that has lost its majority may not answer for hours, and meanwhile the attempt
// blocks its keys on every other shard. So the gateway soon asks all participants to
// withdraw their prepares. The first that does aborts the attempt, whatever the
// unreachable shard has done.
func (db *DB) resolveDoubt(ctx context.Context, requests []shardapi.PrepareRequest, replies []*shardapi.PrepareReply) {
	id := requests[0].ID
	if len(requests) == 1 {
		replies[0] = db.finalizeOrAbort(ctx, requests[0].Shard, id)
		return
	}
	collectResults(ctx, replies, func(ctx context.Context, i int) *shardapi.PrepareReply {
		if replies[i].Status != shardapi.Unknown {
			return replies[i]
		}
		return db.queryBriefly(ctx, shardapi.StatusOrAbortMethod, requests[i].Shard, id)
	})
	if outcomeOf(replies).Status != shardapi.Unknown {
		return
	}
	silent := requests[slices.IndexFunc(replies, func(r *shardapi.PrepareReply) bool { return r.Status == shardapi.Unknown })].Shard
	// Any prepare may be withdrawn from here on, so the earlier replies no longer count,
	// even from a shard that does not answer again.
	collectResults(ctx, replies, func(ctx context.Context, i int) *shardapi.PrepareReply {
		reply := db.query(ctx, shardapi.WithdrawMethod, requests[i].Shard, id)
		if reply.Status == shardapi.Aborted {
			return refused(shardapi.Leaderless, silent)
		}
		return reply
	})
}

// collectResults fills replies by calling ask for each, in parallel. It stops once one
// shard knows the outcome, and may leave the rest Unknown.
func collectResults(ctx context.Context, replies []*shardapi.PrepareReply, ask func(ctx context.Context, i int) *shardapi.PrepareReply) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	inParallel(len(replies), func(i int) {
		if ctx.Err() != nil {
			replies[i] = &shardapi.PrepareReply{}
			return
		}
		replies[i] = ask(ctx, i)
		if replies[i].IsOutcome() {
			stop()
		}
	})
}

// A queryMethod asks a shard for its prepare result. All three abort an attempt that the shard has
// not seen. Of a prepare, shardapi.FinalizeOrAbortMethod makes it irrevocable, StatusOrAbortMethod
// leaves it open to withdrawal, and WithdrawMethod asks for the withdrawal.
type queryMethod = method[shardapi.Reference, shardapi.PrepareReply]

// finalizeOrAbort returns a shard's irrevocable prepare result, or Unknown if it cannot be reached.
func (db *DB) finalizeOrAbort(ctx context.Context, id base.ShardID, attempt shardapi.ID) *shardapi.PrepareReply {
	return db.query(ctx, shardapi.FinalizeOrAbortMethod, id, attempt)
}

// query returns a shard's prepare result, or Unknown if the shard has no leader for
// several elections' time.
func (db *DB) query(ctx context.Context, m queryMethod, id base.ShardID, attempt shardapi.ID) *shardapi.PrepareReply {
	for s := (retries{}); ; {
		reply, err := db.queryOnce(ctx, m, id, attempt, false)
		if err == nil {
			return explained(reply)
		}
		if db.pause(ctx, &s, id) != nil {
			return &shardapi.PrepareReply{}
		}
	}
}

// queryBriefly is like query, but gives up after blockingTimeout.
func (db *DB) queryBriefly(ctx context.Context, m queryMethod, id base.ShardID, attempt shardapi.ID) *shardapi.PrepareReply {
	reply, err := db.queryOnce(ctx, m, id, attempt, true)
	if err != nil {
		return &shardapi.PrepareReply{}
	}
	return explained(reply)
}

// queryOnce routes a query to a shard's leader, unless the answer follows from a split.
func (db *DB) queryOnce(ctx context.Context, m queryMethod, id base.ShardID, attempt shardapi.ID, briefly bool) (*shardapi.PrepareReply, error) {
	if db.cameTooLate(id, attempt) {
		return refused(shardapi.Busy, id), nil
	}
	return route(ctx, db, id, m, &shardapi.Reference{Shard: id, ID: attempt}, routeOptions{repeatable: true, blocksOthers: briefly, evenRetired: true})
}

// explained adds a reason to an abort that was learned by a query. The shard no longer
// knows the true reason, so the gateway makes another attempt to find it.
func explained(reply *shardapi.PrepareReply) *shardapi.PrepareReply {
	if reply.Status == shardapi.Aborted {
		reply.Refusal = &Refusal{Reason: shardapi.Busy}
	}
	return reply
}
