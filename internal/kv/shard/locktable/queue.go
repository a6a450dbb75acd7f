package locktable

import (
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/resource/admission"
)

const (
	// waitTimeout is how long a request waits for a lock. It then returns to its
	// gateway with the holder's ID, and the gateway looks for a deadlock or a dead holder.
	waitTimeout = 200 * time.Millisecond
	// The timeout grows by waitTimeout for every shortQueue waiters ahead, up to
	// maxWaitTimeout. Otherwise the retries of thousands of waiters would take all
	// of the node's CPU.
	shortQueue     = 4
	maxWaitTimeout = 10 * time.Second
)

// A Request asks for one lock.
type Request[T comparable] struct {
	Txn  T
	Mode Mode
	// Since is when the transaction first asked. The queue is sorted by it, so a
	// request that times out and is sent again keeps its position.
	Since base.Timestamp
	// PushedDown marks a pushed-down update, which holds the lock for no round trip.
	PushedDown bool
	// MayDeadlock says that the gateway has not yet ruled out a deadlock in this wait.
	MayDeadlock bool
	// Patient lets a request for a shared mode be delayed for a starving waiter: see yieldsTo.
	Patient bool
	// After is the stage that the earlier holders must have reached.
	After Stage
	// Timeout, if not 0, shortens the wait.
	Timeout time.Duration
	// Deadline is when the caller will give up, if it has said so: see overload.go.
	Deadline time.Time
}

// A Waiter is a Request in a lock's queue.
type Waiter[T comparable] struct {
	Request[T]
	lock     *lock[T]
	joined   time.Time
	left     time.Time // when it became absent
	ready    chan struct{}
	isHolder bool // when it began to wait
	refused  bool // see passOver
}

// Ready is closed when the waiter is granted the lock, is interrupted, or is Refused.
func (w *Waiter[T]) Ready() <-chan struct{} { return w.ready }

// hasLostLock reports whether the waiter was a holder, whose locks have been taken away.
func (w *Waiter[T]) hasLostLock() bool { return w.isHolder && w.lock.position(w.Txn) < 0 }

// A queue is the waiters for one lock. They are served in order, unless more than
// shortQueue of them are transactions, each of which holds the lock for a round trip or more.
// The pushed-down updates that are waiting then go first, as a batch after each transaction.
// If they kept their positions, they would time out and be retried as transactions.
type queue[T comparable] struct {
	waiters []*Waiter[T]
	batch   int  // how many at the front are a batch of pushed-down updates
	txnNext bool // a transaction is served before the next batch, so that none starves

	congestion *admission.Congestion // nil until the queue has been long
}

// placeFor returns how many waiters are ahead of a transaction that first asked at some time.
func (q *queue[T]) placeFor(since base.Timestamp) int {
	position := len(q.waiters)
	for position > q.batch && q.waiters[position-1].Since > since {
		position--
	}
	return position
}

// join adds a waiter, and returns its timeout.
func (q *queue[T]) join(w *Waiter[T]) time.Duration {
	position := q.placeFor(w.Since)
	q.waiters = slices.Insert(q.waiters, position, w)
	if len(q.waiters) > shortQueue && q.congestion == nil {
		q.congestion = new(admission.Congestion)
	}
	// The gateway of a pushed-down update holds a schema lease while it waits.
	if w.PushedDown || w.MayDeadlock {
		return waitTimeout
	}
	ahead := position - q.batch // those in the batch do not look for a dead holder
	return min(waitTimeout*time.Duration(1+ahead/shortQueue), maxWaitTimeout)
}

// leave removes a waiter, and reports whether it was still queued.
func (q *queue[T]) leave(w *Waiter[T]) bool {
	i := slices.Index(q.waiters, w)
	if i >= 0 {
		q.take(i)
	}
	return i >= 0
}

func (q *queue[T]) take(i int) *Waiter[T] {
	if i < q.batch {
		q.batch--
	}
	w := q.waiters[i]
	q.waiters = slices.Delete(q.waiters, i, i+1)
	return w
}

// front returns the waiter that is to have the lock next. There must be one.
func (q *queue[T]) front() *Waiter[T] {
	if q.batch > 0 || q.txnNext || len(q.waiters) <= shortQueue {
		return q.waiters[0]
	}
	var updates []*Waiter[T]
	for _, w := range q.waiters {
		if w.PushedDown {
			updates = append(updates, w)
		}
	}
	if len(updates) > 0 && len(q.waiters)-len(updates) > shortQueue {
		txns := slices.DeleteFunc(q.waiters, func(w *Waiter[T]) bool { return w.PushedDown })
		q.waiters, q.batch, q.txnNext = slices.Insert(txns, 0, updates...), len(updates), true
	}
	return q.waiters[0]
}

// admit removes the waiter that front has returned.
func (q *queue[T]) admit() {
	if w := q.take(0); !w.PushedDown {
		q.txnNext = false
	}
	if q.congestion != nil {
		q.congestion.NoteTurn(time.Now())
	}
}
