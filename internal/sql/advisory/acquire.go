package advisory

import (
	"context"
	"math"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
)

const (
	// pollInterval is how often a waiter looks whether its blocker's lease has ended. It is also the
	// fallback for a watch that stalls.
	pollInterval = 500 * time.Millisecond
	// deadlockTimeout is how long a waiter waits before it looks for a deadlock, as in PostgreSQL.
	deadlockTimeout = time.Second
)

// ErrDeadlock ends a wait that is part of a cycle. To run the statement again would not help,
// since the session keeps the locks that it has.
var ErrDeadlock = pgerr.New(pgerr.DeadlockDetected, "deadlock detected").WithDetail("Sessions wait for each other, and at least one of them for an advisory lock or a job.")

var errLockTimeout = pgerr.New(pgerr.LockNotAvailable, "canceling statement due to lock timeout")

// write gives a record a claim or, if that is empty, deletes it. It returns the lock's queue as of that moment.
func (l *lease) write(r record) (queue, error) {
	if r.claim == "" {
		_, err := l.run(nil, []clientv3.Op{clientv3.OpDelete(r.key)}, nil)
		return nil, err
	}
	reply, err := l.run(nil, []clientv3.Op{clientv3.OpPut(r.key, string(r.claim)), readQueue(r.lock)}, nil)
	if err != nil {
		return nil, err
	}
	return parse(reply.Responses[1].GetResponseRange().Kvs)
}

func readQueue(lock Key) clientv3.Op { return clientv3.OpGet(lock.prefix(), clientv3.WithPrefix()) }

// try writes a record only if that grants it at once. A record that was written and taken back
// could make another session's try fail although nobody has the lock.
func (l *lease) try(ctx context.Context, r record) (granted bool, err error) {
	var seen int64 // the last change to the queue; the first guess is that it is empty
	var kept []clientv3.Cmp
	for {
		unchanged := clientv3.Compare(clientv3.ModRevision(r.lock.prefix()), "<", seen+1).WithPrefix()
		reply, err := l.run(append(kept, unchanged), []clientv3.Op{clientv3.OpPut(r.key, string(r.claim))}, []clientv3.Op{readQueue(r.lock)})
		if err != nil || reply.Succeeded {
			return err == nil, err
		}
		var q queue
		if q, err = parse(reply.Responses[0].GetResponseRange().Kvs); err != nil {
			return false, err
		}
		for _, other := range q {
			seen = max(seen, other.changed)
		}
		position := q.find(r.key)
		if position < 0 {
			position, q = len(q), append(q, r)
		} else if q[position].claim == r.claim {
			return true, nil // by a write whose reply was lost
		}
		q[position].claim, q[position].changed = r.claim, math.MaxInt64
		blockers, shields := q.judge(position)
		// No revision shows a deletion. The only one that can add blockers is that of an
		// exclusive request, which keeps those behind it from being granted before an upgrade.
		kept = nil
		for _, shield := range shields {
			kept = append(kept, clientv3.Compare(clientv3.Version(shield.key), ">", 0))
		}
		if len(blockers) > 0 {
			if cleared, err := l.clear(ctx, blockers); !cleared {
				return false, err
			}
		}
	}
}

// clear deletes blockers whose leases have ended, as far as the first that is valid. It reports
// whether it has deleted all. It begins with the last, which is the one that a waiter watches.
func (l *lease) clear(ctx context.Context, blockers []record) (bool, error) {
	for _, blocker := range slices.Backward(blockers) {
		if blocker.lease == l.id {
			return false, nil
		}
		if revoked, err := l.isRevoked(ctx, blocker.lease); !revoked {
			return false, err
		}
		if _, err := l.kv.Delete(ctx, blocker.key); err != nil {
			return false, err
		}
	}
	return true, nil
}

// wait writes a record, and waits until it is granted. After an error the record is still there.
func (l *lease) wait(ctx context.Context, r record, timeout time.Duration, mayHoldRows bool) error {
	q, err := l.write(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(l.alive, func() { cancel(errLost) })()
	if timeout > 0 {
		defer time.AfterFunc(timeout, func() { cancel(errLockTimeout) }).Stop()
	}
	rows := rowDeadlockFinder{service: l.Service, pid: r.pid, last: survey{ended: time.Now()}}
	// Only a wait that begins can close a cycle of advisory locks, so one check is enough for those.
	for began, checked := time.Now(), false; ; {
		position := q.find(r.key)
		if position < 0 {
			l.lose() // only the records of a revoked lease are deleted by others
			return errLost
		}
		blockers := q.blockers(position)
		if len(blockers) == 0 {
			return nil
		}
		if mayHoldRows && rows.isDeadlocked(ctx) {
			return ErrDeadlock
		}
		if cleared, _ := l.clear(ctx, blockers); !cleared { // a failure of etcd only prolongs the wait
			l.awaitChange(ctx, blockers[len(blockers)-1])
		}
		if !checked && time.Since(began) >= deadlockTimeout {
			entries, err := l.List(ctx)
			if closesCycle(entries, r.pid) {
				return ErrDeadlock
			}
			checked = err == nil
		}
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if reply, err := l.kv.Do(ctx, readQueue(r.lock)); err == nil {
			if q, err = parse(reply.Get().Kvs); err != nil {
				return err
			}
		}
	}
}

// awaitChange returns when a record has changed or gone, or after pollInterval. Each waiter watches
// the record nearest to its own, so a release wakes only those whom it may concern.
func (l *lease) awaitChange(ctx context.Context, r record) {
	ctx, done := context.WithTimeout(ctx, pollInterval)
	defer done()
	defer async.Spawn(func(watching context.Context) {
		l.plane.Watch(watching, r.key, func(update control.Update) {
			if len(update.Changes) != 1 || update.Changes[0].Revision != r.changed {
				done()
			}
		})
	})()
	<-ctx.Done()
}
