package locktable

import (
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/resource/admission"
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
func (t *Table[T]) Refuses(index base.IndexID, key []byte, req Request[T]) bool {
	if req.Deadline.IsZero() {
		return false
	}
	l, now := t.byKey[lockKey{index, string(key)}], time.Now()
	if l.congestion == nil || !l.congestion.Overloaded(now) || l.skipsQueue(&req) {
		return false
	}
	return l.congestion.Refuses(now, l.placeFor(req.Since), req.Deadline.Sub(now))
}

// passOver refuses the waiter whose turn has come, if it is about to give up and an overloaded queue has others to serve.
// Refuses goes by an estimate, and did not see those that came before the overload or a stall. If each of them had the
// lock until its gateway reported the timeout, the next would be as late, and the row would serve nobody.
func (q *queue[T]) passOver(w *Waiter[T]) bool {
	if q.congestion == nil || w.Deadline.IsZero() || len(q.waiters) == 1 {
		return false
	}
	if now := time.Now(); !q.congestion.Overloaded(now) || !admission.IsNearlyOver(now, w.joined, w.Deadline) {
		return false
	}
	q.take(0)
	w.refused = true
	close(w.ready)
	return true
}

// Refused reports whether the wait has ended because the lock would have come too late.
func (w *Waiter[T]) Refused() bool { return w.refused }
