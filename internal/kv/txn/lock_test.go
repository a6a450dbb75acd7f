package txn

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shardapi"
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

// lockRow begins an interactive transaction that locks a row. It also returns the row's check.
func (c *cluster) lockRow(node base.NodeID, k Key) (*Txn, Write) {
	txn := c.begin(node, ReadCommitted)
	txn.SetInteractive()
	locked := must(txn.Lock(c.ctx, []Lock{{Key: k, Existing: true}}, Block))
	return txn, Write{Key: k, Op: Check, Expect: locked[0].Time}
}

func TestATransactionThatHasLostARowLockCannotCommit(t *testing.T) {
	c := start(t)
	leader := c.Leader(0)
	gateway := other(leader)
	commits := []struct {
		name   string
		writes func(txn *Txn, row Write) []Write
	}{
		{"reader", func(_ *Txn, row Write) []Write { return []Write{row} }},
		{"updater", func(_ *Txn, row Write) []Write { row.Op = Put; return []Write{row} }},
		{"writer on the row's shard", func(_ *Txn, row Write) []Write { return []Write{row, insert(key(0, "booking"), "")} }},
		{"writer on another shard", func(_ *Txn, row Write) []Write { return []Write{row, insert(key(1, "booking"), "")} }},
		{"reader that locks the row again", func(txn *Txn, row Write) []Write {
			check(c.lock(txn, row.Key, Block))
			return []Write{row}
		}},
	}
	txns, locked := make([]*Txn, len(commits)), make([]Write, len(commits))
	for i, commit := range commits {
		must(c.commit(gateway, insert(key(0, commit.name), "")))
		txns[i], locked[i] = c.lockRow(gateway, key(0, commit.name))
	}
	inserter := c.begin(gateway, ReadCommitted)
	inserter.SetInteractive()
	check(c.lock(inserter, key(0, "free"), Block))

	c.Stop(leader)
	for i, commit := range commits {
		rival, _ := c.lockRow(other(gateway), locked[i].Key)
		rival.Rollback() // it waits only a second for the release, which a transfer of leadership can also lose
		c.eventually("the rival's lock is gone", func() bool { return must(c.db(gateway).Status(c.ctx, 0)).Locks == 0 })
		if _, err := txns[i].Commit(c.ctx, Batch{Lease: forever, Writes: commit.writes(txns[i], locked[i])}); err != ErrLocksLost {
			t.Errorf("the %s got %v", commit.name, err)
		}
		txns[i].Rollback()
	}
	must(inserter.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{insert(key(0, "free"), "")}}))
}

// The last holder has prepared on the row's shard, and so may yet commit on another, although its lock is gone.
func TestTheNextHolderOfARowWaitsForAPreparedCheck(t *testing.T) {
	c := start(t)
	show := key(0, "show")
	written := must(c.commit(1, insert(show, "")))
	last := c.attempt(2, 0, 1)
	last.mustPrepare(0, Write{Key: show, Op: Check, Expect: written})
	var committed atomic.Int64
	next := c.blocked("the next holder", func() error {
		txn, _ := c.lockRow(3, show)
		txn.Rollback()
		if now := c.now(); int64(now) <= committed.Load() {
			return fmt.Errorf("it has the lock at %d, and would not see a commit at %d", now, committed.Load())
		}
		return nil
	})
	last.mustPrepare(1, insert(key(1, "booking"), "sold"))
	at := c.now().Add(200 * time.Millisecond) // as under a new leader, which starts above the old one's lease
	committed.Store(int64(at))
	c.db(2).announce(last.Participants, shardapi.Outcome{ID: last.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Committed, Time: at}})
	last.abandon()
	check(next())
}

func TestADeadlockOfAnyLengthIsFound(t *testing.T) {
	const ring = 1100
	c := start(t)
	db := c.db(1)
	ids := make([]shardapi.ID, ring)
	for i := range ids {
		ids[i] = must(db.newID(0))
	}
	youngest := c.begin(1, ReadCommitted)
	check(youngest.identify())
	for i, holder := range append(ids[1:], youngest.id) {
		db.setWaiting(ids[i], lockWait{Holder: holder})
	}
	_, suspect, err := youngest.contend(c.ctx, new(shardapi.LockRequest), ids[0], nil)
	check(err)
	if _, _, err := youngest.contend(c.ctx, new(shardapi.LockRequest), ids[0], suspect); !pgerr.Is(err, pgerr.DeadlockDetected) {
		t.Errorf("got %v", err)
	}
}

func TestAnElectionAloneFailsNoLockHolder(t *testing.T) {
	c := start(t)
	leader := c.Leader(0)
	gateway := other(leader)
	a, b := key(0, "a"), key(0, "b")
	must(c.commit(gateway, insert(a, ""), insert(b, "")))
	reader, read := c.lockRow(gateway, a)
	writer, written := c.lockRow(gateway, b)
	written.Op = Put
	before := reader.locksOn[0].Term

	c.Stop(leader)
	_, readErr := reader.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{read}})
	check(c.lock(writer, key(0, "another"), Block))
	_, writeErr := writer.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{written}})
	reader.Rollback()
	writer.Rollback()
	// Only the very next leader can know that nobody has had the locks.
	later, _ := c.lockRow(gateway, a)
	for _, err := range []error{readErr, writeErr} {
		if err != nil && (err != ErrLocksLost || later.locksOn[0].Term == before+1) {
			t.Errorf("in the term after the lock's, the commit got %v", err)
		}
	}
}

func TestTheNextLeaderDoesNotVouchForALockThatWasBroken(t *testing.T) {
	c := start(t)
	leader, k := c.Leader(0), key(0, "a")
	gateway := other(leader)
	must(c.commit(gateway, insert(k, "")))
	holder, row := c.lockRow(gateway, k)
	must(ask(c.ctx, c.db(leader), 0, shardapi.WaitMethod, &shardapi.WaitRequest{Reference: shardapi.Reference{ID: holder.id}, Break: true}))
	rival, _ := c.lockRow(leader, k)
	must(rival.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{row}}))
	c.Stop(leader)
	if _, err := holder.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{row}}); err != ErrLocksLost {
		t.Errorf("the commit got %v", err)
	}
}

// Both lock their rows in one order. The first loses its first lock to the second, which then waits for it.
func TestALostLockCausesNoDeadlock(t *testing.T) {
	c := start(t)
	gateway := other(c.Leader(0))
	again := map[string]func(*Txn, Key) error{
		"ordinary": func(txn *Txn, k Key) error { return c.lock(txn, k, Block) },
		"early":    func(txn *Txn, k Key) error { _, err := txn.LockEarly(c.ctx, k, nil); return err },
	}
	for name, lockAgain := range again {
		a, b := key(0, name), key(1, name)
		must(c.commit(gateway, insert(a, ""), insert(b, "")))
		first, _ := c.lockRow(gateway, a)
		check(c.lock(first, b, Block))
		must(ask(c.ctx, c.db(gateway), 0, shardapi.WaitMethod, &shardapi.WaitRequest{Reference: shardapi.Reference{ID: first.id}, Break: true}))
		second, _ := c.lockRow(gateway, a)
		granted := c.blocked("the second", func() error {
			defer second.Rollback()
			return c.lock(second, b, Block)
		})
		if err := lockAgain(first, a); err != ErrLocksLost {
			t.Errorf("the %s lock got %v", name, err)
		}
		first.Rollback()
		if err := granted(); err != nil {
			t.Errorf("beside the %s lock, the transaction that has lost nothing got %v", name, err)
		}
	}
}

// Both the leader and the waiter's node suspect the holder's node, which then answers again.
func TestAGatewayThatStallsKeepsItsLocks(t *testing.T) {
	c := start(t)
	leader, k := c.Leader(0), key(0, "a")
	gateway, third := other(leader), other(other(leader))
	must(c.commit(gateway, insert(k, "")))
	suspects := func(node base.NodeID) bool { return c.Node(node).Transport.Suspects(gateway) }
	holder, row := c.lockRow(gateway, k)
	waiter := c.blocked("the second lock", func() error { return c.lock(c.begin(third, ReadCommitted), k, Block) })

	c.Isolate(gateway)
	began := time.Now()
	c.eventually("the gateway is suspected", func() bool { return suspects(leader) && suspects(third) })
	rival := c.begin(third, ReadCommitted)
	refusal := c.lock(rival, k, NoWait)
	rival.Rollback()
	time.Sleep(suspiciousPrepareAge) // for a survey
	c.Heal(gateway)
	c.eventually("the gateway answers", func() bool { return !suspects(leader) && !suspects(third) })
	brief := time.Since(began) < time.Second // or this machine was so slow that the connections may have failed

	_, err := holder.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{row}})
	holder.Rollback()
	if brief && (refusal == nil || err != nil) {
		t.Errorf("NOWAIT got %v, and the holder's commit %v", refusal, err)
	}
	check(waiter())
}

func TestLockOfAGatewayThatStaysSilentIsBroken(t *testing.T) {
	c := start(t)
	k, gateway := key(0, "a"), other(c.Leader(0))
	check(c.lock(c.begin(gateway, ReadCommitted), k, Block))
	waiter := c.blocked("the second lock", func() error { return c.lock(c.begin(other(gateway), ReadCommitted), k, Block) })
	c.Isolate(gateway)
	check(waiter())
}

// A waiter follows the waits from its lock's holder. Meanwhile the holder ends, the lock goes to the
// waiter, and so the last transaction on its way waits for the waiter itself.
func TestTrapALockThatIsGrantedDuringTheSearchClosesNoCycle(t *testing.T) {
	c := start(t)
	k := key(0, "a")
	waiter, holder, last := c.begin(1, ReadCommitted), c.begin(2, ReadCommitted), must(c.db(3).newID(0))
	check(c.lock(holder, k, Block))
	check(waiter.identify())
	c.db(2).setWaiting(holder.id, lockWait{Holder: last})
	c.db(3).setWaiting(last, lockWait{Holder: waiter.id})

	granted := make(chan error, 1)
	func() {
		c.db(3).mu.Lock() // holds up the search's last step
		defer c.db(3).mu.Unlock()
		go func() { granted <- c.lock(waiter, k, Block) }()
		c.eventually("the search has begun", func() bool { return len(granted) > 0 || (&Txn{db: waiter.db, id: holder.id}).IsAwaited() })
		must(ask(c.ctx, holder.db, 0, shardapi.WaitMethod, &shardapi.WaitRequest{Reference: shardapi.Reference{ID: holder.id}, Break: true}))
	}()
	if err := <-granted; err != nil {
		t.Errorf("the waiter got %v", err)
	}
}
