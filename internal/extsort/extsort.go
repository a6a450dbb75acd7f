// Package extsort sorts any number of records, each a key and a value of
// bytes, in bounded memory.
//
// Records gather in a buffer. A full buffer is radix sorted and written to a
// spool as a run, and the runs are merged at the end. Input that fits in the
// buffer never reaches the spool.
//
// Invariants:
//
//   - The order is that of bytes.Compare, and equal keys keep the order in
//     which they were added.
//   - A Sorter holds about Config.Memory bytes, plus one record for each run
//     that it is merging. Nothing is allocated for a single record.
package extsort

import (
	"math"
	"slices"

	"ledgerline/internal/spool"
)

const (
	// blockBytes is the size of a run's blocks. A merge holds one for each run.
	blockBytes = 32 << 10
	// yieldRecords is how many records are handled between calls of Yield.
	yieldRecords = 2048
	// maxMemory keeps an offset into the buffer within 32 bits.
	maxMemory = math.MaxInt32
)

// Config is what a Sorter may use.
type Config struct {
	Memory int          // bytes of buffer, taken only as they are needed
	Space  *spool.Space // holds the runs
	// Yield, if set, is called every few thousand records of work. It may
	// block. Its error ends the sort.
	Yield func() error
}

// A Sorter takes records in any order, and gives them back sorted.
type Sorter struct {
	config  Config
	records []byte // the buffer, in the order of arrival
	items   []item // one for each record in the buffer
	scratch []item
	spool   *spool.Spool
	runs    []run // oldest first
	work    int   // records handled since the last Yield
	err     error // from Yield or from reading a run; it ends the sort
}

// A run is a sorted sequence of records.
type run []spool.Block

// New returns an empty Sorter, which the caller must close.
func New(config Config) *Sorter {
	config.Memory = min(config.Memory, maxMemory)
	return &Sorter{config: config, spool: config.Space.New()}
}

// Add copies a record into the sorter.
func (s *Sorter) Add(key, value []byte) error {
	if len(s.items) > 0 && len(s.records)+len(key)+len(value)+2*itemBytes*len(s.items) > s.config.Memory {
		if err := s.spill(); err != nil {
			return err
		}
	}
	s.items = append(doubled(s.items, 1), item{word: wordOf(key), offset: uint32(len(s.records))})
	s.records = spool.AppendRecord(doubled(s.records, len(key)+len(value)), key, value)
	return nil
}

// doubled makes room for n more elements. Append alone would grow a large
// slice by a quarter at a time, and copy it five times over.
func doubled[T any](s []T, n int) []T {
	if len(s)+n <= cap(s) {
		return s
	}
	return slices.Grow(s, max(n, len(s)))
}

// Sort ends the input, and returns the records in order.
func (s *Sorter) Sort() (*Iterator, error) {
	if len(s.runs) == 0 {
		return s.sortBuffer(), s.err
	}
	if err := s.spill(); err != nil {
		return nil, err
	}
	s.records, s.items, s.scratch = nil, nil, nil // the merge needs their memory
	for width := max(2, s.config.Memory/blockBytes); len(s.runs) > width; {
		if err := s.mergePass(width); err != nil {
			return nil, err
		}
	}
	return s.merge(s.runs), s.err
}

// Close frees the sorter's runs. Its Iterator must not be used afterwards.
func (s *Sorter) Close() { s.spool.Close() }

func (s *Sorter) sortBuffer() *Iterator {
	s.scratch = slices.Grow(s.scratch[:0], len(s.items))[:len(s.items)]
	s.sortItems(s.items, s.scratch, 0)
	return &Iterator{sorter: s, items: s.items}
}

// spill turns the buffer into a run.
func (s *Sorter) spill() error {
	sorted, err := writeRun(s.spool, s.sortBuffer())
	s.runs = append(s.runs, sorted)
	s.records, s.items = s.records[:0], s.items[:0]
	return err
}

// mergePass replaces each width neighbouring runs with one.
func (s *Sorter) mergePass(width int) error {
	next := s.config.Space.New()
	var merged []run
	for group := range slices.Chunk(s.runs, width) {
		longer, err := writeRun(next, s.merge(group))
		if err != nil {
			next.Close()
			return err
		}
		merged = append(merged, longer)
	}
	s.spool.Close()
	s.spool, s.runs = next, merged
	return nil
}

func writeRun(to *spool.Spool, records *Iterator) (run, error) {
	var blocks run
	data := make([]byte, 0, 2*blockBytes)
	for more := true; more; {
		if more = records.Next(); more {
			data = spool.AppendRecord(data, records.key, records.value)
		}
		if len(data) >= blockBytes || !more && len(data) > 0 {
			block, err := to.Put(data)
			if err != nil {
				return nil, err
			}
			blocks, data = append(blocks, block), data[:0]
		}
	}
	return blocks, records.Err()
}

// worked counts records handled, and reports whether the sort may go on.
func (s *Sorter) worked(records int) bool {
	if s.work += records; s.work >= yieldRecords {
		s.yield()
	}
	return s.err == nil
}

func (s *Sorter) yield() {
	s.work = 0
	if s.config.Yield != nil && s.err == nil {
		s.err = s.config.Yield()
	}
}

// An Iterator walks sorted records.
type Iterator struct {
	sorter     *Sorter
	items      []item      // what is left of the buffer, or
	tournament *tournament // the runs being merged
	key, value []byte
}

// Next moves to the next record. After it returns false, see Err.
func (it *Iterator) Next() bool {
	if !it.sorter.worked(1) {
		return false
	}
	if it.tournament != nil {
		winner := it.tournament.next()
		it.key, it.value = winner.key, winner.value
		return !winner.ended && it.sorter.err == nil
	}
	if len(it.items) == 0 {
		return false
	}
	it.key, it.value, _ = spool.CutRecord(it.sorter.records[it.items[0].offset:])
	it.items = it.items[1:]
	return true
}

// Key returns the record's key, which is valid until the next call of Next.
func (it *Iterator) Key() []byte { return it.key }

// Value returns the record's value, which is valid as long as its key.
func (it *Iterator) Value() []byte { return it.value }

// Err returns the error that ended the walk early, if any.
func (it *Iterator) Err() error { return it.sorter.err }
