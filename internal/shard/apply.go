package shard

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

// A prepare is a logged attempt whose outcome is not logged yet.
type prepare struct {
	*Attempt
	time     clock.Timestamp
	entry    []byte      // the command that logged it
	recorded bool        // that is in the store
	stored   atomic.Bool // its versions are, which at the leader may be ahead of the log
}

// Apply implements replica.Machine. It works on a copy of the state, and
// publishes that only once the store has caught up with it.
func (m *machine) Apply(ctx context.Context, commands [][]byte, batch *pebble.Batch) error {
	fault.Reach("shard.apply")
	a := applier{machine: m, writer: writer{batch: batch, shard: m.id}, next: m.state}
	var term uint64
	var count int // of the commands of that term; terms only rise
	for _, data := range commands {
		var cmd command
		if err := wire.Unmarshal(data, &cmd); err != nil {
			return fmt.Errorf("shard %d: log entry: %w", m.id, err)
		}
		if err := a.apply(ctx, &cmd, data); err != nil {
			return err
		}
		if cmd.Term != term {
			term, count = cmd.Term, 0
		}
		count++
	}
	for _, p := range a.prepared {
		if m.prepares[p.ID] != nil {
			a.set(attemptKey(m.id, prepareKind, p.ID), p.entry)
			p.recorded = true
		}
	}
	a.setOutcomes(a.concluded)
	if a.next.marks != m.state.marks {
		a.setRecord(store.RecordKey(m.id, marksKind, nil), &a.next.marks)
	}
	if err := m.storeBatch(&a.writer); err != nil {
		return err
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = a.next
	if a.notable {
		m.resolvedBefore = a.resolvedBefore()
		m.changed.broadcast()
	}
	if m.leader != nil && m.leader.term == term {
		m.leader.applied(count)
		for _, p := range a.resolved {
			m.leader.resolved(p)
		}
	}
	return nil
}

// An applier turns commands into one batch.
type applier struct {
	*machine
	writer
	next      state
	prepared  []*prepare // in this batch, which often has their outcomes too
	resolved  []*prepare
	concluded []Outcome
	notable   bool // something was applied that others wait for
}

func (a *applier) apply(ctx context.Context, cmd *command, entry []byte) error {
	for _, outcome := range cmd.Outcomes {
		a.resolve(outcome)
	}
	if cmd.Record != nil {
		a.record(cmd.Record, entry)
	}
	if cmd.Renewal != nil {
		a.renew(cmd.Renewal)
	}
	a.next.RefusedBefore = max(a.next.RefusedBefore, cmd.RefuseBefore)
	a.next.Fence = max(a.next.Fence, cmd.Fence)
	if cmd.Index != nil {
		return a.stepIndex(cmd.Index)
	}
	if p := cmd.Piece; p != nil && a.next.isPinned(p.Index, p.Snapshot) {
		return a.obtain(ctx, *p)
	}
	return nil
}

func (a *applier) stepIndex(step *indexStep) error {
	if !a.next.advanceIndex(step.Index, step.To) {
		return nil
	}
	a.setRecord(indexKey(a.id, step.Index), &step.To)
	a.notable = true
	if step.To.Phase != closed {
		return nil
	}
	return a.unpark(step.Index, a.next.Horizon)
}

func (a *applier) record(r *record, entry []byte) {
	attempt := r.Attempt
	a.next.Fence = fenceAfter(a.next.Fence, attempt.Lease.Version)
	if r.Status == Prepared {
		p := &prepare{Attempt: attempt, time: r.Time, entry: entry}
		a.prepares[attempt.ID], a.prepared = p, append(a.prepared, p)
		return
	}
	a.setVersions(attempt, r.Time)
	a.conclude(attempt.ID, r.Vote)
}

func (a *applier) resolve(outcome Outcome) {
	p := a.prepares[outcome.ID]
	if p == nil {
		return
	}
	delete(a.prepares, outcome.ID)
	a.resolved = append(a.resolved, p)
	if p.recorded {
		a.delete(attemptKey(a.id, prepareKind, p.ID))
	}
	if outcome.Status == Committed && !p.stored.Load() {
		a.setVersions(p.Attempt, outcome.Time)
	}
	a.conclude(outcome.ID, outcome.Vote)
}

func (a *applier) conclude(id ID, vote Vote) {
	a.next.Ceiling = max(a.next.Ceiling, vote.Time)
	a.concluded = append(a.concluded, Outcome{id, vote})
}

func (a *applier) renew(r *renewal) {
	horizon := r.Horizon
	for _, index := range a.next.indexes {
		if index.Phase == pinned && !fault.On("shard.no-pin") {
			horizon = min(horizon, index.Snapshot)
		}
	}
	for _, p := range a.prepares {
		horizon = min(horizon, p.time-1)
	}
	a.next.Ceiling, a.bequests = r.Ceiling, r.Bequests
	a.next.Horizon = max(a.next.Horizon, horizon)
	a.next.Floor = max(a.next.Floor, r.Floor)
	a.next.Forgotten = max(a.next.Forgotten, r.Resolved)
	a.notable = true
}

// resolvedBefore returns a time such that every attempt made before it is
// resolved here or will never be accepted. That stays true for good.
func (a *applier) resolvedBefore() clock.Timestamp {
	before := a.next.Floor
	for id := range a.prepares {
		before = min(before, id.Time)
	}
	return before
}

// A writer fills a batch with one shard's versions and records.
type writer struct {
	batch    *pebble.Batch
	shard    store.ShardID
	scratch  []byte
	early    []earlyWrites // not in the batch yet
	bulk     bulk          // nor is this
	trickled indexSet      // what small commits have written to
	versions bool          // the batch has some
	err      error
}

func (w *writer) set(key, value []byte) {
	if w.err == nil {
		w.err = w.batch.Set(key, value, nil)
	}
}

func (w *writer) delete(key []byte) {
	if w.err == nil {
		w.err = w.batch.Delete(key, nil)
	}
}

func (w *writer) setRecord(key []byte, m wire.Message) {
	w.scratch = wire.Append(w.scratch[:0], m)
	w.set(key, w.scratch)
}

// setVersions stores what a committed attempt wrote. Doing so twice is harmless.
func (w *writer) setVersions(attempt *Attempt, at clock.Timestamp) {
	large := attempt.Size() >= bulkBytes
	if large {
		w.bulk.runs = append(w.bulk.runs, run{rest: attempt.Writes, time: at})
		w.bulk.bytes += attempt.Size()
	}
	var overwritten garbage
	for writes := attempt.Writes; len(writes) > 0; {
		var write Write
		rest, _ := writes.cut(&write)
		if write.Early {
			writes = w.holdBack(attempt.ID, at, writes)
			continue
		}
		if large {
			w.bulk.indexes |= setOf(write.Index)
		} else {
			w.trickled |= setOf(write.Index)
			w.setVersion(&write, at)
		}
		overwritten.note(&write)
		writes = rest
	}
	if len(overwritten) > 0 {
		w.setRecord(garbageKey(w.shard, at, attempt.ID), &overwritten)
	}
}

func (w *writer) setVersion(write *Write, at clock.Timestamp) {
	if write.Op != Check {
		w.scratch = write.appendStoredKey(w.scratch[:0], w.shard, at)
		w.set(w.scratch, write.Value)
		w.versions = true
	}
}

// storeBatch commits what a writer holds.
func (m *machine) storeBatch(w *writer) error {
	m.filing.trickled.Or(w.trickled)
	if w.bulk.bytes > 0 {
		if err := m.storeBulk(&w.bulk); err != nil {
			return err
		}
	}
	if len(w.early) > 0 {
		m.parking.Lock()
		defer m.parking.Unlock()
		m.placeEarly(w)
	}
	if w.err != nil {
		return w.err
	}
	err := m.host.store.Commit(w.batch)
	if w.versions {
		m.host.marks.ofShard(m.id).Raise(m.host.store.Committed())
	}
	return err
}
