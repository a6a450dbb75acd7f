package txn

import (
	"context"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/ticker"
	"ledgerline/internal/kv/shardapi"
)

// A leader can hang while its node still answers pings. It then redirects nobody and is suspected by nobody, so a
// gateway would send it every request for good, although the other replicas have elected a successor.
//
// So a call that its caller gives up, or that lasts for a whole successorPeriod, makes the gateway ask the shard's
// replicas who leads. It believes only a majority: the hung leader still names itself, and must not draw the calls
// back whenever one waits for a lock at its successor. A leader that is merely slow costs those few questions.

const successorPeriod = time.Second

// openCalls counts a gateway's unanswered calls to one shard, by the parity of the period in which they began.
type openCalls struct {
	byPeriod [2]atomic.Int32
	givenUp  atomic.Bool // a call has been, in this period
}

// A leaderCall is a call to a shard's supposed leader that has not ended.
type leaderCall struct {
	calls  *openCalls
	period uint32
}

// beginCall must come before each call to a shard's supposed leader.
func (db *DB) beginCall(id base.ShardID) leaderCall {
	c := leaderCall{&db.leaders.of(id).calls, db.leaders.period.Load() % 2}
	c.calls.byPeriod[c.period].Add(1)
	return c
}

// end takes the call's context and its error.
func (c leaderCall) end(ctx context.Context, err error) {
	c.calls.byPeriod[c.period].Add(-1)
	if err != nil && ctx.Err() != nil {
		c.calls.givenUp.Store(true)
	}
}

// watchForSuccessors asks about each shard whose calls are overdue, once in a period, until ctx ends.
func (db *DB) watchForSuccessors(ctx context.Context) {
	for range ticker.Every(ctx, successorPeriod) {
		var overdue []base.ShardID
		next := db.leaders.period.Load() + 1 // has the parity of the period before this one
		for id, hint := range db.leaders.all() {
			if hint.calls.givenUp.Swap(false) || hint.calls.byPeriod[next%2].Load() > 0 {
				overdue = append(overdue, base.ShardID(id))
			}
		}
		db.leaders.period.Store(next)
		if len(overdue) > 0 {
			ctx, cancel := context.WithTimeout(ctx, successorPeriod/2)
			inParallel(len(overdue), func(i int) { db.findSuccessor(ctx, overdue[i]) })
			cancel()
		}
	}
}

// findSuccessor changes the guess at a shard's leader if most of its replicas name another node.
func (db *DB) findSuccessor(ctx context.Context, id base.ShardID) {
	doubted, replicas := db.leaderOf(id), db.candidates(id)
	named := make([]base.NodeID, len(replicas))
	inParallel(len(replicas), func(i int) {
		if replicas[i] == doubted {
			return
		}
		switch reply, err := shardapi.IsLeaderMethod.Call(ctx, db.transport, replicas[i], &shardapi.Reference{Shard: id}); {
		case err != nil:
		case reply.Redirected:
			named[i] = reply.Leader
		default:
			named[i] = replicas[i]
		}
	})
	votes := map[base.NodeID]int{}
	for _, node := range named {
		votes[node]++
		if node != 0 && 2*votes[node] > len(replicas) {
			db.missed(id, doubted, node)
			return
		}
	}
}
