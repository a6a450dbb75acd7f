package locktable

import (
	"slices"

	"ledgerline/internal/base"
)

// A Mode is one of PostgreSQL's four strengths of a row lock. Any other lock has the zero Mode.
//
//	             KeyShare  Share  NoKeyUpdate  Update
//	KeyShare                                     x
//	Share                             x          x
//	NoKeyUpdate              x        x          x
//	Update          x        x        x          x
//
// A transaction that is granted one of the first two is a sharer of the lock, and not one of its holders.
// As in PostgreSQL, a request that waits for a sharer is in nobody's way, so the sharer can still strengthen its lock.
type Mode uint8

// The modes. All but NoKeyUpdate are new in wire.V6.
const (
	NoKeyUpdate Mode = iota
	Update
	Share
	KeyShare
)

func (m Mode) isShared() bool { return m == Share || m == KeyShare }

func (m Mode) conflictsWith(other Mode) bool {
	if m == KeyShare || other == KeyShare {
		return m == Update || other == Update
	}
	return m != Share || other != Share
}

type sharer[T comparable] struct {
	*holding[T]
	mode Mode
}

// shareOf returns the place of txn among the sharers, or -1.
func (l *lock[T]) shareOf(txn T) int {
	return slices.IndexFunc(l.sharers, func(s sharer[T]) bool { return s.txn == txn })
}

// modeOf returns the mode of one of the holders.
func (l *lock[T]) modeOf(h *holding[T]) Mode {
	if h == l.updater {
		return Update
	}
	return NoKeyUpdate
}

// has reports whether txn has been granted the lock in a mode.
func (l *lock[T]) has(txn T, mode Mode) bool {
	switch mode {
	case NoKeyUpdate:
		return l.position(txn) >= 0
	case Update:
		return l.updater != nil && l.updater.txn == txn
	}
	i := l.shareOf(txn)
	return i >= 0 && (mode == KeyShare || l.sharers[i].mode == Share)
}

// rival returns a transaction that a request has to wait for outside the queue, or nil.
func (l *lock[T]) rival(txn T, mode Mode) *holding[T] {
	if mode == KeyShare && l.updater != nil && l.updater.txn != txn {
		return l.updater
	}
	for i := 0; i < len(l.sharers) && mode != KeyShare; i++ {
		if s := l.sharers[i]; s.txn != txn && s.mode.conflictsWith(mode) {
			return s.holding
		}
	}
	return nil
}

// maxOvertakers is how many new sharers may pass a waiter at once. On a busy row they would always overlap, and it would starve.
const maxOvertakers = 32

// overtakenBy returns a waiter that would have to wait for txn too, if that became a sharer. It returns nil if there is none.
func (l *lock[T]) overtakenBy(txn T, mode Mode) *Waiter[T] {
	if len(l.sharers) == 0 && l.overtakers == 0 || !mode.isShared() || l.shareOf(txn) >= 0 || l.position(txn) >= 0 {
		return nil
	}
	for _, waiters := range [...][]*Waiter[T]{l.stalled, l.waiters} {
		for _, w := range waiters {
			if !w.Mode.isShared() && w.Mode.conflictsWith(mode) && !w.hasLostLock() {
				return w
			}
		}
	}
	return nil
}

// yieldsTo returns the starving waiter for which a request is held back, or nil. That lasts for one
// timeout at most, so it is no edge of the waits-for graph, and causes no deadlock that PostgreSQL would not have.
func (l *lock[T]) yieldsTo(req *Request[T]) *Waiter[T] {
	if l.overtakers < maxOvertakers || !req.Patient || req.Timeout != 0 && req.Timeout <= waitTimeout {
		return nil
	}
	return l.overtakenBy(req.Txn, req.Mode)
}

// standsAside reports whether a request has to wait outside the queue.
func (l *lock[T]) standsAside(req *Request[T]) bool {
	return l.rival(req.Txn, req.Mode) != nil || l.yieldsTo(req) != nil
}

// HasRival reports whether a lock is shared in a mode that conflicts with the given one or, if that is
// KeyShare, held in the mode Update. Blocks tells of the other conflicts.
func (t *Table[T]) HasRival(index base.IndexID, key []byte, txn T, mode Mode) bool {
	l := t.byKey[lockKey{index, string(key)}]
	return l != nil && l.rival(txn, mode) != nil
}

// share makes a transaction a sharer of a lock, or strengthens its share.
func (l *lock[T]) share(h *holding[T], mode Mode) {
	if i := l.shareOf(h.txn); i >= 0 {
		l.sharers[i].mode = mode
		return
	}
	if l.overtakenBy(h.txn, mode) != nil {
		l.overtakers++
	}
	h.shared, l.sharers = append(h.shared, l), append(l.sharers, sharer[T]{h, mode})
}
