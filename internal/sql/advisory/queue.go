package advisory

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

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

// A queue is the records of one lock, the oldest first.
type queue []record

// parse returns records in order of creation.
func parse(kvs []*mvccpb.KeyValue) ([]record, error) {
	records := make([]record, len(kvs))
	for i, kv := range kvs {
		r := record{key: string(kv.Key), claim: claim(kv.Value), created: kv.CreateRevision, changed: kv.ModRevision}
		var value, serial uint64
		name, database, hasDatabase := strings.Cut(r.key, databaseMark)
		_, err := fmt.Sscanf(name, queueFormat+recordFormat, &value, &r.lock.Pair, &r.lease, &r.pid, &serial)
		if hasDatabase && err == nil {
			_, err = fmt.Sscan(database, &r.lock.Database)
		}
		if err != nil {
			return nil, fmt.Errorf("decoding %s: %w", r.key, err)
		}
		r.lock.Value, r.lock.job = int64(value), strings.HasPrefix(r.key, fmt.Sprintf(jobQueueFormat, value))
		records[i] = r
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.created, b.created) })
	return records, nil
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
	r := q[position]
	for _, earlier := range q[:position] {
		if r.meets(earlier) && (r.claim != sharedClaim || earlier.claim != sharedClaim) {
			blockers = append(blockers, earlier)
		}
	}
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
func (s *Service) List(ctx context.Context) (entries []Entry, err error) {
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
			for _, blocker := range q.blockers(position) {
				entry.Blockers = append(entry.Blockers, blocker.pid)
			}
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

// closesCycle reports whether a session's wait is the latest in a cycle of waits. Of the sessions in
// a deadlock only that one gives up.
func closesCycle(entries []Entry, pid activity.PID) bool {
	waits := map[activity.PID]Entry{}
	for _, entry := range entries {
		if len(entry.Blockers) > 0 {
			waits[entry.PID] = entry
		}
	}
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
