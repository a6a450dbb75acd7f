package advisory

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/control"
)

// Every lease in the cluster rests on etcd, and a thousand sessions may wait for one lock. So a waiter does not call etcd.
// A node has one mirror of each queue in which it has waiters, which one watch keeps current. It wakes a waiter only
// when that is granted. A mirror may lag, but it is always the queue as of some revision, and a record that is
// granted at one revision stays so.
//
// No watch reports a lease that has ended, and a watch may stall. So one goroutine of the node looks at the oldest
// blocker of each waiter in turn, which is nearly always the one holder. It has one call under way at a time.

// A mirror is a node's copy of one lock's queue.
type mirror struct {
	prefix  string
	unwatch func() // only the inspector and the mirror's maker use it

	mu       sync.Mutex
	revision int64
	queue    queue
	waiters  map[string]waiter // by the key of their records
	used     bool              // it has had a waiter since the inspector last came
}

// A waiter is a record that its session waits for.
type waiter struct {
	written int64        // the revision of its last write
	outcome chan<- error // has room for one
}

// mirrors holds a node's mirrors. Its mutex comes before a mirror's.
type mirrors struct {
	mu         sync.Mutex
	byPrefix   map[string]*mirror
	inspecting bool
}

// await returns a channel that yields nil once a record is granted, or errLost if it is gone. The caller must call done.
func (s *Service) await(r record, written int64) (_ <-chan error, done func()) {
	s.mirrors.mu.Lock()
	defer s.mirrors.mu.Unlock()
	m := s.mirrors.byPrefix[r.lock.prefix()]
	if m == nil {
		m = &mirror{prefix: r.lock.prefix(), waiters: map[string]waiter{}}
		s.mirrors.byPrefix[m.prefix] = m
		s.startWatch(m)
	}
	if !s.mirrors.inspecting {
		s.mirrors.inspecting = true
		s.running.Go(s.inspectMirrors)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	outcome := make(chan error, 1)
	m.waiters[r.key], m.used = waiter{written, outcome}, true
	if written <= m.revision {
		m.wake()
	}
	return outcome, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.waiters, r.key)
	}
}

func (s *Service) startWatch(m *mirror) {
	m.unwatch = async.Spawn(func(ctx context.Context) { s.watch(ctx, m.prefix, m.apply) })
}

// apply takes in an update of the watch.
func (m *mirror) apply(update control.Update) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if update.Reset {
		m.queue = nil
	}
	for _, change := range update.Changes {
		r, err := parseRecord(change.Key, change.Value, change.Created, change.Revision)
		if err != nil { // it cannot be honoured, so it keeps all later ones out
			r = record{key: change.Key, claim: exclusiveClaim, created: change.Created, changed: change.Revision}
		}
		position := -1
		if !update.Reset && change.Version != 1 {
			position = m.queue.find(change.Key)
		}
		switch {
		case position < 0 && !change.Deleted:
			m.queue = append(m.queue, r)
		case position < 0:
		case change.Deleted:
			m.queue = slices.Delete(m.queue, position, position+1)
		default:
			m.queue[position] = r
		}
	}
	if update.Reset {
		m.queue.sort()
	}
	m.revision = update.Revision
	m.wake()
}

// known yields the position of each waiter's record, if the mirror has reached its write.
func (m *mirror) known() iter.Seq2[int, waiter] {
	return func(yield func(int, waiter) bool) {
		for position := range m.queue {
			if w, ok := m.waiters[m.queue[position].key]; ok && w.written <= m.revision && !yield(position, w) {
				return
			}
		}
	}
}

// wake ends the waits that the mirror decides.
func (m *mirror) wake() {
	undecided := 0
	for position, w := range m.known() {
		if _, blocked := m.queue.firstBlocker(position); blocked {
			undecided++
		} else {
			w.outcome <- nil
			delete(m.waiters, m.queue[position].key)
		}
	}
	if undecided == len(m.waiters) {
		return
	}
	present := map[string]bool{}
	for position := range m.known() {
		present[m.queue[position].key] = true
	}
	for key, w := range m.waiters {
		if w.written <= m.revision && !present[key] {
			w.outcome <- errLost // only the records of a revoked lease are deleted by others
			delete(m.waiters, key)
		}
	}
}

// inspectMirrors runs for as long as the node has any.
func (s *Service) inspectMirrors() {
	lagged := map[*mirror]int64{} // the revision at which each was behind etcd in the last round
	for {
		async.Sleep(s.open, pollInterval)
		all := s.keepUsedMirrors()
		if len(all) == 0 {
			return
		}
		lags := map[*mirror]int64{}
		for _, m := range all {
			revision, behind := s.inspect(m)
			if earlier, again := lagged[m]; behind && again && earlier == revision {
				m.unwatch()
				s.startWatch(m)
			} else if behind {
				lags[m] = revision
			}
		}
		lagged = lags
	}
}

// keepUsedMirrors ends the mirrors that have had no waiter for a whole round, and returns the others.
func (s *Service) keepUsedMirrors() (kept []*mirror) {
	var ended []*mirror
	s.mirrors.mu.Lock()
	for _, prefix := range slices.Sorted(maps.Keys(s.mirrors.byPrefix)) {
		m := s.mirrors.byPrefix[prefix]
		m.mu.Lock()
		if m.used && s.open.Err() == nil {
			kept = append(kept, m)
		} else {
			ended = append(ended, m)
			delete(s.mirrors.byPrefix, prefix)
		}
		m.used = len(m.waiters) > 0
		m.mu.Unlock()
	}
	s.mirrors.inspecting = len(kept) > 0
	s.mirrors.mu.Unlock()
	for _, m := range ended {
		m.unwatch()
	}
	return kept
}

// inspect clears away the dead nodes that a mirror's waiters wait for. It reports whether the mirror
// lacks a change that concerns them. A failure of etcd only prolongs their wait.
func (s *Service) inspect(m *mirror) (revision int64, behind bool) {
	m.mu.Lock()
	revision, q := m.revision, slices.Clone(m.queue)
	oldest := map[string]record{}
	for position := range m.known() {
		blocker, _ := q.firstBlocker(position)
		oldest[blocker.key] = blocker
	}
	for _, w := range m.waiters {
		behind = behind || revision > 0 && w.written > revision
	}
	m.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(oldest)) {
		if reply, err := s.kv.Get(s.open, key); err != nil {
			break
		} else if len(reply.Kvs) == 0 || reply.Kvs[0].ModRevision != oldest[key].changed {
			behind = true
		} else if revoked, _ := s.isRevoked(s.open, oldest[key].lease); revoked {
			s.sweep(s.open) // a dead node may have hundreds of records in the queue, and so may others
		}
	}
	return revision, behind
}
