package shard

import (
	"slices"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/replica"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// A gateway that holds a follower of a shard can often read there, and spare
// the trip. The leader promises that whatever commits up to a time just ahead
// is in its log already. It keeps that as if it had served a read at that time.
// A follower that has the same log knows every key that may still change by
// then, and can answer for all the others. It never waits: in any doubt, the
// read goes to the leader.

const (
	// defaultPromiseSpan is how far ahead a leader promises. A write is not acknowledged
	// before that time has passed, so it should be less than replication takes.
	defaultPromiseSpan = 2 * time.Millisecond
	// eagerPromiseSpan lets a test's light load meet promises too.
	eagerPromiseSpan = 20 * time.Millisecond
	// followerIdleness is how long a follower keeps its cache without a new promise.
	followerIdleness = 10 * time.Second
)

// Promise implements replica.Machine.
func (m *machine) Promise(to transport.NodeID) {
	if !m.mu.TryLock() { // the caller may be proposing for this very shard
		return
	}
	defer m.mu.Unlock()
	if now, err := m.host.clock.Now(); err == nil && m.leader != nil {
		m.leader.promise(to, now.Latest.Add(m.host.promiseSpan))
	}
}

func (l *leader) promise(to transport.NodeID, until clock.Timestamp) {
	if until <= l.servesUntil {
		l.high = max(l.high, until)
		l.group.Promise(l.term, to, int64(until))
	}
}

// A follower is what a replica knows while it answers reads without leading.
// The machine's mutex guards it.
type follower struct {
	view
	prospect  replica.Prospect
	unapplied []shadow // of the entries that the prospect covers, in log order
}

// A shadow stands for a change that may commit, and that may not be stored yet.
type shadow struct {
	index  uint64          // in the log
	time   clock.Timestamp // the least that it can commit at
	hashes uint64          // a bit for each of its keys
	writes Writes          // nil if it must be taken to change everything
}

var everyKey = shadow{hashes: ^uint64(0)}

func bitOf(key Span) uint64 { return 1 << (hashOf(key) % 64) }

func shadowOf(a *Attempt, at clock.Timestamp) shadow {
	s := everyKey
	if s.time = at; a.Size() < bulkBytes {
		s.hashes, s.writes = 0, a.Writes
		for w := range a.Writes.All() {
			s.hashes |= bitOf(Under(w.Index, w.Bytes))
		}
	}
	return s
}

// falls reports whether s may change a read of the spans, whose keys have the given bits.
func (s *shadow) falls(at clock.Timestamp, spans []Span, hashes uint64) bool {
	if s.hashes&hashes == 0 || s.time > at {
		return false
	}
	for w := range s.writes.All() {
		key := Under(w.Index, w.Bytes)
		if slices.ContainsFunc(spans, func(span Span) bool { return !span.precedes(key) && !key.precedes(span) }) {
			return true
		}
	}
	return s.writes == nil
}

// MayRead reports whether a read is worth trying on this node's follower of a
// shard. Asking often enough makes it so.
func (h *Host) MayRead(shard store.ShardID, at clock.Timestamp) bool {
	m := h.machine(shard)
	if m == nil {
		return false
	}
	promised := int64(at) <= m.group.Promised()
	if !promised {
		unpromisedReads.Inc()
	}
	return promised
}

// admitAsFollower succeeds if the store holds every version of the spans that
// will ever exist at or below at. It needs the mutex.
func (m *machine) admitAsFollower(at clock.Timestamp, spans []Span, wholeKeys bool) (*view, error) {
	if m.follower == nil {
		m.follower = &follower{view: m.newView()}
	}
	f := m.follower
	f.lookAhead()
	hashes := everyKey.hashes
	if wholeKeys {
		hashes = 0
		for _, key := range spans {
			hashes |= bitOf(key)
		}
	}
	falls := func(s shadow) bool { return s.falls(at, spans, hashes) && !fault.On("shard.no-shadows") }
	// Each replica gets the entries of a build at a time of its own.
	building := func(s Span) bool { return m.state.indexes[s.Index].Phase == pinned }
	switch {
	case int64(at) > f.prospect.Until:
		unpromisedReads.Inc()
	case slices.ContainsFunc(f.unapplied, falls), slices.ContainsFunc(m.unresolved, falls), slices.ContainsFunc(spans, building):
		shadowedReads.Inc()
	default:
		followerReads.Inc()
		return &f.view, nil
	}
	return nil, errNotLeader
}

// lookAhead moves on to the latest promise. A shadow goes once its index has
// applied: by then its versions are stored, or it is among the unresolved, or
// another entry took its place for good.
func (f *follower) lookAhead() {
	known := len(f.unapplied)
	next, ok := f.group.Foresee(f.prospect, func(index uint64, data []byte) {
		s := everyKey
		var cmd command
		if err := wire.Unmarshal(data, &cmd); err == nil && cmd.Index == nil && cmd.Piece == nil {
			if cmd.Record == nil {
				return
			}
			s = shadowOf(cmd.Record.Attempt, cmd.Record.Time)
		}
		s.index = index
		f.unapplied = append(f.unapplied, s)
	})
	if !ok {
		return
	}
	if next.Term != f.prospect.Term {
		f.unapplied = slices.Delete(f.unapplied, 0, known)
	}
	if next.Applied != f.prospect.Applied {
		f.unapplied = slices.DeleteFunc(f.unapplied, func(s shadow) bool { return s.index <= next.Applied })
	}
	f.prospect = next
}

// shadowPrepares lists the prepares that are unresolved. It is for the apply
// goroutine, with the mutex held.
func (m *machine) shadowPrepares() {
	clear(m.unresolved)
	m.unresolved = m.unresolved[:0]
	for _, p := range m.prepares {
		m.unresolved = append(m.unresolved, shadowOf(p.Attempt, p.time))
	}
}

// applied does for the cache what the end of a claim does at a leader.
func (f *follower) applied(commits []record) {
	written, budget := f.host.store.Committed(), f.host.cacheShare()
	for _, c := range commits {
		for w := range c.Attempt.Writes.All() {
			row := Under(w.Index, w.Bytes)
			f.cache.forget(row, written)
			// A guarded write is proposed only after its key's earlier ones, and their outcomes.
			if w.Op == Put && w.Expect != 0 && !w.claimsValue() && c.Attempt.Size() < bulkBytes {
				f.cache.keep(hashOf(row), row, store.Version{Value: w.Value, Time: c.Time, Live: true}, budget)
			}
		}
	}
}

// tendFollower tells the leader which indexes were read here, and gives up the
// cache of a follower that is no longer used.
func (m *machine) tendFollower() {
	now, _ := m.host.clock.Now()
	use := usage{Shard: m.id}
	m.mu.Lock()
	if f := m.follower; f != nil {
		for index, reads := range f.reads {
			use.Indexes = append(use.Indexes, indexUsage{index, *reads})
		}
		if clear(f.reads); now.Earliest.Sub(clock.Timestamp(f.prospect.Until)) > followerIdleness {
			m.dropFollower()
		}
	}
	m.mu.Unlock()
	if leader := m.group.Leader(); len(use.Indexes) > 0 && leader != 0 && leader != m.host.transport.Self() {
		usageMessage.Send(m.host.transport, leader, &use)
	}
}

// dropFollower needs the mutex.
func (m *machine) dropFollower() {
	if m.follower != nil {
		m.follower = nil
		m.host.views.Add(-1)
	}
}
