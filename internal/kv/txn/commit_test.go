package txn

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shardapi"
)

func TestCommitIsVisibleFromItsTimeOnEveryShard(t *testing.T) {
	c := start(t)
	a, b := key(0, "a"), key(1, "b")
	at := must(c.commit(3, insert(a, "1"), insert(b, "2")))
	for k, want := range map[*Key]string{&a: "1", &b: "2"} {
		if before, after := must(c.readAt(1, at-1, *k)), must(c.readAt(2, at, *k)); before != "" || after != want {
			t.Errorf("%q went from %q to %q", k.Bytes, before, after)
		}
	}
	_, err := c.commit(1, insert(key(2, "new"), "3"), insert(b, "again"))
	wantRefusal(t, err, Exists)
	c.wantValue(1, key(2, "new"), "")
}

func TestNothingCommitsAtOrBelowAServedTime(t *testing.T) {
	c := start(t)
	h := c.attempt(1)
	served := c.now()
	must(c.readAt(1, served, key(0, "a")))
	if result := h.prepare(0, insert(key(0, "a"), "late")); result.Time <= served {
		t.Fatalf("committed at %d after a read at %d", result.Time, served)
	}
}

// The trap: the clock's Latest steps back after a transaction has taken its snapshot, and the
// transaction writes to a shard that it has not read from.
func TestTrapACommitFollowsItsOwnSnapshot(t *testing.T) {
	c := start(t)
	txn := c.db(1).Begin(RepeatableRead)
	snapshot := c.now().Add(200 * time.Millisecond)
	txn.SetSnapshot(snapshot)
	if at := must(txn.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{put(key(0, "a"), "1")}})); at <= snapshot {
		t.Fatalf("committed at %d, from a snapshot at %d", at, snapshot)
	}
}

// The trap: a deposed leader's proposal, or its successor's, lands below a
// time that was served.
func TestTrapLeaderChangeCommitsNothingBelowAServedTime(t *testing.T) {
	c := start(t)
	k := key(0, "a")
	must(c.commit(1, insert(key(0, "warm"), "")))
	old := c.Leader(0)
	viaOld, viaNew := c.attempt(old), c.attempt(other(old))
	served := c.now()
	must(c.readAt(old, served, k))
	c.Isolate(old)

	stale := make(chan *shardapi.PrepareReply)
	go func() {
		req := &shardapi.PrepareRequest{Attempt: viaOld.Attempt}
		req.Writes = shardapi.Pack(put(k, "deposed"))
		stale <- &(*must(shardapi.PrepareMethod.Call(c.ctx, viaOld.gateway.transport, old, &shardapi.PrepareRequests{*req})))[0]
	}()
	c.eventually("a successor leads", func() bool { return c.Node(other(old)).Host.Group(0).Leader() != old })
	c.eventually("it is known", func() bool { _, err := viaNew.gateway.Status(c.ctx, 0); return err == nil })
	result := viaNew.prepare(0, put(k, "successor"))
	if result.Status != shardapi.Committed || result.Time <= served {
		t.Fatalf("the successor answered %+v after a read at %d", result, served)
	}
	c.Heal(old)
	if reply := <-stale; reply.Status == shardapi.Committed {
		t.Fatalf("the deposed leader committed at %d", reply.Time)
	}
	check(c.clock.WaitPast(c.ctx, result.Time))
	c.wantValue(old, k, "successor")
	if got := must(c.readAt(old, served, k)); got != "" {
		t.Fatalf("the past changed to %q", got)
	}
}

// The trap: a leader change loses a lock, and a stale row is written back.
func TestTrapLostLockCannotLoseAnUpdate(t *testing.T) {
	c := start(t)
	k := key(0, "a")
	must(c.commit(1, insert(k, "1")))
	old := c.Leader(0)
	first, second := c.begin(other(old), ReadCommitted), c.begin(other(old), ReadCommitted)
	stale := must(first.Lock(c.ctx, []Lock{{Key: k}}, Block))[0]
	c.Stop(old)

	fresh := must(second.Lock(c.ctx, []Lock{{Key: k}}, NoWait))[0]
	must(second.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{update(k, fresh.Entry, number(2))}}))
	_, err := first.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{update(k, stale.Entry, number(3)), put(key(1, "entry"), "of the stale row")}})
	wantRefusal(t, err, Changed)
	c.wantValue(other(old), k, "2")
	c.wantValue(other(old), key(1, "entry"), "")
}

// The trap: a write that is derived again commits by halves.
func TestTrapDerivingAgainCommitsOnlyTheLastAttempt(t *testing.T) {
	c := start(t)
	must(c.db(1).Fence(c.ctx, 1, 2))
	txn := c.begin(1, ReadCommitted)
	_, err := txn.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{put(key(0, "old"), "1"), put(key(1, "row"), "1")}})
	wantRefusal(t, err, StaleLease)
	must(txn.Commit(c.ctx, Batch{Lease: SchemaLease{Version: 2, End: forever.End}, Writes: []Write{put(key(1, "row"), "2"), put(key(2, "new"), "2")}}))
	c.wantValue(2, key(0, "old"), "")
	c.wantValue(2, key(1, "row"), "2")
	c.wantValue(2, key(2, "new"), "2")
}

func TestDeadlineAndFenceRefuseOldSchemas(t *testing.T) {
	c := start(t)
	try := func(lease SchemaLease) error {
		_, err := c.db(1).Begin(ReadCommitted).Commit(c.ctx, Batch{Lease: lease, Writes: []Write{put(key(0, "a"), "")}})
		return err
	}
	wantRefusal(t, try(SchemaLease{Version: 5, End: c.now()}), StaleLease)
	check(try(SchemaLease{Version: 7, End: forever.End}))
	check(try(SchemaLease{Version: 6, End: forever.End}))
	wantRefusal(t, try(SchemaLease{Version: 5, End: forever.End}), StaleLease)
}

func TestAbandonedAttemptCommitsIfAllPrepared(t *testing.T) {
	c := start(t)
	h := c.attempt(3, 0, 1)
	h.mustPrepare(0, insert(key(0, "a"), "1"))
	h.mustPrepare(1, insert(key(1, "b"), "2"))
	// Deadline and fence are for prepares: neither may undo a decided commit.
	fenced := c.blocked("the fence", func() error { _, err := c.db(1).Fence(c.ctx, 0, 9); return err })
	c.Stop(3)
	check(fenced())
	c.wantValue(1, key(0, "a"), "1")
	c.wantValue(1, key(1, "b"), "2")
}

func TestPreparesSurviveTheLossOfEveryNode(t *testing.T) {
	c := start(t)
	h := c.attempt(3, 0, 1)
	h.mustPrepare(0, insert(key(0, "a"), "1"))
	h.mustPrepare(1, insert(key(1, "b"), "2"))
	for id := range base.NodeID(nodes) {
		c.Stop(id + 1)
	}
	for id := range base.NodeID(nodes) {
		c.Start(id + 1)
	}
	c.wantValue(1, key(0, "a"), "1")
	c.wantValue(1, key(1, "b"), "2")
}

func TestLatePrepareIsRefusedOnceRecoveryHasAsked(t *testing.T) {
	c := start(t)
	h := c.attempt(3, 0, 1)
	h.mustPrepare(0, insert(key(0, "a"), "1"))
	h.abandon()
	c.wantValue(1, key(0, "a"), "")
	if reply := h.prepare(1, insert(key(1, "b"), "2")); reply.Status != shardapi.Aborted {
		t.Fatalf("the late prepare got %+v", reply)
	}
}

func TestARewoundParentWaitsForAPrepareUntilItGivesUp(t *testing.T) {
	c := startPatient(t)
	h := c.attempt(3, 0, 1)
	h.mustPrepare(0, insert(key(0, "a"), "1"))
	rewind := func(ctx context.Context, giveUp bool) error {
		parent, err := c.db(c.Leader(0)).host.OpenParent(c.ctx, 0)
		if err != nil {
			return err
		}
		return parent.Rewind(ctx, 100, 1, giveUp)
	}
	brief, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
	defer cancel()
	if rewind(brief, false) == nil {
		t.Fatal("the shard was sealed with a prepare")
	}
	c.eventually("the shard is sealed", func() bool { return rewind(c.ctx, true) == nil })
}

func TestOldestUnresolvedPrepareHoldsBackForgetting(t *testing.T) {
	c := start(t)
	h := c.attempt(1, 0, 1)
	h.ID.Time = h.ID.Time.Add(-29 * time.Second) // in a second it will be older than the oldest accepted transaction
	h.gateway.setWaiting(h.ID, lockWait{})
	c.eventually("another shard finds it too old", func() bool {
		if must(c.db(1).Status(c.ctx, 0)).Attempts == 0 {
			if h.prepare(0, put(key(0, "a"), "")).Status != shardapi.Prepared {
				h.ID.Time = h.ID.Time.Add(time.Second)
				h.gateway.setWaiting(h.ID, lockWait{})
			}
			return false
		}
		c.wantValue(1, key(1, "b"), "") // an unused shard logs no renewals, and so keeps its limit
		return must(c.db(1).Status(c.ctx, 1)).ResolvedBefore > h.ID.Time.Add(time.Second)
	})
	if before := must(c.db(1).Status(c.ctx, 0)).ResolvedBefore; before > h.ID.Time {
		t.Fatalf("shard 0 calls everything before %d resolved, and holds %d", before, h.ID.Time)
	}
	if reply := h.prepare(1, put(key(1, "b"), "")); reply.Status != shardapi.Aborted {
		t.Fatalf("an attempt that is too old got %+v", reply)
	}
}

func TestWriteSkewIsRefusedOnlyUnderSerializable(t *testing.T) {
	c := start(t)
	for _, isolation := range []Isolation{RepeatableRead, Serializable} {
		a, b := key(0, fmt.Sprint("a", isolation)), key(1, fmt.Sprint("b", isolation))
		first, second := c.begin(1, isolation), c.begin(2, isolation)
		must(first.Scan(c.ctx, []Scan{{Shard: 1, Index: rows}}))
		must(second.Get(c.ctx, nil, []Key{a}))
		must(second.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{insert(b, "")}}))
		_, err := first.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{insert(a, "")}})
		if refused := pgerr.Is(err, pgerr.SerializationFailure); refused != (isolation == Serializable) {
			t.Errorf("isolation %d: %v", isolation, err)
		}
	}
}

// The trap: recovery commits what SERIALIZABLE rejected.
func TestTrapRecoveryRespectsReadValidation(t *testing.T) {
	c := start(t)
	read := key(1, "read")
	txn := c.begin(3, Serializable)
	must(txn.Get(c.ctx, nil, []Key{read}))
	must(c.commit(1, insert(read, "changed")))

	requests := must(txn.divide(Batch{Lease: forever, Writes: []Write{insert(key(0, "a"), "1")}}, txn.db.Layout()))
	id := must(c.db(3).newID(0))
	for _, req := range requests {
		req.ID, req.Txn = id, id
		must(route(c.ctx, c.db(3), req.Shard, shardapi.PrepareMethod, &shardapi.PrepareRequests{req}, routeOptions{}))
	}
	c.db(3).retire(id)
	c.wantValue(1, key(0, "a"), "")
}

func TestValidatedReadsAreHeldUntilTheOutcome(t *testing.T) {
	c := start(t)
	h := c.attempt(3, 0, 1)
	h.mustPrepare(0, insert(key(0, "a"), "1"))
	h.Reads, h.Snapshot = []shardapi.Span{{Index: rows}}, c.now()
	h.mustPrepare(1)
	written := c.blocked("a write into the span", func() error { _, err := c.commit(1, insert(key(1, "phantom"), "")); return err })
	h.abandon()
	check(written())
	found := must(c.begin(1, RepeatableRead).Get(c.ctx, nil, []Key{key(0, "a"), key(1, "phantom")}))
	if found[0].Time == 0 || found[1].Time <= found[0].Time {
		t.Fatalf("the reader committed at %d and the phantom at %d", found[0].Time, found[1].Time)
	}
}

// The trap: (v, pk1) and (v, pk2) take different locks, and both commit.
func TestTrapUniqueValueIsGuardedWithoutItsRow(t *testing.T) {
	c := start(t)
	h := c.attempt(3, 0, 1)
	h.mustPrepare(0, uniqueEntry("v", "1"))
	second := c.blocked("the second row", func() error { _, err := c.commit(1, uniqueEntry("v", "2")); return err })
	h.mustPrepare(1, insert(key(1, "1"), "v"))
	h.abandon()
	wantRefusal(t, second(), Duplicate)

	_, err := c.commit(1, uniqueEntry("w", "3"), uniqueEntry("w", "4"))
	wantRefusal(t, err, Duplicate)
	must(c.commit(1, uniqueEntry("v", "0"), Write{Key: uniqueEntry("v", "1").Key, Op: Delete}))
}

// The prepared write stays undecided throughout, and its own value is checked with RefuseIfPending too.
func TestNoWaitCheckNeitherWaitsNorMakesOthersWait(t *testing.T) {
	c := start(t)
	noWait := func(value, row string) Write {
		w := uniqueEntry(value, row)
		w.RefuseIfPending = true
		return w
	}
	h := c.attempt(3, 0, 1)
	h.mustPrepare(0, noWait("v", "1"))
	_, err := c.commit(1, noWait("v", "2"))
	wantRefusal(t, err, Duplicate)
	must(c.commit(1, Write{Key: uniqueEntry("v", "2").Key, Op: Put}))
	h.mustPrepare(1, insert(key(1, "1"), "v")) // nobody has had to recover it

	must(c.commit(1, noWait("w", "3")))
	_, err = c.commit(1, noWait("w", "4"))
	wantRefusal(t, err, Duplicate)
}

func TestPushedUpdatesOfAHotRowAllCount(t *testing.T) {
	c := start(t)
	k := key(0, "hot")
	if _, at, err := c.db(1).Begin(ReadCommitted).PushUpdate(c.ctx, forever, nil, k, number(1)); at != 0 || err != nil {
		t.Fatalf("a missing row was updated at %d: %v", at, err)
	}
	must(c.commit(1, insert(k, "0")))
	const writers, each = 16, 50
	var sums sync.Map
	var running sync.WaitGroup
	for w := range base.NodeID(writers) {
		running.Go(func() {
			for done := 0; done < each; {
				sum, _, err := c.db(w%nodes+1).Begin(ReadCommitted).PushUpdate(c.ctx, forever, nil, k, number(1))
				if refusal, ok := err.(*Refusal); ok && refusal.Reason == LockHeld {
					continue
				}
				check(err)
				if _, again := sums.LoadOrStore(string(sum), true); again {
					t.Errorf("two updates returned %s", sum)
				}
				done++
			}
		})
	}
	running.Wait()
	c.wantValue(2, k, fmt.Sprint(writers*each))
}

func TestTransfersKeepTheirTotalThroughFaults(t *testing.T) {
	t.Parallel()
	c := (&cluster{falseSuspicions: true}).start(t, replicatest.Options{})
	const accounts, opening = 9, 100
	var keys []Key
	for i := range accounts {
		keys = append(keys, key(base.ShardID(i%shards), fmt.Sprint(i)))
		must(c.commit(1, insert(keys[i], fmt.Sprint(opening))))
	}
	var transfers, audits atomic.Int64
	var stop atomic.Bool
	var running sync.WaitGroup
	for w := range base.NodeID(6) {
		running.Go(func() {
			for !stop.Load() {
				txn := c.begin(w%nodes+1, RepeatableRead)
				if found, err := txn.Get(c.ctx, nil, keys); err == nil {
					total := 0
					for _, account := range found {
						total += toInt(account.Value)
					}
					audits.Add(1)
					if total != accounts*opening {
						t.Errorf("the total at %d is %d", txn.snapshot, total)
					}
				}
				order := rand.Perm(accounts)
				from, to := keys[order[0]], keys[order[1]]
				if old, err := txn.Lock(c.ctx, []Lock{{Key: from}, {Key: to}}, Block); err == nil {
					writes := []Write{update(from, old[0].Entry, number(toInt(old[0].Value)-1)), update(to, old[1].Entry, number(toInt(old[1].Value)+1))}
					if _, err := txn.Commit(c.ctx, Batch{Lease: forever, Writes: writes}); err == nil {
						transfers.Add(1)
					}
				}
				txn.Rollback()
			}
		})
	}
	progress := func() {
		goal, audited := transfers.Load()+30, audits.Load()+30
		c.eventually("transfers go on", func() bool { return transfers.Load() > goal && audits.Load() > audited })
	}
	for id := base.NodeID(1); id <= nodes; id++ {
		progress()
		c.Isolate(id)
		c.eventually("the others carry on", func() bool {
			_, err := c.commit(other(id), put(key(base.ShardID(id-1), "probe"), ""))
			return err == nil
		})
		c.Heal(id)
		progress()
		c.Stop(id)
		c.Start(id)
		// Until then it may not vote in Raft, and the next fault would be a second one.
		c.eventually("it has heard from its peers", c.Node(id).Host.Recovered)
	}
	progress()
	stop.Store(true)
	running.Wait()
	c.eventually("nothing is left in flight", func() bool {
		left := 0
		for _, report := range c.db(1).Statuses(c.ctx) {
			left += report.Attempts + report.Locks
		}
		return left == 0
	})
}

// The trap: a prepare result is given before its entry applies, and a commit's write
// intent may end before its outcome is logged. At none of those stages may the shard deny
// the attempt.
func TestTrapAShardKeepsItsPrepareResultAtEveryStage(t *testing.T) {
	c := start(t)
	for stop := range 5 {
		h, k := c.attempt(1, 0, 1), key(0, fmt.Sprint("k", stop))
		result := h.prepare(0, insert(k, "1"))
		announce := func() {
			leader := c.Leader(0)
			c.db(leader).host.Resolve(leader, []base.ShardID{0}, shardapi.Outcome{ID: h.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Committed, Time: result.Time}})
		}
		stages := []func(){
			announce,
			func() { // a reader has it stored ahead of the log
				c.eventually("it can be read", func() bool { announce(); value, _ := c.readAt(1, c.now(), k); return value == "1" })
			},
			func() { must(c.commit(1, put(key(0, "carrier"), ""))) },
			func() { c.wantValue(1, key(0, "carrier"), "") }, // applies the outcome
		}
		for _, stage := range stages[:stop] {
			stage()
		}
		if got := c.db(1).finalizeOrAbort(c.ctx, 0, h.ID); got.Status != shardapi.Prepared && got.Status != shardapi.Committed || got.Time != result.Time {
			t.Errorf("after %d stages the prepare result %+v has become %+v", stop, result, got)
		}
	}
}

// The spans go into a log entry, which must be small enough to send.
func TestReadsOfHugeKeysAreRememberedByTheirBeginnings(t *testing.T) {
	c := start(t)
	huge := key(0, strings.Repeat("a", 1<<20))
	beyond := key(0, strings.Repeat("a", 1<<20)+"z")
	for name, read := range map[string]func(*Txn){
		"get": func(txn *Txn) { must(txn.Get(c.ctx, nil, []Key{huge})) },
		"scan": func(txn *Txn) {
			must(txn.Scan(c.ctx, []Scan{{Index: rows, Start: huge.Bytes, End: beyond.Bytes}}))
		},
	} {
		txn := c.begin(1, Serializable)
		read(txn)
		if span := txn.reads[0][0]; len(span.Start)+len(span.End) > 2*maxReadBoundBytes || !span.Contains(huge.Bytes) {
			t.Errorf("a %s is remembered in %d bytes, which cover its key: %t", name, len(span.Start)+len(span.End), span.Contains(huge.Bytes))
		}
		txn.Rollback()
	}
}
