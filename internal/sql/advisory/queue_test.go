package advisory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/activity"
)

func TestAnUpgradeWaitsForASharerBehindAnotherDatabasesRequest(t *testing.T) {
	q := queue{
		record{key: "a", created: 1, changed: 9}.claiming(sharedClaim),
		record{key: "b", created: 2, lock: Key{Database: 1}}.claiming(exclusiveClaim),
		record{key: "c", created: 3, lock: Key{Database: 1}}.claiming(sharedClaim),
		record{key: "d", created: 4, lock: Key{Database: 2}}.claiming(sharedClaim),
	}
	upgrade, _ := q.upgradeOf(q[0])
	q[0] = q[0].claiming(upgrade)
	// No request proves that the sharer of the other database waits, so the upgrade passes nobody.
	if got := slices.Collect(q.blockers(0)); !slices.Equal(got, []*record{&q[1], &q[2], &q[3]}) {
		t.Errorf("the upgrade waits for %v", got)
	}
}

// A walk makes random changes to one lock's queue, by the rules of acquire.go. A session that goes ahead of others
// decides that from an old reading of the queue, as it does in etcd.
type walk struct {
	random   *rand.Rand
	revision int64
	q        queue
	readings []queue
	held     map[string]Mode // as a plain lock table would have it
}

func (w *walk) put(position int, c claim) {
	w.q[position].changed = w.revision
	w.q[position] = w.q[position].claiming(c)
}

func (w *walk) has(r *record) bool { return r != nil && slices.Contains(w.q, *r) }

func (w *walk) step() {
	w.revision++
	w.readings = append(w.readings[max(len(w.readings)-3, 0):], slices.Clone(w.q))
	read, pid := w.readings[w.random.IntN(len(w.readings))], activity.PID(w.random.IntN(5))
	position := slices.IndexFunc(w.q, func(r record) bool { return r.pid == pid })
	if position < 0 {
		database := catalog.TableID([]int{0, 1, 1, 1, 1, 2}[w.random.IntN(6)])
		w.q = append(w.q, record{key: fmt.Sprint(w.revision), pid: pid, created: w.revision, lock: Key{Database: database}})
		w.put(len(w.q)-1, []claim{sharedClaim, sharedClaim, exclusiveClaim}[w.random.IntN(3)])
		return
	}
	switch r, gives := w.q[position], w.random.IntN(3) == 0; {
	case gives && r.exclusive && w.held[r.key] != 0 && w.random.IntN(2) == 0:
		w.held[r.key] = Shared
		w.put(position, heldClaim)
	case gives:
		delete(w.held, r.key)
		w.q = slices.Delete(w.q, position, position+1)
	case !r.exclusive && w.held[r.key] == Shared:
		w.put(position, lastUpgradeClaim)
	case r.claim == lastUpgradeClaim && slices.Contains(read, r):
		if ahead, passed := read.upgradeOf(r); w.has(passed) && passed.place < r.place {
			w.put(position, ahead)
		}
	case !r.exclusive && w.has(read.sharerFor(r)):
		w.put(position, heldClaim)
	}
}

// check lets each session learn of its grant, and returns what is wrong then.
func (w *walk) check() error {
	for position, r := range w.q {
		asked := map[bool]Mode{false: Shared, true: Exclusive}[r.exclusive]
		if w.q.isGranted(position) {
			w.held[r.key] = asked
		} else if w.held[r.key] == asked {
			return fmt.Errorf("%s waits for a lock that it has", r.key)
		}
	}
	for position, r := range w.q {
		for _, other := range w.q[:position] {
			if own, theirs := w.held[r.key], w.held[other.key]; r.meets(other) && min(own, theirs) > 0 && max(own, theirs) == Exclusive {
				return fmt.Errorf("%s and %s both have the lock", r.key, other.key)
			}
		}
	}
	if len(w.q) > 0 && len(w.held) == 0 {
		return fmt.Errorf("all wait, and nobody has the lock")
	}
	return checkShortForms(w.q)
}

// checkShortForms compares the two short forms of each record's blockers with the full one.
func checkShortForms(q queue) error {
	for position := range q {
		var oldest *record
		for blocker := range q.blockers(position) {
			if oldest == nil || blocker.created < oldest.created {
				oldest = blocker
			}
		}
		if first := q.firstBlocker(position); first != oldest {
			return fmt.Errorf("the first blocker of %d is %v", position, first)
		}
	}
	nearest := map[activity.PID][]activity.PID{}
	for _, entry := range q.entries(true, true) {
		nearest[entry.PID] = entry.Blockers
	}
	for _, entry := range q.entries(false, true) {
		reached := slices.Clone(nearest[entry.PID])
		for i := 0; i < len(reached); i++ {
			for _, next := range nearest[reached[i]] {
				if !slices.Contains(reached, next) {
					reached = append(reached, next)
				}
			}
		}
		if slices.ContainsFunc(entry.Blockers, func(pid activity.PID) bool { return !slices.Contains(reached, pid) }) {
			return fmt.Errorf("the nearest blockers of session %d lead only to %v", entry.PID, reached)
		}
	}
	return nil
}

func TestRandomQueuesGrantAsALockTableWould(t *testing.T) {
	w, seen := walk{random: rand.New(rand.NewPCG(1, 2)), held: map[string]Mode{}}, map[claim]bool{}
	for range 50_000 {
		w.step()
		if err := w.check(); err != nil {
			t.Fatalf("%v, in %+v", err, w.q)
		}
		for _, r := range w.q {
			seen[r.claim] = true
		}
	}
	if len(seen) < 100 { // each upgrade that has gone ahead has a claim of its own
		t.Errorf("the walk has met only the claims %v", seen)
	}
}

// These queues also have the claim of an older node's upgrade, and states that no walk reaches.
func TestTheNearestBlockersLeadToAllOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	claims := []claim{sharedClaim, exclusiveClaim, upgradeClaim, lastUpgradeClaim, heldClaim}
	for range 5000 {
		q := make(queue, 1+random.IntN(7))
		for i := range q {
			r := record{key: fmt.Sprint(i), pid: activity.PID(i), created: int64(i), changed: int64(i) + random.Int64N(7)}
			r.lock.Database = catalog.TableID(random.IntN(3))
			q[i] = r.claiming(claims[random.IntN(len(claims))])
		}
		if err := checkShortForms(q); err != nil {
			t.Fatalf("%v, in %+v", err, q)
		}
	}
}
