package exec

import (
	"bytes"
	"slices"
	"sort"

	"ledgerline/internal/storage/spool"
	"ledgerline/internal/value/datum"
)

const (
	// blockBytes is the unit in which a rowBuffer spills, and so what reading one row from disk costs.
	blockBytes = 8 << 10
	// wideBlockBytes is the most that a buffer or a cursor keeps of one block without a charge.
	wideBlockBytes = 4 * blockBytes
	// blockOverhead is what a block takes in memory even when it is on disk.
	blockOverhead = 96
)

// A rowBuffer is a list of rows, which can be read by position while it grows. Once it has
// passed the spill threshold, the blocks that follow go to disk.
type rowBuffer struct {
	x       *Execution
	width   int
	count   int
	blocks  []block // the last is in memory, and still grows
	held    int     // bytes charged to the execution
	spool   *spool.Spool
	encoded []byte
}

type block struct {
	first    int    // the position of its first row
	firstKey []byte // see rowIndex
	data     []byte // nil if it is on disk
	stored   spool.Block
}

func (x *Execution) newRowBuffer(width int) *rowBuffer {
	b := &rowBuffer{x: x, width: width}
	x.own(b)
	return b
}

func (b *rowBuffer) add(row []datum.Datum) error {
	b.encoded = datum.AppendValues(b.encoded[:0], row[:b.width])
	encoded := b.encoded
	if cap(encoded) > wideBlockBytes {
		b.encoded = nil
	}
	return b.addRecord(nil, encoded)
}

func (b *rowBuffer) addRecord(key, value []byte) error {
	if len(b.blocks) == 0 {
		b.blocks = append(b.blocks, block{})
	}
	last := &b.blocks[len(b.blocks)-1]
	if len(last.data) == 0 {
		last.firstKey = bytes.Clone(key)
	}
	last.data = spool.AppendRecord(last.data, key, value)
	b.count++
	if len(last.data) < blockBytes {
		return nil
	}
	err := b.seal(last)
	b.blocks = append(b.blocks, block{first: b.count})
	return err
}

// seal charges a full block, or writes it to disk.
func (b *rowBuffer) seal(full *block) (err error) {
	memory, overhead := &b.x.Env.Memory, blockOverhead+len(full.firstKey)
	if bytes := cap(full.data) + overhead; b.spool == nil && b.held+bytes <= b.x.spillThreshold() && memory.TryGrow(bytes) {
		b.held += bytes
		return nil
	}
	if b.spool == nil {
		b.spool = b.x.Workspace.disk.New()
		if err := b.evict(); err != nil {
			return err
		}
	}
	if full.stored, err = b.spool.Put(full.data); err == nil {
		err = memory.Grow(overhead, "a list of rows")
	}
	if err == nil {
		full.data, b.held = nil, b.held+overhead
	}
	return err
}

// evict writes the blocks that were sealed in memory to disk, which leaves room for the overhead of the later ones.
func (b *rowBuffer) evict() (err error) {
	for i := range b.blocks[:len(b.blocks)-1] {
		sealed := &b.blocks[i]
		if sealed.stored, err = b.spool.Put(sealed.data); err != nil {
			return err
		}
		b.x.Env.Memory.Shrink(cap(sealed.data))
		b.held, sealed.data = b.held-cap(sealed.data), nil
	}
	return nil
}

// close empties the buffer, which may then be filled again. Its cursors must be reset.
func (b *rowBuffer) close() {
	if b.spool != nil {
		b.spool.Close()
	}
	b.x.Env.Memory.Shrink(b.held)
	*b = rowBuffer{x: b.x, width: b.width, encoded: b.encoded}
}

// A cursor reads a rowBuffer. It is quick at positions near the last one.
type cursor struct {
	buffer  *rowBuffer
	block   int // -1 if none is loaded
	data    []byte
	offsets []int // in data, of its first few records
	row     []datum.Datum
	metered bool // it charges a wide block to the buffer's execution, and must be reset in the end
	held    int
}

func (b *rowBuffer) newCursor() *cursor {
	return &cursor{buffer: b, block: -1, row: make([]datum.Datum, b.width)}
}

func (c *cursor) reset() {
	c.buffer.x.Env.Memory.Shrink(c.held)
	c.block, c.data, c.held = -1, nil, 0
}

// at returns the row at a position. The slice is valid until the next call, and the values for good.
func (c *cursor) at(position int) ([]datum.Datum, error) {
	_, value, err := c.record(position)
	if err == nil {
		_, err = datum.DecodeValues(value, c.row)
	}
	if err == nil {
		err = c.buffer.x.checkpoint()
	}
	return c.row, err
}

func (c *cursor) record(position int) (key, value []byte, err error) {
	blocks := c.buffer.blocks
	if c.block < 0 || position < blocks[c.block].first || c.block+1 < len(blocks) && position >= blocks[c.block+1].first {
		c.block = sort.Search(len(blocks), func(i int) bool { return blocks[i].first > position }) - 1
		c.data, c.offsets = nil, append(c.offsets[:0], 0)
	}
	current := &blocks[c.block]
	if current.data != nil {
		c.data = current.data
	} else if len(c.data) < blockBytes { // it has not been read, or only while it was still growing
		if more := int(current.stored.DiskBytes()) - c.held; c.metered && more > wideBlockBytes {
			if err := c.buffer.x.Env.Memory.Grow(more, "a window"); err != nil {
				return nil, nil, err
			}
			c.held += more
		}
		if c.data, err = c.buffer.spool.Get(current.stored, new([]byte)); err != nil {
			return nil, nil, err
		}
	}
	for len(c.offsets) <= position-current.first {
		_, _, rest := spool.CutRecord(c.data[c.offsets[len(c.offsets)-1]:])
		c.offsets = append(c.offsets, len(c.data)-len(rest))
	}
	key, value, _ = spool.CutRecord(c.data[c.offsets[position-current.first]:])
	return key, value, nil
}

// A rowIndex finds rows by key. It is a hash table until that passes the spill threshold. Then it
// is sorted by key into a rowBuffer, and a search reads one block from disk. Either way its user
// searches in any order that it likes, so a join that spills still streams and keeps its order.
type rowIndex struct {
	x    *Execution
	row  []datum.Datum
	held int // bytes charged to the execution

	chains  map[string]chain
	entries []indexEntry

	sorter  *sorter // while it spills
	sorted  *rowBuffer
	cursor  *cursor
	encoded []byte

	// The search in progress.
	key      []byte
	all      bool
	position int // of the next row to look at; -1 at the end
	found    int // the position of the last row returned
}

// A chain links the entries with one key, in the order of their arrival.
type chain struct{ first, last int32 }

type indexEntry struct {
	value []byte
	next  int32 // -1 at the end of its chain
}

func (x *Execution) newRowIndex(width int) *rowIndex {
	t := &rowIndex{x: x, row: make([]datum.Datum, width), sorted: &rowBuffer{x: x, width: width}}
	x.own(t)
	return t
}

func (t *rowIndex) hasInMemory(key []byte) bool {
	_, ok := t.chains[string(key)]
	return ok
}

func (t *rowIndex) add(key []byte, row []datum.Datum) error {
	t.encoded = datum.AppendValues(t.encoded[:0], row[:len(t.row)])
	size := len(key) + len(t.encoded) + mapEntryBytes + recordBytes
	if t.sorter == nil && (t.held+size > t.x.spillThreshold() || !t.x.Env.Memory.TryGrow(size)) {
		if err := t.spill(); err != nil {
			return err
		}
	}
	if t.sorter != nil {
		return t.sorter.add(key, t.encoded)
	}
	if t.chains == nil {
		t.chains = map[string]chain{}
	}
	added := int32(len(t.entries))
	c, ok := t.chains[string(key)]
	if ok {
		t.entries[c.last].next = added
	} else {
		c.first = added
	}
	t.chains[string(key)], t.entries = chain{c.first, added}, append(t.entries, indexEntry{slices.Clone(t.encoded), -1})
	t.held += size
	return nil
}

func (t *rowIndex) spill() error {
	t.x.Env.Memory.Shrink(t.held)
	chains, entries := t.chains, t.entries
	t.sorter, t.chains, t.entries, t.held = &sorter{x: t.x}, nil, nil, 0
	for key, c := range chains {
		for i := c.first; i >= 0; i = entries[i].next {
			if err := t.sorter.add([]byte(key), entries[i].value); err != nil {
				return err
			}
			entries[i].value = nil
		}
	}
	return nil
}

// finish must be called between the last add and the first seek.
func (t *rowIndex) finish() error {
	if t.sorter == nil {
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

// seek starts a search for a key, which must not change while the search lasts.
func (t *rowIndex) seek(key []byte) {
	t.key, t.all, t.position = key, false, -1
	if t.cursor != nil {
		blocks := t.sorted.blocks
		after := sort.Search(len(blocks), func(i int) bool {
			return blocks[i].first == t.sorted.count || bytes.Compare(blocks[i].firstKey, key) >= 0
		})
		t.position = blocks[max(after-1, 0)].first
	} else if c, ok := t.chains[string(key)]; ok {
		t.position = int(c.first)
	}
}

// seekAll starts a pass over all rows.
func (t *rowIndex) seekAll() { t.all, t.position = true, 0 }

// next returns the search's next row, or nil at its end.
func (t *rowIndex) next() ([]datum.Datum, error) {
	value, ok, err := t.nextValue()
	if !ok {
		return nil, err
	}
	if _, err := datum.DecodeValues(value, t.row); err != nil {
		return nil, err
	}
	return t.row, t.x.checkpoint()
}

func (t *rowIndex) nextValue() (value []byte, ok bool, err error) {
	for t.position >= 0 && t.position < t.len() {
		t.found = t.position
		t.position++
		if t.cursor == nil {
			if !t.all {
				t.position = int(t.entries[t.found].next)
			}
			return t.entries[t.found].value, true, nil
		}
		key, value, err := t.cursor.record(t.found)
		switch order := bytes.Compare(key, t.key); {
		case err != nil:
			return nil, false, err
		case t.all || order == 0:
			return value, true, nil
		case order > 0:
			t.position = -1
		}
	}
	return nil, false, nil
}

// close empties the index, which may then be filled again.
func (t *rowIndex) close() {
	if t.sorter != nil {
		t.sorter.close()
	}
	t.sorted.close()
	t.x.Env.Memory.Shrink(t.held)
	*t = rowIndex{x: t.x, row: t.row, sorted: t.sorted, encoded: t.encoded}
}

// A keySet is a set of rows in memory.
type keySet struct {
	x    *Execution
	what string // that needs it
	keys map[string]struct{}
	key  []byte
}

// add reports whether the values are new.
func (s *keySet) add(values []datum.Datum) (bool, error) {
	s.key = appendKeys(s.key[:0], values)
	if _, ok := s.keys[string(s.key)]; ok {
		return false, nil
	}
	if s.keys == nil {
		s.keys = map[string]struct{}{}
	}
	s.keys[string(s.key)] = struct{}{}
	return true, s.x.Env.Memory.Grow(len(s.key)+mapEntryBytes, s.what)
}
