// Package locktable holds a shard leader's exclusive locks, on rows and on unique
// values, and the queue of waiters for each. Like TiKV's in-memory pessimistic
// locks they are not replicated, so a leader that fails loses them. A transaction
// has all its locks in a table or loses all, which HasConfirmed tells.
//
// A holder may release its locks early, before its outcome is known: see Stage. It then stays on
// the lock's list of holders, ahead of its successor, like the retired holders of Bamboo. So if
// its attempt aborts and it has to try again, it has the lock back, and those behind it wait.
//
// Invariants:
//
//  1. A lock is in the table exactly as long as it has a holder. A release hands it
//     straight to the next waiter, so that a newcomer cannot overtake the queue.
//  2. Waiters are served in the order in which their transactions first asked, but
//     for the batches that queue.go describes.
//  3. A holder may use a lock once all the holders ahead of it have reached the Stage that
//     it asks for.
//
// A Table neither blocks nor synchronizes. Its owner guards it with a mutex, and
// waits on a Waiter's channel with that mutex released.
package locktable

import (
	"cmp"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
)

// maxHolders bounds the holders of one lock, and so how many transactions one abort can delay.
const maxHolders = 64

// A Stage says how far a holder has come. The holders of a lock reach each stage in their order.
type Stage uint8

const (
	// Ended is the stage of a transaction that has left the table. A request for it is an
	// ordinary one, which shares the lock with no earlier holder.
	Ended Stage = iota
	// Prepared says that the holder's attempt to commit has been proposed.
	Prepared
	// Written says that the holder has made its only write, and that its commit is on the way.
	Written
	// working is the stage of a holder that may do anything yet. No request passes it.
	working
)

// reaches reports whether s is the wanted stage, or a later one.
func (s Stage) reaches(wanted Stage) bool { return s <= wanted }

// A Table is the locks of one leader. T identifies a transaction, and its zero value none.
type Table[T comparable] struct {
	byKey    map[lockKey]*lock[T]
	byHolder map[T]*holding[T]
	waiting  map[T]*Waiter[T]       // the transactions that are blocked in a call
	shares   map[lockKey][]*lock[T] // see share.go
	hot      hotKeys
	history  history[T]
}

type lockKey struct {
	index base.IndexID
	key   string
}

type lock[T comparable] struct {
	key     lockKey
	holders []*holding[T]  // in the order of their grants
	one     [1]*holding[T] // most locks never have more
	// stalled are the waiters that are among the holders already, but may not use the lock yet.
	stalled []*Waiter[T]
	queue[T]
	sharedLen int // in a sharer's lock, the length of the key that it shares
}

// A holding is the locks of one transaction.
type holding[T comparable] struct {
	txn         T
	locks       []*lock[T]
	since       time.Time
	confirmed   bool // its gateway has been told that it holds a lock
	transferred bool // an earlier leader granted the locks
	stage       Stage
	row         []byte // what it has Written
}

// position returns the place of txn among the holders, or -1.
func (l *lock[T]) position(txn T) int {
	return slices.IndexFunc(l.holders, func(h *holding[T]) bool { return h.txn == txn })
}

// ahead returns the holders that come before txn, which need not be one.
func (l *lock[T]) ahead(txn T) []*holding[T] {
	if i := l.position(txn); i >= 0 {
		return l.holders[:i]
	}
	return l.holders
}

// blocker returns a holder that keeps txn from using the lock, or nil. It prefers one that is
// working, since only such a holder can itself be waiting for a lock.
func (l *lock[T]) blocker(txn T, after Stage) *holding[T] {
	ahead := l.ahead(txn)
	for _, h := range slices.Backward(ahead) {
		if h.stage == working {
			return h
		}
	}
	for _, h := range ahead {
		if !h.stage.reaches(after) || len(ahead) >= maxHolders {
			return h
		}
	}
	return nil
}

// owner returns txn if it may use the lock, and otherwise a holder for which it has to wait.
// The result is zero if the lock has left the table.
func (l *lock[T]) owner(txn T, after Stage) (owner T) {
	if h := l.blocker(txn, after); h != nil {
		return h.txn
	}
	if l.position(txn) >= 0 {
		return txn
	}
	if len(l.holders) > 0 {
		return l.holders[0].txn
	}
	return owner
}

// Len returns how many locks are held.
func (t *Table[T]) Len() int { return len(t.byKey) }

// Blocks reports whether a lock is held, and txn may not use it.
func (t *Table[T]) Blocks(index base.IndexID, key []byte, txn T, after Stage) bool {
	l := t.byKey[lockKey{index, string(key)}]
	return l != nil && l.owner(txn, after) != txn
}

// TryAcquire grants a lock if that takes no wait. It returns req.Txn if the transaction may use
// the lock, and otherwise a holder for which it would have to wait.
func (t *Table[T]) TryAcquire(index base.IndexID, key []byte, req Request[T]) T {
	l := t.byKey[lockKey{index, string(key)}]
	if l == nil {
		l = t.add(lockKey{index, string(key)})
	}
	if len(l.waiters) == 0 && l.blocker(req.Txn, req.After) == nil {
		t.grant(l, req.Txn)
	}
	return l.owner(req.Txn, req.After)
}

func (t *Table[T]) add(key lockKey) *lock[T] {
	l := &lock[T]{key: key}
	l.holders, t.byKey[key] = l.one[:0], l
	return l
}

// Enqueue queues a request that TryAcquire could not grant. The caller waits until the Waiter
// is Ready, but no longer than timeout, and then calls Dequeue.
func (t *Table[T]) Enqueue(index base.IndexID, key []byte, req Request[T]) (w *Waiter[T], timeout time.Duration) {
	l := t.byKey[lockKey{index, string(key)}]
	w = &Waiter[T]{Request: req, lock: l, joined: time.Now(), ready: make(chan struct{})}
	t.waiting[req.Txn] = w
	if l.position(req.Txn) >= 0 {
		l.stalled, timeout = append(l.stalled, w), waitTimeout
	} else {
		timeout = l.join(w)
		t.serve(l) // it may have gone to the front, and need less than the waiter that was there
	}
	return w, min(timeout, cmp.Or(req.Timeout, timeout))
}

// Dequeue ends a wait. Its result is like that of TryAcquire, but may also be zero.
func (t *Table[T]) Dequeue(w *Waiter[T]) T {
	t.abandon(w)
	t.hot.record(w.lock.key, time.Since(w.joined))
	if t.waiting[w.Txn] == w { // a repeated call may have replaced it
		delete(t.waiting, w.Txn)
	}
	return w.lock.owner(w.Txn, w.After)
}

// abandon removes a waiter from its lock, and reports whether it was still waiting.
func (t *Table[T]) abandon(w *Waiter[T]) bool {
	l := w.lock
	if i := slices.Index(l.stalled, w); i >= 0 {
		l.stalled = slices.Delete(l.stalled, i, i+1)
		return true
	}
	if !l.leave(w) {
		return false
	}
	t.serve(l)
	return true
}

// Release hands each of a transaction's locks to its next waiter.
func (t *Table[T]) Release(txn T) {
	h := t.byHolder[txn]
	if h == nil {
		return
	}
	if h.stage == Written {
		t.Reclaim(txn)
	}
	delete(t.byHolder, txn)
	for _, l := range h.locks {
		i := l.position(txn)
		if i < 0 {
			invariant.Violated("transaction %v releases a lock in index %d that it does not hold", txn, l.key.index)
		}
		t.leave(l, i)
	}
}

// leave removes one of a lock's holders.
func (t *Table[T]) leave(l *lock[T], position int) {
	l.holders = slices.Delete(l.holders, position, position+1)
	t.serve(l)
	if len(l.holders) > 0 {
		return
	}
	delete(t.byKey, l.key)
	if l.sharedLen > 0 {
		t.forgetShare(l)
	}
}

// ReleaseWritten moves the holder of one row's lock to the stage Written, with the row that it writes.
func (t *Table[T]) ReleaseWritten(txn T, row []byte) { t.advance(txn, Written, row) }

// ReleasePrepared moves a holder to the stage Prepared.
func (t *Table[T]) ReleasePrepared(txn T) { t.advance(txn, Prepared, nil) }

func (t *Table[T]) advance(txn T, stage Stage, row []byte) {
	if h := t.byHolder[txn]; h != nil {
		h.stage, h.row = stage, row
		for _, l := range h.locks {
			t.serve(l)
		}
	}
}

// Ahead returns how many holders of a lock come before txn.
func (t *Table[T]) Ahead(index base.IndexID, key []byte, txn T) int {
	if l := t.byKey[lockKey{index, string(key)}]; l != nil {
		return len(l.ahead(txn))
	}
	return 0
}

// WrittenAhead returns the row that the holder just ahead of txn has Written, or nil if there is
// none at that stage.
func (t *Table[T]) WrittenAhead(index base.IndexID, key []byte, txn T) []byte {
	l := t.byKey[lockKey{index, string(key)}]
	if l == nil {
		return nil
	}
	if i := l.position(txn); i > 0 {
		return l.holders[i-1].row
	}
	return nil
}

// Reclaim undoes the early release of a transaction whose commit has failed. Those that have taken
// its locks meanwhile keep their places, but may not use them for now. What they have Written rests
// on its write, so nobody else is given that.
func (t *Table[T]) Reclaim(txn T) {
	h := t.byHolder[txn]
	if h == nil || h.stage == working {
		return
	}
	h.stage, h.row = working, nil
	for _, l := range h.locks {
		for _, behind := range l.holders[l.position(txn):] {
			if behind.stage == Written {
				behind.stage, behind.row = working, nil
			}
		}
	}
}

// serve wakes the waiters that may now use a lock.
func (t *Table[T]) serve(l *lock[T]) {
	l.stalled = slices.DeleteFunc(l.stalled, func(w *Waiter[T]) bool {
		done := l.position(w.Txn) < 0 || l.blocker(w.Txn, w.After) == nil
		if done {
			close(w.ready)
		}
		return done
	})
	for len(l.waiters) > 0 {
		w := l.front()
		if l.blocker(w.Txn, w.After) != nil {
			return
		}
		l.admit()
		t.grant(l, w.Txn)
		close(w.ready)
	}
}

// grant adds txn to a lock's holders, unless it is among them.
func (t *Table[T]) grant(l *lock[T], txn T) {
	if l.position(txn) >= 0 {
		return
	}
	h := t.byHolder[txn]
	if h == nil {
		h = &holding[T]{txn: txn, since: time.Now(), stage: working}
		t.byHolder[txn] = h
	}
	h.locks, l.holders = append(h.locks, l), append(l.holders, h)
	t.history.add(l.key, txn)
}

// Confirm records that a transaction's gateway is being told of its locks. From
// then on the transaction may keep them for as long as its client likes.
func (t *Table[T]) Confirm(txn T) {
	if h := t.byHolder[txn]; h != nil {
		h.confirmed = true
	}
}

// HasConfirmed reports whether a transaction still has the locks that Confirm was called for.
func (t *Table[T]) HasConfirmed(txn T) bool {
	h := t.byHolder[txn]
	return h != nil && h.confirmed
}

// IsHolder reports whether a transaction is among the holders of a lock.
func (t *Table[T]) IsHolder(index base.IndexID, key []byte, txn T) bool {
	l := t.byKey[lockKey{index, string(key)}]
	return l != nil && l.position(txn) >= 0
}

// IsConfirmed reports whether a lock is held by a transaction that Confirm was called for.
func (t *Table[T]) IsConfirmed(index base.IndexID, key []byte) bool {
	l := t.byKey[lockKey{index, string(key)}]
	return l != nil && slices.ContainsFunc(l.holders, func(h *holding[T]) bool { return h.confirmed })
}

// Blocker returns the holder that a transaction waits for, if any: its edge in the
// waits-for graph. With interrupt, the wait also ends as if it had timed out.
func (t *Table[T]) Blocker(txn T, interrupt bool) (holder T) {
	w := t.waiting[txn]
	if w == nil {
		return holder
	}
	if interrupt && t.abandon(w) {
		close(w.ready)
	}
	if owner := w.lock.owner(txn, w.After); owner != txn {
		return owner
	}
	return holder
}

// InterruptAll ends every wait.
func (t *Table[T]) InterruptAll() {
	for txn := range t.waiting {
		t.Blocker(txn, true)
	}
}

// Blocking returns the transactions that have held locks since before a time, and that another waits for.
func (t *Table[T]) Blocking(before time.Time) (blocking []T) {
	hasWaiters := func(l *lock[T]) bool { return len(l.waiters)+len(l.stalled) > 0 }
	for txn, h := range t.byHolder {
		if len(t.waiting) > 0 && h.since.Before(before) && slices.ContainsFunc(h.locks, hasWaiters) {
			blocking = append(blocking, txn)
		}
	}
	return blocking
}

// Holders returns the transactions that have held locks since before a time, and
// those whose locks were granted by an earlier leader.
func (t *Table[T]) Holders(before time.Time) (old, transferred []T) {
	for txn, h := range t.byHolder {
		if h.since.Before(before) {
			old = append(old, txn)
		}
		if h.transferred {
			transferred = append(transferred, txn)
		}
	}
	return old, transferred
}
