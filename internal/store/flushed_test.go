package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/clock"
)

// commitVersion returns a Position at or after the write.
func commitVersion(s *Store, key string, at clock.Timestamp, value string) Position {
	batch := s.NewBatch()
	defer batch.Close()
	check(batch.Set(VersionKey(nil, 1, 5, []byte(key), at), []byte(value), nil))
	check(s.Commit(batch))
	return s.Committed()
}

func newestUpTo(s *Store, key string, needed Position) clock.Timestamp {
	r := must(s.NewReaderUpTo(1, needed))
	defer r.Close()
	return must(r.Get(5, []byte(key), Newest)).Time
}

func TestAReaderLeavesOutTheMemtableOnlyWhenItMay(t *testing.T) {
	for name, value := range map[string]string{"small": "x", "larger than the memtable": strings.Repeat("x", 2*minMemtableBytes)} {
		t.Run(name, func(t *testing.T) {
			s := must(OpenOn(vfs.NewMem(), "", 1<<20))
			defer func() { check(s.Close()) }()
			first := commitVersion(s, "k", 1, "x")
			check(s.Flush())
			commitVersion(s, "k", 2, "x")
			if got := newestUpTo(s, "k", first); got != 1 {
				t.Errorf("a reader that needed only files saw version %d", got)
			}
			check(s.Flush())
			before := s.Committed()
			last := commitVersion(s, "k", 3, value)
			if got := newestUpTo(s, "k", last); got != 3 || last <= before {
				t.Errorf("a reader up to %d, after %d, saw version %d", last, before, got)
			}
		})
	}
}

func TestAReusedReaderSeesAnIngest(t *testing.T) {
	s := must(OpenOn(vfs.NewMem(), "", 1<<20))
	defer func() { check(s.Close()) }()
	newestUpTo(s, "k", 0)
	w := must(s.NewTableWriter("piece.sst"))
	check(w.Set(VersionKey(nil, 1, 5, []byte("k"), 3), nil))
	check(w.Close())
	check(s.DB.Ingest(t.Context(), []string{"piece.sst"})) // with no flush to help
	if got := newestUpTo(s, "k", 0); got != 3 {
		t.Errorf("saw version %d", got)
	}
}

func TestReadersSeeWhatTheyNeedWhileFlushesRace(t *testing.T) {
	s := must(OpenOn(vfs.NewMem(), "", 1<<20))
	defer func() { check(s.Close()) }()
	var clients sync.WaitGroup
	for client := range 4 {
		clients.Go(func() {
			key := fmt.Sprint(client)
			for at := clock.Timestamp(1); at <= 60; at++ {
				written := commitVersion(s, key, at, "x")
				flushed := must(s.AsyncFlush())
				for done := false; !done; {
					select {
					case <-flushed:
						done = true
					default:
						runtime.Gosched()
					}
					if got := newestUpTo(s, key, written); got != at {
						t.Errorf("saw version %d after writing %d", got, at)
						return
					}
				}
			}
		})
	}
	clients.Wait()
}

// Pebble may flush a batch before the goroutine that commits it has made it
// visible. A Reader that is made in between has the file, yet cannot see the batch.
// Pebble cannot be held at that moment, so the test makes such a Reader by hand.
func TestAReaderIsNotReusedForABatchThatWasFlushedBeforeItShowed(t *testing.T) {
	s := must(OpenOn(vfs.NewMem(), "", 1<<20))
	defer func() { check(s.Close()) }()
	blind := must(s.NewReaderUpTo(1, 0))
	written := commitVersion(s, "k", 1, "x")
	check(s.Flush())
	blind.edition = s.files.edition.Load()
	check(blind.Close())
	if got := newestUpTo(s, "k", written); got != 1 {
		t.Errorf("saw version %d", got)
	}
}

// BenchmarkGet reads scattered keys that are in files, under a memtable that is
// half full of others.
func BenchmarkGet(b *testing.B) {
	const inFiles, inMemtable = 1_000_000, 150_000
	s := must(OpenOn(vfs.Default, b.TempDir(), 1<<30))
	defer func() { check(s.Close()) }()
	keyFor := func(n int) string { return string(binary.BigEndian.AppendUint64(nil, uint64(n)*0x9e3779b97f4a7c15)) }
	row := strings.Repeat("x", 120)
	var flushed Position
	for n := range inFiles + inMemtable {
		if written := commitVersion(s, keyFor(n), 1, row); n == inFiles-1 {
			flushed = written
			check(s.Flush())
		}
	}
	for name, needed := range map[string]Position{"everything": Everything, "files": flushed} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				newestUpTo(s, keyFor(rand.IntN(inFiles)), needed)
			}
		})
	}
}
