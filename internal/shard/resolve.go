package shard

import (
	"log/slog"
	"slices"
	"time"

	"ledgerline/internal/store"
)

// decide takes note of an outcome, which is true from the moment that the last
// participant has prepared. It rides on the next proposal, and as a rule the
// versions are stored when that applies. See hasten for the exception.
func (l *leader) decide(outcome Outcome) {
	c := l.claimOf(outcome.ID)
	if c == nil || c.alone() || c.time == 0 || c.committed != 0 {
		return
	}
	l.unlogged = append(l.unlogged, outcome)
	if outcome.Status != Committed {
		l.end(c)
		return
	}
	c.committed, c.revocable = outcome.Time, false
	l.high = max(l.high, outcome.Time)
	l.locks.release(c.Txn) // from here on the claim guards the rows
	c.moved.broadcast()
}

// hasten is for a claim that somebody waits for. It has the claim's entry applied
// without delay. After that, a commit's versions are stored ahead of the log,
// which spares a round of replication.
func (l *leader) hasten(c *claim) {
	c.awaited = true
	if c.time != 0 && c.prepare == nil {
		l.group.Hurry()
	}
	if c.prepare == nil || c.committed == 0 || c.hastened {
		return
	}
	c.hastened = true
	l.workers.Go(func() {
		if err := l.storeAhead(c); err != nil {
			slog.Error("cannot store a commit", "shard", l.id, "error", err)
		}
	})
}

// storeAhead takes the mutex itself. While the claim lasts the horizon is below
// it, and the collector cannot learn of a later one until the write is done.
func (l *leader) storeAhead(c *claim) error {
	l.aheadOfLog.Lock()
	defer l.aheadOfLog.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.leader != l || c.ended {
		return nil
	}
	c.storing = true
	err := l.unlocked(func() error {
		w := writer{batch: l.host.store.NewBatch(), shard: l.id}
		defer w.batch.Close()
		w.setVersions(c.Attempt, c.committed)
		return l.storeBatch(&w)
	})
	c.storing = false
	if err == nil || c.prepare.stored.Load() {
		c.prepare.stored.Store(true)
		l.end(c)
	}
	return err
}

// resolved ends the claim of a prepare whose outcome has applied, unless that
// is left to storeAhead: no write may outlast its claim.
func (l *leader) resolved(p *prepare) {
	p.stored.Store(true)
	if c := l.claimOf(p.ID); c != nil && !c.storing {
		l.end(c)
	}
}

// Lingering lists what has been waiting on a gateway for a while, on a shard
// that this node leads.
type Lingering struct {
	Prepares    []*Attempt
	LockHolders []ID
	Inherited   []ID // holders of any age, whose release may have gone to an earlier leader
}

const (
	// watchersPerTurn is how many of an attempt's shards look into it at the same age.
	watchersPerTurn = 16
	// lastAwaitedTurn is the latest turn of a shard where somebody waits for it.
	lastAwaitedTurn = 5
)

// isDue reports whether a shard should look into a prepare now. Any participant
// can have an attempt finished for all. So they take turns:
// the first few look once a period, the next few once in two periods, and so on.
// A new leader looks at once, since it alone may have missed the outcome. A shard
// where somebody waits looks early too: those before it may all have heard.
func (c *claim) isDue(shard store.ShardID, now time.Time, period time.Duration) bool {
	if c.since.IsZero() {
		return true
	}
	place, _ := slices.BinarySearch(c.Participants, shard)
	rank := (uint64(place) + c.ID.Sequence) % uint64(len(c.Participants)) // not always the same shards first
	turn := time.Duration(1 + rank/watchersPerTurn)
	if c.awaited {
		turn = min(turn, lastAwaitedTurn)
	}
	if now.Sub(c.since) <= turn*period {
		return false
	}
	if turn > 1 {
		c.since = now
	}
	return true
}

func (l *leader) lingering(prepareAge, lockAge time.Duration) (found Lingering) {
	now := time.Now()
	for _, c := range l.claims {
		if c.prepare != nil && c.committed == 0 && c.isDue(l.id, now, prepareAge) {
			found.Prepares = append(found.Prepares, c.Attempt)
		}
	}
	found.LockHolders, found.Inherited = l.locks.holdersSince(now.Add(-lockAge)), l.locks.inheritedHolders()
	return found
}
