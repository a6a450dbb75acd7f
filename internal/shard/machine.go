package shard

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/clock"
	"ledgerline/internal/replica"
	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

// A machine is one replica of one shard. It implements replica.Machine.
type machine struct {
	host  *Host
	group *replica.Group
	id    store.ShardID

	// Only the apply goroutine touches these, or changes state.
	prepares map[ID]*prepare
	bequests []bequest // of the last renewal

	mu             sync.Mutex
	state          state // as stored
	resolvedBefore clock.Timestamp
	changed        signal  // by a renewal, an index step, or the end of leading
	leader         *leader // nil while following
	closed         bool
	reads          map[store.IndexID]*IndexReport

	// aheadOfLog is held while versions are stored before their outcome is
	// logged, and by the collector while it learns what it may delete.
	aheadOfLog sync.Mutex
	// upkeep is held to collect and to ingest, so that no tombstone goes while
	// an entry that it must bury is on its way in. It may be held through a
	// compaction, so the log must not wait for it but to fetch a piece.
	upkeep sync.Mutex
	// parking is held to store Early writes, and to add to unparked.
	parking  sync.Mutex
	unparked map[store.IndexID]bool
	// unparking is held to play a queue, so that a pin cannot end while another does.
	unparking sync.Mutex
	hurried   atomic.Int32 // unparks that may not keep to a pace

	filing filingPolicy

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// load reads the machine's state from the store.
func (m *machine) load() error {
	s := m.host.store
	if _, err := getRecord(s, store.RecordKey(m.id, marksKind, nil), &m.state.marks); err != nil {
		return err
	}
	m.state.indexes, m.unparked = map[store.IndexID]indexState{}, map[store.IndexID]bool{}
	lo, hi := store.RecordSpan(m.id, indexKind)
	err := scanRecords(s, lo, hi, func(key, value []byte) (bool, error) {
		id, index, err := decodeIndex(key, value)
		m.state.indexes[id], m.unparked[id] = index, index.Phase == closed
		return true, err
	})
	if err != nil {
		return err
	}
	lo, hi = store.RecordSpan(m.id, prepareKind)
	return scanRecords(s, lo, hi, func(_, value []byte) (bool, error) {
		var cmd command
		err := wire.Unmarshal(append([]byte(nil), value...), &cmd)
		if r := cmd.Record; err == nil {
			m.prepares[r.Attempt.ID] = &prepare{Attempt: r.Attempt, time: r.Time, recorded: true}
		}
		return true, err
	})
}

// Close implements replica.Machine. When it returns, the machine has stopped
// writing to the store.
func (m *machine) Close() {
	m.host.machines.CompareAndDelete(m.id, m)
	m.Follow()
	m.mu.Lock()
	m.closed = true
	m.changed.broadcast()
	m.mu.Unlock()
	m.cancel()
	m.workers.Wait()
}

// enter admits a request to use the store, which stays open until the request
// calls m.workers.Done.
func (m *machine) enter() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.closed {
		m.workers.Add(1)
	}
	return !m.closed
}

// current returns the state as stored.
func (m *machine) current() state {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state
}

// A signal wakes everyone who waits for a change. Its owner's mutex guards it.
type signal struct{ waiting chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.waiting == nil {
		s.waiting = make(chan struct{})
	}
	return s.waiting
}

func (s *signal) broadcast() {
	if s.waiting != nil {
		close(s.waiting)
		s.waiting = nil
	}
}

// getRecord fills m from the record under key, and reports whether there is one.
func getRecord(s *store.Store, key []byte, m wire.Message) (bool, error) {
	value, closer, err := s.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	if err := wire.Unmarshal(append([]byte(nil), value...), m); err != nil {
		return false, fmt.Errorf("record %x: %w", key, err)
	}
	return true, nil
}

// scanRecords visits the records in [lo, hi) for as long as visit asks for
// more. Its arguments are valid during the call only.
func scanRecords(s *store.Store, lo, hi []byte, visit func(key, value []byte) (more bool, err error)) error {
	iter, err := s.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return err
	}
	for more := iter.First(); more && err == nil; more = more && iter.Next() {
		more, err = visit(iter.Key(), iter.Value())
	}
	return errors.Join(err, iter.Close())
}
