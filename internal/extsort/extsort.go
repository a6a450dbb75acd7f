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
	"bytes"
	"math"
	"slices"

	"ledgerline/internal/spool"
)

const (
	// blockBytes is the size of a run's blocks. A merge holds one for each run.
	blockBytes = 32 << 10
	// cacheBytes is a buffer that stays in a core's cache while it is sorted.
	cacheBytes = 2 << 20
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
	block   []byte // of the run being written
	shared  []byte // the prefix of every key in the runs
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
	if err := s.makeRoom(len(key) + len(value)); err != nil {
		return err
	}
	s.items = append(doubled(s.items, 1), item{word: wordOf(key), offset: uint32(len(s.records))})
	s.records = spool.AppendRecord(doubled(s.records, len(key)+len(value)), key, value)
	return nil
}

// AddBlock is Add for each record of a small block that spool.AppendRecord
// made. It returns how many there were.
func (s *Sorter) AddBlock(block []byte) (int, error) {
	if err := s.makeRoom(len(block)); err != nil {
		return 0, err
	}
	s.records = append(doubled(s.records, len(block)), block...)
	items, before := s.items, len(s.items)
	for len(block) > 0 {
		key, _, rest := spool.CutRecord(block)
		items = append(doubled(items, 1), item{word: wordOf(key), offset: uint32(len(s.records) - len(block))})
		block = rest
	}
	s.items = items
	return len(items) - before, nil
}

func (s *Sorter) makeRoom(size int) error {
	if len(s.items) > 0 && len(s.records)+size+2*itemBytes*len(s.items) > s.bufferBytes() {
		return s.spill()
	}
	return nil
}

// bufferBytes is small for as long as the runs can still be merged in one pass.
func (s *Sorter) bufferBytes() int {
	if len(s.runs) < s.mergeWidth()/2 {
		return min(cacheBytes, s.config.Memory)
	}
	return s.config.Memory
}

func (s *Sorter) mergeWidth() int { return max(2, s.config.Memory/blockBytes) }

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
	for width := s.mergeWidth(); len(s.runs) > width; {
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
	sorted, err := s.writeRun(s.spool, s.sortBuffer())
	s.narrowShared()
	s.runs = append(s.runs, sorted)
	s.records, s.items = s.records[:0], s.items[:0]
	return err
}

// narrowShared takes the sorted buffer into account. What its first and last
// keys share, all do.
func (s *Sorter) narrowShared() {
	first, _, _ := spool.CutRecord(s.records[s.items[0].offset:])
	last, _, _ := spool.CutRecord(s.records[s.items[len(s.items)-1].offset:])
	if len(s.runs) == 0 {
		s.shared = bytes.Clone(first)
	}
	s.shared = commonPrefix(commonPrefix(s.shared, first), last)
}

func commonPrefix(a, b []byte) []byte {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}

// mergePass replaces each width neighbouring runs with one.
func (s *Sorter) mergePass(width int) error {
	next := s.config.Space.New()
	var merged []run
	for group := range slices.Chunk(s.runs, width) {
		longer, err := s.writeRun(next, s.merge(group))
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

func (s *Sorter) writeRun(to *spool.Spool, records *Iterator) (run, error) {
	var blocks run
	data := slices.Grow(s.block[:0], 2*blockBytes)
	s.block = data
	for more := true; more; {
		if more = records.Next(); more {
			data = append(data, records.record...)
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
	record     []byte
	key, value []byte // within record
}

// Next moves to the next record. After it returns false, see Err.
func (it *Iterator) Next() bool {
	if !it.sorter.worked(1) {
		return false
	}
	if it.tournament != nil {
		winner := it.tournament.next()
		it.record, it.key, it.value = winner.record, winner.key, winner.value
		return !winner.ended && it.sorter.err == nil
	}
	if len(it.items) == 0 {
		return false
	}
	records := it.sorter.records[it.items[0].offset:]
	key, value, rest := spool.CutRecord(records)
	it.record, it.key, it.value = records[:len(records)-len(rest)], key, value
	it.items = it.items[1:]
	return true
}

// Key returns the record's key, which is valid until the next call of Next.
func (it *Iterator) Key() []byte { return it.key }

// Value returns the record's value, which is valid as long as its key.
func (it *Iterator) Value() []byte { return it.value }

// Err returns the error that ended the walk early, if any.
func (it *Iterator) Err() error { return it.sorter.err }
