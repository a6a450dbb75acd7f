// Package extsort sorts any number of records, each a key and a value of
// bytes, in bounded memory.
//
// Records gather in a buffer. A full buffer is radix sorted and written to a
// spool as a run, and the runs are merged at the end. Input that fits in the
// buffer never reaches the spool.
//
// Several goroutines can share one sort. Each adds records to a fork of its own,
// and each then merges a range of the keys.
//
// Invariants:
//
//   - The order is that of bytes.Compare, and equal keys keep the order in
//     which they were added, unless they went to different forks.
//   - A Sorter holds about Config.Memory bytes, plus one record for each run
//     that it is merging. So does each fork. Nothing is allocated for a single record.
package extsort

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/crlib/crbytes"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/storage/spool"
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
	largest int    // of the records given to Add
	*runSet
	work int   // records handled since the last Yield
	err  error // from Yield or from the spool; it ends the sort
}

// A runSet holds the runs of a Sorter and its forks.
type runSet struct {
	spool  *spool.Spool
	mu     sync.Mutex // needed until the input ends
	runs   []run      // oldest first
	shared []byte     // the prefix of every key in them
}

// A run is a sorted sequence of records.
type run []block

type block struct {
	spool.Block
	first string // its first key, cut to boundBytes
}

// New returns an empty Sorter, which the caller must close.
func New(config Config) *Sorter {
	config.Memory = min(config.Memory, maxMemory)
	return &Sorter{config: config, runSet: &runSet{spool: config.Space.New()}}
}

// Fork returns a Sorter for another goroutine, with a buffer of its own. It can
// add records to s, and must then be flushed before s ends the input. Or it can
// merge ranges of s. It needs no closing.
func (s *Sorter) Fork(yield func() error) *Sorter {
	return &Sorter{config: Config{s.config.Memory, s.config.Space, yield}, runSet: s.runSet}
}

// Runs returns how many buffers have been written out, by all forks.
func (s *Sorter) Runs() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.runs)
}

// Flush writes the buffer out, and frees it.
func (s *Sorter) Flush() error {
	if len(s.items) > 0 {
		s.err = s.spill()
	}
	s.records, s.items, s.scratch = nil, nil, nil
	return s.err
}

// Add copies a record into the sorter.
func (s *Sorter) Add(key, value []byte) error {
	if err := s.spillIfFull(len(key) + len(value)); err != nil {
		return err
	}
	s.largest = max(s.largest, len(key)+len(value))
	offset := len(s.records)
	s.records = spool.AppendRecord(doubled(s.records, len(key)+len(value)), key, value)
	s.items = append(doubled(s.items, 1), item{wordOf(key), uint32(offset), uint32(len(s.records) - offset)})
	return nil
}

// AddBlock is Add for each record of a small block that spool.AppendRecord
// made. It returns how many there were.
func (s *Sorter) AddBlock(block []byte) (int, error) {
	if err := s.spillIfFull(len(block)); err != nil {
		return 0, err
	}
	s.records = append(doubled(s.records, len(block)), block...)
	items, before := s.items, len(s.items)
	for len(block) > 0 {
		key, _, rest := spool.CutRecord(block)
		items = append(doubled(items, 1), item{wordOf(key), uint32(len(s.records) - len(block)), uint32(len(block) - len(rest))})
		block = rest
	}
	s.items = items
	return len(items) - before, nil
}

func (s *Sorter) spillIfFull(size int) error {
	if len(s.items) > 0 && len(s.records)+size+2*itemBytes*len(s.items) > s.bufferBytes() {
		return s.spill()
	}
	return nil
}

// bufferBytes is small for as long as the runs can still be merged in one pass.
func (s *Sorter) bufferBytes() int {
	if s.Runs() < s.mergeWidth()/2 {
		return min(cacheBytes, s.config.Memory)
	}
	return s.config.Memory
}

// mergeWidth allows for a block that is as large as the largest record.
func (s *Sorter) mergeWidth() int { return max(2, s.config.Memory/max(blockBytes, s.largest)) }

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
	ranges, err := s.Split(1)
	if err != nil {
		return nil, err
	}
	return s.Merge(ranges[0]), s.err
}

// Split ends the input, and cuts it into up to n ranges of about one size, in
// order. If it has all stayed in the buffer there is one, which no fork can merge.
func (s *Sorter) Split(n int) ([]Range, error) {
	if len(s.runs) == 0 {
		s.sortBuffer()
		return []Range{{}}, s.err
	}
	if err := s.Flush(); err != nil { // the merge needs the memory
		return nil, err
	}
	for width := s.mergeWidth(); len(s.runs) > width; {
		if err := s.mergePass(width); err != nil {
			return nil, err
		}
	}
	return rangesOf(s.runs, n), nil
}

// Merge returns the records of a range in order.
func (s *Sorter) Merge(keys Range) *Iterator {
	if len(s.runs) == 0 {
		return &Iterator{sorter: s, items: s.items, at: new(reader)}
	}
	return s.merge(s.runs, keys)
}

// Close frees the sorter's runs. Its Iterator must not be used afterwards.
func (s *Sorter) Close() { s.spool.Close() }

func (s *Sorter) sortBuffer() {
	s.scratch = slices.Grow(s.scratch[:0], len(s.items))[:len(s.items)]
	s.sortItems(s.items, s.scratch, 0)
}

// spill turns the buffer into a run.
func (s *Sorter) spill() error {
	s.sortBuffer()
	// This loop does not read the records, so its cache misses overlap.
	w := s.newRunWriter(s.spool)
	for items := range slices.Chunk(s.items, yieldRecords) {
		if !s.worked(len(items)) {
			break
		}
		for _, it := range items {
			w.add(s.records[it.offset:][:it.size])
		}
	}
	sorted, err := w.finish()
	s.mu.Lock()
	defer s.mu.Unlock()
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
	s.shared = s.shared[:min(crbytes.CommonPrefix(s.shared, first), crbytes.CommonPrefix(s.shared, last))]
}

// mergePass replaces each width neighbouring runs with one.
func (s *Sorter) mergePass(width int) error {
	next := s.config.Space.New()
	var merged []run
	for group := range slices.Chunk(s.runs, width) {
		w := s.newRunWriter(next)
		for records := s.merge(group, Range{}); records.Next(); {
			w.add(records.at.record)
		}
		longer, err := w.finish()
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

// A runWriter cuts sorted records into the blocks of a run. Its error is the sorter's.
type runWriter struct {
	sorter *Sorter
	to     *spool.Spool
	data   []byte // of the block being filled
	blocks run
}

func (s *Sorter) newRunWriter(to *spool.Spool) runWriter {
	s.block = slices.Grow(s.block[:0], 2*blockBytes)
	return runWriter{sorter: s, to: to, data: s.block}
}

func (w *runWriter) add(record []byte) {
	w.data = append(w.data, record...)
	if len(w.data) >= blockBytes {
		w.finishBlock()
	}
}

func (w *runWriter) finishBlock() {
	if len(w.data) > 0 && w.sorter.err == nil {
		key, _, _ := spool.CutRecord(w.data)
		b := block{first: string(key[:min(len(key), boundBytes)])}
		b.Block, w.sorter.err = w.to.Put(w.data)
		w.blocks = append(w.blocks, b)
	}
	w.data = w.data[:0]
}

func (w *runWriter) finish() (run, error) {
	w.finishBlock()
	return w.blocks, w.sorter.err
}

// worked counts records handled, and reports whether the sort may go on.
func (s *Sorter) worked(records int) bool {
	s.work += records
	if s.work >= yieldRecords {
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
	at         *reader     // holds the current record
	previous   []byte      // the key before it, if invariant.Enabled
}

// Next moves to the next record. After it returns false, see Err.
func (it *Iterator) Next() bool {
	s := it.sorter
	s.work++
	if s.work >= yieldRecords {
		s.yield()
	}
	if it.tournament != nil {
		it.at = it.tournament.next()
		if it.at.ended || s.err != nil {
			return false
		}
		it.checkOrder()
		return true
	}
	if len(it.items) == 0 || s.err != nil {
		return false
	}
	it.at.key, it.at.value, _ = spool.CutRecord(s.records[it.items[0].offset:])
	it.items = it.items[1:]
	it.checkOrder()
	return true
}

func (it *Iterator) checkOrder() {
	if invariant.Enabled {
		if bytes.Compare(it.at.key, it.previous) < 0 {
			invariant.Violated("a sort has returned the key %x after %x", it.at.key, it.previous)
		}
		it.previous = append(it.previous[:0], it.at.key...)
	}
}

// Key returns the record's key, which is valid until the next call of Next.
func (it *Iterator) Key() []byte { return it.at.key }

// Value returns the record's value, which is valid as long as its key.
func (it *Iterator) Value() []byte { return it.at.value }

// Err returns the error that ended the walk early, if any.
func (it *Iterator) Err() error { return it.sorter.err }
