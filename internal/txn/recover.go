package txn

import (
	"context"
	"math/rand/v2"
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
	// maxWideRecoveries bounds those of them that ask more than maxFanOut shards.
	// Overload makes suspects, so looking into them must not add much to it.
	maxWideRecoveries = 2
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
	var successions sync.WaitGroup
	defer successions.Wait()
	successions.Go(func() { r.followSuccessions(ctx) })
	for round := range pulse.Every(ctx, suspiciousPrepareAge) {
		r.survey(ctx, round%int(suspiciousLockAge/suspiciousPrepareAge) == 0)
	}
}

// A recovery is the state of Recover.
type recovery struct {
	db       *DB
	work     errgroup.Group
	underWay sync.Map // of shard.Reference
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
			r.ifAbandoned(ctx, shard.Reference{Shard: id, ID: attempt.ID}, func() { db.recover(ctx, id, attempt) })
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

func (r *recovery) ifAbandoned(ctx context.Context, ref shard.Reference, finish func()) {
	if _, busy := r.underWay.LoadOrStore(ref, true); busy {
		return
	}
	started := r.work.TryGo(func() error {
		defer r.underWay.Delete(ref)
		if _, live := r.db.probe(ctx, ref.ID); !live {
			finish()
		}
		return nil
	})
	if !started {
		r.underWay.Delete(ref)
	}
}

// recover works an attempt's outcome out from the votes, as its gateway would
// have. If they do not settle it, a later round tries again.
func (db *DB) recover(ctx context.Context, own store.ShardID, attempt *shard.Attempt) {
	if !db.host.AwaitsOutcome(own, attempt.ID) { // it came while the gateway was being asked
		return
	}
	shards := attempt.Participants
	if len(shards) > maxFanOut {
		// As a rule any one of them knows the outcome, or has never seen the attempt.
		switch vote := db.inquireBriefly(ctx, shards[rand.N(len(shards))], attempt.ID).Vote; vote.Status {
		case shard.Committed: // so it has been announced, and this shard missed that
			db.conclude([]store.ShardID{own}, attempt.ID, vote)
			return
		case shard.Aborted:
			db.conclude(shards, attempt.ID, vote)
			return
		}
		if !db.wideRecoveries.TryAcquire(1) {
			return
		}
		defer db.wideRecoveries.Release(1)
	}
	votes := make([]shard.Vote, len(shards))
	var settled atomic.Bool
	inParallel(len(shards), func(i int) {
		if settled.Load() {
			return
		}
		if votes[i] = db.inquire(ctx, shards[i], attempt.ID).Vote; votes[i].Status == shard.Committed || votes[i].Status == shard.Aborted {
			settled.Store(true)
		}
	})
	if outcome := shard.Tally(votes); outcome.Status != shard.Unknown {
		db.conclude(shards, attempt.ID, outcome)
	}
}

func (db *DB) conclude(shards []store.ShardID, attempt shard.ID, outcome shard.Vote) {
	recoveries.Inc()
	db.announce(shards, shard.Outcome{ID: attempt, Vote: outcome})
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
