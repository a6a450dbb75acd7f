package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ledgerline/internal/base"
)

// startBuild makes the file of a backfill of index 5 of shard 1. Its neighbours
// get a key each, in one file of the last level, and again in the memtable.
func startBuild(s *Store) (paths []string) {
	for _, compact := range []bool{true, false} {
		check(s.Set(VersionKey(nil, 1, 4, []byte("left"), 9), nil, pebble.NoSync))
		check(s.Set(VersionKey(nil, 1, 6, []byte("right"), 9), nil, pebble.NoSync))
		if lo, hi := ShardSpan(1); compact {
			check(s.Compact(context.Background(), lo, hi, false))
		}
	}
	w := must(s.NewTableWriter("index.sst"))
	for _, key := range []string{"a", "deleted", "z"} {
		check(w.Set(VersionKey(nil, 1, 5, []byte(key), 3), nil))
	}
	check(w.Close())
	return []string{"index.sst"}
}

func liveKeys(s *Store) string {
	r := must(s.NewReader(1))
	defer r.Close()
	var keys []string
	for index := range base.IndexID(7) {
		for c := r.Scan(index, nil, nil, Newest, false); c.Next(); {
			keys = append(keys, string(c.Key))
		}
	}
	return fmt.Sprint(keys)
}

func TestAnIngestIntoAnEmptySpanCostsNoFlushOrRewrite(t *testing.T) {
	s := must(OpenOn(vfs.NewMem(), "", 1<<20))
	defer s.Close()
	paths := startBuild(s)
	flushes := s.Metrics().Flush.Count
	check(s.Ingest(t.Context(), paths))
	if m := s.Metrics(); m.Flush.Count != flushes || m.Levels[6].TablesIngested != 1 {
		t.Errorf("after %d flushes before it:\n%v", flushes, m)
	}
}

// The power fails before each operation on the disk in turn. The index then has
// its files or not, and has them for certain once the ingest has returned.
func TestIngestSurvivesACrashAtAnyMoment(t *testing.T) {
	for overlaps, outcomes := range map[bool][]string{
		false: {"[left right]", "[left a deleted z right]"},
		true:  {"[left right]", "[left inserted right]", "[left a inserted z right]"},
	} {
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
		paths := startBuild(s)
		if overlaps {
			check(s.Set(TombstoneKey(nil, 1, 5, []byte("deleted"), 9), nil, pebble.NoSync))
			check(s.Set(VersionKey(nil, 1, 5, []byte("inserted"), 9), nil, pebble.NoSync))
		}
		toggle.On()
		check(s.Ingest(t.Context(), paths))
		crash()
		check(s.Close())

		var got string
		for i, disk := range crashes {
			after := must(OpenOn(disk, "", 1<<20))
			got = liveKeys(after)
			if !slices.Contains(outcomes, got) {
				t.Errorf("after crash %d the keys are %s", i, got)
			}
			check(after.Close())
		}
		if got != outcomes[len(outcomes)-1] {
			t.Errorf("the last crash left %s", got)
		}
	}
}

func TestDiscardFreesSpaceInFilesThatItShares(t *testing.T) {
	s := must(OpenOn(vfs.NewMem(), "", 64<<20))
	defer s.Close()
	value := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for index, size := range []int{1, 1, len(value), 1} {
		check(s.Set(VersionKey(nil, 0, base.IndexID(index), []byte("k"), 1), value[:size], pebble.NoSync))
	}
	check(s.Flush())
	check(s.Discard(t.Context(), 0, 2))
	if size := s.Metrics().Table.Local.LiveSize; size > 1<<20 {
		t.Errorf("the files still take %d bytes", size)
	}
}
