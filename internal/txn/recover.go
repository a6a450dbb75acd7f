package txn

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/control"
	"ledgerline/internal/pulse"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
)

const (
	// A prepare that has gone this long without an outcome is looked into.
	// Readers of its keys are waiting meanwhile.
	suspiciousPrepareAge = 200 * time.Millisecond
	// Every so often, so is a lock of that age. Nobody waits for it, or they
	// would have looked into it themselves; it only takes memory.
	suspiciousLockAge = 5 * time.Second

	// maxRecoveries bounds the suspects that are looked into at once.
	maxRecoveries = 256
	// maxReferrals bounds the wide ones. They are counted apart, since a referral
	// lasts as long as a slow commit does.
	maxReferrals = 4096
	// maxWidePolls bounds the recoveries that ask more than maxFanOut shards.
	// Overload makes suspects, so looking into them must not add much to it.
	maxWidePolls = 2
)

var recoveries = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_txn_recoveries_total", Help: "Abandoned prepares that this node finished.",
})

// Recover finishes what vanished gateways have left on the shards that this
// node leads, until ctx ends.
func (db *DB) Recover(ctx context.Context) {
	r := &recovery{db: db}
	r.work.SetLimit(maxRecoveries)
	defer r.work.Wait()
	r.referrals.SetLimit(maxReferrals)
	defer r.referrals.Wait()
	defer db.stopRefereeing()
	var successions sync.WaitGroup
	defer successions.Wait()
	successions.Go(func() { r.followSuccessions(ctx) })
	for round := range pulse.Every(ctx, suspiciousPrepareAge) {
		r.survey(ctx, round%int(suspiciousLockAge/suspiciousPrepareAge) == 0)
	}
}

// A recovery is the state of Recover.
type recovery struct {
	db              *DB
	work, referrals errgroup.Group
	underWay        sync.Map // by shard.Reference; a wide attempt by its shard.ID, once for all shards
}

// followSuccessions surveys early and often after a change of leader. On a busy
// shard there are always commits that straddle one, and readers that wait for them.
func (r *recovery) followSuccessions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.db.host.Inheritances():
		}
		for pause := minPause; pause < suspiciousPrepareAge/2 && control.Sleep(ctx, pause); pause *= 2 {
			r.survey(ctx, false)
		}
	}
}

// survey looks into lingering prepares, inherited locks and, if asked to, old locks.
func (r *recovery) survey(ctx context.Context, oldLocks bool) {
	db := r.db
	for id, found := range db.host.Lingering(suspiciousPrepareAge, suspiciousLockAge) {
		for _, attempt := range found.Prepares {
			r.lookInto(ctx, id, attempt)
		}
		holders := found.Inherited
		if oldLocks {
			holders = append(holders, found.LockHolders...)
		}
		for _, holder := range holders {
			r.ifAbandoned(ctx, shard.Reference{Shard: id, ID: holder}, func() { db.host.Release(db.transport.Self(), id, holder) })
		}
	}
}

func (r *recovery) lookInto(ctx context.Context, own store.ShardID, attempt *shard.Attempt) {
	if attempt.IsWide() {
		r.start(&r.referrals, attempt.ID, func() { r.db.refer(ctx, own, attempt) })
		return
	}
	r.ifAbandoned(ctx, shard.Reference{Shard: own, ID: attempt.ID}, func() {
		if r.db.host.AwaitsOutcome(own, attempt.ID) { // it may have come while the gateway was being asked
			r.db.recover(ctx, attempt)
		}
	})
}

func (r *recovery) ifAbandoned(ctx context.Context, ref shard.Reference, finish func()) {
	r.start(&r.work, ref, func() {
		if _, live := r.db.probe(ctx, ref.ID); !live {
			finish()
		}
	})
}

// start looks into a suspect, unless that is under way or the group is full.
func (r *recovery) start(group *errgroup.Group, suspect any, look func()) {
	if _, busy := r.underWay.LoadOrStore(suspect, true); busy {
		return
	}
	started := group.TryGo(func() error {
		defer r.underWay.Delete(suspect)
		look()
		return nil
	})
	if !started {
		r.underWay.Delete(suspect)
	}
}

// recover works an attempt's outcome out from the votes, and announces it, as its
// gateway would have. If they do not settle it, a later round tries again.
func (db *DB) recover(ctx context.Context, attempt *shard.Attempt) shard.Vote {
	votes := make([]shard.Vote, len(attempt.Participants))
	var settled atomic.Bool
	inParallel(len(votes), func(i int) {
		if settled.Load() {
			return
		}
		if votes[i] = db.inquire(ctx, attempt.Participants[i], attempt.ID).Vote; votes[i].IsOutcome() {
			settled.Store(true)
		}
	})
	outcome := shard.Tally(votes)
	if outcome.IsOutcome() {
		db.conclude(attempt, outcome)
	}
	return outcome
}

func (db *DB) conclude(attempt *shard.Attempt, outcome shard.Vote) {
	recoveries.Inc()
	db.announce(attempt.Participants, shard.Outcome{ID: attempt.ID, Vote: outcome})
}

// inquire makes a shard vote on an attempt, against it if it has not seen it.
// The vote is Unknown if the shard cannot be reached.
func (db *DB) inquire(ctx context.Context, id store.ShardID, attempt shard.ID) *shard.VoteReply {
	for s := (search{}); ; {
		reply, err := ask(ctx, db, id, shard.InquireMethod, &shard.Reference{Shard: id, ID: attempt})
		if err == nil {
			return explained(reply)
		}
		if db.pause(ctx, &s, id) != nil {
			return &shard.VoteReply{}
		}
	}
}

// announce tells the participants an outcome, in one message for each node. If
// that is lost, Recover on the shard's leader finds the outcome again.
func (db *DB) announce(participants []store.ShardID, outcome shard.Outcome) {
	shards := slices.Clone(participants)
	for node, led := range byLeader(db, shards, func(id *store.ShardID) store.ShardID { return *id }) {
		db.host.Resolve(node, led, outcome)
	}
}
