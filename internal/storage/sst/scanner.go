package sst

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

var errExternalValue = errors.New("sst: a value is stored apart from its key")

// Bounds are the keys from Lower up to Upper.
type Bounds struct {
	Lower, Upper  []byte
	IncludesUpper bool
}

// A Scanner walks a table's entries forwards, straight over the columns of its
// blocks. What it returns is valid until it moves.
type Scanner struct {
	// Of the current block:
	row, end  int // the rows from end on are out of bounds
	key       colblk.PrefixBytesIter
	prefixes  colblk.PrefixBytes
	suffixes  colblk.RawBytes
	trailers  colblk.UnsafeUints
	newPrefix colblk.Bitmap
	values    colblk.RawBytes
	data      block.BufferHandle

	reader  *sstable.Reader
	buffers *block.BufferPool
	bounds  Bounds
	index   []colblk.IndexIter // for each level, from the root down
	err     error
}

// Open moves to the first entry within bounds, and reports whether there is
// one. The Scanner must be closed, before the reader is.
func (s *Scanner) Open(reader *sstable.Reader, bounds Bounds, buffers *block.BufferPool) bool {
	*s = Scanner{reader: reader, buffers: buffers, bounds: bounds, index: make([]colblk.IndexIter, 1)}
	if reader.Attributes.Has(sstable.AttributeTwoLevelIndex) {
		s.index = make([]colblk.IndexIter, 2)
	}
	if actual, err := reader.TableFormat(); actual != format {
		s.err = errors.Join(fmt.Errorf("sst: cannot scan format %d", actual), err)
		return false
	}
	var root block.Handle
	root, s.err = readRoot(reader.BlockReader().Readable())
	if s.err != nil || !s.descend(0, root) {
		return false
	}
	s.row = s.search(bounds.Lower, false)
	if s.row >= s.end {
		return s.nextBlock()
	}
	s.prefixes.SetAt(&s.key, s.row)
	return true
}

// Next moves to the next entry. After it returns false, see Err.
func (s *Scanner) Next() bool {
	s.row++
	if s.row >= s.end {
		return s.nextBlock()
	}
	s.prefixes.SetNext(&s.key)
	return true
}

// Prefix returns the entry's key without its suffix.
func (s *Scanner) Prefix() []byte { return s.key.Buf }

// Suffix returns the rest of the key.
func (s *Scanner) Suffix() []byte { return s.suffixes.Slice(s.suffixes.Offsets(s.row)) }

// Trailer returns the entry's kind, and the sequence number that the file has for it.
func (s *Scanner) Trailer() pebble.InternalKeyTrailer {
	return pebble.InternalKeyTrailer(s.trailers.At(s.row))
}

// Value returns the entry's value.
func (s *Scanner) Value() []byte { return s.values.Slice(s.values.Offsets(s.row)) }

// IsAlone reports whether this entry is certainly the only one within bounds that has its prefix.
// It reports false at either end of a block.
func (s *Scanner) IsAlone() bool {
	return s.row > 0 && s.row+1 < s.end && s.newPrefix.At(s.row) && s.newPrefix.At(s.row+1)
}

// Err returns the error that ended the scan early, if any.
func (s *Scanner) Err() error { return s.err }

// Close gives the Scanner's buffers back.
func (s *Scanner) Close() {
	s.data.Release()
	for level := range s.index {
		_ = s.index[level].Close() // it cannot fail
	}
}

func (s *Scanner) nextBlock() bool {
	if s.end < s.prefixes.Rows() {
		return false
	}
	for level := len(s.index) - 1; level >= 0; level-- {
		if s.index[level].Next() {
			if !s.follow(level) || s.end == 0 {
				return false
			}
			s.prefixes.SetAt(&s.key, 0)
			return true
		}
	}
	return false
}

// descend loads a block of the given level, and below it the way to the first
// data block that reaches the lower bound.
func (s *Scanner) descend(level int, handle block.Handle) bool {
	if level == len(s.index) {
		return s.loadData(handle)
	}
	var loaded block.BufferHandle
	loaded, s.err = s.read(handle, blockkind.SSTableIndex, colblk.InitIndexBlockMetadata)
	if s.err != nil {
		return false
	}
	s.err = s.index[level].InitHandle(s.reader.Comparer, loaded, block.NoTransforms)
	return s.err == nil && s.index[level].SeekGE(s.bounds.Lower) && s.follow(level)
}

// follow descends to the block that a level of the index points at.
func (s *Scanner) follow(level int) bool {
	var below block.HandleWithProperties
	below, s.err = s.index[level].BlockHandleWithProperties()
	return s.err == nil && s.descend(level+1, below.Handle)
}

func (s *Scanner) loadData(handle block.Handle) bool {
	s.data.Release()
	s.data, s.err = s.read(handle, blockkind.SSTableData, func(*block.Metadata, []byte) error { return nil })
	if s.err != nil {
		return false
	}
	data := s.data.BlockData()
	decoder := colblk.DecodeBlock(data, longestKeyBytes)
	if decoder.Bitmap(externalColumn).SeekSetBitGE(0) < decoder.Rows() {
		s.err = errExternalValue
		return false
	}
	s.prefixes, s.suffixes = decoder.PrefixBytes(prefixColumn), decoder.RawBytes(suffixColumn)
	s.trailers, s.newPrefix = decoder.Uints(trailerColumn), decoder.Bitmap(newPrefixColumn)
	s.values = decoder.RawBytes(valueColumn)
	s.key.Init(int(binary.LittleEndian.Uint32(data)), nil)
	s.row, s.end = 0, s.search(s.bounds.Upper, s.bounds.IncludesUpper)
	return true
}

func (s *Scanner) read(handle block.Handle, kind block.Kind, prepare func(*block.Metadata, []byte) error) (block.BufferHandle, error) {
	return s.reader.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: s.buffers}, nil, handle, kind, prepare)
}

// search counts the block's rows that lie below a key, or up to it.
func (s *Scanner) search(key []byte, inclusive bool) int {
	split := s.reader.Comparer.Split(key)
	row, found := s.prefixes.Search(key[:split])
	if !found {
		return row
	}
	for end := s.newPrefix.SeekSetBitGE(row + 1); row < end; row++ {
		if order := bytes.Compare(s.suffixes.At(row), key[split:]); order > 0 || order == 0 && !inclusive {
			break
		}
	}
	return row
}
