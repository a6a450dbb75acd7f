package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// startBuild gives index 5 of shard 1 some live writes, flushed and not, and
// makes the file of its backfill. Its neighbours get a key each.
func startBuild(s *Store, value []byte) (paths []string) {
	check(s.Set(VersionKey(nil, 1, 4, []byte("left"), 9), nil, pebble.NoSync))
	check(s.Set(VersionKey(nil, 1, 6, []byte("right"), 9), nil, pebble.NoSync))
	check(s.Set(TombstoneKey(nil, 1, 5, []byte("deleted"), 9), nil, pebble.NoSync))
	check(s.Flush())
	check(s.Set(VersionKey(nil, 1, 5, []byte("inserted"), 9), value, pebble.NoSync))
	w := must(s.NewTableWriter("piece.sst"))
	for _, key := range []string{"a", "deleted", "z"} {
		check(w.Set(VersionKey(nil, 1, 5, []byte(key), 3), nil))
	}
	check(w.Close())
	return []string{"piece.sst"}
}

func liveKeys(s *Store) string {
	r := must(s.NewReader(1))
	defer r.Close()
	var keys []string
	for index := range IndexID(7) {
		for c := r.Scan(index, nil, nil, Newest, false); c.Next(); {
			keys = append(keys, string(c.Key))
		}
	}
	return fmt.Sprint(keys)
}

const afterBuild = "[left a inserted z right]"

func TestUnderlayGoesToTheLastLevel(t *testing.T) {
	for value, lastLevel := range map[int]bool{1: true, maxLiftedBytes: false} {
		s := must(OpenOn(vfs.NewMem(), "", 256<<20))
		check(s.Underlay(t.Context(), 1, 5, startBuild(s, make([]byte, value)), new(sync.Mutex)))
		if got := liveKeys(s); got != afterBuild {
			t.Errorf("with %d bytes to lift, the keys are %s", value, got)
		}
		if got := s.Metrics().Levels[6].TablesIngested > 0; got != lastLevel {
			t.Errorf("with %d bytes to lift, ingested into the last level: %v", value, got)
		}
		check(s.Close())
	}
}

// The power fails before each operation on the disk in turn. The index then has
// its files or not, but never has them without the writes that they lie under.
func TestUnderlaySurvivesACrashAtAnyMoment(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var mu sync.Mutex
	var crashes []*vfs.MemFS
	crash := func() {
		mu.Lock()
		defer mu.Unlock()
		crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, uint64(len(crashes))))}))
	}
	toggle := errorfs.Toggle{Injector: errorfs.InjectorFunc(func(errorfs.Op) error { crash(); return nil })}
	s := must(OpenOn(errorfs.Wrap(fs, &toggle), "", 1<<20))
	paths := startBuild(s, nil)
	toggle.On()
	check(s.Underlay(t.Context(), 1, 5, paths, new(sync.Mutex)))
	crash()
	check(s.Close())

	outcomes := []string{"[left right]", "[left inserted right]", afterBuild}
	var got string
	var cutShort int
	for i, disk := range crashes {
		after := must(OpenOn(disk, "", 1<<20))
		found := liveKeys(after)
		check(after.FinishUnderlay(1))
		if got = liveKeys(after); !slices.Contains(outcomes, got) {
			t.Errorf("after crash %d the keys are %s", i, got)
		}
		if got != found {
			cutShort++
		}
		check(after.Close())
	}
	if got != afterBuild || cutShort == 0 {
		t.Errorf("%d crashes cut it short, and the last left %s", cutShort, got)
	}
}

// Pebble shows an excise a moment before the files that come with it. A copy of
// the shard from that moment would have neither the live writes nor their record.
func TestACopyDuringUnderlayHasTheLiveWrites(t *testing.T) {
	for range 30 {
		s := must(OpenOn(vfs.NewMem(), "", 1<<20))
		paths := startBuild(s, nil)
		check(s.Flush()) // so that the ingest does not queue behind the memtable
		var done atomic.Bool
		var copiers sync.WaitGroup
		for range 4 {
			copiers.Go(func() {
				for !done.Load() {
					iter := must(s.ViewShard(1))
					has := func(key []byte) bool { return iter.SeekGE(key) && bytes.Equal(iter.Key(), key) }
					if !has(TombstoneKey(nil, 1, 5, []byte("deleted"), 9)) && !has(liftedKey(1)) && !done.Swap(true) {
						t.Error("a copy lacks a tombstone, and the record of it")
					}
					check(iter.Close())
				}
			})
		}
		check(s.Underlay(t.Context(), 1, 5, paths, new(sync.Mutex)))
		done.Store(true)
		copiers.Wait()
		check(s.Close())
	}
}

func TestDiscardFreesSpaceInFilesThatItShares(t *testing.T) {
	s := must(OpenOn(vfs.NewMem(), "", 64<<20))
	defer s.Close()
	value := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for index, size := range []int{1, 1, len(value), 1} {
		check(s.Set(VersionKey(nil, 0, IndexID(index), []byte("k"), 1), value[:size], pebble.NoSync))
	}
	check(s.Flush())
	check(s.Discard(t.Context(), 0, 2))
	if size := s.Metrics().Table.Local.LiveSize; size > 1<<20 {
		t.Errorf("the files still take %d bytes", size)
	}
}
