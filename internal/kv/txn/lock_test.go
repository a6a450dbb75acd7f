package txn

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/pgerr"
)

func (c *cluster) lock(txn *Txn, k Key, wait Wait) error {
	_, err := txn.Lock(c.ctx, []Lock{{Key: k}}, wait)
	return err
}

func TestWaitersTakeALockInTurn(t *testing.T) {
	c := start(t)
	k := key(0, "a")
	holder := c.begin(1, ReadCommitted)
	check(c.lock(holder, k, Block))
	if err := c.lock(c.begin(2, ReadCommitted), k, NoWait); !pgerr.Is(err, pgerr.LockNotAvailable) {
		t.Errorf("NOWAIT: %v", err)
	}
	if got := must(c.begin(2, ReadCommitted).Lock(c.ctx, []Lock{{Key: k}, {Key: key(0, "b")}}, SkipLocked)); !got[0].Skipped || got[1].Skipped {
		t.Errorf("SKIP LOCKED: %+v", got)
	}
	if got := must(c.begin(2, ReadCommitted).Lock(c.ctx, []Lock{{Key: k, Existing: true}}, NoWait)); got[0].Time != 0 {
		t.Errorf("a row that is not committed: %+v", got)
	}
	_, err := c.commit(2, insert(k, "unlocked"))
	wantRefusal(t, err, LockHeld)

	var got []LockedEntry
	waiter := c.blocked("the second lock", func() (err error) {
		got, err = c.begin(3, ReadCommitted).Lock(c.ctx, []Lock{{Key: k}}, Block)
		return err
	})
	must(holder.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{insert(k, "first"), put(key(1, "b"), "")}}))
	check(waiter())
	if string(got[0].Value) != "first" {
		t.Errorf("the waiter got %+v", got)
	}
}

func TestDeadlockAbortsTheYoungest(t *testing.T) {
	c := start(t)
	a, b := key(0, "a"), key(1, "b")
	older, younger := c.begin(1, ReadCommitted), c.begin(2, ReadCommitted)
	check(c.lock(older, a, Block))
	check(c.lock(younger, b, Block))
	survivor := c.blocked("the older", func() error { return c.lock(older, b, Block) })
	if err := c.lock(younger, a, Block); !pgerr.Is(err, pgerr.DeadlockDetected) {
		t.Fatalf("the younger got %v", err)
	}
	younger.Rollback()
	check(survivor())
}

func TestLockOfADeadGatewayIsBroken(t *testing.T) {
	c := start(t)
	k, gateway := key(0, "a"), other(c.Leader(0))
	check(c.lock(c.begin(gateway, ReadCommitted), k, Block))
	waiter := c.blocked("the second lock", func() error { return c.lock(c.begin(other(gateway), ReadCommitted), k, Block) })
	c.Stop(gateway)
	check(waiter())
}

// Both members of the cycle are so far back in a lock queue that they would not
// return to their gateways for ten seconds. The victim has already looked for a
// deadlock, and has found none, since its lock had another holder then.
func TestTrapADeadlockThroughLongQueuesIsFoundBeforeTheWaitTimesOut(t *testing.T) {
	const queued, timeout = 300, 10 * time.Second
	c := start(t)
	a, b := key(0, "a"), key(1, "b")
	var bystanders errgroup.Group
	queueFor := func(k Key) {
		for range queued {
			txn := c.begin(3, ReadCommitted)
			bystanders.Go(func() error {
				defer txn.Rollback()
				return c.lock(txn, k, Block)
			})
		}
		time.Sleep(300 * time.Millisecond)
	}
	first, older, younger := c.begin(3, ReadCommitted), c.begin(1, ReadCommitted), c.begin(2, ReadCommitted)
	check(c.lock(first, a, Block))
	check(c.lock(older, key(0, "c"), Block))
	check(c.lock(younger, b, Block))
	successor := c.blocked("the older, for a", func() error { return c.lock(older, a, Block) })
	queueFor(a)
	queueFor(b)

	began := time.Now()
	victim := c.blocked("the younger", func() error { return c.lock(younger, a, Block) })
	first.Rollback()
	check(successor())
	survivor := c.blocked("the older, for b", func() error { return c.lock(older, b, Block) })
	if err := victim(); !pgerr.Is(err, pgerr.DeadlockDetected) || time.Since(began) >= timeout {
		t.Errorf("after %v, the younger got %v", time.Since(began), err)
	}
	younger.Rollback()
	check(survivor())
	older.Rollback()
	check(bystanders.Wait())
}
