package txn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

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
)

var recoveries = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_txn_recoveries_total", Help: "Abandoned prepares that this node finished.",
})

// Recover finishes what vanished gateways have left on the shards that this
// node leads, until ctx ends.
func (db *DB) Recover(ctx context.Context) {
	var work errgroup.Group
	work.SetLimit(maxRecoveries)
	defer work.Wait()
	var underWay sync.Map
	ifAbandoned := func(ref shard.Reference, finish func()) {
		if _, busy := underWay.LoadOrStore(ref, true); busy {
			return
		}
		started := work.TryGo(func() error {
			defer underWay.Delete(ref)
			if _, live := db.probe(ctx, ref.ID); !live {
				finish()
			}
			return nil
		})
		if !started {
			underWay.Delete(ref)
		}
	}

	for round := range pulse.Every(ctx, suspiciousPrepareAge) {
		for id, found := range db.host.Lingering(suspiciousPrepareAge, suspiciousLockAge) {
			for _, attempt := range found.Prepares {
				ifAbandoned(shard.Reference{Shard: id, ID: attempt.ID}, func() { db.recover(ctx, attempt) })
			}
			holders := found.Inherited
			if round%int(suspiciousLockAge/suspiciousPrepareAge) == 0 {
				holders = append(holders, found.LockHolders...)
			}
			for _, holder := range holders {
				ifAbandoned(shard.Reference{Shard: id, ID: holder}, func() { db.host.Release(db.transport.Self(), id, holder) })
			}
		}
	}
}

// recover works an attempt's outcome out from the votes, as its gateway would
// have. If they do not settle it, a later round tries again.
func (db *DB) recover(ctx context.Context, attempt *shard.Attempt) {
	replies := make([]*shard.VoteReply, len(attempt.Participants))
	inParallel(len(replies), func(i int) { replies[i] = db.inquire(ctx, attempt.Participants[i], attempt.ID) })
	outcome := tally(replies)
	if outcome.Status == shard.Unknown {
		return
	}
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
