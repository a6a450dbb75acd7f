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

// A DuplicatePair holds the keys of two entries of a unique index that have the same value. Three
// such entries make two pairs.
type DuplicatePair struct{ First, Second []byte }

var errEnough = errors.New("enough duplicates")

// A DuplicateFinder compares each key of a unique index with the one before it.
type DuplicateFinder struct {
	Index    *codec.Index
	Pairs    []DuplicatePair // the first MaxDuplicatePairs
	previous []byte
}

// Add takes the next key. The keys of one value must come together, and each only once.
func (f *DuplicateFinder) Add(key []byte) error {
	value, _, hasNull, err := f.Index.Split(key)
	if err != nil {
		return err
	}
	// Values are prefix-free, so this compares the whole of both.
	if !hasNull && bytes.HasPrefix(f.previous, value) && !f.IsFull() {
		f.Pairs = append(f.Pairs, DuplicatePair{bytes.Clone(f.previous), bytes.Clone(key)})
	}
	f.previous = append(f.previous[:0], key...)
	return nil
}

// Restart forgets the last key, so that its value may be added again.
func (f *DuplicateFinder) Restart() { f.previous = f.previous[:0] }

// IsFull reports whether it would keep no further pair.
func (f *DuplicateFinder) IsFull() bool { return len(f.Pairs) == MaxDuplicatePairs }

// duplicateFinder returns the session's, for its first target.
func (s *servedSession) duplicateFinder() *DuplicateFinder {
	if s.finder == nil {
		s.finder = &DuplicateFinder{Index: codec.NewTable(s.Targets[0].Table).Index(s.Targets[0].Index)}
	}
	return s.finder
}

func (s *servedSession) digest(index *store.Segment) error {
	totals, finder := &s.result.Totals[0], s.duplicateFinder()
	var first []byte
	err := index.Read(disk.FS, func(key, value []byte, _ store.Period) error {
		totals.Digest.add(s.Shard, key, value)
		if finder.Index.Unique && len(finder.Pairs) == 0 {
			if first == nil {
				first = bytes.Clone(key)
			}
			if err := finder.Add(key); err != nil {
				return err
			}
		}
		return s.countEntry()
	}, s.yield)
	if first != nil {
		totals.Witnesses = append(totals.Witnesses, first, bytes.Clone(finder.previous))
		for _, pair := range finder.Pairs {
			totals.Witnesses = append(totals.Witnesses, pair.First)
		}
	}
	return err
}

func (s *servedSession) findDuplicates(segment *store.Segment) error {
	finder := s.duplicateFinder()
	err := segment.Read(disk.FS, func(key, _ []byte, _ store.Period) error {
		if finder.IsFull() {
			return errEnough
		} else if err := finder.Add(key); err != nil {
			return err
		}
		return s.countEntry()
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
		s.sorting.wanted = &distinct{Iterator: sorted}
		s.sorting.wanted.next()
	}
	wanted := s.sorting.wanted
	if index == nil {
		for ; wanted.valid; wanted.next() {
			s.result.Missing++
		}
		return wanted.Err()
	}
	return index.Read(disk.FS, func(key, value []byte, _ store.Period) error {
		for ; wanted.valid && bytes.Compare(wanted.Key(), key) < 0; wanted.next() {
			s.result.Missing++
		}
		if wanted.valid && bytes.Equal(wanted.Key(), key) && bytes.Equal(wanted.Value(), value) {
			wanted.next()
		} else {
			s.result.Extra++
		}
		return s.countEntry()
	}, s.yield)
}
