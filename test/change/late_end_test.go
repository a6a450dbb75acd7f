package change

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// Two commits have their holds when their node is cut off from etcd: one of the general kind, and a pushed update.
// A period later neither may succeed, although the lease's end has yet to come in cluster time.
func TestACommitEndsWithTheLeaseByItsNodesClock(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease, Faults: []string{"lease.late-end"}})
	commit := f.victim.Point("table.commit")
	commit.Hold()
	writes := map[string]<-chan error{
		"insert": f.victim.Connect().Go("INSERT INTO orders VALUES ($1, 0, $1, 'late')", free),
		"update": f.victim.Connect().Go("UPDATE orders SET note = 'late' WHERE id = 1"),
	}
	f.eventually("both to have their holds", func() bool { return commit.Held() == len(writes) })
	f.victim.SetFault("cut-etcd", true)
	time.Sleep(shortLease + shortLease/100)
	commit.Release()
	for name, written := range writes {
		if err := <-written; testcluster.Code(err) != pgerr.CannotConnectNow {
			t.Errorf("the %s gave %v", name, err)
		}
	}
	var rows int
	testcluster.Eventually(f, "a count", func() error {
		return f.admin.QueryRow(f.Context(), "SELECT count(*) FROM orders WHERE note = 'late'").Scan(&rows)
	})
	f.want("rows written", rows, 0)
}

// The others' time runs on, so for them that node's lease ends although etcd takes its renewals.
func TestANodeWhoseTimeStandsStillLosesItsLease(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease})
	node := f.victim
	conn := node.Connect()
	await := func(code pgerr.Code) {
		testcluster.Eventually(f, fmt.Sprintf("a read to end with code %q", code), func() error {
			if err := conn.Try("SELECT count(*) FROM pg_class"); testcluster.Code(err) != code || code == "" && err != nil {
				return fmt.Errorf("it ended with %v", err)
			}
			return nil
		})
	}
	node.SetFault("clock.stand-still", true)
	await(pgerr.CannotConnectNow)
	node.SetFault("clock.stand-still", false)
	await("")
}

// The time quorum is ahead of every clock, so cluster time stands still, and a node renews its lease meanwhile. It then
// sends a commit, and is cut off from etcd. The commit reaches its shards a period later.
func TestNoCommitOutlastsALeaseFromWhenTimeStoodStill(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease, Faults: []string{"clock.no-step"}})
	conn, renewed, sending := f.victim.Connect(), f.victim.Point("lease.renewed"), f.victim.Point("txn.before-prepare")
	sending.Hold()
	f.victim.SetFault("clock.leap", true)
	conn.Do("SELECT FROM orders WHERE id = 1")
	renewed.AwaitHits(renewed.Hits() + 2) // the first may have been asked for earlier
	written := conn.Go("INSERT INTO orders VALUES ($1, 0, $1, 'late')", free)
	sending.AwaitHeld()
	f.victim.SetFault("cut-etcd", true)
	time.Sleep(shortLease + shortLease/100)
	sending.Release()
	if err := <-written; testcluster.Code(err) != pgerr.CannotConnectNow {
		t.Errorf("the insert gave %v", err)
	}
	var rows int
	testcluster.Eventually(f, "a count", func() error {
		return f.admin.QueryRow(f.Context(), "SELECT count(*) FROM orders WHERE note = 'late'").Scan(&rows)
	})
	f.want("rows written", rows, 0)
}
