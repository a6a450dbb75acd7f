package txn

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/ticker"
	"ledgerline/internal/kv/shardapi"
)

const (
	// Recover checks on a prepare that has had no outcome for this long, since readers of
	// its keys are waiting.
	suspiciousPrepareAge = 200 * time.Millisecond
	// Less often, it checks on locks of this age. An abandoned lock that nobody waits
	// for only takes memory.
	suspiciousLockAge = 5 * time.Second

	// maxRecoveries bounds the prepares and locks that are checked at once.
	maxRecoveries = 256
	// maxDelegations bounds the wide attempts that wait for a recovery coordinator. They
	// are counted apart, since that wait lasts as long as a slow commit does.
	maxDelegations = 4096
	// maxWideRecoveries bounds the recoveries that query more than maxFanOut shards.
	// Overload makes commits look abandoned, so recovery must not add much load.
	maxWideRecoveries = 2
)

var recoveries = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_txn_recoveries_total", Help: "Abandoned prepares that this node finished.",
})

// Recover resolves the prepares and releases the locks that dead gateways have left on
// the shards that this node leads, until ctx ends.
func (db *DB) Recover(ctx context.Context) {
	r := &recovery{db: db}
	r.work.SetLimit(maxRecoveries)
	defer r.work.Wait()
	r.delegations.SetLimit(maxDelegations)
	defer r.delegations.Wait()
	defer db.stopCoordinating()
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watchers.Go(func() { r.followLeaderChanges(ctx) })
	watchers.Go(func() { db.watchForSuccessors(ctx) })
	for round := range ticker.Every(ctx, suspiciousPrepareAge) {
		r.survey(ctx, round%int(suspiciousLockAge/suspiciousPrepareAge) == 0)
	}
}

// A recovery is the state of Recover.
type recovery struct {
	db                *DB
	work, delegations errgroup.Group
	underWay          sync.Map // by shardapi.Reference; a wide attempt by its shardapi.ID, once for all shards
}

// followLeaderChanges surveys at short intervals after this node becomes a leader. On a
// busy shard some commits always span the change, and readers wait for them.
func (r *recovery) followLeaderChanges(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.db.host.Takeovers():
		}
		for pause := minPause; pause < suspiciousPrepareAge/2 && async.Sleep(ctx, pause); pause *= 2 {
			r.survey(ctx, false)
		}
	}
}

// survey checks on old prepares, on locks that others wait for or that the previous leader
// transferred and, if asked to, on old locks.
func (r *recovery) survey(ctx context.Context, oldLocks bool) {
	db := r.db
	for id, found := range db.host.Lingering(suspiciousPrepareAge, suspiciousLockAge) {
		// In a fixed order, prepares that cannot be decided might starve the others.
		for _, i := range rand.Perm(len(found.Prepares)) {
			r.lookInto(ctx, id, found.Prepares[i])
		}
		holders := found.Urgent
		if oldLocks {
			holders = append(holders, found.LockHolders...)
		}
		for _, holder := range holders {
			ref := shardapi.Reference{Shard: id, ID: holder}
			r.ifAbandoned(ctx, ref, func(gateway *probeReply) {
				if gateway.forfeitsLocks() {
					db.releaseAbandoned(ctx, db.transport.Self(), ref, gateway)
				}
			})
		}
	}
}

func (r *recovery) lookInto(ctx context.Context, own base.ShardID, attempt *shardapi.Attempt) {
	if attempt.IsWide() {
		r.start(&r.delegations, attempt.ID, func() { r.db.delegateRecovery(ctx, own, attempt) })
		return
	}
	r.ifAbandoned(ctx, shardapi.Reference{Shard: own, ID: attempt.ID}, func(gateway *probeReply) {
		outcome := gateway.Outcome
		if !r.db.host.AwaitsOutcome(own, attempt.ID) {
			return // the outcome arrived while the gateway was being probed
		}
		if !outcome.IsOutcome() {
			outcome = r.db.recover(ctx, attempt)
		}
		if outcome.IsOutcome() { // the announcement may have gone to this shard's previous leader
			r.db.host.Resolve(r.db.transport.Self(), []base.ShardID{own}, shardapi.Outcome{ID: attempt.ID, PrepareResult: outcome})
		}
	})
}

// ifAbandoned calls finish if the gateway of an attempt or lock holder has ended it, or
// is unreachable. The reply has the attempt's outcome, if the gateway has that cached.
func (r *recovery) ifAbandoned(ctx context.Context, ref shardapi.Reference, finish func(gateway *probeReply)) {
	r.start(&r.work, ref, func() {
		if gateway := r.db.probe(ctx, ref.ID); !gateway.Live && !(gateway.silent && fault.On("txn.await-silent-gateways")) {
			finish(gateway)
		}
	})
}

// start runs a check on a prepare or lock, unless one is under way or the group is full.
func (r *recovery) start(group *errgroup.Group, key any, look func()) {
	if _, busy := r.underWay.LoadOrStore(key, true); busy {
		return
	}
	started := group.TryGo(func() error {
		defer r.underWay.Delete(key)
		look()
		return nil
	})
	if !started {
		r.underWay.Delete(key)
	}
}

// recover decides an attempt's outcome from the participants' prepare results and
// announces it, as its gateway would have. It does not wait for a shard without a leader,
// which would hold up other recoveries. If the outcome stays unknown, a later survey
// tries again.
func (db *DB) recover(ctx context.Context, attempt *shardapi.Attempt) shardapi.PrepareResult {
	replies := make([]*shardapi.PrepareReply, len(attempt.Participants))
	collectResults(ctx, replies, func(ctx context.Context, i int) *shardapi.PrepareReply {
		return db.queryBriefly(ctx, shardapi.FinalizeOrAbortMethod, attempt.Participants[i], attempt.ID)
	})
	outcome := outcomeOf(replies)
	if outcome.IsOutcome() {
		db.conclude(attempt, outcome)
	}
	return outcome
}

func (db *DB) conclude(attempt *shardapi.Attempt, outcome shardapi.PrepareResult) {
	recoveries.Inc()
	db.announce(attempt.Participants, shardapi.Outcome{ID: attempt.ID, PrepareResult: outcome})
}

// announce tells the participants an outcome, in one message for each node. If
// that is lost, Recover on the shard's leader finds the outcome again.
func (db *DB) announce(participants []base.ShardID, outcome shardapi.Outcome) {
	if !outcome.IsOutcome() {
		invariant.Violated("attempt %v is announced in status %d", outcome.ID, outcome.Status)
	}
	shards := slices.Clone(participants)
	for node, led := range byLeader(db, shards, func(id *base.ShardID) base.ShardID { return *id }) {
		db.host.Resolve(node, led, outcome)
	}
}
