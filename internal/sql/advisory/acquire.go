package advisory

import (
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
)

// This file has the calls to etcd by which a session gets a lock. Their number does not grow with the crowd that asks
// for the lock beside it. An exclusive try is the exception: it calls again for each namesake of another database
// that was written meanwhile. Each further call waits for its turn, and that wait can be cancelled.

const (
	// pollInterval is how often a node looks whether the leases of its waiters' blockers have ended.
	pollInterval = 500 * time.Millisecond
	// deadlockTimeout is how long a waiter waits before it looks for a deadlock, as in PostgreSQL.
	deadlockTimeout = time.Second
)

// ErrDeadlock ends a wait that is part of a cycle. To run the statement again would not help,
// since the session keeps the locks that it has.
var ErrDeadlock = pgerr.New(pgerr.DeadlockDetected, "deadlock detected").WithDetail("Sessions wait for each other, and at least one of them for an advisory lock or a job.")

var errLockTimeout = pgerr.New(pgerr.LockNotAvailable, "canceling statement due to lock timeout")

// shortQueue is the most records that a request reads with its own write. It leaves a longer queue to the node's mirror.
const shortQueue = 16

// weaken gives a record a weaker claim or, if that is empty, deletes it.
func (l *lease) weaken(r record) error {
	op := clientv3.OpPut(r.key, string(r.claim))
	if r.claim == "" {
		op = clientv3.OpDelete(r.key)
	}
	_, err := l.run(l.alive, l.releases, nil, []clientv3.Op{op}, nil)
	return err
}

// An attempt is one request of a session. It keeps the claim of the session's record as etcd has it, also after an error.
type attempt struct {
	*lease
	own     *record
	written int64 // the revision of its last write
}

func readQueue(lock Key, options ...clientv3.OpOption) clientv3.Op {
	return clientv3.OpGet(lock.prefix(), append(options, clientv3.WithPrefix())...)
}

func unchanged(r *record) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(r.key), "=", r.changed)
}

// write gives the record a claim, if some conditions hold. Either way it returns the lock's queue as of then, unless that
// is longer than a limit. A limit of 0 is none.
func (a *attempt) write(ctx context.Context, c claim, limit int64, conditions ...clientv3.Cmp) (q queue, err error) {
	read := readQueue(a.own.lock, clientv3.WithLimit(limit))
	reply, err := a.run(ctx, a.requests, conditions, []clientv3.Op{clientv3.OpPut(a.own.key, string(c)), read}, []clientv3.Op{read})
	if err != nil {
		return nil, err
	}
	if reply.Succeeded {
		a.own.claim, a.written = c, reply.Header.Revision
	}
	if found := reply.Responses[len(reply.Responses)-1].GetResponseRange(); !found.More {
		q, err = parse(found.Kvs)
	}
	if position := q.find(a.own.key); position >= 0 { // a write whose reply was lost may have made the conditions false
		a.own.claim, a.written = q[position].claim, q[position].changed
	}
	return q, err
}

// tryExclusive writes the record only if that grants it at once. An exclusive claim that was written and taken back
// could make another session's try fail although nobody has the lock.
func (a *attempt) tryExclusive(ctx context.Context, upgrades bool) (granted bool, err error) {
	var seen int64 // the last change to the queue; the first guess is that it is empty
	var kept []clientv3.Cmp
	for wanted := exclusiveClaim; ; {
		nothingNew := clientv3.Compare(clientv3.ModRevision(a.own.lock.prefix()), "<", seen+1).WithPrefix()
		q, err := a.write(ctx, wanted, 0, append(kept, nothingNew)...)
		if err != nil || a.own.claim == wanted {
			return err == nil, err
		}
		for _, other := range q {
			seen = max(seen, other.changed)
		}
		kept = nil
		if upgrades {
			var passed *record
			wanted, passed = q.upgradeOf(*a.own)
			if passed != nil { // no revision shows a deletion
				kept = append(kept, unchanged(passed))
			}
		}
		asking := *a.own
		asking.created, asking.changed = seen+1, seen+1
		q = append(q, asking.claiming(wanted))
		if cleared, err := a.clear(ctx, q, len(q)-1); !cleared {
			return false, err
		}
	}
}

// tryShared joins the queue, since sharers must not make each other's tries fail. It leaves again only while its blocker is
// still there. So the record never keeps anyone out whom that blocker would not.
func (a *attempt) tryShared(ctx context.Context) (granted bool, err error) {
	wanted := sharedClaim
	if a.version() >= wire.V8 {
		wanted = tryClaim
	}
	q, err := a.write(ctx, wanted, shortQueue)
	for err == nil {
		var blocker *record
		blocker, err = a.blockerNow(ctx, q)
		if err != nil || blocker == nil {
			return err == nil, err
		}
		if _, err := a.clearOne(ctx, blocker); err != nil {
			return false, err
		}
		var reply *clientv3.TxnResponse
		leave, read := []clientv3.Op{clientv3.OpDelete(a.own.key)}, []clientv3.Op{readQueue(a.own.lock)}
		if reply, err = a.run(a.alive, a.releases, []clientv3.Cmp{unchanged(blocker)}, leave, read); err != nil {
			break
		}
		q = nil
		if !reply.Succeeded {
			q, err = parse(reply.Responses[0].GetResponseRange().Kvs)
		}
		if err == nil && q.find(a.own.key) < 0 {
			a.own.claim = ""
			return false, nil
		}
	}
	return false, err
}

// blockerNow returns the record's first blocker, or nil. Without the queue it asks the node's mirror.
func (a *attempt) blockerNow(ctx context.Context, q queue) (*record, error) {
	if position := q.find(a.own.key); position >= 0 {
		return q.firstBlocker(position), nil
	}
	outcome, done := a.await(*a.own, waiter{written: a.written, tries: true})
	defer done()
	select {
	case err := <-outcome:
		if blocked, ok := errors.AsType[blockedError](err); ok {
			return &blocked.by, nil
		} else if err != nil {
			a.lose()
		}
		return nil, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// clear deletes a record's blockers whose leases have ended, as far as the first that is valid. It reports
// whether it has deleted all.
func (l *lease) clear(ctx context.Context, q queue, position int) (bool, error) {
	for blocker := range q.blockers(position) {
		if cleared, err := l.clearOne(ctx, blocker); !cleared {
			return false, err
		}
	}
	return true, nil
}

func (l *lease) clearOne(ctx context.Context, blocker *record) (cleared bool, err error) {
	if blocker.lease == l.id {
		return false, nil
	}
	if err := l.requests.take(ctx); err != nil {
		return false, err
	}
	defer l.requests.end()
	if revoked, err := l.isRevoked(ctx, blocker.lease); !revoked {
		return false, err
	}
	_, err = l.kv.Delete(ctx, blocker.key)
	return err == nil, err
}

// enqueue writes a request that may wait. It returns the queue, if that is short or the request is an upgrade.
func (a *attempt) enqueue(ctx context.Context, mode Mode, upgrades bool) (q queue, err error) {
	switch {
	case mode == Shared:
		return a.write(ctx, sharedClaim, shortQueue)
	case !upgrades:
		return a.write(ctx, exclusiveClaim, shortQueue)
	}
	for q, err = a.write(ctx, lastUpgradeClaim, 0); err == nil; {
		ahead, passed := q.upgradeOf(*a.own)
		if position := q.find(a.own.key); passed == nil || position < 0 || passed.place > q[position].place {
			break
		}
		q, err = a.write(ctx, ahead, 0, unchanged(passed))
	}
	return q, err
}

// passWaiters grants a shared request ahead of its place, unless someone has the exclusive lock by now.
func (a *attempt) passWaiters(ctx context.Context) (granted bool, err error) {
	reply, err := a.kv.Txn(ctx).Then(readQueue(a.own.lock)).Commit()
	if err != nil {
		return false, nil // the next look tries again
	}
	q, err := parse(reply.Responses[0].GetResponseRange().Kvs)
	if sharer := q.sharerFor(*a.own); sharer != nil {
		_, err = a.write(ctx, heldClaim, 0, unchanged(sharer))
	}
	return err == nil && a.own.claim == heldClaim, err
}

// A stake is what a session that waits has, for which others may be waiting in turn.
type stake struct{ locks, rows bool }

// wait returns once the request is granted.
func (a *attempt) wait(ctx context.Context, request Request, upgrades bool, has stake) error {
	q, err := a.enqueue(ctx, request.Mode, upgrades)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if request.Timeout > 0 {
		defer time.AfterFunc(request.Timeout, func() { cancel(errLockTimeout) }).Stop()
	}
	if position := q.find(a.own.key); position >= 0 {
		if q.isGranted(position) {
			return nil
		}
		_, _ = a.clear(ctx, q, position) // or the node's inspector does
	}
	outcome, done := a.await(*a.own, waiter{written: a.written})
	defer done()

	// Only a wait that begins can close a cycle of advisory locks, so one check is enough for those. But if
	// a shared request can break the cycle by passing, the others leave that to it, and so it keeps looking.
	var checkLocks, checkRows, checkOrder <-chan time.Time
	if has.locks {
		checkLocks = time.After(deadlockTimeout)
	}
	if has.rows {
		checkRows = time.After(pollInterval)
	}
	if request.Mode == Shared && has != (stake{}) {
		checkOrder = time.After(deadlockTimeout)
	}
	// A node from before wire.V8 may not see whom an upgrade waits for, and so misses a cycle that its own session closes.
	mayBeMissed, isOverdue := upgrades && a.version() < wire.V8, false
	rows := rowDeadlockFinder{service: a.Service, pid: a.own.pid, last: survey{ended: time.Now()}}
	for {
		select {
		case err := <-outcome:
			if err != nil {
				a.lose()
			}
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-checkLocks:
			waits, err := a.recentWaits(ctx)
			if err != nil {
				checkLocks = time.After(pollInterval)
			} else if closesCycle(waits, a.own.pid, isOverdue) {
				return ErrDeadlock
			} else if mayBeMissed {
				checkLocks, isOverdue = time.After(2*deadlockTimeout), true
			}
		case <-checkRows:
			if rows.isDeadlocked(ctx) {
				return ErrDeadlock
			}
			checkRows = time.After(pollInterval)
		case <-checkOrder:
			if a.survey(ctx, time.Now().Add(-pollInterval)).mustPass(a.own.pid) {
				if granted, err := a.passWaiters(ctx); granted || err != nil {
					return err
				}
			}
			checkOrder = time.After(deadlockTimeout)
		}
	}
}
