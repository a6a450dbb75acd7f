package txn

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/replica/replicatest"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

func entry(name string) Key { return Key{Index: entries, Bytes: []byte(name + ".")} }

// ingest gives one replica of shard 0 the named entries, as piece 0.
func (c *cluster) ingest(node transport.NodeID, snapshot clock.Timestamp, names ...string) error {
	path := filepath.Join(c.t.TempDir(), "piece.sst")
	w := must(c.Node(node).Store.NewTableWriter(path))
	for _, name := range names {
		check(w.Set(store.VersionKey(nil, 0, entries, entry(name).Bytes, snapshot), []byte("backfilled")))
	}
	check(w.Close())
	return c.db(node).host.Ingest(c.ctx, 0, entries, snapshot, 0, []string{path})
}

// stored counts the versions of an index that one replica of shard 0 holds.
func (c *cluster) stored(node transport.NodeID, index store.IndexID) (n int) {
	lo, hi := store.IndexSpan(0, index)
	iter := must(c.Node(node).Store.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi}))
	defer iter.Close()
	for iter.First(); iter.Valid(); iter.Next() {
		n++
	}
	return n
}

// collectUpTo raises the horizon, and waits until a shard without pins has it.
func (c *cluster) collectUpTo(horizon clock.Timestamp) {
	c.setLimits(shard.Limits{Horizon: horizon})
	c.eventually("the horizon moves", func() bool { return must(c.db(1).Status(c.ctx, 1)).Horizon == horizon })
}

func TestOldVersionsAreCollectedOnEveryReplica(t *testing.T) {
	c := start(t)
	kept, gone := key(0, "kept"), key(0, "gone")
	first := must(c.commit(1, insert(kept, "0"), insert(gone, "0")))
	for range 20 {
		_, _, err := c.db(1).Begin(ReadCommitted).Rewrite(c.ctx, forever, kept, number(1))
		check(err)
	}
	must(c.commit(1, Write{Key: gone, Op: Delete}, put(key(1, "elsewhere"), "")))
	c.collectUpTo(c.now())
	c.eventually("one version is left", func() bool { return c.stored(1, rows) == 1 && c.stored(2, rows) == 1 && c.stored(3, rows) == 1 })
	c.wantValue(1, kept, "20")
	if _, err := c.readAt(1, first, kept); !pgerr.Is(err, pgerr.SnapshotTooOld) {
		t.Errorf("a read behind the horizon: %v", err)
	}
	if err := c.db(1).Pin(c.ctx, 0, entries, first); !pgerr.Is(err, pgerr.SnapshotTooOld) {
		t.Errorf("a pin behind the horizon: %v", err)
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
	c.collectUpTo(c.now())
	c.eventually("the horizon meets the pin", func() bool { return must(c.db(1).Status(c.ctx, 0)).Horizon >= snapshot })

	leader := c.Leader(0)
	check(c.ingest(leader, snapshot, "deleted", "kept"))
	c.wantValue(1, entry("deleted"), "")
	c.wantValue(1, entry("kept"), "backfilled")

	check(c.db(1).Unpin(c.ctx, 0, entries))
	slow := other(leader)
	c.eventually("the tombstone is collected", func() bool { return c.stored(slow, entries) == 0 })
	if err := c.ingest(slow, snapshot, "deleted", "kept"); !errors.Is(err, shard.ErrNotPinned) {
		t.Errorf("a late ingest: %v", err)
	}
	if err := c.db(1).Pin(c.ctx, 0, entries, c.now()); !errors.Is(err, ErrPinRefused) {
		t.Errorf("a late pin: %v", err)
	}
}

// Each replica ends its parking in another way: by an ingest, by an ingest and
// then a restart, and by a fetch.
func TestEarlyWritesWaitForTheBackfill(t *testing.T) {
	c := start(t)
	early := func(op shard.Op, name string) {
		must(c.commit(1, Write{Key: entry(name), Op: op, Value: []byte("live"), Early: true}, put(key(1, name), "")))
	}
	early(Put, "short-lived")
	early(Delete, "short-lived")
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	early(Delete, "deleted")
	early(Put, "inserted")
	c.collectUpTo(c.now())
	c.eventually("the horizon meets the pin", func() bool { return must(c.db(1).Status(c.ctx, 0)).Horizon >= snapshot })
	leader := c.Leader(0)
	if n := c.stored(leader, entries); n != 0 {
		t.Errorf("%d versions are in the way of the ingest", n)
	}
	check(c.ingest(leader, snapshot, "deleted", "kept"))
	check(c.ingest(other(leader), snapshot, "deleted", "kept"))
	check(c.db(1).MarkIngested(c.ctx, 0, entries, 0, leader, other(leader)))
	c.Stop(other(leader))
	c.Start(other(leader))
	early(Put, "later")
	check(c.db(1).Unpin(c.ctx, 0, entries))
	early(Put, "last")

	for name, want := range map[string]string{"short-lived": "", "deleted": "", "kept": "backfilled", "inserted": "live", "later": "live", "last": "live"} {
		c.wantValue(1, entry(name), want)
	}
	c.collectUpTo(c.now())
	c.eventually("only live entries are left", func() bool {
		return c.stored(1, entries) == 4 && c.stored(2, entries) == 4 && c.stored(3, entries) == 4
	})
}

func TestEarlyWritesShowWithoutAPiece(t *testing.T) {
	c := start(t)
	check(c.db(1).Pin(c.ctx, 0, entries, c.now()))
	must(c.commit(1, Write{Key: entry("a"), Value: []byte("live"), Early: true}))
	check(c.db(1).Unpin(c.ctx, 0, entries))
	c.wantValue(1, entry("a"), "live")
}

// The trap: a replica without the file skips the entry.
func TestTrapReplicaThatMissedAPieceFetchesIt(t *testing.T) {
	c := start(t)
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	if err := c.db(1).MarkIngested(c.ctx, 0, entries, 0, 1, 2, 3); !errors.Is(err, ErrPinRefused) {
		t.Fatalf("marking a piece that nobody has: %v", err)
	}
	absent := other(c.Leader(0))
	c.Stop(absent)
	var names []string
	for i := range 20000 {
		names = append(names, fmt.Sprintf("%06d", i))
	}
	check(c.ingest(other(absent), snapshot, names...))
	check(c.ingest(other(other(absent)), snapshot, names...))
	check(c.db(other(absent)).MarkIngested(c.ctx, 0, entries, 0, other(absent), other(other(absent))))
	check(c.db(other(absent)).Unpin(c.ctx, 0, entries))
	c.Start(absent)
	c.eventually("it has every entry", func() bool { return c.stored(absent, entries) == len(names) })
}

// The trap: a holder leaves, and erases its copy, before the piece is logged.
func TestTrapAPieceIsNotLoggedForHoldersThatHaveLeft(t *testing.T) {
	c := startWith(t, replicatest.Options{Nodes: 4})
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	check(c.ingest(2, snapshot, "a"))
	c.Move(0, 1, 3, 4)
	c.eventually("node 2 has left", func() bool { return c.Group(2, 0) == nil })
	check(c.ingest(1, snapshot, "a"))
	if err := c.db(1).MarkIngested(c.ctx, 0, entries, 0, 1, 2); !errors.Is(err, ErrPinRefused) {
		t.Fatalf("marking a piece that one replica has: %v", err)
	}
	check(c.ingest(3, snapshot, "a"))
	c.eventually("the piece is logged", func() bool { return c.db(1).MarkIngested(c.ctx, 0, entries, 0, 1, 2, 3) == nil })
}

// The same, but it is a voter again by then.
func TestTrapAPieceIsNotLoggedForAHolderThatHasBeenAway(t *testing.T) {
	c := startWith(t, replicatest.Options{Nodes: 4})
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	check(c.ingest(2, snapshot, "a"))
	c.Move(0, 1, 3, 4)
	c.eventually("node 2 has left", func() bool { return c.Group(2, 0) == nil })
	c.Move(0, 1, 2, 3)
	c.eventually("node 2 is back", func() bool { return c.Group(4, 0) == nil })
	check(c.ingest(1, snapshot, "a"))
	if err := c.db(1).MarkIngested(c.ctx, 0, entries, 0, 1, 2); !errors.Is(err, ErrPinRefused) {
		t.Fatalf("marking a piece that one replica has: %v", err)
	}
	c.eventually("node 2 ingests again", func() bool { return c.ingest(2, snapshot, "a") == nil })
	c.eventually("the piece is logged", func() bool { return c.db(1).MarkIngested(c.ctx, 0, entries, 0, 1, 2) == nil })
}

// The straggler's copy is the only one here, as it is once the other holder has
// lost its disk.
func TestASnapshotDoesNotEraseAPiece(t *testing.T) {
	c := startWith(t, replicatest.Options{MaxLogBytes: 128 << 10})
	snapshot := c.now()
	check(c.db(1).Pin(c.ctx, 0, entries, snapshot))
	check(c.ingest(3, snapshot, "a", "b"))
	c.Shutdown(3)
	const writes = 60
	for i := range writes {
		must(c.commit(1, put(key(0, fmt.Sprint(i)), strings.Repeat("x", 40<<10))))
	}
	c.Start(3)
	c.eventually("it has caught up", func() bool { return c.stored(3, rows) == writes })
	if n := c.stored(3, entries); n != 2 {
		t.Errorf("%d of its 2 entries are left", n)
	}
}

// A deposed leader may serve reads up to the shard's high mark, without the piece.
func TestUnpinOutwaitsEarlierLeases(t *testing.T) {
	c := start(t)
	high := c.now().Add(time.Second)
	check(c.db(1).Pin(c.ctx, 0, entries, high))
	check(c.db(1).Unpin(c.ctx, 0, entries))
	if now := c.now(); now <= high {
		t.Errorf("the index could be readable %v before the leases end", high.Sub(now))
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
