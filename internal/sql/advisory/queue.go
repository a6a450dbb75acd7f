package advisory

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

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
	// tryClaim is sharedClaim for a session that does not wait. It is written since wire.V8.
	tryClaim claim = "try"
	// heldClaim holds a shared lock, wherever the record stands. It is written since wire.V8.
	heldClaim claim = "held"
	// upgradeClaim holds a shared lock, and holds or asks for the exclusive one too. It is followed by the place of
	// that request. A node from before wire.V8 writes no place and reads none, and then all later records wait.
	upgradeClaim claim = "upgrade"
	// lastUpgradeClaim has its place behind all the records that were there when it was written.
	lastUpgradeClaim = upgradeClaim + " last"
)

// upgradeBefore returns the claim of an upgrade that goes just ahead of an exclusive request.
func upgradeBefore(waiter *record) claim {
	return claim(fmt.Sprint(upgradeClaim, " ", waiter.place-1))
}

// A record is one session's place in the queue of one lock.
type record struct {
	key   string
	lock  Key
	lease uint64
	pid   activity.PID

	created, changed int64 // revisions of etcd

	// The rest is set by claiming.
	claim     claim
	shares    bool  // it holds the shared lock, whatever else is in the queue
	exclusive bool  // it holds or asks for the exclusive lock
	place     int64 // of its request: twice a revision, so that an upgrade fits in between
}

// claiming returns the record with a claim. One that it does not know cannot be honoured, and so keeps all later ones out.
func (r record) claiming(c claim) record {
	kind, place, _ := strings.Cut(string(c), " ")
	r.claim, r.place = c, 2*r.created
	r.shares = c == heldClaim || claim(kind) == upgradeClaim
	r.exclusive = c != sharedClaim && c != tryClaim && c != heldClaim
	if c == lastUpgradeClaim {
		r.place = 2 * r.changed
	} else if n, err := strconv.ParseInt(place, 10, 64); err == nil {
		r.place = n
	}
	return r
}

// meets reports whether two records of a queue may be of one database.
func (r record) meets(other record) bool { return r.covers(other) || other.covers(r) }

// covers reports whether r counts in every database that another record does.
func (r record) covers(other record) bool {
	return r.lock.Database == 0 || r.lock.Database == other.lock.Database
}

// waitsFor is the one rule of who blocks whom: a request waits for each conflicting holder, and for each conflicting
// request with an earlier place. A record that waits for none is granted, and stays so. That is because a new request
// takes the last place, and a request goes ahead only of those that are sure to be waiting: see passWaiters.
func (r *record) waitsFor(other *record) bool {
	switch {
	case r.key == other.key || !r.meets(*other):
		return false
	case r.exclusive:
		return other.shares || other.place < r.place
	default:
		return !r.shares && other.exclusive && other.place < r.place
	}
}

// standsFor reports whether a blocker of a waiter waits for all those that queue.blockers yields after it. They can then
// be left out of a search for cycles, so that a queue's waits grow only with its length.
func (r *record) standsFor(waiter *record) bool {
	return r.claim == exclusiveClaim && r.created < waiter.created && !waiter.shares && r.covers(*waiter)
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
	r := record{key: key, created: created, changed: changed}.claiming(claim(claimed))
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

// blockers yields the records that the one at a position waits for: the older ones from the nearest on, and then the newer.
func (q queue) blockers(position int) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for i := 1; i < len(q); i++ {
			at := position - i
			if at < 0 {
				at = i
			}
			if q[position].waitsFor(&q[at]) && !yield(&q[at]) {
				return
			}
		}
	}
}

// firstBlocker returns the oldest of a record's blockers, or nil if it is granted.
func (q queue) firstBlocker(position int) *record {
	for i := range q {
		if q[position].waitsFor(&q[i]) {
			return &q[i]
		}
	}
	return nil
}

func (q queue) isGranted(position int) bool { return q.firstBlocker(position) == nil }

// upgradeOf returns the claim with which a record that holds the shared lock goes ahead of the waiters, as in PostgreSQL.
// That is safe while the record that it returns too is there, unless that is nil: an exclusive request waits for the
// upgrader, and all that are behind it wait for that request.
func (q queue) upgradeOf(r record) (claim, *record) {
	for i := range q {
		if q[i].claim == exclusiveClaim && q[i].covers(r) {
			return upgradeBefore(&q[i]), &q[i]
		}
	}
	return lastUpgradeClaim, nil
}

// sharerFor returns a record that holds the shared lock and asks for no more, or nil. While that is unchanged
// nobody has the exclusive lock, and so r may share it too.
func (q queue) sharerFor(r record) *record {
	for i := range q {
		if !q[i].exclusive && q[i].covers(r) && q.isGranted(i) {
			return &q[i]
		}
	}
	return nil
}
