package tablelock

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/lease"
)

const (
	// Nodes do not report a release, which would cost every statement. So the owner of a record asks
	// them again after a pause, which doubles between these.
	minPause, maxPause = time.Millisecond, 100 * time.Millisecond
	// inspectInterval is how often a waiter looks for dead nodes and for a deadlock. It takes two looks to
	// find one, which is PostgreSQL's deadlock_timeout.
	inspectInterval = 500 * time.Millisecond
	// tenuresTimeout keeps a request from queueing behind others' failing calls to etcd.
	tenuresTimeout = 10 * time.Second
)

var (
	errLockTimeout = pgerr.New(pgerr.LockNotAvailable, "canceling statement due to lock timeout")
	errTooMany     = pgerr.New(pgerr.OutOfMemory, "too many table locks").WithDetail("The sessions of one node may hold or wait for %d strong ones.", maxRecords)
)

func keyPrefix(tenure int64) string { return fmt.Sprintf(tenureFormat, tenure) }

// A request is a session's wait for one lock.
type request struct {
	*Service
	session *Session
	entry   Entry  // its last; show copies it there
	record  record // as etcd has it, if the lock is announced
	// holders are those that the nodes last said were in its way. While there are any, they are asked again.
	holders []Entry
}

// acquire adds an entry to the session, and waits until it is granted. After an error the entry may still be there.
func (s *Session) acquire(ctx context.Context, l Lock, patience Patience) error {
	r, err := s.newRequest(ctx, l)
	if err != nil {
		return err
	}
	limited, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	finder := deadlockFinder{Service: r.Service, pid: s.pid, looked: time.Now()}
	for round, pause := 0, minPause; ; round, pause = round+1, min(2*pause, maxPause) {
		m := r.mirror.Load()
		granted, err := r.try(limited)
		if granted || err != nil {
			return err
		}
		switch {
		case patience == NoWait && round == 0: // what is in its way may be gone already
			r.clearDead(limited, time.Now())
			continue
		case patience == NoWait && (r.mirror.Load().blocks(&r.entry) || len(r.holders) > 0):
			return ErrNotAvailable
		case patience > 0 && round == 0:
			defer time.AfterFunc(patience, func() { cancel(errLockTimeout) }).Stop()
		}
		if round == 0 {
			fault.Reach("tablelock.wait")
		}
		interval := r.Plane.ScaleInterval(inspectInterval)
		wait := interval - time.Since(finder.looked)
		if l.isAnnounced() && !m.blocks(&r.entry) {
			wait = min(wait, r.Plane.ScaleInterval(pause))
		}
		select {
		case <-m.replaced:
		case <-time.After(wait):
		case <-limited.Done():
			return context.Cause(limited)
		}
		if time.Since(finder.looked) >= interval {
			if err := r.inspect(limited, &finder); err != nil {
				return err
			}
		}
	}
}

func (s *Session) newRequest(ctx context.Context, l Lock) (*request, error) {
	r := &request{Service: s.service, session: s}
	hold, err := r.Leases.HoldCatalog(ctx)
	if err != nil {
		return nil, err
	}
	hold.Release()
	r.entry = Entry{Lock: l, PID: s.pid, Began: hold.Now, tenure: r.Leases.Tenure()}
	if err := cmp.Or(s.Check(), r.catchUp(ctx, r.entry.tenure)); err != nil {
		return nil, err
	}
	r.entry.place = 2*r.mirror.Load().revision + 1
	if l.isAnnounced() {
		if !r.slots.TryAcquire(1) {
			return nil, errTooMany
		}
		r.record.key = fmt.Sprintf("%s%016x", keyPrefix(r.entry.tenure), r.serials.Add(1))
		r.mu.Lock()
		r.owned[r.record.key] = true
		r.mu.Unlock()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.entries {
		if e := &s.entries[i]; e.outlastsTenure() { // or the request would take it for another session's
			e.tenure = r.entry.tenure
		}
	}
	s.entries = append(s.entries, held{Entry: r.entry, key: r.record.key})
	return r, nil
}

// inspect comes up now and then during a wait, for what no change of the mirror reports.
func (r *request) inspect(ctx context.Context, finder *deadlockFinder) error {
	if err := r.requireLease(ctx); err != nil {
		return err
	}
	r.clearDead(ctx, finder.looked)
	switch finder.look(ctx) {
	case jumpsQueue:
		fault.Reach("tablelock.jump")
		r.entry.place = 1
	case givesUp:
		return ErrDeadlock
	}
	return nil
}

// try does one round of the wait.
func (r *request) try(ctx context.Context) (granted bool, err error) {
	if r.entry.tenure != r.Leases.Tenure() {
		return false, errLost
	}
	if r.entry.isAnnounced() {
		granted, err = r.tryAnnounced(ctx)
	}
	s := r.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if !r.entry.isAnnounced() {
		m := r.mirror.Load()
		r.passOwnWaiters(m)
		granted = !m.blocks(&r.entry)
	}
	r.entry.Granted = granted
	s.entries[len(s.entries)-1].Entry = r.entry
	return granted, err
}

// passOwnWaiters moves the request ahead of those that wait for a lock which the session has, as PostgreSQL does.
func (r *request) passOwnWaiters(m *mirror) {
	pass := func(other *Entry) {
		isAwaited := func(h held) bool { return h.Granted && other.waitsFor(&h.Entry) }
		if !other.Granted && other.place <= r.entry.place && slices.ContainsFunc(r.session.entries, isAwaited) {
			r.entry.place = max(other.place-1, 1)
		}
	}
	for _, other := range m.tables[r.entry.Table] {
		pass(&other.Entry)
	}
	for _, other := range r.holders {
		pass(&other)
	}
}

// tryAnnounced leaves the record firm if the lock is granted, and otherwise soft.
func (r *request) tryAnnounced(ctx context.Context) (granted bool, err error) {
	r.passOwnWaiters(r.mirror.Load())
	// The first try makes the record firm at once. Later ones disturb nobody until they are likely to succeed.
	if !r.mirror.Load().blocks(&r.entry) && (r.record.revision == 0 || r.nodesConsent(ctx)) {
		if err := r.write(ctx, true); err != nil {
			return false, err
		}
		fault.Reach("tablelock.firm")
		if r.isFirst() && r.nodesConsent(ctx) {
			return true, nil
		}
	}
	return false, r.write(ctx, false)
}

// isFirst reports whether the firm record comes before all that it conflicts with.
func (r *request) isFirst() bool {
	m := r.mirror.Load()
	r.passOwnWaiters(m)
	return !slices.ContainsFunc(m.tables[r.entry.Table], func(other record) bool {
		other.Granted = other.Granted && other.revision < r.record.revision
		return r.entry.waitsFor(&other.Entry)
	})
}

// write brings the record up to date, and the mirror up to the record. After an error the record may be in any state.
func (r *request) write(ctx context.Context, firm bool) error {
	wanted, key := r.entry, r.record.key
	wanted.Granted = firm
	if r.record.revision == 0 && wanted.place > 2*r.mirror.Load().revision {
		wanted.place = 0 // the end of the queue
	} else if wanted == r.record.Entry {
		return nil
	}
	// Of the tries with an unknown outcome only one can take effect, and none after the next write.
	unchanged := clientv3.Compare(clientv3.ModRevision(key), "=", r.record.revision)
	for {
		reply, err := r.Plane.IdempotentTxn(ctx).If(unchanged).Then(clientv3.OpPut(key, string(wire.Marshal(&wanted)))).Commit()
		if err == nil {
			if err := r.catchUp(ctx, reply.Header.Revision); err != nil {
				return err
			}
			break
		}
		if !async.Sleep(ctx, retryDelay) {
			return context.Cause(ctx)
		}
		if err := r.requireLease(ctx); err != nil {
			return err
		}
	}
	written, found := r.mirror.Load().records[key]
	if !found {
		return errLost // others delete only the records of a revoked tenure
	}
	r.record, r.entry.place = written, written.place
	return nil
}

// nodesConsent reports whether it is certain that no lock which is only in a node's memory is in the request's way.
func (r *request) nodesConsent(ctx context.Context) bool {
	r.holders = nil
	// Only a lock that blocks writes conflicts with any of those. If it is due, it does only with the sessions that are present.
	present := slices.DeleteFunc(slices.Clone(r.mirror.Load().tables[presence.Table]), func(p record) bool { return p.sameSession(&r.entry) })
	if !r.entry.Mode.BlocksWrites() || r.entry.Kind.IsDue() && len(present) == 0 {
		return true
	}
	reading, cancel := context.WithTimeout(ctx, tenuresTimeout)
	defer cancel()
	tenures, err := r.tenures.Since(reading, time.Now(), r.Leases.Tenures) // hundreds of requests may be asking
	if err != nil {
		return false
	}
	if r.entry.Kind.IsDue() {
		tenures = slices.DeleteFunc(slices.Clone(tenures), func(t lease.Tenure) bool {
			return !slices.ContainsFunc(present, func(p record) bool { return p.tenure == t.ID })
		})
	}
	answers, consent := r.ask(ctx, tenures, &entriesRequest{r.entry, r.record.revision}), true
	for _, t := range tenures {
		entries, answered := answers[t.ID]
		r.holders = append(r.holders, entries...)
		if !answered && !r.Leases.Revoke(ctx, t) && !fault.On("tablelock.ignore-silence") {
			consent = false
		}
	}
	r.passOwnWaiters(r.mirror.Load())
	r.holders = slices.DeleteFunc(r.holders, func(other Entry) bool { return !r.entry.waitsFor(&other) })
	return consent && len(r.holders) == 0
}
