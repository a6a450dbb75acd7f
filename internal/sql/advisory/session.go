package advisory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/stage"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/sql/activity"
)

// A Request asks for a lock.
type Request struct {
	Key         Key
	Mode        Mode
	Transaction bool          // it lasts until the transaction ends, and not until it is unlocked
	Try         bool          // it does not wait
	Timeout     time.Duration // bounds the wait, unless it is 0
}

// A Session is the locks of one connection. It serves one goroutine at a time.
type Session struct {
	// MayHoldRows, unless it is nil, reports whether others may be waiting for the session's row locks.
	MayHoldRows func() bool

	service *Service
	pid     activity.PID
	end     func(*pgerr.Error)

	lease   *lease      // while it has a record
	unwatch func() bool // while it holds a lock: stops the loss of the lease from ending the session
	holds   map[Key]*hold
	// inTransaction lists the transaction's locks as they were first taken, each in each mode once.
	inTransaction []Request
	deadline      base.Timestamp // the last that Deadline has returned
}

// A hold is what a session has of one lock.
type hold struct {
	record
	asked       Key                  // the record's lock lacks the database if it is from before wire.V7
	counts      [Exclusive + 1]int64 // by mode: how often the session must unlock it
	transaction [Exclusive + 1]bool  // by mode
}

// mode returns the strongest mode that is still needed, or 0.
func (h *hold) mode() Mode {
	for mode := Exclusive; mode > 0; mode-- {
		if h.counts[mode] > 0 || h.transaction[mode] {
			return mode
		}
	}
	return 0
}

// Session returns a session without locks. If it loses any, end is called, from any goroutine and
// perhaps more than once. That must close the connection.
func (s *Service) Session(pid activity.PID, end func(*pgerr.Error)) Session {
	return Session{service: s, pid: pid, end: end}
}

// Lock takes a lock, and reports whether it has. Only a request with Try is refused without an error.
func (s *Session) Lock(ctx context.Context, request Request) (granted bool, err error) {
	h := s.holds[request.Key]
	if h == nil {
		if h, err = s.open(ctx, request.Key); err != nil {
			return false, err
		}
	}
	granted = request.Mode <= h.mode()
	if !granted {
		granted, err = s.acquire(ctx, h, request)
	}
	if granted {
		s.count(h, request)
	}
	err = cmp.Or(s.settle(h), err, s.Check())
	if errors.Is(err, errLost) && s.lease == nil {
		return false, errUnreachable // it had no lock to lose
	}
	return granted, err
}

// open adds a hold that has no record yet.
func (s *Session) open(ctx context.Context, key Key) (_ *hold, err error) {
	if err := s.service.reserve(ctx, len(s.holds)); err != nil {
		return nil, err
	}
	if s.lease == nil {
		if s.lease, err = s.service.join(ctx); err != nil {
			s.service.slots.Release(1)
			return nil, err
		}
		s.holds = map[Key]*hold{}
	}
	name := key.prefix() + fmt.Sprintf(recordFormat, s.lease.id, s.pid, s.lease.serials.Add(1))
	h := &hold{record: record{key: name, lock: key, lease: s.lease.id, pid: s.pid}, asked: key}
	if key.Database != 0 && s.service.version() >= wire.V7 {
		h.key += fmt.Sprintf("%s%d", databaseMark, key.Database)
	} else {
		h.lock.Database = 0
	}
	s.holds[key] = h
	return h, nil
}

// acquire asks for a stronger mode than the session has, and notes what it leaves in etcd.
func (s *Session) acquire(ctx context.Context, h *hold, request Request) (granted bool, err error) {
	defer stage.NamedLock.Begin(ctx).End()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.lease.alive, func() { cancel(errLost) })()
	a, upgrades := attempt{lease: s.lease, own: &h.record}, h.mode() == Shared
	switch {
	case request.Try && request.Mode == Shared:
		return a.tryShared(ctx)
	case request.Try:
		return a.tryExclusive(ctx, upgrades)
	}
	err = a.wait(ctx, request, upgrades, stake{locks: len(s.holds) > 1 || upgrades, rows: s.MayHoldRows != nil && s.MayHoldRows()})
	return err == nil, err
}

func (s *Session) count(h *hold, request Request) {
	if !request.Transaction {
		h.counts[request.Mode]++
	} else if !h.transaction[request.Mode] {
		h.transaction[request.Mode], s.inTransaction = true, append(s.inTransaction, request)
	}
	if end := s.end; s.unwatch == nil {
		s.unwatch = context.AfterFunc(s.lease.alive, func() {
			if !fault.On("advisory.keep-sessions") {
				end(errLost)
			}
		})
	}
}

// settle weakens or deletes a hold's record if it claims more than the session still needs.
func (s *Session) settle(h *hold) (err error) {
	needed := h.claim
	switch mode := h.mode(); {
	case mode == 0:
		needed = ""
	case mode == Exclusive || !h.claiming(needed).exclusive:
	case s.service.version() >= wire.V8: // the record may have passed those that are before it
		needed = heldClaim
	default:
		needed = sharedClaim
	}
	if needed != h.claim {
		h.claim = needed
		err = s.lease.weaken(h.record)
	}
	if needed == "" {
		delete(s.holds, h.asked)
		s.service.slots.Release(1)
	}
	if len(s.holds) == 0 {
		if s.unwatch != nil {
			s.unwatch()
		}
		s.lease.leave()
		s.lease, s.unwatch, s.holds = nil, nil, nil
	}
	return err
}

// Unlock undoes one Lock that was not for the transaction, and reports whether there was one.
func (s *Session) Unlock(key Key, mode Mode) (held bool, err error) {
	h := s.holds[key]
	if err := s.Check(); err != nil || h == nil || h.counts[mode] == 0 {
		return false, err
	}
	h.counts[mode]--
	_ = s.settle(h) // if that fails the lease is lost, which frees the lock too
	return true, nil
}

// UnlockAll releases every lock but those of the transaction.
func (s *Session) UnlockAll() {
	for _, h := range slices.SortedFunc(maps.Values(s.holds), func(a, b *hold) int { return cmp.Compare(a.key, b.key) }) {
		clear(h.counts[:])
		_ = s.settle(h) // as in Unlock
	}
}

// Savepoint returns what to give RollbackTo. The transaction's beginning is 0.
func (s *Session) Savepoint() int { return len(s.inTransaction) }

// RollbackTo releases the locks that the transaction has taken since a savepoint.
func (s *Session) RollbackTo(savepoint int) {
	for len(s.inTransaction) > savepoint {
		last := s.inTransaction[len(s.inTransaction)-1]
		s.inTransaction = s.inTransaction[:len(s.inTransaction)-1]
		h := s.holds[last.Key]
		h.transaction[last.Mode] = false
		_ = s.settle(h) // as in Unlock
	}
}

// HoldsAny reports whether the session has a lock.
func (s *Session) HoldsAny() bool { return s.lease != nil }

// Check ends the session, and returns why, if it has lost its locks. A node that wakes from a
// pause may run a statement before it has noticed that in any other way.
func (s *Session) Check() error {
	if s.lease == nil || s.lease.isValid() {
		return nil
	}
	s.end(errLost)
	return errLost
}

// Fence returns what the session's writes to etcd must require, as its commits do their Deadline. The lease's key
// falls when the node has failed. The records' keys fall at an unlock, which may follow a write of unknown outcome.
func (s *Session) Fence() control.Fence {
	if s.lease == nil {
		return nil
	}
	var records []string
	for _, h := range s.holds {
		if h.mode() != 0 && !h.asked.job {
			records = append(records, h.key)
		}
	}
	slices.Sort(records)
	return append(records[:min(len(records), control.MaxFenceKeys-1)], leaseKey(s.lease.id))
}

// Deadline returns a time before which the session certainly keeps its locks, or 0 if it has none.
// A commit that needs longer than a lease usually lasts says how long.
func (s *Session) Deadline(ctx context.Context, needed time.Duration) (base.Timestamp, error) {
	if s.lease == nil {
		return 0, nil
	}
	if needed > 0 {
		if err := s.lease.renew(ctx, needed); err != nil && ctx.Err() != nil {
			return 0, context.Cause(ctx)
		}
	}
	s.deadline = base.Timestamp(s.lease.end.Load())
	return s.deadline, s.Check()
}

// AwaitDeadline is called after a commit whose outcome is unknown. That commit may still be on its
// way to a shard, so the session must keep its locks until the shard would refuse it.
func (s *Session) AwaitDeadline() {
	for s.lease != nil && s.lease.alive.Err() == nil && s.service.clock.WaitPast(s.lease.alive, s.deadline) != nil {
		async.Sleep(s.lease.alive, retryDelay)
	}
}
