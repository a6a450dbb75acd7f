package txn

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

func entry(name string) Key { return Key{Index: entries, Bytes: []byte(name + ".")} }

// ingest gives one replica of shard 0 the named entries, as its SST set.
func (c *cluster) ingest(node base.NodeID, snapshot base.Timestamp, names ...string) error {
	path := filepath.Join(c.t.TempDir(), "SST set.sst")
	w := must(c.Node(node).Store.NewTableWriter(path))
	for _, name := range names {
		check(w.Set(store.VersionKey(nil, 0, entries, entry(name).Bytes, snapshot), []byte("backfilled")))
	}
	check(w.Close())
	return c.db(node).host.Ingest(c.ctx, 0, entries, snapshot, []string{path})
}

// stored counts the versions of an index that one replica of shard 0 holds.
func (c *cluster) stored(node base.NodeID, index base.IndexID) (n int) {
	lo, hi := store.IndexSpan(0, index)
	iter := must(c.Node(node).Store.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi}))
	defer iter.Close()
	for iter.First(); iter.Valid(); iter.Next() {
		n++
	}
	return n
}

// raiseSafePoint raises the GC safe point, and waits until a shard without pins has it.
func (c *cluster) raiseSafePoint(safePoint base.Timestamp) {
	c.setLimits(shard.GCLimits{SafePoint: safePoint})
	c.eventually("the safe point moves", func() bool { return must(c.db(1).Status(c.ctx, 1)).SafePoint == safePoint })
}

func TestOldVersionsAreCollectedOnEveryReplica(t *testing.T) {
	c := start(t)
	kept, gone := key(0, "kept"), key(0, "gone")
	first := must(c.commit(1, insert(kept, "0"), insert(gone, "0")))
	for range 20 {
		_, _, err := c.db(1).Begin(ReadCommitted).PushUpdate(c.ctx, forever, nil, kept, number(1))
		check(err)
	}
	must(c.commit(1, Write{Key: gone, Op: Delete}, put(key(1, "elsewhere"), "")))
	c.raiseSafePoint(c.now())
	c.eventually("one version is left", func() bool { return c.stored(1, rows) == 1 && c.stored(2, rows) == 1 && c.stored(3, rows) == 1 })
	c.wantValue(1, kept, "20")
	if _, err := c.readAt(1, first, kept); !pgerr.Is(err, pgerr.SnapshotTooOld) {
		t.Errorf("a read behind the safe point: %v", err)
	}
	if err := c.db(1).Pin(c.ctx, 0, entries, first); !pgerr.Is(err, pgerr.SnapshotTooOld) {
		t.Errorf("a pin behind the safe point: %v", err)
	}
}

func TestScanPagesTileTheSpan(t *testing.T) {
	c := start(t)
	var want []string
	for i := range 10 {
		want = append(want, fmt.Sprint(i))
		must(c.commit(1, insert(key(0, want[i]), want[i])))
	}
	txn := c.begin(2, RepeatableRead)
	for _, reverse := range []bool{false, true} {
		var got []string
		for scan := (Scan{Index: rows, Reverse: reverse, MaxEntries: 3}); ; {
			page := must(txn.Scan(c.ctx, []Scan{scan}))[0]
			for _, e := range page.Entries {
				got = append(got, string(e.Value))
			}
			if page.Resume == nil {
				break
			} else if reverse {
				scan.End = page.Resume
			} else {
				scan.Start = page.Resume
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("reverse %v: got %v", reverse, got)
		}
		slices.Reverse(want)
	}
}

// The trap: a follower scans a row that was deleted below the snapshot.
func TestTrapFollowerScansOnlyAfterEarlierPreparesAreResolved(t *testing.T) {
	c := start(t)
	k := key(0, "a")
	must(c.commit(1, insert(k, "1")))
	h := c.attempt(1, 0, 1)
	h.mustPrepare(0, Write{Key: k, Op: Delete})
	h.mustPrepare(1, put(key(1, "b"), ""))
	snapshot := c.now().Add(1e6)

	pinned := c.blocked("the pin", func() error { return c.db(1).Pin(c.ctx, 0, entries, snapshot) })
	scanned := c.blocked("the scan", func() error {
		return c.db(other(c.Leader(0))).host.ReadPinned(c.ctx, 0, entries, snapshot, func(s *store.Store) error {
			reader := must(s.NewReader(0))
			defer reader.Close()
			if must(reader.Get(rows, k.Bytes, snapshot)).Live {
				return errors.New("the follower sees the deleted row")
			}
			return nil
		})
	})
	h.abandon()
	check(errors.Join(pinned(), scanned()))
}

// The traps: a tombstone is collected before the entry that it must bury
// arrives, and a slow machine ingests after the job has ended.
func TestTrapIngestNeverResurrects(t *testing.T) {
	c := start(t)
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	must(c.commit(1, Write{Key: entry("deleted"), Op: Delete}))
	c.raiseSafePoint(c.now())
	c.eventually("the safe point meets the pin", func() bool { return must(c.db(1).Status(c.ctx, 0)).SafePoint >= snapshot })

	leader := c.Leader(0)
	check(c.ingest(leader, snapshot, "deleted", "kept"))
	c.wantValue(1, entry("deleted"), "")
	c.wantValue(1, entry("kept"), "backfilled")

	slow := other(leader)
	c.eventually("the tombstone is stored", func() bool { return c.stored(slow, entries) == 1 })
	check(c.db(1).Unpin(c.ctx, 0, entries))
	c.eventually("the tombstone is collected", func() bool { return c.stored(slow, entries) == 0 })
	if err := c.ingest(slow, snapshot, "deleted", "kept"); !errors.Is(err, shard.ErrNotPinned) {
		t.Errorf("a late ingest: %v", err)
	}
	if err := c.db(1).Pin(c.ctx, 0, entries, c.now()); !errors.Is(err, ErrPinRefused) {
		t.Errorf("a late pin: %v", err)
	}
}

// Each replica gets the SST set in another way: by an ingest, by an ingest and then a restart,
// and by a fetch.
func TestLiveWritesOutrankTheBackfill(t *testing.T) {
	c := start(t)
	write := func(op shardapi.Op, name string) {
		must(c.commit(1, Write{Key: entry(name), Op: op, Value: []byte("live")}, put(key(1, name), "")))
	}
	write(Put, "short-lived")
	write(Delete, "short-lived")
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	write(Delete, "deleted")
	write(Put, "inserted")
	c.raiseSafePoint(c.now())
	c.eventually("the safe point meets the pin", func() bool { return must(c.db(1).Status(c.ctx, 0)).SafePoint >= snapshot })
	leader := c.Leader(0)
	check(c.ingest(leader, snapshot, "deleted", "kept"))
	check(c.ingest(other(leader), snapshot, "deleted", "kept"))
	check(c.db(1).MarkIngested(c.ctx, 0, entries))
	c.Stop(other(leader))
	c.Start(other(leader))
	write(Put, "later")
	check(c.db(1).Unpin(c.ctx, 0, entries))
	write(Put, "last")

	for name, want := range map[string]string{"short-lived": "", "deleted": "", "kept": "backfilled", "inserted": "live", "later": "live", "last": "live"} {
		c.wantValue(1, entry(name), want)
	}
	c.raiseSafePoint(c.now())
	c.eventually("only live entries are left", func() bool {
		return c.stored(1, entries) == 4 && c.stored(2, entries) == 4 && c.stored(3, entries) == 4
	})
}

func TestLiveWritesShowWithoutAnSSTSet(t *testing.T) {
	c := start(t)
	check(c.db(1).Pin(c.ctx, 0, entries, c.now()))
	must(c.commit(1, Write{Key: entry("a"), Value: []byte("live")}))
	check(c.db(1).Unpin(c.ctx, 0, entries))
	c.wantValue(1, entry("a"), "live")
}

// The trap: a replica without the file skips the entry.
func TestTrapReplicaThatMissedAnSSTSetFetchesIt(t *testing.T) {
	c := start(t)
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	if err := c.db(1).MarkIngested(c.ctx, 0, entries); !errors.Is(err, ErrPinRefused) {
		t.Fatalf("marking an SST set that nobody has: %v", err)
	}
	absent := other(c.Leader(0))
	c.Stop(absent)
	var names []string
	for i := range 20000 {
		names = append(names, fmt.Sprintf("%06d", i))
	}
	check(c.ingest(other(absent), snapshot, names...))
	check(c.ingest(other(other(absent)), snapshot, names...))
	check(c.db(other(absent)).MarkIngested(c.ctx, 0, entries))
	check(c.db(other(absent)).Unpin(c.ctx, 0, entries))
	c.Start(absent)
	c.eventually("it has every entry", func() bool { return c.stored(absent, entries) == len(names) })
}

// outliveLeader logs the SST set that node 1 has. Node 1 then loses its disk before any
// follower has applied the entry, and the shard must still serve the SST set.
func (c *cluster) outliveLeader(replicas ...base.NodeID) {
	c.t.Helper()
	apply := c.holdFollowers()
	c.eventually("the SST set is logged", func() bool { return c.db(1).MarkIngested(c.ctx, 0, entries) == nil })
	c.Stop(1)
	c.Wipe(1)
	apply()
	c.Start(1)
	c.awaitSSTSet(replicas...)
}

// awaitSSTSet waits until shard 0 serves the one entry "a", and the replicas have it.
func (c *cluster) awaitSSTSet(replicas ...base.NodeID) {
	c.t.Helper()
	c.eventually("the shard serves the SST set", func() bool {
		value, _ := c.readAt(2, c.now(), entry("a"))
		return value == "backfilled"
	})
	for _, node := range replicas {
		c.eventually("every replica has it", func() bool { return c.stored(node, entries) == 1 })
	}
}

// The trap: a holder leaves, and erases its copy, before the SST set is logged.
func TestTrapAnSSTSetOutlivesAHolderThatHasLeft(t *testing.T) {
	c := startWith(t, replicatest.Options{Nodes: 4})
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	check(c.ingest(2, snapshot, "a"))
	c.Move(0, 1, 3, 4)
	c.eventually("node 2 has left", func() bool { return c.Group(2, 0) == nil })
	check(c.ingest(1, snapshot, "a"))
	c.outliveLeader(1, 3, 4)
}

// The same, but it is a voter again by then.
func TestTrapAnSSTSetOutlivesAHolderThatHasBeenAway(t *testing.T) {
	c := startWith(t, replicatest.Options{Nodes: 4})
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	check(c.ingest(2, snapshot, "a"))
	c.Move(0, 1, 3, 4)
	c.eventually("node 2 has left", func() bool { return c.Group(2, 0) == nil })
	c.Move(0, 1, 2, 3)
	c.eventually("node 2 is back", func() bool { return c.Group(4, 0) == nil })
	check(c.ingest(1, snapshot, "a"))
	c.outliveLeader(1, 2, 3)
}

// Both replicas that ingested the SST set lose their disks, one after the other.
// The shard has a majority with its data throughout. The followers are slow to
// apply, so neither is prompted to fetch the SST set by applying its entry.
func TestAShardOutlivesBothReplicasThatIngestedAnSSTSet(t *testing.T) {
	c := start(t)
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	check(c.ingest(1, snapshot, "a"))
	check(c.ingest(2, snapshot, "a"))
	c.eventually("node 3 could lead", func() bool { return !c.Node(3).Host.Starting() })
	var stalled atomic.Bool
	stalled.Store(true)
	c.interceptor.Store(&interceptor{beforeApply: func(ctx context.Context, _ *replica.Group, node base.NodeID) {
		for node != 1 && stalled.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}})
	c.eventually("the SST set is logged", func() bool { return c.db(1).MarkIngested(c.ctx, 0, entries) == nil })

	// Node 3 takes over, and so node 2's snapshot is from before the SST set's entry.
	c.Move(0, 3, 1, 2)
	c.eventually("node 3 leads", func() bool { return c.Leader(0) == 3 })
	c.Stop(2)
	c.Wipe(2)
	c.Start(2)
	c.eventually("node 2 has caught up", c.Node(2).Host.Recovered)
	c.Stop(1)
	c.Wipe(1)
	stalled.Store(false)
	c.Start(1)
	c.awaitSSTSet(1, 2, 3)
}

// The index is gone from every peer by the time that the replica meets the SST set's entry.
func TestAReplicaGoesPastTheSSTSetOfARemovedIndex(t *testing.T) {
	c := start(t)
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	c.Shutdown(3)
	check(c.ingest(1, snapshot, "a"))
	check(c.ingest(2, snapshot, "a"))
	check(c.db(1).MarkIngested(c.ctx, 0, entries))
	check(c.db(1).Remove(c.ctx, 0, entries))
	c.eventually("the keys are gone", func() bool { return c.stored(1, entries)+c.stored(2, entries) == 0 })
	must(c.commit(1, put(key(0, "later"), "")))
	c.Start(3)
	c.eventually("node 3 has caught up", func() bool { return c.stored(3, rows) == 1 })
}

// The straggler's copy is not logged yet, so a snapshot may erase it. The straggler
// must not count as a holder afterwards.
func TestAnSSTSetOutlivesASnapshotThatErasedACopy(t *testing.T) {
	c := startWith(t, replicatest.Options{MaxLogBytes: 128 << 10})
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	check(c.ingest(3, snapshot, "a"))
	c.Shutdown(3)
	const writes = 60
	for i := range writes {
		must(c.commit(1, put(key(0, fmt.Sprint(i)), strings.Repeat("x", 40<<10))))
	}
	c.Start(3)
	c.eventually("it has caught up", func() bool { return c.stored(3, rows) == writes })
	check(c.ingest(1, snapshot, "a"))
	c.outliveLeader(1, 2, 3)
}

// A deposed leader may serve reads up to the shard's highest timestamp, without the SST set.
func TestUnpinOutwaitsEarlierLeases(t *testing.T) {
	c := start(t)
	highest := c.now().Add(time.Second)
	check(c.db(1).Pin(c.ctx, 0, entries, highest))
	check(c.db(1).Unpin(c.ctx, 0, entries))
	if now := c.now(); now <= highest {
		t.Errorf("the index could be readable %v before the leases end", highest.Sub(now))
	}
}

// The trap: a range deletion cuts a scan short.
func TestTrapReadOfARemovedIndexIsAnError(t *testing.T) {
	c := start(t)
	must(c.commit(1, put(entry("a"), "1"), put(entry("b"), "2")))
	txn := c.begin(1, RepeatableRead)
	page := must(txn.Scan(c.ctx, []Scan{{Index: entries, MaxEntries: 1}}))[0]
	check(c.db(1).Remove(c.ctx, 0, entries))
	c.eventually("the keys are gone", func() bool { return c.stored(1, entries)+c.stored(2, entries)+c.stored(3, entries) == 0 })
	if _, err := txn.Scan(c.ctx, []Scan{{Index: entries, Start: page.Resume}}); !pgerr.Is(err, pgerr.SnapshotTooOld) {
		t.Fatalf("the rest of the scan: %v", err)
	}
}

// A leader whose applying lags goes on serving, and so has not seen the removal that its followers report.
func TestALeaderReadsNothingThatItDiscardedAheadOfItsLog(t *testing.T) {
	c := start(t)
	must(c.commit(1, put(entry("a"), "1")))
	leader := c.Leader(0)
	txn := c.begin(leader, RepeatableRead)
	must(txn.Scan(c.ctx, []Scan{{Index: entries}}))
	held, release := context.WithCancel(c.ctx)
	defer release()
	c.interceptor.Store(&interceptor{beforeApply: func(ctx context.Context, g *replica.Group, node base.NodeID) {
		for node == leader && g.ID() == 0 && held.Err() == nil && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}})
	db := c.db(leader)
	go db.Remove(held, 0, entries)
	c.eventually("a follower has removed the index", func() bool {
		removed, _ := db.host.RemovedOn(c.ctx, other(leader), 0, entries)
		return removed
	})
	check(db.host.DiscardRemoved(c.ctx, 0, entries))
	if pages, err := txn.Scan(c.ctx, []Scan{{Index: entries}}); !pgerr.Is(err, pgerr.SnapshotTooOld) {
		t.Errorf("the scan returned %v, %v", pages, err)
	}
}
