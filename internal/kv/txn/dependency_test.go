package txn

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shardapi"
)

const chainedTxns = longChain + 2

// A chain is the writers of a row on shard 0. Its head has prepared there to change the row from 0
// to 100, and has released the lock early. Its other shard, 1, has not prepared yet. The members
// follow it. Each adds 1 to the row, and moves the row's index entry.
type chain struct {
	*cluster
	row     Key
	head    *handMade
	locker  *Txn // the head's transaction
	old     Entry
	members []*member
}

type member struct {
	*Txn
	done chan struct{}
	at   base.Timestamp
	err  error
}

// entryOf spreads entries over all shards, the row's own among them.
func entryOf(value int) Key {
	return Key{Shard: base.ShardID(value % shards), Index: entries, Bytes: fmt.Appendf(nil, "%d.", value)}
}

func (h *handMade) prepareAndRelease(id base.ShardID, writes ...Write) {
	req := shardapi.PrepareRequest{Shard: id, Attempt: h.Attempt, ReleaseEarly: true}
	req.Writes = shardapi.Pack(writes...)
	if reply := h.gateway.prepare(h.ctx, shardapi.PrepareRequests{req}); reply.Status != shardapi.Prepared {
		h.t.Fatalf("shard %d answered %+v", id, reply)
	}
}

func startChain(c *cluster, gateway base.NodeID) *chain {
	v := &chain{cluster: c, row: key(0, "row"), locker: c.begin(gateway, ReadCommitted)}
	must(c.commit(gateway, insert(v.row, "0")))
	v.old = must(v.locker.Lock(c.ctx, []Lock{{Key: v.row}}, Block))[0].Entry
	v.head = c.attempt(gateway, 0, 1)
	v.head.Txn = v.locker.id
	v.head.prepareAndRelease(0, update(v.row, v.old, number(100)))
	return v
}

// join has a transaction take the row, and begin to commit. It returns once the row's shard has
// proposed the attempt.
func (v *chain) join(lease SchemaLease) *member {
	m := &member{Txn: v.begin(v.locker.id.Gateway, ReadCommitted), done: make(chan struct{})}
	old, value := must(m.LockEarly(v.ctx, v.row, nil)), 100+len(v.members)
	if old.Time != Tentative || toInt(old.Value) != value {
		v.t.Fatalf("member %d finds %s at %d", len(v.members), old.Value, old.Time)
	}
	go func() {
		defer close(m.done)
		writes := []Write{update(v.row, old, number(value+1)), {Key: entryOf(value), Op: Delete}, put(entryOf(value+1), "here")}
		m.at, m.err = m.Commit(v.ctx, Batch{Lease: lease, Writes: writes, Locked: true})
	}()
	v.members = append(v.members, m)
	v.awaitIntents(1 + len(v.members))
	return m
}

// joinByHand is join for an attempt that prepares only on the row's shard. The member ends with that
// shard's answer.
func (v *chain) joinByHand(participants ...base.ShardID) *handMade {
	m := &member{Txn: v.begin(v.locker.id.Gateway, ReadCommitted), done: make(chan struct{})}
	old := must(m.LockEarly(v.ctx, v.row, nil))
	h := v.attempt(m.id.Gateway, participants...)
	req := shardapi.PrepareRequest{Attempt: h.Attempt, ReleaseEarly: true, Tentative: m.tentative}
	req.Txn, req.Writes = m.id, shardapi.Pack(update(v.row, old, number(toInt(old.Value)+1)))
	go func() {
		defer close(m.done)
		reply := h.gateway.prepare(v.ctx, shardapi.PrepareRequests{req})
		m.at = reply.Time
		if reply.Refusal != nil {
			m.err = reply.Refusal
		}
	}()
	v.members = append(v.members, m)
	v.awaitIntents(1 + len(v.members))
	return h
}

func (v *chain) awaitIntents(n int) {
	v.eventually("the attempt has arrived", func() bool { return must(v.locker.db.Status(v.ctx, 0)).Attempts >= n })
}

func (v *chain) joinAll() {
	for range chainedTxns {
		v.join(forever)
	}
}

// commitHead commits the head at a timestamp that lies ahead, and so above its dependents' own.
func (v *chain) commitHead() base.Timestamp {
	at := v.prepareHead()
	v.commitHeadAt(at)
	return at
}

// prepareHead prepares the head on its other shard, and returns a timestamp at which it can commit.
func (v *chain) prepareHead() base.Timestamp {
	v.head.mustPrepare(1, put(entryOf(100), "here"))
	return v.now().Add(20 * time.Millisecond)
}

func (v *chain) commitHeadAt(at base.Timestamp) {
	outcome := shardapi.PrepareResult{Status: shardapi.Committed, Time: at}
	v.head.gateway.announce(v.head.Participants, shardapi.Outcome{ID: v.head.ID, PrepareResult: outcome})
}

func (v *chain) abortHead() {
	v.head.gateway.announce(v.head.Participants, shardapi.Outcome{ID: v.head.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Aborted}})
}

// wantOnly checks the row, and that it has no entry but its own.
func (v *chain) wantOnly(at base.Timestamp, value int) {
	v.t.Helper()
	node := v.head.ID.Gateway
	if got := must(v.readAt(node, at, v.row)); got != fmt.Sprint(value) {
		v.t.Errorf("the row is %s, want %d", got, value)
	}
	for i := 100; i <= 100+chainedTxns; i++ {
		if got := must(v.readAt(node, at, entryOf(i))); (got != "") != (i == value) {
			v.t.Errorf("the row is %d, and entry %d is %q", value, i, got)
		}
	}
}

// committed waits for the members, and returns how many of them have committed. Those must be the
// first, each at its own timestamp. On a starved machine the others may have timed out.
func (v *chain) committed() (n int) {
	for i, m := range v.members {
		<-m.done
		if m.err != nil {
			m.Rollback()
			continue
		}
		n++
		if n != i+1 {
			v.t.Fatalf("member %d has committed, but not all before it", i)
		}
	}
	for i, m := range v.members[:n] {
		v.wantOnly(m.at-1, 100+i)
		v.wantOnly(m.at, 101+i)
	}
	return n
}

func TestEachDependentHasItsOwnCommitAboveTheOneBefore(t *testing.T) {
	v := startChain(startPatient(t), 2)
	v.joinAll()
	at := v.commitHead()
	if n := v.committed(); n != chainedTxns {
		t.Fatalf("%d have committed: %v", n, v.members[n].err)
	}
	v.wantOnly(at, 100)
}

func TestTrapAnAbortCascadesAndItsTransactionKeepsTheLock(t *testing.T) {
	v := startChain(startPatient(t), 2)
	v.joinAll()
	v.abortHead()
	for _, m := range v.members {
		<-m.done
		wantRefusal(t, m.err, Changed)
	}
	v.wantOnly(v.now(), 0)

	first := v.members[0]
	locked := v.blocked("the first dependent", func() error { return v.lock(first.Txn, v.row, Block) })
	must(v.locker.Commit(v.ctx, Batch{Lease: forever, Writes: []Write{update(v.row, v.old, number(7))}}))
	check(locked())
	v.wantValue(1, v.row, "7")
}

// The second member's other shard refuses it, after the third has been logged on top of it.
func TestTrapAChainEndsWhereAMemberDropsOut(t *testing.T) {
	v := startChain(startPatient(t), 2)
	v.join(forever)
	dropout := v.joinByHand(0, 2)
	v.join(forever)
	dropout.gateway.announce(dropout.Participants, shardapi.Outcome{ID: dropout.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Aborted}})
	<-v.members[2].done
	wantRefusal(t, v.members[2].err, Changed)
	v.commitHead()
	if n := v.committed(); n != 1 {
		t.Fatalf("%d have committed, and the first has got %v", n, v.members[0].err)
	}
	v.wantOnly(v.now(), 101)
	check(v.lock(v.begin(3, ReadCommitted), v.row, Block))
}

// The gateway tells the row's shard of the other prepare, and dies without announcing the outcome.
func TestRecoveryFindsACommitThatTheRowsShardHasDecided(t *testing.T) {
	v := startChain(startPatient(t), 2)
	h := v.joinByHand(0, 1, 2)
	h.mustPrepare(1, Write{Key: entryOf(100), Op: Delete})
	headAt := v.prepareHead()
	ahead := headAt.Add(80 * time.Millisecond)
	must(v.readAt(2, ahead, entryOf(101))) // so that the next prepare has the highest timestamp
	other := h.prepare(2, put(entryOf(101), "here"))
	h.gateway.host.Resolve(v.Leader(0), []base.ShardID{0}, shardapi.Outcome{ID: h.ID, PrepareResult: other.PrepareResult})
	v.commitHeadAt(headAt)
	m := v.members[0]
	<-m.done
	if m.err != nil || m.at != other.Time {
		t.Fatalf("the row's shard has answered %d and %v, and the other %+v", m.at, m.err, other)
	}
	h.abandon()
	check(v.clock.WaitPast(v.ctx, m.at))
	v.wantOnly(m.at-1, 100)
	v.wantOnly(m.at, 101)
}

func TestTrapATentativeRowThatNeverWasIsNotReplaced(t *testing.T) {
	v := startChain(startPatient(t), 2)
	next := v.begin(3, ReadCommitted)
	old := must(next.LockEarly(v.ctx, v.row, nil))
	v.abortHead()
	v.locker.Rollback()
	check(v.lock(next, v.row, Block))
	_, err := next.Commit(v.ctx, Batch{Lease: forever, Writes: []Write{update(v.row, old, number(101))}})
	wantRefusal(t, err, Changed)
	v.wantValue(1, v.row, "0")
}

func TestTrapADependentIsNotRaisedBeyondItsSchemaLease(t *testing.T) {
	v := startChain(startPatient(t), 2)
	end := v.now().Add(timeout)
	m := v.join(SchemaLease{Version: 1, End: end})
	v.head.gateway.announce([]base.ShardID{0}, shardapi.Outcome{ID: v.head.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Committed, Time: end}})
	<-m.done
	wantRefusal(t, m.err, StaleLease)
}

func TestAPushedDownUpdateFollowsTheOutcomeOfThePrepareBelowIt(t *testing.T) {
	for name, commits := range map[string]bool{"commit": true, "abort": false} {
		t.Run(name, func(t *testing.T) {
			v := startChain(startPatient(t), 2)
			var sum []byte
			var at base.Timestamp
			done := make(chan error)
			go func() {
				var err error
				sum, at, err = v.begin(3, ReadCommitted).PushUpdate(v.ctx, forever, nil, v.row, number(1))
				done <- err
			}()
			v.awaitIntents(2)
			if !commits {
				v.abortHead()
				if err := <-done; err == nil {
					t.Errorf("the update has made %s of a row that never was", sum)
				}
				v.wantValue(1, v.row, "0")
				return
			}
			headAt := v.commitHead()
			if err := <-done; err != nil || string(sum) != "101" || at <= headAt {
				t.Errorf("the update has made %s, at %d after its dependency: %v", sum, at-headAt, err)
			}
			v.wantValue(1, v.row, "101")
		})
	}
}

// commitInTurn tries again each time that the shard has waited in vain for an earlier holder to prepare.
func (c *cluster) commitInTurn(txn *Txn, batch Batch) error {
	const lockWait = 200 * time.Millisecond
	for {
		began := time.Now()
		_, err := txn.Commit(c.ctx, batch)
		if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.Reason != LockHeld || time.Since(began) < lockWait {
			return err
		}
	}
}

// Three transactions of one update each have the row before any has prepared. The last to get it
// is the first to commit.
func TestUpdatesThatHandTheLockOnAtOnceCommitInTheirOrder(t *testing.T) {
	for name, firstCommits := range map[string]bool{"all commit": true, "the first rolls back": false} {
		t.Run(name, func(t *testing.T) {
			c, row := startPatient(t), key(0, "row")
			must(c.commit(1, insert(row, "0")))
			var txns [3]*Txn
			var olds [3]Entry
			for i := range txns {
				txns[i] = c.begin(base.NodeID(i+1), ReadCommitted)
				olds[i] = must(txns[i].LockEarly(c.ctx, row, number(1)))
				if toInt(olds[i].Value) != i {
					t.Fatalf("transaction %d finds %s", i, olds[i].Value)
				}
			}
			var errs [3]error
			var commits sync.WaitGroup
			for i := 2; i >= 0; i-- {
				commits.Go(func() {
					if i > 0 || firstCommits {
						writes := []Write{update(row, olds[i], number(i+1)), put(entryOf(i+1), "here")}
						errs[i] = c.commitInTurn(txns[i], Batch{Lease: forever, Writes: writes, Locked: true})
					}
					txns[i].Rollback()
				})
				time.Sleep(5 * time.Millisecond)
			}
			commits.Wait()
			if firstCommits {
				check(errors.Join(errs[:]...))
				c.wantValue(1, row, "3")
			} else {
				c.wantValue(1, row, "0")
				c.wantValue(1, entryOf(2), "")
			}
		})
	}
}

// The head's gateway is alive, but does not finish.
func TestADependentGivesUpAndBlocksNoOtherShard(t *testing.T) {
	v := startChain(start(t), 2)
	m := v.join(forever)
	<-m.done
	wantRefusal(t, m.err, Changed)
	v.wantValue(1, entryOf(101), "")
	v.wantOnly(v.commitHead(), 100)
}

// The row's leader is lost, before or after it has learned the head's outcome.
func TestANewLeaderFinishesAChain(t *testing.T) {
	for name, tc := range map[string]struct {
		before, after func(*chain)
		head          int
	}{
		"the head has committed": {func(v *chain) { v.commitHead() }, func(*chain) {}, 100},
		"the head has prepared":  {func(v *chain) { v.head.mustPrepare(1, put(entryOf(100), "here")) }, func(*chain) {}, 100},
		"the head has aborted":   {(*chain).abortHead, func(*chain) {}, 0},
		"the head aborts later":  {func(*chain) {}, (*chain).abortHead, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A member that gave up while the chain is built would keep the lock from the next for ever.
			c := (&cluster{dependencyTimeout: timeout / 3}).start(t, replicatest.Options{Nodes: 5})
			v := startChain(c, 5)
			v.joinAll()
			for node := range base.NodeID(5) {
				c.db(node + 1).host.SetDependencyTimeout(0)
			}
			tc.before(v)
			v.Stop(1)
			tc.after(v)
			v.head.abandon()
			v.locker.Rollback()
			n := v.committed()
			if tc.head == 0 && n > 0 {
				t.Fatalf("%d have committed on top of an abort", n)
			}
			v.awaitNothingHeld()
			time.Sleep(20 * time.Millisecond) // for the head's timestamp to pass
			v.wantOnly(v.now(), tc.head+n)
		})
	}
}

func TestALockTimeoutEndsOnlyAWaitForAHolder(t *testing.T) {
	c := start(t)
	holder, waiter := c.begin(1, ReadCommitted), c.begin(2, ReadCommitted)
	waiter.SetLockTimeout(time.Nanosecond)
	check(c.lock(waiter, key(0, "free"), Block))
	check(c.lock(holder, key(0, "held"), Block))
	if err := c.lock(waiter, key(0, "held"), Block); !pgerr.Is(err, pgerr.LockNotAvailable) {
		t.Errorf("got %v", err)
	}
}

func TestHoldersWaitersAndHotKeysAreListed(t *testing.T) {
	c := start(t)
	holder, waiter := c.begin(1, ReadCommitted), c.begin(2, ReadCommitted)
	check(c.lock(holder, key(1, "a"), Block))
	check(waiter.identify())
	holderID, waiterID := holder.id, waiter.id
	granted := c.blocked("the waiter", func() error { return c.lock(waiter, key(1, "a"), Block) })
	c.eventually("both are listed", func() bool {
		e := must(c.db(3).Locks(c.ctx, true))[1].Entries
		return len(e) == 2 && e[0].Txn == holderID && e[0].Blocker == shardapi.ID{} && e[1].Txn == waiterID && e[1].Blocker == holderID
	})
	holder.Rollback()
	check(granted())
	if hot := must(c.db(3).Locks(c.ctx, false))[1].Hot; len(hot) != 1 || string(hot[0].Bytes) != "a." || hot[0].Waited == 0 {
		t.Errorf("the hot keys are %+v", hot)
	}
}
