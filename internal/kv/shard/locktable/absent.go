package locktable

import (
	"slices"
	"time"

	"ledgerline/internal/base"
)

// A waiter returns to its gateway after each timeout, and usually asks again a moment later. Meanwhile it
// is absent: it keeps its place in the queue, and is granted the lock in its turn. Otherwise a later waiter
// would get a lock that was released in that moment. If it does not come back, it forfeits both.

// maxAbsence allows for a gateway's search for a deadlock.
const maxAbsence = time.Second

// Suspend is Dequeue for a waiter whose transaction is expected to ask again.
func (t *Table[T]) Suspend(w *Waiter[T]) T {
	if w.Mode.isShared() || t.waiting[w.Txn] != w || t.absent[w.Txn] != nil || !slices.Contains(w.lock.waiters, w) {
		return t.Dequeue(w)
	}
	w.left, t.absent[w.Txn] = time.Now(), w
	return t.endWait(w)
}

// DropAbsent makes those waiters forfeit that have been absent too long, or are known to be gone.
func (t *Table[T]) DropAbsent(gone func(T) bool) {
	for txn, w := range t.absent {
		if time.Since(w.left) > maxAbsence || gone(txn) {
			t.endAbsence(txn, nil)
		}
	}
}

// endAbsence takes a transaction's absent waiter, if it has one, out of its queue. A lock that was granted to
// that waiter is handed on, unless it is the wanted one.
func (t *Table[T]) endAbsence(txn T, wanted *lock[T]) {
	w := t.absent[txn]
	if w == nil {
		return
	}
	delete(t.absent, txn)
	if !t.abandon(w) && w.lock != wanted {
		t.giveUp(w.lock, txn)
	}
}

// Forfeit ends the absence of a transaction that no longer wants the lock for which it has waited.
func (t *Table[T]) Forfeit(txn T) { t.endAbsence(txn, nil) }

// GiveUp releases one lock of a transaction, in whatever modes it has that. Its gateway must not have been told of the lock.
func (t *Table[T]) GiveUp(index base.IndexID, key []byte, txn T) {
	l := t.byKey[lockKey{index, string(key)}]
	if l == nil {
		return
	}
	if i := l.shareOf(txn); i >= 0 {
		h := l.sharers[i].holding
		h.shared, l.sharers = without(h.shared, l), slices.Delete(l.sharers, i, i+1)
		t.handOn(l)
	}
	t.giveUp(l, txn)
}

// giveUp releases one lock of a transaction, if it is a holder of that.
func (t *Table[T]) giveUp(l *lock[T], txn T) {
	if i := l.position(txn); i >= 0 {
		h := l.holders[i]
		h.locks = without(h.locks, l)
		t.leave(l, i)
	}
}

// without removes a lock from a transaction's list. It looks from the end, where the latest grant is.
func without[T comparable](locks []*lock[T], l *lock[T]) []*lock[T] {
	for i, other := range slices.Backward(locks) {
		if other == l {
			return slices.Delete(locks, i, i+1)
		}
	}
	return locks
}
