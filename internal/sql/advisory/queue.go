package advisory

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/sql/activity"
)

// A record's key names its lock, its lease, its session and a serial number that the lease gives
// out once. Since wire.V7 it ends with its database, unless it is a job's. Its value is a claim.
const (
	lockPrefix  = "advisory/locks/"
	queueFormat = lockPrefix + "%016x/%t/"
	// jobQueueFormat spells true in another way. So its queue is apart from a client's, yet older nodes read it as a pair.
	jobQueueFormat = lockPrefix + "%016x/1/"
	recordFormat   = "%016x/%d/%016x"
	databaseMark   = "@"
)

// prefix is that of the lock's queue, whatever its database.
func (k Key) prefix() string {
	if k.job {
		return fmt.Sprintf(jobQueueFormat, uint64(k.Value))
	}
	return fmt.Sprintf(queueFormat, uint64(k.Value), k.Pair)
}

// A claim is what a record holds or asks for.
type claim string

const (
	sharedClaim    claim = "shared"
	exclusiveClaim claim = "exclusive"
	// upgradeClaim holds a shared lock, and holds or asks for the exclusive one too.
	upgradeClaim claim = "upgrade"
)

func claimOf(mode Mode) claim {
	if mode == Shared {
		return sharedClaim
	}
	return exclusiveClaim
}

// A record is one session's place in the queue of one lock.
type record struct {
	key   string
	lock  Key
	lease uint64
	pid   activity.PID
	claim claim

	created, changed int64 // revisions of etcd
}

// meets reports whether two records of a queue may be of one database.
func (r record) meets(other record) bool { return r.covers(other) || other.covers(r) }

// covers reports whether r counts in every database that another record does.
func (r record) covers(other record) bool {
	return r.lock.Database == 0 || r.lock.Database == other.lock.Database
}

// waitsFor reports whether r conflicts with an earlier record.
func (r *record) waitsFor(earlier *record) bool {
	return (r.claim != sharedClaim || earlier.claim != sharedClaim) && r.meets(*earlier)
}

// A queue is the records of one lock, the oldest first.
type queue []record

// parse returns records in order of creation.
func parse(kvs []*mvccpb.KeyValue) (records queue, err error) {
	records = make(queue, len(kvs))
	for i, kv := range kvs {
		if records[i], err = parseRecord(string(kv.Key), kv.Value, kv.CreateRevision, kv.ModRevision); err != nil {
			return nil, err
		}
	}
	records.sort()
	return records, nil
}

func parseRecord(key string, claimed []byte, created, changed int64) (record, error) {
	r := record{key: key, claim: claim(claimed), created: created, changed: changed}
	var value, serial uint64
	name, database, hasDatabase := strings.Cut(key, databaseMark)
	_, err := fmt.Sscanf(name, queueFormat+recordFormat, &value, &r.lock.Pair, &r.lease, &r.pid, &serial)
	if hasDatabase && err == nil {
		_, err = fmt.Sscan(database, &r.lock.Database)
	}
	if err != nil {
		return record{}, fmt.Errorf("decoding %s: %w", key, err)
	}
	r.lock.Value, r.lock.job = int64(value), strings.HasPrefix(key, fmt.Sprintf(jobQueueFormat, value))
	return r, nil
}

func (q queue) sort() {
	slices.SortFunc(q, func(a, b record) int { return cmp.Compare(a.created, b.created) })
}

func (q queue) find(key string) int {
	return slices.IndexFunc(q, func(r record) bool { return r.key == key })
}

// blockers returns the records that the one at a position has to wait for. It is granted if there
// are none, and then stays so whatever else joins the queue or changes in it.
//
// A record waits for the earlier ones that conflict with it. An upgrade keeps its place, so that it
// does not wait for those who wait for it. But it must also wait for the later records that may
// have been granted while it was shared: those that came before the upgrade, and are not behind an
// exclusive one.
func (q queue) blockers(position int) []record {
	blockers, _ := q.judge(position)
	return blockers
}

// judge returns the blockers of a record and, for an upgrade, the exclusive records that keep later ones from being among them.
func (q queue) judge(position int) (blockers, shields []record) {
	for i := range position {
		if q[position].waitsFor(&q[i]) {
			blockers = append(blockers, q[i])
		}
	}
	later, shields := q.judgeLater(position)
	return append(blockers, later...), shields
}

// firstBlocker returns the oldest of a record's blockers, if it has any.
func (q queue) firstBlocker(position int) (record, bool) {
	for i := range position {
		if q[position].waitsFor(&q[i]) {
			return q[i], true
		}
	}
	if later, _ := q.judgeLater(position); len(later) > 0 {
		return later[0], true
	}
	return record{}, false
}

// blockingPIDs returns the sessions of a record's blockers. With nearest, it leaves out those before an exclusive
// blocker that waits for all of them itself. Every cycle of waits remains, and a queue's waits grow only with its length.
func (q queue) blockingPIDs(position int, nearest bool) (pids []activity.PID) {
	for i := position - 1; i >= 0; i-- {
		if !q[position].waitsFor(&q[i]) {
			continue
		}
		pids = append(pids, q[i].pid)
		if nearest && q[i].claim == exclusiveClaim && q[i].covers(q[position]) {
			break
		}
	}
	slices.Reverse(pids)
	later, _ := q.judgeLater(position)
	for _, blocker := range later {
		pids = append(pids, blocker.pid)
	}
	return pids
}

// judgeLater is judge for the records that come after the one at a position.
func (q queue) judgeLater(position int) (blockers, shields []record) {
	r := q[position]
	for _, later := range q[position+1:] {
		switch {
		case r.claim != upgradeClaim || later.created > r.changed:
			return blockers, shields
		case !r.meets(later):
		case later.claim == exclusiveClaim:
			if !slices.ContainsFunc(shields, func(shield record) bool { return shield.covers(later) }) {
				shields = append(shields, later)
			}
		case !slices.ContainsFunc(shields, later.meets):
			blockers = append(blockers, later)
		}
	}
	return blockers, shields
}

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

	since int64 // the revision at which it was asked for
}

// List returns the locks of all nodes.
func (s *Service) List(ctx context.Context) ([]Entry, error) { return s.list(ctx, false) }

// list is List. With nearest, the entries have only the blockers that the search for a deadlock needs.
func (s *Service) list(ctx context.Context, nearest bool) (entries []Entry, err error) {
	queues, _, err := s.readAll(ctx)
	for _, q := range slices.SortedFunc(maps.Values(queues), func(a, b queue) int { return cmp.Compare(a[0].key, b[0].key) }) {
		for position, r := range q {
			entry := Entry{Key: r.lock, PID: r.pid, Mode: Shared, since: r.changed}
			if r.claim == upgradeClaim {
				entries = append(entries, entry)
			}
			if r.claim != sharedClaim {
				entry.Mode = Exclusive
			}
			entry.Blockers = q.blockingPIDs(position, nearest)
			entries = append(entries, entry)
		}
	}
	return entries, err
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

// recentWaits returns the entry of each session that waits. A node's waiters share one reading of them.
func (s *Service) recentWaits(ctx context.Context) (map[activity.PID]Entry, error) {
	return s.waits.Since(ctx, time.Now().Add(-deadlockTimeout/4), func(ctx context.Context) (map[activity.PID]Entry, error) {
		entries, err := s.list(ctx, true)
		waits := map[activity.PID]Entry{}
		for _, entry := range entries {
			if len(entry.Blockers) > 0 {
				waits[entry.PID] = entry
			}
		}
		return waits, err
	})
}

// closesCycle reports whether a session's wait is the latest in a cycle of waits. Of the sessions in
// a deadlock only that one gives up.
func closesCycle(waits map[activity.PID]Entry, pid activity.PID) bool {
	own, seen := waits[pid], map[activity.PID]bool{}
	for next := slices.Clone(own.Blockers); len(next) > 0; next = next[1:] {
		if next[0] == pid {
			return true
		}
		if wait := waits[next[0]]; !seen[next[0]] && wait.since < own.since {
			seen[next[0]], next = true, append(next, wait.Blockers...)
		}
	}
	return false
}
