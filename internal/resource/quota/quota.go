// Package quota limits how much of a resource, usually bytes of memory, its users
// hold together. Every such budget in the server is a Quota.
//
// A user that already holds something must not wait, or users could deadlock. It
// calls TryAcquire, directly or through an Account, and spills or fails if it is
// refused. A user that knows its whole need beforehand waits in Acquire.
//
// Invariants:
//
//  1. Waiters of one priority are served in the order in which they came, and
//     TryAcquire never overtakes a waiter.
//  2. The limit is passed only by a waiter that is then the sole holder, or
//     by Charge.
//  3. While nobody waits, only Acquire and AcquireLow take a lock or allocate.
package quota

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/base/invariant"
)

// A Quota is an amount that concurrent users acquire parts of and release.
type Quota struct {
	limit int64
	used  atomic.Int64
	// A waiter raises waiting before it reads used, and Release lowers used before
	// it reads waiting. So one of the two always sees the other.
	waiting atomic.Int64

	mu          sync.Mutex
	normal, low []*waiter
}

type waiter struct {
	amount  int64
	granted chan struct{}
}

// New returns a quota of the given size.
func New(limit int64) *Quota { return &Quota{limit: limit} }

// Limit returns the size of the quota.
func (q *Quota) Limit() int64 { return q.limit }

// Used returns how much is held.
func (q *Quota) Used() int64 { return q.used.Load() }

// Free returns how much is not held.
func (q *Quota) Free() int64 { return q.limit - q.used.Load() }

// HasWaiters reports whether anyone waits in Acquire or AcquireLow.
func (q *Quota) HasWaiters() bool { return q.waiting.Load() > 0 }

// TryAcquire takes the amount if it is free and nobody waits, and reports whether it did.
func (q *Quota) TryAcquire(amount int64) bool { return q.TryAcquireWithin(amount, q.limit) }

// TryAcquireWithin is TryAcquire for a user that may fill the quota only up to a lower limit.
func (q *Quota) TryAcquireWithin(amount, limit int64) bool {
	return q.waiting.Load() == 0 && q.take(amount, min(limit, q.limit))
}

// Charge takes the amount even if it is not free. The caller must bound the excess.
func (q *Quota) Charge(amount int64) { q.used.Add(amount) }

// Acquire waits its turn and takes the amount, or returns the cause of ctx's end.
// An amount above the limit is granted when nothing else is held.
func (q *Quota) Acquire(ctx context.Context, amount int64) error {
	return q.wait(ctx, amount, &q.normal)
}

// AcquireLow is Acquire at low priority: the caller waits behind all callers of
// Acquire, and fills only half of the quota unless it is the sole holder.
func (q *Quota) AcquireLow(ctx context.Context, amount int64) error {
	return q.wait(ctx, amount, &q.low)
}

// Release gives the amount back.
func (q *Quota) Release(amount int64) {
	used := q.used.Add(-amount)
	if invariant.Enabled && used < 0 {
		invariant.Violated("%d more has been released to a quota than was acquired", -used)
	}
	if q.waiting.Load() > 0 {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.grant()
	}
}

func (q *Quota) take(amount, limit int64) bool {
	for {
		used := q.used.Load()
		if used+amount > limit {
			return false
		}
		swapped := q.used.CompareAndSwap(used, used+amount)
		if swapped {
			return true
		}
	}
}

func (q *Quota) wait(ctx context.Context, amount int64, queue *[]*waiter) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	w := &waiter{amount, make(chan struct{})}
	q.mu.Lock()
	*queue = append(*queue, w)
	q.waiting.Add(1)
	q.grant()
	q.mu.Unlock()

	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(*queue, w)
	if i < 0 { // It was granted just as ctx ended.
		return nil
	}
	*queue = slices.Delete(*queue, i, i+1)
	q.waiting.Add(-1)
	q.grant()
	return context.Cause(ctx)
}

// grant serves the waiters whose turn it is. It needs q.mu.
func (q *Quota) grant() {
	q.normal = q.serve(q.normal, q.limit)
	if len(q.normal) == 0 {
		q.low = q.serve(q.low, q.limit/2)
	}
}

// serve returns what is left of the queue.
func (q *Quota) serve(queue []*waiter, limit int64) []*waiter {
	for ; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		taken := q.take(w.amount, max(limit, w.amount))
		if !taken {
			break
		}
		q.waiting.Add(-1)
		close(w.granted)
	}
	return queue
}
