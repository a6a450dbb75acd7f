package change

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// Every attempt of a commit takes longer than the lease period, while its node
// goes on renewing. The commit must succeed within a few attempts, even if
// indexes of its table come and go all the time.
func TestACommitThatIsSlowerThanTheLease(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rows, attempts int
		changes        bool
	}{
		"small":               {rows: 1, attempts: 3},
		"large":               {rows: 1000, attempts: 2},
		"large among changes": {rows: 1000, attempts: 2, changes: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, testcluster.Options{Flags: withShortLease})
			f.admin.Do(createCode)
			stopChanges := func() {}
			if c.changes {
				stopChanges = f.changeConstantly()
			}
			commit, refused := f.victim.Point("table.commit"), f.victim.Point("table.stale-lease")
			commit.Hold()
			written := f.victim.Connect().Go(fmt.Sprintf(
				"INSERT INTO orders SELECT n, n, n, repeat('x', 2000) FROM generate_series(%d, %d) AS n", free, free+int64(c.rows)-1))
			for attempt := 1; ; attempt++ {
				commit.AwaitHeld()
				time.Sleep(shortLease + shortLease/4)
				refused.Hold() // so that the next attempt cannot pass before its point is held
				commit.Release()
				f.eventually("the attempt to end", func() bool { return len(written) > 0 || refused.Held() > 0 })
				if len(written) > 0 {
					break
				}
				if attempt == c.attempts {
					t.Fatalf("attempt %d was refused for a stale lease too", attempt)
				}
				commit.Hold()
				refused.Release()
			}
			refused.Release()
			f.must(<-written)
			stopChanges()
			f.want("rows", f.admin.Int("SELECT count(*) FROM orders WHERE id >= $1", free), int64(c.rows))
			traffic.CheckIndex(t, f.admin, "by_code", traffic.ByCode)
			if c.changes {
				traffic.CheckIndex(t, f.admin, "by_buyer", traffic.ByBuyer)
			}
		})
	}
}

// commitAfterTheNodesLease makes a commit so slow that it takes a lease of its own, and holds it at a
// point until its node has lost its lease. It returns an error if the rows are committed then.
func commitAfterTheNodesLease(t *testing.T, point string, faults ...string) error {
	f := start(t, testcluster.Options{Flags: withShortLease, Faults: faults})
	slow, refused, held := f.victim.Point("table.commit"), f.victim.Point("table.stale-lease"), f.victim.Point(point)
	probe := f.victim.Connect()
	slow.Hold()
	refused.Hold()
	written := f.victim.Connect().Go(fmt.Sprintf(
		"INSERT INTO orders SELECT n, n, n, repeat('x', 2000) FROM generate_series(%d, %d) AS n", free, free+999))
	slow.AwaitHeld()
	time.Sleep(shortLease + shortLease/4) // so that the next attempt asks for four times the period
	slow.Release()
	refused.AwaitHeld()
	held.Hold()
	refused.Release()
	held.AwaitHeld()

	f.victim.SetFault("cut-etcd", true)
	f.eventually("the node's lease to end", func() bool { return testcluster.Code(probe.Try("SELECT 1")) == pgerr.CannotConnectNow })
	held.Release()
	<-written
	var rows int
	testcluster.Eventually(f, "a count", func() error {
		return f.admin.QueryRow(f.Context(), "SELECT count(*) FROM orders WHERE id >= $1", free).Scan(&rows)
	})
	if rows > 0 {
		return errors.New("a node without a lease has committed")
	}
	return nil
}

func TestASlowCommitIsNotSentWithoutTheNodesLease(t *testing.T) {
	if err := commitAfterTheNodesLease(t, "table.commit"); err != nil {
		t.Error(err)
	}
}

func TestASlowCommitThatIsUnderWayEndsWithTheNodesLease(t *testing.T) {
	if err := commitAfterTheNodesLease(t, "txn.before-prepare"); err != nil {
		t.Error(err)
	}
}

// A node that is starting has no handler for the leaders' question about its predecessor's commit.
func TestASlowCommitIsRefusedIfItsNodeCannotBeAsked(t *testing.T) {
	if err := commitAfterTheNodesLease(t, "txn.before-prepare", "shard.no-lease-handler"); err != nil {
		t.Error(err)
	}
}

// changeConstantly drops and builds by_buyer until it is stopped, and leaves it built.
func (f *fixture) changeConstantly() (stop func()) {
	c, stopping, done := f.owner.Connect(), make(chan struct{}), make(chan error, 1)
	c.Do(createBuyer)
	go func() {
		var err error
		for err == nil {
			select {
			case <-stopping:
				done <- nil
				return
			default:
			}
			if err = <-c.Go("DROP INDEX by_buyer"); err == nil {
				err = <-c.Go(createBuyer)
			}
		}
		done <- err
	}()
	return func() {
		close(stopping)
		f.must(<-done)
	}
}
