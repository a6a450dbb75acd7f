// Package locktable holds a shard leader's locks, on rows and on unique
// values, and the queue of waiters for each. A row's lock has four modes: see Mode.
// Like TiKV's in-memory pessimistic
// locks they are not replicated, so a leader that fails loses them. A transaction
// has all its locks in a table or loses all, which HasConfirmed tells.
//
// A holder may release its locks early, before its outcome is known: see Stage. It then stays on
// the lock's list of holders, ahead of its successor, like the retired holders of Bamboo. So if
// its attempt aborts and it has to try again, it has the lock back, and those behind it wait.
//
// Invariants:
//
//  1. A lock is in the table exactly as long as it has a holder or a sharer. A release hands it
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
	"math/rand/v2"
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
	waiting  map[T]*Waiter[T] // the transactions that are blocked in a call
	absent   map[T]*Waiter[T] // see absent.go
	hot      hotKeys
	history  history[T]
}

type lockKey struct {
	index base.IndexID
	key   string
}

type lock[T comparable] struct {
	key        lockKey
	holders    []*holding[T]  // in the order of their grants
	one        [1]*holding[T] // most locks never have more
	updater    *holding[T]    // the holder in the mode Update, if any
	sharers    []sharer[T]
	overtakers int // the sharers that have passed a waiter, since a holder last had the lock to itself
	// stalled are the waiters outside the queue: those that are among the holders already, and those that have a rival.
	stalled []*Waiter[T]
	queue[T]
}

// A holding is the locks of one transaction.
type holding[T comparable] struct {
	txn         T
	locks       []*lock[T] // of which it is a holder
	shared      []*lock[T] // and a sharer
	since       time.Time
	stamp       uint32 // random and not 0; see Stamp
	stampKnown  bool   // its gateway has been told the stamp
	confirmed   bool   // its gateway has been told that it holds a lock
	transferred bool   // an earlier leader granted the locks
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

// obstacle returns a transaction that keeps a request from being granted, or nil.
func (l *lock[T]) obstacle(req *Request[T]) *holding[T] {
	if req.Mode == KeyShare {
		return l.rival(req.Txn, req.Mode)
	}
	return cmp.Or(l.blocker(req.Txn, req.After), l.rival(req.Txn, req.Mode))
}

func (l *lock[T]) skipsQueue(req *Request[T]) bool {
	return req.Mode == KeyShare || l.position(req.Txn) >= 0
}

// owner returns req.Txn if it may use the lock, and otherwise a transaction for which it has to wait.
// The result is zero if there is none.
func (l *lock[T]) owner(req *Request[T]) (owner T) {
	if h := l.obstacle(req); h != nil {
		return h.txn
	}
	if l.has(req.Txn, req.Mode) {
		return req.Txn
	}
	if len(l.holders) > 0 && req.Mode != KeyShare {
		return l.holders[0].txn
	}
	return owner
}

// Len returns how many locks are held.
func (t *Table[T]) Len() int { return len(t.byKey) }

// Blocks reports whether a lock is held, and txn may not use it.
func (t *Table[T]) Blocks(index base.IndexID, key []byte, txn T, after Stage) bool {
	l := t.byKey[lockKey{index, string(key)}]
	return l != nil && len(l.holders) > 0 && (l.position(txn) < 0 || l.blocker(txn, after) != nil)
}

// TryAcquire grants a lock if that takes no wait. It returns req.Txn if the transaction may use
// the lock, and otherwise a holder for which it would have to wait.
func (t *Table[T]) TryAcquire(index base.IndexID, key []byte, req Request[T]) T {
	if len(t.absent) > 0 {
		t.endAbsence(req.Txn, t.byKey[lockKey{index, string(key)}])
	}
	l := t.byKey[lockKey{index, string(key)}]
	if l == nil {
		l = t.add(lockKey{index, string(key)})
	}
	if l.obstacle(&req) == nil && l.yieldsTo(&req) == nil && (len(l.waiters) == 0 || l.skipsQueue(&req)) {
		t.grant(l, req.Txn, req.Mode)
	}
	return l.owner(&req)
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
	w = &Waiter[T]{Request: req, lock: l, joined: time.Now(), ready: make(chan struct{}), isHolder: l.position(req.Txn) >= 0}
	t.waiting[req.Txn] = w
	if l.skipsQueue(&req) || l.standsAside(&req) {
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
	return t.endWait(w)
}

func (t *Table[T]) endWait(w *Waiter[T]) T {
	t.hot.record(w.lock.key, time.Since(w.joined))
	if t.waiting[w.Txn] == w { // a repeated call may have replaced it
		delete(t.waiting, w.Txn)
	}
	return w.lock.owner(&w.Request)
}

// abandon removes a waiter from its lock, and reports whether it was still waiting.
func (t *Table[T]) abandon(w *Waiter[T]) bool {
	l := w.lock
	if i := slices.Index(l.stalled, w); i >= 0 {
		l.stalled = slices.Delete(l.stalled, i, i+1)
	} else if !l.leave(w) {
		return false
	}
	t.serve(l)
	return true
}

// Release hands each of a transaction's locks to its next waiter.
func (t *Table[T]) Release(txn T) {
	t.endAbsence(txn, nil)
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
	for _, l := range h.shared {
		l.sharers = slices.DeleteFunc(l.sharers, func(s sharer[T]) bool { return s.holding == h })
		t.handOn(l)
	}
}

// leave removes one of a lock's holders.
func (t *Table[T]) leave(l *lock[T], position int) {
	if l.holders[position] == l.updater {
		l.updater = nil
	}
	l.holders = slices.Delete(l.holders, position, position+1)
	t.handOn(l)
}

// handOn serves a lock that a transaction has left, and removes it if nobody has it then.
func (t *Table[T]) handOn(l *lock[T]) {
	t.serve(l)
	if len(l.holders)+len(l.sharers) > 0 {
		return
	}
	delete(t.byKey, l.key)
}

// ReleaseWritten moves the holder of one row's lock to the stage Written, with the row that it writes.
func (t *Table[T]) ReleaseWritten(txn T, row []byte) { t.advance(txn, Written, row) }

// MayReleaseWritten reports whether a transaction is working, and may use a row's lock, which is the only one that it holds.
func (t *Table[T]) MayReleaseWritten(index base.IndexID, key []byte, txn T) bool {
	h, l := t.byHolder[txn], t.byKey[lockKey{index, string(key)}]
	return h != nil && h.stage == working && len(h.locks) == 1 && h.locks[0] == l && l.blocker(txn, Written) == nil
}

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
	for i := 0; i < len(l.stalled); {
		switch w := l.stalled[i]; {
		case w.hasLostLock():
			close(w.ready)
		case !l.skipsQueue(&w.Request) && !l.standsAside(&w.Request):
			l.join(w)
		case l.obstacle(&w.Request) != nil || l.yieldsTo(&w.Request) != nil:
			i++
			continue
		default:
			t.grant(l, w.Txn, w.Mode)
			close(w.ready)
		}
		l.stalled = slices.Delete(l.stalled, i, i+1)
	}
	for len(l.waiters) > 0 {
		w := l.front()
		if l.blocker(w.Txn, w.After) != nil {
			return
		}
		if l.passOver(w) {
			continue
		}
		l.admit()
		if l.standsAside(&w.Request) {
			l.stalled = append(l.stalled, w)
			continue
		}
		t.grant(l, w.Txn, w.Mode)
		close(w.ready)
	}
}

// grant gives txn a lock in a mode, unless it has that.
func (t *Table[T]) grant(l *lock[T], txn T, mode Mode) {
	if l.has(txn, mode) {
		return
	}
	h := t.byHolder[txn]
	if h == nil {
		h = &holding[T]{txn: txn, since: time.Now(), stage: working, stamp: rand.Uint32() | 1}
		t.byHolder[txn] = h
	}
	if mode.isShared() {
		l.share(h, mode)
	} else if l.position(txn) < 0 {
		h.locks, l.holders = append(h.locks, l), append(l.holders, h)
	}
	if len(l.sharers) == 0 {
		l.overtakers = 0
	}
	if mode == Update {
		l.updater = h
	}
	t.history.add(grantKey{l.key, mode}, txn)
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

// Stamp returns a number that lasts until a transaction loses its locks, or 0 if it has none. HasConfirmed cannot tell that
// alone: a late copy of an old request takes locks again and confirms them, and the gateway never sees its reply.
func (t *Table[T]) Stamp(txn T) uint32 {
	if h := t.byHolder[txn]; h != nil {
		return h.stamp
	}
	return 0
}

// TellStamp is Stamp for a reply. From then on, a transfer keeps the stamp.
func (t *Table[T]) TellStamp(txn T) uint32 {
	if h := t.byHolder[txn]; h != nil {
		h.stampKnown = true
	}
	return t.Stamp(txn)
}

// Has reports whether a transaction has been granted a lock in a mode.
func (t *Table[T]) Has(index base.IndexID, key []byte, txn T, mode Mode) bool {
	l := t.byKey[lockKey{index, string(key)}]
	return l != nil && l.has(txn, mode)
}

// IsConfirmed reports whether a lock is held, or shared against updates, by a transaction that Confirm was called for.
func (t *Table[T]) IsConfirmed(index base.IndexID, key []byte) bool {
	l := t.byKey[lockKey{index, string(key)}]
	return l != nil && (slices.ContainsFunc(l.holders, func(h *holding[T]) bool { return h.confirmed }) ||
		slices.ContainsFunc(l.sharers, func(s sharer[T]) bool { return s.confirmed && s.mode == Share }))
}

// Blocker returns the holder that a transaction waits for, if any: its edge in the
// waits-for graph. With interrupt, the wait also ends as if it had timed out.
// It returns txn for a waiter that has been granted its lock, and has yet to learn of that.
func (t *Table[T]) Blocker(txn T, interrupt bool) (holder T) {
	w := cmp.Or(t.waiting[txn], t.absent[txn])
	if w == nil {
		return holder
	}
	if interrupt && w != t.absent[txn] && t.abandon(w) {
		close(w.ready)
	}
	return w.lock.owner(&w.Request)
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
		if len(t.waiting) > 0 && h.since.Before(before) && (slices.ContainsFunc(h.locks, hasWaiters) || slices.ContainsFunc(h.shared, hasWaiters)) {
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
