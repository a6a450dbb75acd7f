package txn

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// A shard holds back an attempt's prepare result until its dependency has committed. If the
// outcome then had to come back from the gateway, each attempt in a chain of dependencies would
// take a round trip. So the gateway tells that shard as soon as all the others have prepared. The
// shard then has every prepare result, and knows the outcome when it has its own.
//
// The price is that the gateway can no longer withdraw a prepare. If the shard loses its majority
// just then, the attempt's keys on the other shards stay blocked until it is back. So this is done
// only for a transaction that has at least longChain earlier holders of a lock ahead of it.
const longChain = 3

// prepareChained is prepareAll for an attempt that may be in a long chain on one shard. It also
// reports whether it has told that shard of the other prepares, which are irrevocable from then on.
func (db *DB) prepareChained(ctx context.Context, requests []shardapi.PrepareRequest, chained *base.ShardID) (replies []*shardapi.PrepareReply, told bool) {
	last := len(requests) - 1
	i := slices.IndexFunc(requests, func(r shardapi.PrepareRequest) bool { return chained != nil && r.Shard == *chained })
	if i < 0 || last == 0 {
		return db.prepareAll(ctx, requests), false
	}
	requests[i], requests[last] = requests[last], requests[i]
	id, held := requests[last].ID, make(chan *shardapi.PrepareReply, 1)
	go func() { held <- db.prepare(ctx, requests[last:]) }()
	replies = db.prepareAll(ctx, requests[:last])

	others := outcomeOf(replies)
	told = others.Status == shardapi.Committed && len(held) == 0
	if told {
		others.Status = shardapi.Prepared
		db.host.Resolve(db.leaderOf(*chained), []base.ShardID{*chained}, shardapi.Outcome{ID: id, PrepareResult: others})
	}
	reply := <-held
	if told && reply.Status == shardapi.Unknown {
		reply = db.finalizeOrAbort(ctx, *chained, id)
	}
	return append(replies, reply), told
}
