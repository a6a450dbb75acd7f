package exec

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"sort"

	"ledgerline/internal/storage/spool"
	"ledgerline/internal/value/datum"
)

// A rowIndex finds rows by key. It is a hash table until that passes the spill threshold. Then it is sorted
// by the keys' hashes into a rowBuffer, and a search reads one block from disk. Either way its user
// searches in any order that it likes, so a join that spills can still stream and keep its order.
type rowIndex struct {
	x               *Execution
	row             []datum.Datum
	held            int    // bytes charged to the execution
	encoded, record []byte // a row, and that after its key

	// The entries of a bucket form a ring, in the order of their arrival.
	buckets []int32 // one more than the position of each one's last entry
	entries []indexEntry
	linked  int      // how many of those are in their rings
	chunks  [][]byte // of records

	sorter *sorter // while it spills
	sorted *rowBuffer
	cursor *cursor
	seeks  int // since it spilled

	// The search in progress.
	key, place []byte
	hash       uint32
	all        bool
	position   int // of the next row to look at; -1 at the end
	found      int // the position of the last row returned
	begin      int // in a spilled index, no row before it has the place, or a later one
}

type indexEntry struct {
	chunk, offset int32
	hash          uint32
	next          int32
}

const (
	// indexEntryBytes is what the hash table takes for a row beside its record, with room for growth.
	indexEntryBytes = 32
	maxChunkBytes   = 32 << 10
)

var hashSeed = maphash.MakeSeed()

// hashOf gives adjacent hashes to keys that differ only in their last byte. Rows mostly come
// in runs of rising keys, whose searches then share their misses of the processor's caches.
func hashOf(key []byte) uint64 {
	last := len(key) - 1
	if last < 0 {
		return 0
	}
	return maphash.Bytes(hashSeed, key[:last]) + uint64(key[last])
}

// appendPlace appends what a spilled index is sorted by.
func appendPlace(dst []byte, hash uint64) []byte { return binary.BigEndian.AppendUint64(dst, hash) }

func (x *Execution) newRowIndex(width int) *rowIndex {
	t := &rowIndex{x: x, row: make([]datum.Datum, width), sorted: &rowBuffer{x: x, width: width}}
	x.own(t)
	return t
}

// hasInMemory may be called between two adds. It reports false once the index has spilled.
func (t *rowIndex) hasInMemory(key []byte) bool {
	t.link()
	for t.seek(key); t.position >= 0; {
		if found, _, _ := t.step(); bytes.Equal(found, key) {
			return true
		}
	}
	return false
}

func (t *rowIndex) bucket(hash uint32) *int32 { return &t.buckets[int(hash)&(len(t.buckets)-1)] }

// link puts the new entries in their rings. In a loop of its own, their cache misses overlap.
func (t *rowIndex) link() {
	if len(t.entries) > len(t.buckets) {
		t.buckets, t.linked = make([]int32, 1<<bits.Len(uint(len(t.entries)))), 0
	}
	for ; t.linked < len(t.entries); t.linked++ {
		e, position := &t.entries[t.linked], int32(t.linked)
		last := t.bucket(e.hash)
		e.next = position
		if *last != 0 {
			e.next, t.entries[*last-1].next = t.entries[*last-1].next, position
		}
		*last = position + 1
	}
}

// after returns the next position in an entry's ring, or -1 if that has come round.
func (t *rowIndex) after(position int) int {
	if next := int(t.entries[position].next); next > position {
		return next
	}
	return -1
}

// skipTo moves the search to the first entry with its hash, from a position in its ring on.
func (t *rowIndex) skipTo(position int) {
	for position >= 0 && t.entries[position].hash != t.hash {
		position = t.after(position)
	}
	t.position = position
}

func (t *rowIndex) entry(position int) (key, value []byte) {
	e := t.entries[position]
	key, value, _ = spool.CutRecord(t.chunks[e.chunk][e.offset:])
	return key, value
}

func (t *rowIndex) add(key []byte, row []datum.Datum) error {
	t.encoded = datum.AppendValues(t.encoded[:0], row[:len(t.row)])
	size := len(key) + len(t.encoded) + indexEntryBytes
	if t.sorter == nil && (t.held+size > t.x.spillThreshold() || !t.x.Env.Memory.TryGrow(size)) {
		if err := t.spill(); err != nil {
			return err
		}
	}
	if t.sorter != nil {
		return t.addToSorter(key, t.encoded)
	}
	t.record = spool.AppendRecord(t.record[:0], key, t.encoded)
	e := t.store(t.record)
	e.hash = uint32(hashOf(key))
	t.entries, t.held = append(t.entries, e), t.held+size
	return nil
}

// store copies a record into a chunk. The chunks grow with the table, and a wide record has one to itself.
func (t *rowIndex) store(record []byte) indexEntry {
	last := len(t.chunks) - 1
	if last < 0 || len(record) > cap(t.chunks[last])-len(t.chunks[last]) {
		size := len(record)
		if size < maxChunkBytes/8 {
			size = min(size+t.held, maxChunkBytes)
		}
		t.chunks, last = append(t.chunks, make([]byte, 0, size)), last+1
	}
	e := indexEntry{chunk: int32(last), offset: int32(len(t.chunks[last]))}
	t.chunks[last] = append(t.chunks[last], record...)
	return e
}

func (t *rowIndex) addToSorter(key, value []byte) error {
	t.place, t.record = appendPlace(t.place[:0], hashOf(key)), spool.AppendRecord(t.record[:0], key, value)
	return t.sorter.add(t.place, t.record)
}

func (t *rowIndex) spill() error {
	t.x.Env.Memory.Shrink(t.held)
	t.sorter, t.buckets, t.held = &sorter{x: t.x}, nil, 0
	for position, e := range t.entries {
		if e.chunk > 0 {
			t.chunks[e.chunk-1] = nil
		}
		if err := t.addToSorter(t.entry(position)); err != nil {
			return err
		}
	}
	t.entries, t.chunks = nil, nil
	return nil
}

// finish must be called between the last add and the first seek.
func (t *rowIndex) finish() error {
	if t.sorter == nil {
		t.link()
		return nil
	}
	t.sorted.spool, t.cursor = t.x.Workspace.disk.New(), t.sorted.newCursor()
	err := t.sorter.finish()
	for more := true; more && err == nil; {
		var r record
		r, more, err = t.sorter.next()
		if more && err == nil {
			err = t.sorted.addRecord(r.key, r.value)
		}
	}
	t.sorter.close()
	t.sorter = nil
	return err
}

func (t *rowIndex) len() int { return len(t.entries) + t.sorted.count }

// isThrashing reports whether the index has spilled, and its searches have read about as much as all of it.
func (t *rowIndex) isThrashing() bool { return t.seeks > len(t.sorted.blocks) }

// seek starts a search for a key, which must not change while the search lasts.
func (t *rowIndex) seek(key []byte) {
	t.key, t.all, t.position = key, false, -1
	hash := hashOf(key)
	if t.cursor == nil {
		t.hash = uint32(hash)
		if t.buckets != nil && *t.bucket(t.hash) != 0 {
			t.skipTo(int(t.entries[*t.bucket(t.hash)-1].next))
		}
		return
	}
	if hash < binary.BigEndian.Uint64(t.place) {
		t.begin = 0
	}
	t.place, t.seeks = appendPlace(t.place[:0], hash), t.seeks+1
	blocks := t.sorted.blocks
	after := sort.Search(len(blocks), func(i int) bool {
		return blocks[i].first == t.sorted.count || bytes.Compare(blocks[i].firstKey, t.place) >= 0
	})
	t.begin = max(t.begin, blocks[max(after-1, 0)].first)
	t.position = t.begin
}

// seekAll starts a pass over all rows.
func (t *rowIndex) seekAll() { t.all, t.position = true, 0 }

// next returns the search's next row, or nil at its end.
func (t *rowIndex) next() ([]datum.Datum, error) {
	for t.position >= 0 && t.position < t.len() {
		key, value, err := t.step()
		if err != nil {
			return nil, err
		}
		if t.all || bytes.Equal(key, t.key) {
			if _, err := datum.DecodeValues(value, t.row); err != nil {
				return nil, err
			}
			return t.row, t.x.checkpoint()
		}
	}
	return nil, nil
}

// step returns the row at the search's position, and moves that on.
func (t *rowIndex) step() (key, value []byte, err error) {
	t.found = t.position
	t.position++
	if t.cursor == nil {
		if !t.all {
			t.skipTo(t.after(t.found))
		}
		key, value = t.entry(t.found)
		return key, value, nil
	}
	place, record, err := t.cursor.record(t.found)
	switch order := bytes.Compare(place, t.place); {
	case err != nil:
		return nil, nil, err
	case t.all:
	case order < 0:
		t.begin = t.position
	case order > 0:
		t.position = -1
	}
	key, value, _ = spool.CutRecord(record)
	return key, value, nil
}

// close empties the index, which may then be filled again.
func (t *rowIndex) close() {
	if t.sorter != nil {
		t.sorter.close()
	}
	t.sorted.close()
	t.x.Env.Memory.Shrink(t.held)
	*t = rowIndex{x: t.x, row: t.row, sorted: t.sorted, encoded: t.encoded, record: t.record}
}
