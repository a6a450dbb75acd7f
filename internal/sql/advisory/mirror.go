package advisory

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/etcdclient"
)

// Every lease in the cluster rests on etcd, and a thousand sessions may wait for one lock. So a waiter does not call etcd.
// A node has one mirror of each queue in which it has waiters, which one watch keeps current. It wakes a waiter only
// when that is granted. A mirror may lag, but it is always the queue as of some revision, and a record that is
// granted at one revision stays so.
//
// No watch reports a lease that has ended, and a watch may stall. So one goroutine of the node looks at the oldest
// blocker of each waiter in turn, which is nearly always the one holder. It reads those of all mirrors together, and each lease once.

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
	tries   bool         // it wants to know of a blocker too
	outcome chan<- error // has room for one
}

// A blockedError is the outcome of a waiter that only tries.
type blockedError struct{ by record }

func (e blockedError) Error() string { return "advisory: blocked by " + e.by.key }

// mirrors holds a node's mirrors. Its mutex comes before a mirror's.
type mirrors struct {
	mu         sync.Mutex
	byPrefix   map[string]*mirror
	inspecting bool
}

// await returns a channel that yields nil once a record is granted, or errLost if it is gone. The caller must call done.
func (s *Service) await(r record, w waiter) (_ <-chan error, done func()) {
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
	w.outcome = outcome
	m.waiters[r.key], m.used = w, true
	if w.written <= m.revision {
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
			r = record{key: change.Key, created: change.Created, changed: change.Revision}.claiming(exclusiveClaim)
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
		switch blocker := m.queue.firstBlocker(position); {
		case blocker == nil:
			w.outcome <- nil
		case w.tries:
			w.outcome <- blockedError{*blocker}
		default:
			undecided++
			continue
		}
		delete(m.waiters, m.queue[position].key)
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
		lags := s.inspect(all)
		for _, m := range all {
			if revision := lags[m]; revision != 0 && lagged[m] == revision {
				m.unwatch()
				s.startWatch(m)
				delete(lags, m)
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

// A sighting is a blocker, as a mirror had it at some revision.
type sighting struct {
	record
	in       *mirror
	revision int64
}

// oldestBlockers returns the first blocker of each waiter, once. With behind, a waiter's own write has yet to arrive.
func (m *mirror) oldestBlockers() (blockers []sighting, revision int64, behind bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	seen := map[*record]bool{nil: true}
	for position := range m.known() {
		if blocker := m.queue.firstBlocker(position); !seen[blocker] {
			seen[blocker], blockers = true, append(blockers, sighting{*blocker, m, m.revision})
		}
	}
	for _, w := range m.waiters {
		behind = behind || m.revision > 0 && w.written > m.revision
	}
	return blockers, m.revision, behind
}

// inspect clears away the dead nodes that the mirrors' waiters wait for. It returns the revision of each mirror that
// lacks a change which concerns them. A failure of etcd only prolongs their wait.
func (s *Service) inspect(all []*mirror) (lags map[*mirror]int64) {
	lags = map[*mirror]int64{}
	var blockers []sighting
	leases := map[uint64]bool{}
	for _, m := range all {
		some, revision, behind := m.oldestBlockers()
		if behind {
			lags[m] = revision
		}
		for _, blocker := range some {
			blockers, leases[blocker.lease] = append(blockers, blocker), true
		}
	}
	if s.anyRevoked(s.open, slices.Sorted(maps.Keys(leases))) {
		s.sweep(s.open) // a dead node may have hundreds of records, and so may others
	}
	_ = readEach(s.open, s.kv, blockers, func(b sighting) string { return b.key }, func(b sighting, kv *mvccpb.KeyValue) {
		if kv == nil || kv.ModRevision != b.changed {
			lags[b.in] = b.revision
		}
	})
	return lags
}

// anyRevoked is isRevoked for many leases.
func (s *Service) anyRevoked(ctx context.Context, ids []uint64) (found bool) {
	_ = readEach(ctx, s.kv, ids, leaseKey, func(_ uint64, kv *mvccpb.KeyValue) {
		if kv == nil {
			found = true
		} else if revoked, _ := s.revokeIfEnded(ctx, kv); revoked {
			found = true
		}
	})
	return found
}

// readEach reads the key of each item, in few calls. It visits the item with nil if there is no such key.
func readEach[T any](ctx context.Context, kv clientv3.KV, items []T, key func(T) string, visit func(T, *mvccpb.KeyValue)) error {
	for some := range slices.Chunk(items, etcdclient.MaxTxnOps) {
		reads := make([]clientv3.Op, len(some))
		for i, item := range some {
			reads[i] = clientv3.OpGet(key(item))
		}
		reply, err := kv.Txn(ctx).Then(reads...).Commit()
		if err != nil {
			return err
		}
		for i, item := range some {
			visit(item, append(reply.Responses[i].GetResponseRange().Kvs, nil)[0])
		}
	}
	return nil
}
