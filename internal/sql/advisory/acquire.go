package advisory

import (
	"context"
	"math"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/pgerr"
)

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

// write gives a record a claim or, if that is empty, deletes it.
func (l *lease) write(r record) error {
	op := clientv3.OpPut(r.key, string(r.claim))
	if r.claim == "" {
		op = clientv3.OpDelete(r.key)
	}
	_, err := l.run(nil, []clientv3.Op{op}, nil)
	return err
}

// enqueue writes a record, and returns the revision of that. It also returns the lock's queue as of then, if that is short.
func (l *lease) enqueue(r record) (written int64, q queue, err error) {
	some := clientv3.OpGet(r.lock.prefix(), clientv3.WithPrefix(), clientv3.WithLimit(shortQueue))
	reply, err := l.run(nil, []clientv3.Op{clientv3.OpPut(r.key, string(r.claim)), some}, nil)
	if err != nil {
		return 0, nil, err
	}
	if found := reply.Responses[1].GetResponseRange(); !found.More {
		q, err = parse(found.Kvs)
	}
	return reply.Header.Revision, q, err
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
// whether it has deleted all.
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

// A stake is what a session that waits has, for which others may be waiting in turn.
type stake struct{ locks, rows bool }

// wait writes a record, and waits until it is granted. After an error the record is still there.
func (l *lease) wait(ctx context.Context, r record, timeout time.Duration, has stake) error {
	written, q, err := l.enqueue(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(l.alive, func() { cancel(errLost) })()
	if timeout > 0 {
		defer time.AfterFunc(timeout, func() { cancel(errLockTimeout) }).Stop()
	}
	if position := q.find(r.key); position >= 0 {
		blockers := q.blockers(position)
		if len(blockers) == 0 {
			return nil
		}
		_, _ = l.clear(ctx, blockers) // or the node's inspector does
	}
	outcome, done := l.await(r, written)
	defer done()

	// Only a wait that begins can close a cycle of advisory locks, so one check is enough for those.
	var checkLocks, checkRows <-chan time.Time
	if has.locks {
		checkLocks = time.After(deadlockTimeout)
	}
	if has.rows {
		checkRows = time.After(pollInterval)
	}
	rows := rowDeadlockFinder{service: l.Service, pid: r.pid, last: survey{ended: time.Now()}}
	for {
		select {
		case err := <-outcome:
			if err != nil {
				l.lose()
			}
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-checkLocks:
			waits, err := l.recentWaits(ctx)
			if err != nil {
				checkLocks = time.After(pollInterval)
			} else if closesCycle(waits, r.pid) {
				return ErrDeadlock
			}
		case <-checkRows:
			if rows.isDeadlocked(ctx) {
				return ErrDeadlock
			}
			checkRows = time.After(pollInterval)
		}
	}
}
