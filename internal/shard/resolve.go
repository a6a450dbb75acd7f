package shard

import (
	"log/slog"
	"time"
)

// maxQueuedOutcomes bounds the outcomes that wait for resolveLoop. One that
// does not fit is dropped, and recovered like any other that was lost.
const maxQueuedOutcomes = maxClaims

// enqueue hands an outcome to resolveLoop. It never blocks.
func (m *machine) enqueue(outcome *Outcome) {
	select {
	case m.outcomes <- outcome:
	default:
	}
}

// resolveLoop acts on outcomes without waiting for the log. An outcome is
// true from the moment that the last participant has prepared, so the leader
// can store its versions at once, and spare readers a round of replication.
func (m *machine) resolveLoop() {
	var outcomes []Outcome
	for {
		select {
		case outcome := <-m.outcomes:
			outcomes = append(outcomes[:0], *outcome)
		case <-m.ctx.Done():
			return
		}
		for range len(m.outcomes) {
			outcomes = append(outcomes, *<-m.outcomes)
		}
		if err := m.resolveAhead(outcomes); err != nil {
			slog.Error("cannot store a commit", "shard", m.id, "error", err)
		}
	}
}

func (m *machine) resolveAhead(outcomes []Outcome) error {
	m.aheadOfLog.Lock()
	defer m.aheadOfLog.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.leader
	if l == nil {
		return nil
	}
	claims := make([]*claim, len(outcomes))
	for i, outcome := range outcomes {
		if c := l.claimOf(outcome.ID); c != nil && c.prepare != nil {
			claims[i] = c
		}
	}
	err := l.unlocked(func() error {
		w := writer{batch: m.host.store.NewBatch(), shard: m.id}
		defer w.batch.Close()
		for i, c := range claims {
			if c != nil && outcomes[i].Status == Committed {
				w.setVersions(c.Attempt, outcomes[i].Time)
			}
		}
		return m.storeBatch(&w)
	})
	if err != nil {
		return err
	}
	for i, c := range claims {
		if c == nil || c.ended {
			continue
		}
		if outcomes[i].Status == Committed {
			c.prepare.written.Store(true)
			l.high = max(l.high, outcomes[i].Time)
			l.locks.release(c.Txn)
		}
		l.unlogged = append(l.unlogged, outcomes[i])
		l.end(c)
	}
	return nil
}

// Lingering lists what has been waiting on a gateway for a while, on a shard
// that this node leads.
type Lingering struct {
	Prepares    []*Attempt
	LockHolders []ID
}

func (l *leader) lingering(prepareAge, lockAge time.Duration) (found Lingering) {
	now := time.Now()
	for _, c := range l.claims {
		if c.prepare != nil && now.Sub(c.since) > prepareAge {
			found.Prepares = append(found.Prepares, c.Attempt)
		}
	}
	found.LockHolders = l.locks.holdersSince(now.Add(-lockAge))
	return found
}
