package shard

import (
	"log/slog"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shardapi"
)

// learnOutcome records an attempt's outcome, which a gateway or a recovery has already decided.
// The attempt is committed if every participant has prepared it and none of those prepares is
// withdrawn; a gateway may withdraw one that nobody else has heard of (invariant 5). The outcome
// is logged with the next proposal, and the versions are stored when that applies, unless the
// intent is expedited.
func (l *leader) learnOutcome(outcome shardapi.Outcome) {
	if outcome.Status == shardapi.Prepared {
		l.learnOthersPrepared(outcome.ID, outcome.Time)
		return
	}
	in := l.intents.find(outcome.ID)
	if in == nil || in.IsSingleShard() || in.time == 0 || in.committed != 0 {
		return
	}
	switch {
	case outcome.Status == shardapi.Aborted:
		l.abort(in, shardapi.Busy)
	case in.hasUndecidedDependency(): // an earlier leader knew that they have committed
		in.othersAt = outcome.Time
	default:
		l.commit(in, outcome.Time)
	}
}

// commit records that a prepared intent has committed, and goes on with those that depend on it.
func (l *leader) commit(in *intent, at base.Timestamp) {
	l.unlogged = append(l.unlogged, shardapi.Outcome{ID: in.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Committed, Time: at, Result: in.result}})
	in.committed, in.revocable = at, false
	l.highest = max(l.highest, at)
	l.locks.Release(in.Txn) // from here on the intent's latches protect the rows
	in.progressed.broadcast()
	for _, next := range in.dependents() {
		l.raiseAbove(next, at)
	}
}

// abort ends a prepared intent that can never commit, and all that depend on it. A gateway that
// still waits for its prepare result is given the reason.
func (l *leader) abort(in *intent, reason shardapi.Reason) {
	if in.ended {
		return
	}
	l.unlogged = append(l.unlogged, shardapi.Outcome{ID: in.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Aborted}})
	l.answer(in, refusedReply(reason))
	for _, next := range in.dependents() {
		fault.Reach("shard.cascading-abort")
		cascadingAborts.Inc()
		l.abort(next, shardapi.Changed)
	}
	l.end(in)
}

// expedite speeds up an intent that a request waits for. It has the intent's log entry
// applied without delay. Once the intent is known to be committed, it stores the versions
// before the outcome is logged, which saves a round of replication.
func (l *leader) expedite(in *intent) {
	in.contended = true
	if in.time != 0 && in.prepare == nil {
		l.group.ApplyUrgently()
	}
	if in.prepare == nil || in.committed == 0 || in.expedited {
		return
	}
	in.expedited = true
	l.workers.Go(func() {
		if err := l.machine.storeAhead(l, in); err != nil {
			slog.Error("cannot store a commit", "shard", l.id, "error", err)
		}
	})
}

// storeAhead stores the versions of one of l's committed intents, ahead of the log. While the
// intent lasts, the GC safe point is below them, and aheadOfLog keeps the collector from
// learning of a later safe point until the write is done.
func (m *machine) storeAhead(l *leader, in *intent) error {
	m.aheadOfLog.Lock()
	defer m.aheadOfLog.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.leader != l || in.ended || in.endDeferred {
		return nil
	}
	in.storing = true
	pinState := m.state
	err := l.runUnlocking(func() error {
		w := newWriter(m.host.store, m.id)
		defer w.batch.Close()
		w.pinState = pinState
		w.setVersions(m.host.store, in.Attempt, in.committed)
		return m.storeBatch(&w)
	})
	in.storing = false
	if err == nil || in.prepare.stored.Load() {
		in.prepare.stored.Store(true)
		l.end(in)
	}
	return err
}

// resolved ends the intent of a prepare whose outcome has applied. If storeAhead is at work
// on it, that ends it instead, because no write may outlast its intent.
func (l *leader) resolved(p *prepare) {
	p.stored.Store(true)
	if in := l.intents.find(p.ID); in != nil && !in.storing {
		l.end(in)
	}
}

// Lingering lists the prepares and locks, on a shard that this node leads, whose gateways
// may have died. Package txn asks those gateways, and recovers what they have abandoned.
type Lingering struct {
	Prepares    []*shardapi.Attempt
	LockHolders []shardapi.ID
	// Urgent are the lock holders that should not wait for their age: those whose release may have gone to
	// an earlier leader, and those that block others. Waiters in a long queue ask about the holder only rarely.
	Urgent []shardapi.ID
}

const (
	// checkersPerTurn is how many of an attempt's shards check on it at the same age.
	checkersPerTurn = shardapi.MaxNarrow
	// lastContendedTurn is the latest turn of a shard where a request waits for the attempt.
	lastContendedTurn = 5
)

// isDue reports whether this shard should now ask whether a prepare's gateway has abandoned it.
// One participant is enough to have the attempt recovered for all, so the participants stagger
// their checks. They form groups of checkersPerTurn, and the nth group checks once it has waited n
// periods.
//
// There are two exceptions. A new leader, whose intents have a zero since, checks at once, because
// the outcome may have been sent to its predecessor. And a shard where a request waits for the
// attempt checks after lastContendedTurn periods at most, because the earlier groups may all know
// the outcome already, and then none of them checks.
func (in *intent) isDue(shard base.ShardID, now time.Time, period time.Duration) bool {
	if in.since.IsZero() {
		return true
	}
	position, _ := slices.BinarySearch(in.Participants, shard)
	rank := (uint64(position) + in.ID.Sequence) % uint64(len(in.Participants)) // not always the same shards first
	turn := time.Duration(1 + rank/checkersPerTurn)
	if in.contended {
		turn = min(turn, lastContendedTurn)
	}
	if now.Sub(in.since) <= turn*period {
		return false
	}
	if turn > 1 {
		in.since = now
	}
	return true
}

// Lingering returns, for each shard that this node leads, the prepares and
// locks that are older than the given ages.
func (h *Host) Lingering(prepareAge, lockAge time.Duration) map[base.ShardID]Lingering {
	all := map[base.ShardID]Lingering{}
	h.eachLeader(func(l *leader) {
		var found Lingering
		now := time.Now()
		for _, in := range l.intents.matching(func(in *intent) bool { return in.prepare != nil && in.committed == 0 && !in.IsSingleShard() }) {
			if in.isDue(l.id, now, prepareAge) {
				found.Prepares = append(found.Prepares, in.Attempt)
			}
		}
		found.LockHolders, found.Urgent = l.locks.Holders(now.Add(-lockAge))
		found.Urgent = append(found.Urgent, l.locks.Blocking(now.Add(-prepareAge))...)
		if len(found.Prepares)+len(found.LockHolders)+len(found.Urgent) > 0 {
			all[l.id] = found
		}
	})
	return all
}

// Takeovers signals that a new leader has begun with prepares or locks. Their
// gateways may have sent the outcome or the release to the old leader.
func (h *Host) Takeovers() <-chan struct{} { return h.takeovers }

func (h *Host) noteTakeover() {
	select {
	case h.takeovers <- struct{}{}:
	default:
	}
}

// AwaitsOutcome reports whether this node leads a shard that has yet to learn how an attempt ended.
func (h *Host) AwaitsOutcome(shard base.ShardID, attempt shardapi.ID) (awaits bool) {
	h.ifLeader(shard, func(l *leader) {
		in := l.intents.find(attempt)
		awaits = in != nil && in.committed == 0
	})
	return awaits
}
