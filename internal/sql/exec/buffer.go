package exec

import (
	"bytes"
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
