package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

const (
	newIndex store.IndexID   = 5
	pinnedAt clock.Timestamp = 1000

	parkedRows = 6 // each fills a batch of the unparking
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A build is the log of a shard that gets a new index, and what that index
// must hold in the end: each live key, with the time of its version.
type build struct {
	backfilled bool // or else the end of the pin has to unpark
	log        [][]byte
	parked     int // so many entries come before the unparking
	want       map[string]clock.Timestamp
}

func rowName(row int) []byte { return fmt.Appendf(nil, "%03d", row) }

// newBuild has each row written early, or backfilled, or both. A third of them
// are deleted while writes are parked, and a third afterwards.
func newBuild(backfilled bool) *build {
	b := &build{backfilled: backfilled, want: map[string]clock.Timestamp{}}
	add := func(cmd command) { b.log = append(b.log, wire.Marshal(&cmd)) }
	now := pinnedAt
	write := func(op Op, row int, value []byte) {
		now++
		w := Write{Key: Key{Index: newIndex, Bytes: rowName(row)}, Op: op, Value: value, Early: true}
		add(command{Record: &record{Vote{Status: Committed, Time: now}, &Attempt{ID: ID{Time: now}, Writes: Pack(w)}}})
		if b.want[string(w.Bytes)] = now; op == Delete {
			delete(b.want, string(w.Bytes))
		}
	}
	for row := parkedRows / 2; backfilled && row < 2*parkedRows; row++ {
		b.want[string(rowName(row))] = pinnedAt
	}
	add(command{Index: &indexStep{newIndex, indexState{pinned, pinnedAt}}})
	for row := range parkedRows {
		write(Put, row, make([]byte, unparkBatchBytes))
	}
	for first := range 2 {
		b.parked = len(b.log)
		for row := first; row < 2*parkedRows; row += 3 {
			write(Delete, row, nil)
		}
		add(command{Renewal: &renewal{Limits: Limits{Horizon: now}}})
	}
	add(command{Index: &indexStep{newIndex, indexState{Phase: closed}}})
	add(command{Renewal: &renewal{Limits: Limits{Horizon: now + 1}}})
	return b
}

// A lone replica applies a build's log with no Raft group around it.
type lone struct{ *machine }

var progressKey = store.RecordKey(0, 'A', nil)

func openLone(fs vfs.FS) lone { return loadLone(must(store.OpenOn(fs, "", 1<<20))) }

func loadLone(s *store.Store) lone {
	m := &machine{host: &Host{store: s, marks: newWriteMarks(64)}, prepares: map[ID]*prepare{}, ctx: context.Background()}
	check(m.load())
	return lone{m}
}

// applyUpTo goes on from where the store says that it has got.
func (r lone) applyUpTo(t *testing.T, b *build, end int) error {
	var applied ID
	must(getRecord(r.host.store, progressKey, &applied))
	for int(applied.Sequence) < end {
		entry := b.log[applied.Sequence]
		applied.Sequence++
		batch := r.host.store.NewBatch()
		check(batch.Set(progressKey, wire.Marshal(&applied), nil))
		if err := errors.Join(r.Apply(t.Context(), [][]byte{entry}, batch), batch.Close()); err != nil {
			return err
		}
		check((&collector{machine: r.machine}).catchUp(r.current()))
	}
	return nil
}

func (r lone) backfill(t *testing.T) error {
	r.upkeep.Lock()
	defer r.upkeep.Unlock()
	p := piece{Index: newIndex, Snapshot: pinnedAt}
	if must(r.holds(p)) {
		return nil
	}
	file := must(r.host.store.NewTableWriter("piece.sst"))
	for row := parkedRows / 2; row < 2*parkedRows; row++ {
		check(file.Set(store.VersionKey(nil, r.id, newIndex, rowName(row), pinnedAt), nil))
	}
	check(file.Close())
	return r.ingest(t.Context(), []string{"piece.sst"}, []piece{p})
}

// entriesAfter returns the index's live keys whose versions are later than a time.
func (r lone) entriesAfter(at clock.Timestamp) map[string]clock.Timestamp {
	reader := must(r.host.store.NewReader(r.id))
	defer reader.Close()
	found := map[string]clock.Timestamp{}
	for c := reader.Scan(newIndex, nil, nil, store.Newest, false); c.Next(); {
		if c.Time > at {
			found[string(c.Key)] = c.Time
		}
	}
	return found
}

// finish takes the build from wherever it stands to its end.
func (r lone) finish(t *testing.T, b *build) error {
	err := r.applyUpTo(t, b, b.parked)
	if err == nil && b.backfilled {
		err = r.backfill(t)
	}
	if err != nil {
		return err
	}
	return r.applyUpTo(t, b, len(b.log))
}

// mustFinish is finish for a replica that must end with the whole index.
func (r lone) mustFinish(t *testing.T, b *build, moment int) {
	defer r.host.store.Close()
	check(r.finish(t, b))
	if got := r.entriesAfter(0); !maps.Equal(got, b.want) {
		t.Errorf("from moment %d it came to\n%v, not\n%v", moment, got, b.want)
	}
	if !must(r.host.store.IsEmpty(parkedSpan(r.id, newIndex))) {
		t.Errorf("from moment %d writes stayed parked", moment)
	}
}

// An interruption notes a moment of a replica's life, to take it up again later.
type interruption func(*vfs.MemFS, *store.Store) (resume func() lone)

func crash(fs *vfs.MemFS, _ *store.Store) func() lone {
	disk := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 1))})
	return func() lone { return openLone(disk) }
}

// copyShard does what a Raft snapshot does.
func copyShard(_ *vfs.MemFS, s *store.Store) func() lone {
	view := must(s.ViewShard(0))
	return func() lone {
		defer view.Close()
		to := must(store.OpenOn(vfs.NewMem(), "", 1<<20))
		file := must(to.NewTableWriter("copy.sst"))
		check(view.Use(func(iter *pebble.Iterator) error {
			for more := iter.First(); more; more = iter.Next() {
				check(file.Set(iter.Key(), iter.Value()))
			}
			return iter.Error()
		}))
		check(file.Close())
		lo, hi := store.ShardSpan(0)
		check(to.Replace(context.Background(), pebble.KeyRange{Start: lo, End: hi}, []string{"copy.sst"}))
		return loadLone(to)
	}
}

func eachInterruption(t *testing.T, test func(*testing.T, *build, interruption)) {
	for name, interrupt := range map[string]interruption{"crash": crash, "copy": copyShard} {
		for _, backfilled := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, backfilled %v", name, backfilled), func(t *testing.T) { test(t, newBuild(backfilled), interrupt) })
		}
	}
}

// An unreadable record in the queue stops the unparking after each batch in turn.
// With that record taken out again, the store is as it was at that moment.
func TestUnparkingMayBeCutShortAfterAnyBatch(t *testing.T) {
	eachInterruption(t, func(t *testing.T, b *build, interrupt interruption) {
		for batches := range parkedRows + 1 {
			fs := vfs.NewCrashableMem()
			r := openLone(fs)
			s, obstacle := r.host.store, parkedKey(r.id, newIndex, ID{Time: pinnedAt + clock.Timestamp(batches), Sequence: 1})
			check(s.Set(obstacle, nil, pebble.NoSync))
			if err := r.finish(t, b); !errors.Is(err, wire.ErrMalformed) || len(r.entriesAfter(pinnedAt)) != batches {
				t.Fatalf("meant to stop after %d rows, it ended with %v and %v", batches, err, r.entriesAfter(0))
			}
			check(errors.Join(s.Delete(obstacle, pebble.NoSync), s.Flush()))
			interrupt(fs, s)().mustFinish(t, b, batches)
			check(s.Close())
		}
	})
}

// An ingest is durable at once, so a crash can leave a piece in a store that has
// forgotten the pin and the parked writes.
func TestABuildMayBeCutShortBeforeAnyWriteToTheDisk(t *testing.T) {
	eachInterruption(t, func(t *testing.T, b *build, interrupt interruption) {
		var (
			fs      = vfs.NewCrashableMem()
			r       lone
			mu      sync.Mutex
			moments []func() lone
			ended   bool
		)
		toggle := errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if !ended && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				moments = append(moments, interrupt(fs, r.host.store))
			}
			return nil
		})}
		r = openLone(errorfs.Wrap(fs, &toggle))
		defer r.host.store.Close()
		toggle.On()
		check(errors.Join(r.finish(t, b), r.host.store.Flush()))
		mu.Lock()
		ended = true
		mu.Unlock()
		for i, resume := range append(moments, interrupt(fs, r.host.store)) {
			resume().mustFinish(t, b, i)
		}
	})
}

// The sweep of a dropped index holds upkeep through a compaction, and another
// build's ingest through a flush. A log that waited for them would renew no lease.
func TestTheEndOfAPinDoesNotWaitForUpkeep(t *testing.T) {
	b, r := newBuild(false), openLone(vfs.NewMem())
	defer r.host.store.Close()
	unpin := len(b.log) - 2
	check(r.applyUpTo(t, b, unpin))

	r.upkeep.Lock()
	patience := time.AfterFunc(time.Minute, r.upkeep.Unlock)
	batch := r.host.store.NewBatch()
	defer batch.Close()
	check(r.Apply(t.Context(), b.log[unpin:], batch))
	if !patience.Stop() {
		t.Error("it waited")
	}
	if got := r.entriesAfter(0); !maps.Equal(got, b.want) {
		t.Errorf("it came to\n%v, not\n%v", got, b.want)
	}
}
