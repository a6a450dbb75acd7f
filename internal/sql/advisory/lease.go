package advisory

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/cluster/control/etcdclient"
)

const (
	// leasePrefix is followed by a lease's random ID. The value is its end, in cluster time.
	leasePrefix = "advisory/leases/"

	// A lease lasts as long as a schema lease, and is renewed this often in that time.
	renewalsPerPeriod = 4
	// The node gives a lease up with this fraction of its period left, so that its clients learn of
	// that before another session can have their locks.
	marginDivisor = 10
	// retryDelay follows a failed call to etcd, and spaces out the checks of a lease's end.
	retryDelay = 50 * time.Millisecond
	// shutdownTimeout bounds the deletion of a lease that is given up.
	shutdownTimeout = time.Second
)

var errLost = pgerr.New(pgerr.AdminShutdown, "terminating connection because its advisory locks were lost").
	WithDetail("This node could not renew its lease on them in time, so another session may have them now.")

// A lease is what keeps the records of one node valid.
type lease struct {
	*Service
	id        uint64
	users     int  // the sessions that have it; guarded by Service.mu
	abandoned bool // it ended while a session had it; likewise

	alive context.Context // ends when the lease does
	lose  context.CancelFunc

	serials  atomic.Uint64 // numbers its records
	end      atomic.Int64  // a base.Timestamp that etcd has recorded
	giveUpAt atomic.Int64  // a rawtime.Instant, for when the node does not know the cluster time
	revision atomic.Int64  // of its key, as last seen

	renewing sync.Mutex
	asked    base.Timestamp // the latest end that was sent to etcd; guarded by renewing
}

func leaseKey(id uint64) string { return fmt.Sprintf("%s%016x", leasePrefix, id) }

func (s *Service) period() time.Duration { return s.plane.Cluster().LeasePeriod }

// join returns the node's lease, and counts the caller among its users until it calls leave.
func (s *Service) join(ctx context.Context) (*lease, error) {
	if l := s.adopt(nil); l != nil {
		return l, nil
	}
	granting, cancel := context.WithTimeoutCause(ctx, s.period(), errUnreachable)
	defer cancel()
	select { // or a crowd of sessions would each write a lease, and sweep for it
	case s.joining <- struct{}{}:
		defer func() { <-s.joining }()
	case <-granting.Done():
		return nil, context.Cause(granting)
	}
	if l := s.adopt(nil); l != nil {
		return l, nil
	}
	fresh := &lease{Service: s, id: rand.Uint64()}
	if err := s.plane.CheckQuota(ctx); err != nil {
		return nil, err
	}
	fresh.alive, fresh.lose = context.WithCancel(s.open)
	if err := fresh.renew(granting, s.period()); err != nil {
		fresh.lose()
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		return nil, errUnreachable
	}
	l := s.adopt(fresh)
	s.running.Go(fresh.keep)
	s.running.Go(fresh.expire)
	return l, nil
}

var errUnreachable = pgerr.New(pgerr.CannotConnectNow, "this node cannot reach the control plane, which holds the advisory locks").
	WithHint("Try another node.")

// adopt adds a user to the node's lease. If there is none, fresh becomes that lease, unless it is nil.
func (s *Service) adopt(fresh *lease) *lease {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lease == nil || !s.lease.isValid() {
		s.lease = fresh
	}
	if s.lease != nil {
		s.lease.users++
	}
	return s.lease
}

func (l *lease) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.users--
	l.abandoned = l.abandoned || l.alive.Err() != nil
}

// endIfUnused ends the lease unless a session has it.
func (l *lease) endIfUnused() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.users == 0 {
		l.lose()
	}
}

// isValid reports whether the lease is still far enough from its end. Once it is not, the lease is lost for good.
func (l *lease) isValid() bool {
	now, err := l.clock.Now()
	if err == nil && now.Latest.Add(l.period()/marginDivisor) >= base.Timestamp(l.end.Load()) || int64(rawtime.Now()) >= l.giveUpAt.Load() {
		l.lose()
	}
	return l.alive.Err() == nil
}

// expire ends the lease in time, however long a renewal is blocked.
func (l *lease) expire() {
	for async.Sleep(l.alive, retryDelay) && l.isValid() {
	}
}

// keep renews the lease until it is lost or unused. Meanwhile it clears away what dead nodes have left.
func (l *lease) keep() {
	l.running.Go(func() { l.sweep(l.alive) })
	for async.Sleep(l.alive, l.period()/renewalsPerPeriod) {
		l.endIfUnused()
		_ = l.renew(l.alive, l.period()) // it fails only if the lease has ended
	}
	// If the lease was lost, a commit may be under way with the lease's end as its deadline. The key
	// must then stay until that time, when any node may delete it.
	l.mu.Lock()
	unused := l.users == 0 && !l.abandoned
	l.mu.Unlock()
	if unused {
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_, _ = l.kv.Delete(ctx, leaseKey(l.id))
	}
}

// renew makes the lease last for the given time from now. It tries until ctx ends or the lease is
// lost.
func (l *lease) renew(ctx context.Context, duration time.Duration) error {
	l.renewing.Lock()
	defer l.renewing.Unlock()
	return l.extend(ctx, duration)
}

// outdate returns once no write that requires a revision of the lease's key can take effect. One renewal serves all
// the writes that have failed together.
func (l *lease) outdate(revision int64) {
	l.renewing.Lock()
	defer l.renewing.Unlock()
	if l.revision.Load() == revision {
		_ = l.extend(l.alive, l.period()) // it fails only if the lease has ended
	}
}

// extend is renew for a caller that holds renewing.
func (l *lease) extend(ctx context.Context, duration time.Duration) error {
	for ctx.Err() == nil && l.alive.Err() == nil {
		sent := rawtime.Now()
		now, err := l.clock.Now()
		var reply *clientv3.TxnResponse
		if err == nil {
			l.asked = max(l.asked, now.Earliest.Add(duration))
			reply, err = l.txn(ctx, l.revision.Load(), clientv3.OpPut(leaseKey(l.id), fmt.Sprint(int64(l.asked))))
		}
		if err != nil {
			async.Sleep(ctx, retryDelay)
		} else if reply.Succeeded {
			raise(&l.revision, reply.Header.Revision)
			raise(&l.giveUpAt, int64(sent.Add(duration-l.period()/marginDivisor)))
			l.end.Store(int64(l.asked))
			return nil
		}
	}
	return errLost
}

// txn runs op if the lease's key still has a revision. If it has not, txn takes note of that.
func (l *lease) txn(ctx context.Context, revision int64, op clientv3.Op) (*clientv3.TxnResponse, error) {
	key := leaseKey(l.id)
	reply, err := l.kv.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).Then(op).Else(clientv3.OpGet(key)).Commit()
	if err != nil || reply.Succeeded {
		return reply, err
	}
	if found := reply.Responses[0].GetResponseRange().Kvs; len(found) > 0 {
		raise(&l.revision, found[0].ModRevision)
	} else {
		l.lose()
	}
	return reply, nil
}

// run runs an etcd transaction that may be repeated, and returns its response. ctx ends only the wait for a turn,
// since the caller must know what it has done. From then on it fails only if the lease is lost.
//
// The transaction keeps its turn until it is through, and reads the lease's revision only once it has that.
// So a renewal outdates no more than those under way, however many wait.
func (l *lease) run(ctx context.Context, line turns, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (*clientv3.TxnResponse, error) {
	if err := line.take(ctx); err != nil && l.alive.Err() == nil {
		return nil, err
	} else if err == nil {
		defer line.end()
	}
	for l.alive.Err() == nil {
		revision := l.revision.Load()
		reply, err := l.txn(l.alive, revision, clientv3.OpTxn(conditions, then, otherwise))
		if err != nil {
			async.Sleep(l.alive, retryDelay)
			l.outdate(revision) // see invariant 3
		} else if reply.Succeeded {
			inner := reply.Responses[0].GetResponseTxn()
			inner.Header = reply.Header
			return (*clientv3.TxnResponse)(inner), nil
		}
	}
	return nil, errLost
}

// isRevoked reports whether a lease's key is gone. It deletes the key of a lease that has ended.
func (s *Service) isRevoked(ctx context.Context, id uint64) (bool, error) {
	reply, err := s.kv.Get(ctx, leaseKey(id))
	if err != nil || len(reply.Kvs) == 0 {
		return err == nil, err
	}
	return s.revokeIfEnded(ctx, reply.Kvs[0])
}

func (s *Service) revokeIfEnded(ctx context.Context, kv *mvccpb.KeyValue) (revoked bool, err error) {
	end, err := strconv.ParseInt(string(kv.Value), 10, 64)
	if err != nil {
		return false, err
	}
	now, err := s.clock.Now()
	if err != nil || now.Earliest <= base.Timestamp(end) {
		return false, err
	}
	if err := s.clock.WaitPast(ctx, base.Timestamp(end)); err != nil {
		return false, err
	}
	key := string(kv.Key)
	reply, err := s.kv.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", kv.ModRevision)).Then(clientv3.OpDelete(key)).Commit()
	return err == nil && reply.Succeeded, err
}

// sweep deletes the leases that have ended, and the records that have no lease. Each new lease
// begins with one, so dead nodes cannot fill etcd. A failure leaves the rest for the next.
func (s *Service) sweep(ctx context.Context) {
	_, void, _ := s.readAll(ctx)
	for some := range slices.Chunk(void, etcdclient.MaxTxnOps) {
		deletions := make([]clientv3.Op, len(some))
		for i, r := range some {
			deletions[i] = clientv3.OpDelete(r.key)
		}
		if _, err := s.kv.Txn(ctx).Then(deletions...).Commit(); err != nil {
			return
		}
	}
}

func raise(value *atomic.Int64, to int64) {
	for old := value.Load(); old < to && !value.CompareAndSwap(old, to); {
		old = value.Load()
	}
}
