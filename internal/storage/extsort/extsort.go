// Package extsort sorts any number of records, each a key and a value of
// bytes, in bounded memory.
//
// Records gather in a buffer. A full buffer is sorted (buckets.go, radix.go) and written to a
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
	"math"
	"slices"
	"sync"

	"ledgerline/internal/base/packed"
	"ledgerline/internal/storage/spool"
)

const (
	// blockBytes is the size of a run's blocks. A merge holds one for each run.
	blockBytes = 32 << 10
	// cacheBytes is a buffer that stays in a core's cache while it is sorted. Records are read at random, so they get
	// no larger one. Short ones do, if there is leastLargeBytes of memory: a smaller buffer would not spare them the merge.
	cacheBytes, leastLargeBytes = 2 << 20, 12 << 20
	// maxMemory keeps an offset into the buffer within 32 bits.
	maxMemory = math.MaxInt32
	// yieldRecords is how many records are handled between calls of Yield.
	yieldRecords = 2048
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
	config   Config
	records  []byte   // of the buffer, in the order of arrival, but for the short ones
	input    bucket   // an item for each record of the buffer, until that is sorted
	buckets  []bucket // those items meanwhile, the smallest keys last
	items    []item   // of the bucket that was sorted last
	scratch  []item
	tail     [3 * spool.ShortRecordBytes]byte // the end of a block, with spare capacity
	counters []uint32                         // of a radix sort
	block    []byte                           // of the run being written
	largest  int                              // of the records given to Add
	*runSet
	work int   // records handled since the last Yield
	err  error // from Yield or from the spool; it ends the sort
}

// A runSet holds the runs of a Sorter and its forks.
type runSet struct {
	spool *spool.Spool
	mu    sync.Mutex // needed until the input ends
	runs  []run      // oldest first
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
	if s.input.count > 0 {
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
	it := item{wordOf(key), wordOf(key[min(len(key), wordBytes):])}
	if !isShort(len(key), len(value)) {
		offset, size := len(s.records), len(key)+len(value)
		s.largest, s.records = max(s.largest, size), spool.AppendRecord(doubled(s.records, size), key, value)
		it = recordItem(it.word, offset, len(s.records)-offset)
	}
	s.input.room()[0] = it
	s.input.count++
	return nil
}

// AddBlock is Add for each record of a small block that spool.AppendRecord
// made. It returns how many there were.
func (s *Sorter) AddBlock(block []byte) (int, error) {
	if err := s.spillIfFull(len(block)); err != nil {
		return 0, err
	}
	before := s.input.count
	for count := 1; count > 0 && len(block) > 0; s.input.count += count {
		if len(block) < 2*spool.ShortRecordBytes {
			block = append(s.tail[:0], block...)
		}
		count, block = cutShortRecords(s.input.room(), block)
	}
	// From the first long record on, all are kept as records.
	base := len(s.records)
	s.records = append(doubled(s.records, len(block)), block...)
	for at := 0; at < len(block); {
		room, count := s.input.room(), 0
		for ; count < len(room) && at < len(block); count++ {
			key, value, end := spool.LocateShortRecord(block, at)
			if end == 0 {
				key, value, end = spool.LocateRecord(block, at)
			}
			room[count], at = recordItem(wordOf(block[key:value]), base+at, end-at), end
		}
		s.input.count += count
	}
	return s.input.count - before, nil
}

// cutShortRecords makes items of the short records at the start of a block. It stops within ShortRecordBytes of its capacity.
func cutShortRecords(items []item, block []byte) (count int, rest []byte) {
	at := 0
	for ; count < len(items) && at < len(block) && at+spool.ShortRecordBytes <= cap(block); count++ {
		key, value, end := spool.LocateShortRecord(block, at)
		if end == 0 || !isShort(value-key, end-value) {
			break
		}
		items[count], at = shortItem(packed.Window(block, key), value-key), end
	}
	return count, block[at:]
}

// doubled makes room for n more bytes. Append alone would grow a large
// slice by a quarter at a time, and copy it five times over.
func doubled(s []byte, n int) []byte {
	if len(s)+n <= cap(s) {
		return s
	}
	return slices.Grow(s, max(n, len(s)))
}

func (s *Sorter) spillIfFull(size int) error {
	if s.input.count > 0 && len(s.records)+size+itemBytes*(s.input.count+2*min(s.input.count, maxBucketItems)) > s.bufferBytes() {
		return s.spill()
	}
	return nil
}

// bufferBytes is small only for as long as the runs can still be merged in one pass.
func (s *Sorter) bufferBytes() int {
	mostlyShort := len(s.records) <= s.input.count
	if mostlyShort && s.config.Memory >= leastLargeBytes || s.Runs() >= s.mergeWidth()/2 {
		return s.config.Memory
	}
	return min(cacheBytes, s.config.Memory)
}

// mergeWidth allows for a block that is as large as the largest record.
func (s *Sorter) mergeWidth() int { return max(2, s.config.Memory/max(blockBytes, s.largest)) }

// Sort ends the input, and returns the records in order.
func (s *Sorter) Sort() (*Iterator, error) {
	ranges, err := s.Split(1)
	if err != nil {
		return nil, err
	}
	return s.Merge(ranges[0]), s.err
}

// Split ends the input, and cuts it into up to n ranges of about one size, in
// order. Each can be merged once.
func (s *Sorter) Split(n int) ([]Range, error) {
	if len(s.runs) == 0 {
		ranges := s.rangesOfBuffer(n)
		return ranges, s.err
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
		s.records, s.buckets = keys.records, keys.buckets
		return &Iterator{sorter: s}
	}
	return s.merge(s.runs, keys)
}

// Close frees the sorter's runs. Its Iterator must not be used afterwards.
func (s *Sorter) Close() { s.spool.Close() }

// spill turns the buffer into a run.
func (s *Sorter) spill() error {
	s.endInput()
	s.records = slices.Grow(s.records, packed.Slack)
	w := s.newRunWriter(s.spool)
	for bucket := s.nextSorted(); len(bucket) > 0; bucket = s.nextSorted() {
		for items := range slices.Chunk(bucket, yieldRecords) {
			if !s.worked(len(items)) {
				break
			}
			w.gather(s.records, items)
		}
	}
	sorted, err := w.finish()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runs = append(s.runs, sorted)
	s.records = s.records[:0]
	return err
}

// mergePass replaces each width neighbouring runs with one.
func (s *Sorter) mergePass(width int) error {
	next := s.config.Space.New()
	var merged []run
	for group := range slices.Chunk(s.runs, width) {
		w := s.newRunWriter(next)
		for records := s.merge(group, Range{}); records.Next(); {
			w.add(records.Key(), records.Value())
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

// gather adds the records of some items. It does not wait for any record's bytes, so its cache misses overlap.
func (w *runWriter) gather(records []byte, items []item) {
	for len(items) > 0 {
		if items[0].rest >= inBuffer {
			w.data = slices.Grow(w.data, items[0].size()+packed.Slack)
		}
		w.data, items = fillBlock(w.data, records, items)
		if len(w.data) >= blockBytes {
			w.finishBlock()
		}
	}
}

// fillBlock appends records until the block is full or has no room, and returns the items that are left.
func fillBlock(block, records []byte, items []item) ([]byte, []item) {
	at, i := len(block), 0
	for ; i < len(items) && at < blockBytes; i++ {
		if it := items[i]; it.rest < inBuffer {
			record := (*[spool.ShortRecordBytes]byte)(block[at : at+spool.ShortRecordBytes])
			record[0], record[1] = byte(it.shortKey((*[packed.Slack]byte)(record[2:]))), 0
			at += 2 + int(record[0])
		} else if at+it.size()+packed.Slack <= cap(block) {
			at = packed.Move(block, at, records, it.offset(), it.offset()+it.size())
		} else {
			break
		}
	}
	return block[:at], items[i:]
}

func (w *runWriter) add(key, value []byte) {
	w.data = spool.AppendRecord(w.data, key, value)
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
