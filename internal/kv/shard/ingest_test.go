package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

const (
	newIndex base.IndexID   = 5
	pinnedAt base.Timestamp = 1000

	writtenRows = 6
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
	backfilled bool // the shard gets an SST set
	log        [][]byte
	early      int // how many entries come before the ingest
	want       map[string]base.Timestamp
}

func rowName(row int) []byte { return fmt.Appendf(nil, "%03d", row) }

// newBuild has each row written, or backfilled, or both. A third of them
// are deleted before the ingest, and a third afterwards.
func newBuild(backfilled bool) *build {
	b := &build{backfilled: backfilled, want: map[string]base.Timestamp{}}
	add := func(cmd command) { b.log = append(b.log, wire.Marshal(&cmd)) }
	now := pinnedAt
	write := func(op shardapi.Op, row int, value []byte) {
		now++
		w := shardapi.Write{Key: shardapi.Key{Index: newIndex, Bytes: rowName(row)}, Op: op, Value: value}
		add(command{Logged: &loggedAttempt{PrepareResult: shardapi.PrepareResult{Status: shardapi.Committed, Time: now}, Attempt: &shardapi.Attempt{ID: shardapi.ID{Time: now}, Writes: shardapi.Pack(w)}}})
		b.want[string(w.Bytes)] = now
		if op == shardapi.Delete {
			delete(b.want, string(w.Bytes))
		}
	}
	for row := writtenRows / 2; backfilled && row < 2*writtenRows; row++ {
		b.want[string(rowName(row))] = pinnedAt
	}
	add(command{Index: &indexTransition{newIndex, indexState{pinned, pinnedAt}}})
	for row := range writtenRows {
		write(shardapi.Put, row, make([]byte, 2<<10))
	}
	for first := range 2 {
		b.early = len(b.log)
		for row := first; row < 2*writtenRows; row += 3 {
			write(shardapi.Delete, row, nil)
		}
		add(command{Renewal: &renewal{GCLimits: GCLimits{SafePoint: now}}})
	}
	add(command{Index: &indexTransition{newIndex, indexState{Phase: unpinned}}})
	add(command{Renewal: &renewal{GCLimits: GCLimits{SafePoint: now + 1}}})
	return b
}

// A loneReplica replica applies a build's log with no Raft group around it.
type loneReplica struct{ *machine }

var progressKey = store.RecordKey(0, 'A', nil)

func openReplica(fs vfs.FS) loneReplica { return loadReplica(must(store.OpenOn(fs, "", 1<<20))) }

func loadReplica(s *store.Store) loneReplica {
	return loneReplica{must(loadMachine(&Host{store: s}, nil, 0))}
}

// applyUpTo goes on from where the store says that it has got.
func (r loneReplica) applyUpTo(t *testing.T, b *build, end int) error {
	var applied shardapi.ID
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

func (r loneReplica) backfill(t *testing.T) error {
	r.ingester.pause()
	defer r.ingester.resume()
	p := sstSet{Index: newIndex, Snapshot: pinnedAt}
	if must(r.ingester.holds(p)) {
		return nil
	}
	file := must(r.host.store.NewTableWriter("set.sst"))
	for row := writtenRows / 2; row < 2*writtenRows; row++ {
		check(file.Set(store.VersionKey(nil, r.id, newIndex, rowName(row), pinnedAt), nil))
	}
	check(file.Close())
	return r.ingester.ingestLocked(t.Context(), p, &sstFiles{host: r.host, paths: []string{"set.sst"}})
}

// entriesAfter returns the index's live keys whose versions are later than a time.
func (r loneReplica) entriesAfter(at base.Timestamp) map[string]base.Timestamp {
	reader := must(r.host.store.NewReader(r.id))
	defer reader.Close()
	found := map[string]base.Timestamp{}
	for c := reader.Scan(newIndex, nil, nil, store.Newest, false); c.Next(); {
		if c.Time > at {
			found[string(c.Key)] = c.Time
		}
	}
	return found
}

// finish takes the build from wherever it stands to its end.
func (r loneReplica) finish(t *testing.T, b *build) error {
	err := r.applyUpTo(t, b, b.early)
	if err == nil && b.backfilled {
		err = r.backfill(t)
	}
	if err != nil {
		return err
	}
	return r.applyUpTo(t, b, len(b.log))
}

// mustFinish is finish for a replica that must end with the whole index.
func (r loneReplica) mustFinish(t *testing.T, b *build, moment int) {
	defer r.host.store.Close()
	check(r.finish(t, b))
	if got := r.entriesAfter(0); !maps.Equal(got, b.want) {
		t.Errorf("from moment %d it came to\n%v, not\n%v", moment, got, b.want)
	}
}

// An interruption notes a moment of a replica's life, to take it up again later.
type interruption func(*vfs.MemFS, *store.Store) (resume func() loneReplica)

func crash(fs *vfs.MemFS, _ *store.Store) func() loneReplica {
	disk := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 1))})
	return func() loneReplica { return openReplica(disk) }
}

// copyShard does what a Raft snapshot does.
func copyShard(_ *vfs.MemFS, s *store.Store) func() loneReplica {
	view := must(s.ViewShard(0))
	return func() loneReplica {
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
		return loadReplica(to)
	}
}

func eachInterruption(t *testing.T, test func(*testing.T, *build, interruption)) {
	for name, interrupt := range map[string]interruption{"crash": crash, "copy": copyShard} {
		for _, backfilled := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, backfilled %v", name, backfilled), func(t *testing.T) { test(t, newBuild(backfilled), interrupt) })
		}
	}
}

// An ingest is durable at once, so a crash can leave an SST set in a store that has
// forgotten the pin and the logged writes.
func TestABuildMayBeCutShortBeforeAnyWriteToTheDisk(t *testing.T) {
	eachInterruption(t, func(t *testing.T, b *build, interrupt interruption) {
		var (
			fs      = vfs.NewCrashableMem()
			r       loneReplica
			mu      sync.Mutex
			moments []func() loneReplica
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
		r = openReplica(errorfs.Wrap(fs, &toggle))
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

// The GC of a dropped index holds ingester.mu through a compaction, and another build's ingest
// holds it through a flush. A log that waited for them would renew no lease.
func TestTheEndOfAPinDoesNotWaitForGCOrAnIngest(t *testing.T) {
	b, r := newBuild(false), openReplica(vfs.NewMem())
	defer r.host.store.Close()
	unpin := len(b.log) - 2
	check(r.applyUpTo(t, b, unpin))

	r.ingester.pause()
	timeout := time.AfterFunc(time.Minute, r.ingester.resume)
	batch := r.host.store.NewBatch()
	defer batch.Close()
	check(r.Apply(t.Context(), b.log[unpin:], batch))
	if !timeout.Stop() {
		t.Error("it waited")
	}
	if got := r.entriesAfter(0); !maps.Equal(got, b.want) {
		t.Errorf("it came to\n%v, not\n%v", got, b.want)
	}
}

// The GC of a dropped index can hold ingester.mu for as long as the disk is full. A build that
// waited for it, to learn what the replica has, would never get as far as to report that.
func TestAQuestionAboutAnSSTSetDoesNotWaitForGC(t *testing.T) {
	r := openReplica(vfs.NewMem())
	defer r.host.store.Close()
	check(r.backfill(t))

	r.ingester.pause()
	timeout := time.AfterFunc(time.Minute, r.ingester.resume)
	if !must(r.ingester.holdsDurably(sstSet{newIndex, pinnedAt})) || must(r.ingester.holdsDurably(sstSet{newIndex + 1, pinnedAt})) {
		t.Error("it is wrong about the sets that it has")
	}
	if !timeout.Stop() {
		t.Error("it waited")
	}
}

// An ingest that overlaps the memtable is visible at once, and durable only after a flush.
func TestTrapAnSSTSetIsNotReportedBeforeItsFlush(t *testing.T) {
	var mayFlush atomic.Bool
	r := openReplica(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		for op.Kind == errorfs.OpCreate && flushedTable.MatchString(op.Path) && !mayFlush.Load() {
			time.Sleep(time.Millisecond)
		}
		return nil
	})))
	defer r.host.store.Close()
	b, set := newBuild(true), sstSet{newIndex, pinnedAt}
	check(r.applyUpTo(t, b, b.early))
	var ingest sync.WaitGroup
	defer ingest.Wait()
	ingest.Go(func() { check(r.backfill(t)) })
	for !must(r.ingester.holds(set)) {
		time.Sleep(time.Millisecond)
	}

	time.AfterFunc(100*time.Millisecond, func() { mayFlush.Store(true) }) // a right answer is later, however long this is
	if must(r.ingester.holdsDurably(set)) && !mayFlush.Load() {
		t.Error("a crash would lose the set")
	}
}

var flushedTable = regexp.MustCompile(`^\d{6}\.sst$`)
