package locktable

import (
	"time"

	"ledgerline/internal/base"
)

// NoteGiveUp records that a waiter's caller has given up.
func (t *Table[T]) NoteGiveUp(w *Waiter[T]) {
	if w.lock.congestion != nil {
		now := time.Now()
		w.lock.congestion.NoteGiveUp(now, now.Sub(w.joined))
	}
}

// Refuses reports whether a request that TryAcquire could not grant should fail at once, since the
// lock's queue is overloaded, and would not serve it well before its deadline.
func (t *Table[T]) Refuses(index base.IndexID, key []byte, req Request[T], deadline time.Time) bool {
	l, now := t.byKey[lockKey{index, string(key)}], time.Now()
	if l.congestion == nil || !l.congestion.Overloaded(now) || l.skipsQueue(&req) {
		return false
	}
	return l.congestion.Refuses(now, l.placeFor(req.Since), deadline.Sub(now))
}
