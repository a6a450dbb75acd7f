package advisory

import (
	"cmp"
	"context"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/sql/activity"
)

// readAll returns every lock's queue, and apart from them the records that have no lease. It revokes the leases that have ended.
func (s *Service) readAll(ctx context.Context) (queues map[string]queue, void []record, err error) {
	reply, err := s.kv.Txn(ctx).Then(clientv3.OpGet(leasePrefix, clientv3.WithPrefix()), clientv3.OpGet(lockPrefix, clientv3.WithPrefix())).Commit()
	if err != nil {
		return nil, nil, err
	}
	leased := map[string]bool{}
	for _, kv := range reply.Responses[0].GetResponseRange().Kvs {
		revoked, _ := s.revokeIfEnded(ctx, kv) // or the next call does
		leased[string(kv.Key)] = !revoked
	}
	records, err := parse(reply.Responses[1].GetResponseRange().Kvs)
	queues = map[string]queue{}
	for _, r := range records {
		if leased[leaseKey(r.lease)] {
			queues[r.lock.prefix()] = append(queues[r.lock.prefix()], r)
		} else {
			void = append(void, r)
		}
	}
	return queues, void, err
}

// An Entry is a session's hold on a lock, or its wait for one: a row of pg_locks.
type Entry struct {
	Key      Key
	PID      activity.PID
	Mode     Mode
	Blockers []activity.PID // none if it is granted

	since   int64 // the revision at which it was asked for
	mayPass bool  // it is shared, and only requests that wait themselves are in its way
}

// List returns the locks of all nodes.
func (s *Service) List(ctx context.Context) ([]Entry, error) { return s.list(ctx, false) }

// list is List. With nearest, the entries have only the blockers that the search for a deadlock needs.
func (s *Service) list(ctx context.Context, nearest bool) (entries []Entry, err error) {
	queues, _, err := s.readAll(ctx)
	for _, q := range slices.SortedFunc(maps.Values(queues), func(a, b queue) int { return cmp.Compare(a[0].key, b[0].key) }) {
		entries = append(entries, q.entries(nearest, s.version() >= wire.V8)...)
	}
	return entries, err
}

// entries is list for one queue. With passing, the cluster lets a shared request go ahead of waiters.
func (q queue) entries(nearest, passing bool) (entries []Entry) {
	var exclusiveHolders queue
	for position, r := range q {
		if r.exclusive && q.isGranted(position) {
			exclusiveHolders = append(exclusiveHolders, r)
		}
	}
	for position, r := range q {
		entry := Entry{Key: r.lock, PID: r.pid, Mode: Shared, since: r.changed}
		if r.exclusive && r.shares {
			entries = append(entries, entry)
		}
		if r.exclusive {
			entry.Mode = Exclusive
		}
		for blocker := range q.blockers(position) {
			entry.Blockers = append(entry.Blockers, blocker.pid)
			if nearest && blocker.standsFor(&r) {
				break
			}
		}
		slices.Reverse(entry.Blockers)
		entry.mayPass = passing && !r.exclusive && !slices.ContainsFunc(exclusiveHolders, r.meets)
		if r.claim != tryClaim || len(entry.Blockers) == 0 {
			entries = append(entries, entry)
		}
	}
	return entries
}

// PIDsInUse returns the PIDs of this node that have a record. After a crash those outlast their sessions, and a new session must not pass for one of them.
func (s *Service) PIDsInUse(ctx context.Context) (map[activity.PID]bool, error) {
	reply, err := s.kv.Get(ctx, lockPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	records, err := parse(reply.Kvs)
	pids := map[activity.PID]bool{}
	for _, r := range records {
		if r.pid.Node() == s.plane.Self() {
			pids[r.pid] = true
		}
	}
	return pids, err
}
