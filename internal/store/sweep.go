package store

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"ledgerline/internal/clock"
)

const (
	// stretchFiles is how many files may begin within one stretch. With those
	// that reach into it, they are all that a sweep has open.
	stretchFiles = 4
	// yieldVersions is how many versions a sweep passes between calls of yield.
	// It may go on to the end of a block.
	yieldVersions = 1024
)

// A Sweep reads all of a shard's part of an index, in order and as of one time.
// It reads Pebble's files by itself, which costs a fraction of what a Cursor
// does, and leaves the block cache to the foreground.
//
// It does not see the memtable. So every version at or below its time must have
// been stored before a call of File, which must return before the sweep opens.
//
// It goes in stretches. Each is a range of keys, read from the files that held
// it at one moment. Those never change and are kept open, so a stretch may take
// any time, and holds nothing of Pebble's.
type Sweep struct {
	store   *Store
	at      clock.Timestamp
	left    *remainder
	buffers sstable.BufferPool

	// Of the open stretch:
	files     []*sweptFile
	deletions []sstable.Span // of ranges, in order of their starts
	key       []byte         // scratch
}

// A remainder is the keys that no stretch has taken yet.
type remainder struct {
	mu        sync.Mutex
	from, end []byte
}

// NewSweep returns a Sweep with no stretch open. The caller must close it.
func (s *Store) NewSweep(shard ShardID, index IndexID, at clock.Timestamp) *Sweep {
	from, end := IndexSpan(shard, index)
	return (&Sweep{store: s, at: at, left: &remainder{from: from, end: end}}).Fork()
}

// Fork returns a Sweep for another goroutine, which the caller must close. Each
// stretch that is left goes to only one of the two.
func (w *Sweep) Fork() *Sweep {
	fork := &Sweep{store: w.store, at: w.at, left: w.left}
	fork.buffers.Init(4 * stretchFiles)
	return fork
}

// More reports whether there is a stretch left to open.
func (w *Sweep) More() bool {
	w.left.mu.Lock()
	defer w.left.mu.Unlock()
	return !bytes.Equal(w.left.from, w.left.end)
}

// Close releases the Sweep.
func (w *Sweep) Close() {
	w.closeFiles()
	w.buffers.Release()
}

func (w *Sweep) closeFiles() {
	for _, f := range w.files {
		f.close()
	}
	w.files, w.deletions = nil, nil
}

// Open opens the next stretch, as it is stored now. If a fork has taken the last, it is empty.
func (w *Sweep) Open() error {
	w.left.mu.Lock()
	defer w.left.mu.Unlock()
	var missed pebble.SSTableInfo
	for {
		if w.closeFiles(); bytes.Equal(w.left.from, w.left.end) {
			return nil
		}
		levels, err := w.store.SSTables(pebble.WithKeyRangeFilter(w.left.from, w.left.end))
		if err != nil {
			return err
		}
		tables, to := w.nextStretch(slices.Concat(levels...))
		failed, err := w.openFiles(tables, to)
		switch {
		case err == nil:
			w.left.from = to
			return nil
		case !errors.Is(err, fs.ErrNotExist):
			return w.store.noteDamage(err)
		case failed.FileNum == missed.FileNum:
			return w.store.noteDamage(errors.Join(pebble.ErrCorruption, err))
		}
		missed = failed // a compaction has replaced it, unless it is listed again
	}
}

// nextStretch picks the tables of the next stretch, and says where that ends.
// It never parts the versions of a key, some of which may be collected later.
func (w *Sweep) nextStretch(tables []pebble.SSTableInfo) (_ []pebble.SSTableInfo, to []byte) {
	start := func(t pebble.SSTableInfo) []byte { return t.Smallest.UserKey[:split(t.Smallest.UserKey)] }
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(start(a), start(b)) })
	begun := 0
	for i, t := range tables {
		if bytes.Compare(start(t), w.left.from) <= 0 {
			continue
		}
		if begun++; begun > stretchFiles {
			return tables[:i], start(t)
		}
	}
	return tables, w.left.end
}

func (w *Sweep) openFiles(tables []pebble.SSTableInfo, to []byte) (failed pebble.SSTableInfo, err error) {
	for _, table := range tables {
		f := new(sweptFile)
		w.files = append(w.files, f)
		if err := f.open(w.store, table, w.left.from, to, &w.buffers); err != nil {
			return table, err
		}
		if w.deletions, err = f.appendDeletions(w.deletions, w.left.from, to); err != nil {
			return table, err
		}
	}
	slices.SortFunc(w.deletions, func(a, b sstable.Span) int { return comparer.Compare(a.Start, b.Start) })
	return failed, nil
}

// Read shows visit the live keys of the open stretch. Their bytes are valid
// during the call. It calls yield now and then, even where no key is live.
func (w *Sweep) Read(visit func(key, value []byte) error, yield func() error) error {
	line := slices.DeleteFunc(slices.Clone(w.files), func(f *sweptFile) bool { return f.empty })
	slices.SortFunc(line, compareFiles)
	var (
		bare, suffix []byte // of the last version that might have been in force
		settled      bool   // it was
	)
	for passed := 0; len(line) > 0; {
		f := line[0]
		// Of Pebble's entries for one version, the first is the last written.
		hidden := bytes.Equal(f.Prefix(), bare) && (settled || bytes.Equal(f.Suffix(), suffix))
		if !hidden && timeOf(f.Suffix()) <= w.at {
			bare, suffix = append(bare[:0], f.Prefix()...), append(suffix[:0], f.Suffix()...)
			if settled = !w.isCollected(f); settled && isLive(suffix) {
				if err := visit(keyOfBare(bare), f.Value()); err != nil {
					return err
				}
			}
		}
		more := f.Next()
		// Most keys have one version, and most follow one from the same file.
		for passed++; more && f.IsAlone() && (len(line) == 1 || bytes.Compare(f.Prefix(), line[1].Prefix()) < 0); passed++ {
			if only := f.Suffix(); timeOf(only) <= w.at && isLive(only) && !w.isCollected(f) {
				if err := visit(keyOfBare(f.Prefix()), f.Value()); err != nil {
					return err
				}
			}
			more = f.Next()
		}
		if more {
			for i := 1; i < len(line) && compareFiles(line[i], f) < 0; i++ {
				line[i-1], line[i] = line[i], f
			}
		} else if err := f.Err(); err != nil {
			return w.store.noteDamage(err)
		} else {
			line = line[1:]
		}
		if passed >= yieldVersions {
			if err := yield(); err != nil {
				return err
			}
			passed = 0
		}
	}
	return nil
}

// isCollected reports whether a file's entry is a deletion of Pebble's, or lies
// under the deletion of a range. It must be asked about keys in order.
func (w *Sweep) isCollected(f *sweptFile) bool {
	if kind := f.Trailer().Kind(); kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete {
		return true
	}
	if len(w.deletions) == 0 {
		return false
	}
	w.key = append(append(w.key[:0], f.Prefix()...), f.Suffix()...)
	for len(w.deletions) > 0 && comparer.Compare(w.deletions[0].End, w.key) <= 0 {
		w.deletions = w.deletions[1:]
	}
	for i := 0; i < len(w.deletions) && comparer.Compare(w.deletions[i].Start, w.key) <= 0; i++ {
		if span := &w.deletions[i]; span.Covers(f.written()) && comparer.Compare(w.key, span.End) < 0 {
			return true
		}
	}
	return false
}

// noteDamage tells of a corrupt file, as Pebble does when it meets one.
func (s *Store) noteDamage(err error) error {
	if IsCorrupt(err) {
		s.options.EventListener.DataCorruption(pebble.DataCorruptionInfo{Details: err})
	}
	return err
}
