package bulk

import (
	"bytes"
	"errors"

	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
)

// MaxDuplicatePairs bounds what a session finds.
const MaxDuplicatePairs = 1000

// maxDuplicateBytes bounds their keys, give or take a pair. They reach the job's owner in one message, and the
// replies to that node's commits wait behind it.
const maxDuplicateBytes = 128 << 10

// A DuplicatePair holds the keys of two entries of a unique index that have the same value. Three
// such entries make two pairs.
type DuplicatePair struct{ First, Second []byte }

var errEnough = errors.New("enough duplicates")

// A DuplicateFinder compares each key of a unique index with the one before it.
type DuplicateFinder struct {
	Index    *codec.Index
	Pairs    []DuplicatePair // the first, until it is full
	bytes    int             // of their keys
	previous []byte
}

// Add takes the next keys. The keys of one value must come together, and each only once.
func (f *DuplicateFinder) Add(keys ...[]byte) error {
	previous := f.previous
	for _, key := range keys {
		value, _, hasNull, err := f.Index.Split(key)
		if err != nil {
			return err
		}
		// Values are prefix-free, so this compares the whole of both.
		if !hasNull && bytes.HasPrefix(previous, value) && !f.IsFull() {
			f.Pairs = append(f.Pairs, DuplicatePair{bytes.Clone(previous), bytes.Clone(key)})
			f.bytes += len(previous) + len(key)
		}
		previous = key
	}
	f.previous = append(f.previous[:0], previous...)
	return nil
}

// Restart forgets the last key, so that its value may be added again.
func (f *DuplicateFinder) Restart() { f.previous = f.previous[:0] }

// IsFull reports whether it would keep no further pair.
func (f *DuplicateFinder) IsFull() bool {
	return len(f.Pairs) == MaxDuplicatePairs || f.bytes >= maxDuplicateBytes
}

// duplicateFinder returns the session's, for its first target.
func (s *servedSession) duplicateFinder() *DuplicateFinder {
	if s.finder == nil {
		s.finder = &DuplicateFinder{Index: codec.NewTable(s.Targets[0].Table).Index(s.Targets[0].Index)}
	}
	return s.finder
}

func (s *servedSession) digest(index *store.Segment) error {
	totals, finder := &s.result.Totals[0], s.duplicateFinder()
	hashing, shard := s.Targets[0].Hashing, s.Shard
	var first []byte
	err := index.Read(disk.FS, func(keys, values [][]byte, _ store.Period) error {
		for i, key := range keys {
			totals.Digest.add(hashing, shard, key, values[i])
		}
		if finder.Index.Unique && len(finder.Pairs) == 0 {
			if first == nil {
				first = bytes.Clone(keys[0])
			}
			if err := finder.Add(keys...); err != nil {
				return err
			}
		}
		return s.countEntries(len(keys), readingHalves)
	}, s.yield)
	if first != nil {
		totals.Witnesses = append(totals.Witnesses, first, bytes.Clone(finder.previous))
		for _, pair := range finder.Pairs[:min(1, len(finder.Pairs))] {
			totals.Witnesses = append(totals.Witnesses, pair.First, pair.Second)
		}
	}
	return err
}

func (s *servedSession) findDuplicates(segment *store.Segment) error {
	finder := s.duplicateFinder()
	err := segment.Read(disk.FS, func(keys, _ [][]byte, _ store.Period) error {
		if finder.IsFull() {
			return errEnough
		} else if err := finder.Add(keys...); err != nil {
			return err
		}
		return s.countEntries(len(keys), readingHalves)
	}, s.yield)
	s.result.Duplicates = finder.Pairs
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// compare merges the entries that the shard should hold with a segment of those that it does hold.
func (s *servedSession) compare(index *store.Segment) error {
	if s.sorting.wanted == nil {
		sorted, err := s.sorting.sorter.Sort()
		if err != nil {
			return err
		}
		s.sorting.wanted = newDistinct(sorted)
	}
	wanted := s.sorting.wanted
	if index == nil {
		for ; wanted.valid(); wanted.skip(1) {
			s.result.Missing++
		}
		return wanted.sorted.Err()
	}
	return index.Read(disk.FS, func(keys, values [][]byte, _ store.Period) error {
		for i, key := range keys {
			for ; wanted.valid() && bytes.Compare(wanted.keys[0], key) < 0; wanted.skip(1) {
				s.result.Missing++
			}
			if wanted.valid() && bytes.Equal(wanted.keys[0], key) && bytes.Equal(wanted.values[0], values[i]) {
				wanted.skip(1)
			} else {
				s.result.Extra++
			}
		}
		return s.countEntries(len(keys), readingHalves)
	}, s.yield)
}
