package txn

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
)

// If every statement waited leaderTimeout for a shard that has lost its majority, those statements would soon hold
// all of an application's connections, and the sound shards would serve nobody. So each shard has a circuit breaker.
//
// The first statement that finds a shard's leader lost starts a probe in the background. The breaker opens once
// the probe has looked for leaderTimeout, which no ordinary failover takes, and closes when the probe succeeds.
// While it is open, a statement makes its free tries, so that it finds a leader that is back, and then gets 57P03.
//
// A replica that returns is likely to bring an election. So it closes the breaker too, for another leaderTimeout.
//
// Only clients are refused. Recovery, jobs and comparisons keep waiting, since they would only ask again at once.
// So does the query for a commit that is in doubt, which a refusal would turn into 40003.

// A breaker is a gateway's circuit breaker for one shard.
type breaker struct {
	probing atomic.Bool
	outage  atomic.Pointer[outage] // nil while the breaker is closed
}

// An outage is a time of at least leaderTimeout in which a shard has had no leader.
type outage struct {
	silent []base.NodeID // the replicas that did not answer
}

type clientKey struct{}

// ForClient returns the context for a client's statements. Their reads, locks and commits
// get 57P03 at once from a shard that is known to be down.
func ForClient(ctx context.Context) context.Context { return context.WithValue(ctx, clientKey{}, true) }

func errNoLeader(id base.ShardID) *pgerr.Error {
	return pgerr.New(pgerr.CannotConnectNow, "shard %d has no leader that can serve the request", id).
		WithHint("Try again, or try another node.")
}

// awaitLeaderUnlessDown is awaitLeader, but a client does not wait for a shard whose breaker is open.
func (db *DB) awaitLeaderUnlessDown(ctx context.Context, s *retries, id base.ShardID, deadline time.Time) error {
	l := db.leaders.of(id)
	switch {
	case !l.lost.Load() || ctx.Value(clientKey{}) == nil:
	case !db.isDown(id):
		if l.breaker.probing.CompareAndSwap(false, true) {
			go db.probeForLeader(id, &l.breaker)
		}
	case s.tries <= freeTries:
		return nil
	default:
		return errNoLeader(id).WithDetail("The shard has been down for over %v.", leaderTimeout)
	}
	db.awaitLeader(ctx, id, deadline)
	return nil
}

// isDown reports whether a shard's breaker is open.
func (db *DB) isDown(id base.ShardID) bool {
	o := db.leaders.of(id).breaker.outage.Load()
	return o != nil && !slices.ContainsFunc(o.silent, db.hears)
}

// hears reports whether a node answers.
func (db *DB) hears(node base.NodeID) bool { return !db.transport.Suspects(node) }

// probeForLeader keeps a shard's breaker current, until the shard has a leader or is split, or this node stops.
func (db *DB) probeForLeader(id base.ShardID, b *breaker) {
	defer b.probing.Store(false)
	defer b.outage.Store(nil)
	silentReplicas := func() []base.NodeID { return slices.DeleteFunc(slices.Clone(db.Replicas(id)), db.hears) }
	for {
		silent, deadline := silentReplicas(), time.Now().Add(leaderTimeout)
		db.awaitLeader(db.coordinating, id, deadline)
		switch {
		case time.Now().Before(deadline):
			return
		case slices.ContainsFunc(silent, db.hears):
			b.outage.Store(nil)
		default:
			b.outage.Store(&outage{silentReplicas()})
		}
	}
}
