package store

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// Searching the memtable takes longer than searching all the files, since each
// step along its list misses the processor's cache. Most keys are not in it. A
// caller who knows when a key was last written can therefore leave it out, and
// a Reader of files alone stays good until files are added.

const (
	// maxIdleReaders bounds the Readers kept for reuse. Each holds on to a few blocks.
	maxIdleReaders = 16
	// reusePeriod bounds how long one keeps dead files and memtables alive.
	reusePeriod = 250 * time.Millisecond
)

// A Position is a place in the order in which batches were committed.
type Position uint64

// Everything is the Position after every batch.
const Everything Position = math.MaxUint64

// A Mark is a Position that only rises.
type Mark struct{ position atomic.Uint64 }

// Load returns the highest Position that the Mark was raised to.
func (m *Mark) Load() Position { return Position(m.position.Load()) }

// Raise moves the Mark to p, unless it is further already.
func (m *Mark) Raise(p Position) {
	for old := m.Load(); old < p && !m.position.CompareAndSwap(uint64(old), uint64(p)); {
		old = m.Load()
	}
}

// Commit commits a batch, and raises Committed to it.
func (s *Store) Commit(batch *pebble.Batch) error {
	if batch.Empty() {
		return nil
	}
	contents := batch.Repr() // which a large batch lets go of as it commits
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	s.committed.Raise(Position(batchrepr.ReadSeqNum(contents)))
	return nil
}

// Committed returns the Position of the last batch that passed through Commit.
func (s *Store) Committed() Position { return s.committed.Load() }

// NewReaderUpTo returns a Reader that sees every batch up to a Position, and
// every file whose ingest has returned. It may or may not see later batches.
func (s *Store) NewReaderUpTo(shard ShardID, needed Position) (*Reader, error) {
	if needed > s.files.flushed.Load() {
		return s.NewReader(shard)
	}
	// The edition is not enough: a batch can be flushed before it is visible.
	edition, visible := s.files.edition.Load(), s.Committed()
	if r := s.files.take(shard); r != nil {
		if r.edition == edition && needed <= r.visible {
			return r, nil
		}
		r.iter.Close()
	}
	r, err := s.newReader(shard, &pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err == nil {
		r.files, r.edition, r.visible = s.files, edition, visible
	}
	return r, err
}

// A fileSet follows the store's files, and keeps the idle Readers of them.
type fileSet struct {
	flushed Mark          // the batches up to here are in files
	edition atomic.Uint64 // only Readers of the current one may be reused

	mu   sync.Mutex
	idle map[ShardID]*Reader // nil unless a release is due

	releasing sync.Mutex // so that closing the store waits for a release under way
}

// followFiles returns a fileSet that listens to events. Pebble sends both once
// new iterators see the files, and before the call that added them returns.
func followFiles(events *pebble.EventListener) *fileSet {
	f := new(fileSet)
	events.TableIngested = func(pebble.TableIngestInfo) { f.edition.Add(1) }
	events.FlushEnd = func(flush pebble.FlushInfo) {
		f.edition.Add(1) // first: whoever sees the mark rise must not get a Reader from before
		if flush.Err == nil && !flush.Ingest {
			for _, file := range flush.Output {
				f.flushed.Raise(Position(file.LargestSeqNum))
			}
		}
	}
	return f
}

// release closes the idle Readers, and ends the reuse of those that are busy.
func (f *fileSet) release() {
	f.releasing.Lock()
	defer f.releasing.Unlock()
	f.mu.Lock()
	idle := f.idle
	f.idle = nil
	f.edition.Add(1)
	f.mu.Unlock()
	for _, r := range idle {
		r.iter.Close()
	}
}

func (f *fileSet) take(shard ShardID) *Reader {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := f.idle[shard]
	delete(f.idle, shard)
	return r
}

// keep reports whether it has kept r for reuse.
func (f *fileSet) keep(r *Reader) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.edition != f.edition.Load() || f.idle[r.shard] != nil || len(f.idle) == maxIdleReaders {
		return false
	}
	if f.idle == nil {
		f.idle = map[ShardID]*Reader{}
		time.AfterFunc(reusePeriod, f.release)
	}
	f.idle[r.shard] = r
	return true
}
