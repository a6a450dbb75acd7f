package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/storage/store"
)

// A machine is one replica of one shard. It implements replica.Machine. The package
// comment gives the order of its locks.
type machine struct {
	host  *Host
	group *replica.Group
	id    base.ShardID
	gate  admission.Gate // for long scans

	// Only the apply goroutine uses these.
	prepares         map[shardapi.ID]*prepare
	shared           map[base.ShardID]sharedCommits
	transferredLocks []locktable.Held[shardapi.ID] // of the last renewal; not stored, since locks may be lost
	leaseTerm        uint64                        // of the last renewal; likewise
	unstored         unstoredRecords

	mu    sync.Mutex
	state state // as stored; only the apply goroutine changes it
	// unstoredResults are the prepare results and outcomes since the last checkpoint, in order. Only the apply
	// goroutine changes it.
	unstoredResults []shardapi.Outcome
	resolvedBefore  base.Timestamp
	changed         signal  // by a renewal, an index step, or Close
	leader          *leader // nil while following
	closed          bool
	reads           map[base.IndexID]*IndexReport

	// aheadOfLog is held while versions are stored before their outcome is logged,
	// and by the collector while it reads the GC safe point.
	aheadOfLog sync.Mutex

	ingester   ingester
	bulkPolicy ingestPolicy
	tallies    openTallies

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// loadMachine reads a replica's state from the store.
func loadMachine(h *Host, group *replica.Group, id base.ShardID) (*machine, error) {
	m := &machine{host: h, group: group, id: id, prepares: map[shardapi.ID]*prepare{}, reads: map[base.IndexID]*IndexReport{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.ingester = ingester{host: h, group: group, shard: id, lifetime: m.ctx, state: m.current, marking: quota.New(maxMarking)}
	return m, m.load()
}

func loadState(s pebble.Reader, shard base.ShardID, isChild bool) (loaded state, _ error) {
	if _, err := getRecord(s, store.RecordKey(shard, marksKind, nil), &loaded.marks); err != nil {
		return loaded, err
	}
	if _, err := getRecord(s, store.RecordKey(shard, splitKind, nil), &loaded.split); err != nil {
		return loaded, err
	}
	if _, err := getRecord(s, feedKey(shard), &loaded.feed); err != nil {
		return loaded, err
	}
	active, err := getRecord(s, activeKey(shard), new(wire.Empty))
	if err != nil {
		return loaded, err
	}
	loaded.filling = !active && isChild
	loaded.indexes = map[base.IndexID]indexState{}
	lo, hi := store.RecordSpan(shard, indexKind)
	err = scanRecords(s, lo, hi, func(key, value []byte) (bool, error) {
		id, index, err := decodeIndex(key, value)
		loaded.indexes[id] = index
		return true, err
	})
	loaded.countPins()
	return loaded, err
}

func (m *machine) load() (err error) {
	s := m.host.store
	if m.state, err = loadState(s, m.id, m.host.isChild != nil && m.host.isChild(m.id)); err != nil {
		return err
	}
	m.unstored = unstoredRecords{oldMarks: m.state.marks, commits: map[base.ShardID]sharedCommits{}}
	if m.shared, err = m.storedShared(); err != nil {
		return err
	}
	prepares, err := m.storedPrepares(store.RecordSpan(m.id, prepareKind))
	if err != nil {
		return err
	}
	for _, p := range prepares {
		m.prepares[p.ID] = p
	}
	lo, hi := store.RecordSpan(m.id, irrevocableKind)
	return scanRecords(s, lo, hi, func(_, value []byte) (bool, error) {
		var id shardapi.ID
		err := wire.Unmarshal(value, &id)
		if p := m.prepares[id]; p != nil {
			p.irrevocable.Store(true)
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

// enter reports whether the machine is still open. If so, it stays open, and the caller may use
// the store, until the caller calls m.workers.Done.
func (m *machine) enter() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.closed {
		m.workers.Add(1)
	}
	return !m.closed
}

// ifLeader calls visit with the mutex held, if this replica leads.
func (m *machine) ifLeader(visit func(*leader)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.leader != nil {
		visit(m.leader)
	}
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
func getRecord(s pebble.Reader, key []byte, m wire.Message) (bool, error) {
	value, closer, err := s.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	if err := wire.Unmarshal(bytes.Clone(value), m); err != nil {
		return false, fmt.Errorf("record %x: %w", key, err)
	}
	return true, nil
}

// scanRecords visits the records in [lo, hi) for as long as visit asks for
// more. Its arguments are valid during the call only.
func scanRecords(s pebble.Reader, lo, hi []byte, visit func(key, value []byte) (more bool, err error)) error {
	iter, err := s.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return err
	}
	for more := iter.First(); more && err == nil; more = more && iter.Next() {
		more, err = visit(iter.Key(), iter.Value())
	}
	return errors.Join(err, iter.Close())
}
