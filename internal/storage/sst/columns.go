package sst

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"ledgerline/internal/base/packed"
)

const (
	// columnHeaderBytes is a column's type and where it begins.
	columnHeaderBytes = 1 + 4
	// leastAligned is the smallest allocation that the runtime aligns.
	leastAligned = 16
)

// setTrailers is a column of trailers for any number of rows, which all store a value and have no sequence number.
var setTrailers = binary.LittleEndian.AppendUint64([]byte{constantUints}, uint64(sstable.InternalKeyKindSet))

func columnHeader(block []byte, column int) []byte {
	return block[int(colblk.HeaderSize(columns, longestKeyBytes))-(columns-column)*columnHeaderBytes:]
}

func columnStart(block []byte, column int) uint32 {
	return binary.LittleEndian.Uint32(columnHeader(block, column)[1:])
}

// appendStrings encodes a column of strings: the width of an offset, the offsets, and the bytes.
func appendStrings(dst []byte, list *packed.Strings) []byte {
	switch {
	case len(list.Data) == 0:
		dst = append(dst, 0)
	case len(list.Data) <= math.MaxUint16:
		dst = padded(append(dst, 2), 2)
		offsets := list.Offsets
		for ; len(offsets) >= 4; offsets = offsets[4:] {
			dst = binary.LittleEndian.AppendUint64(dst, uint64(offsets[0])|uint64(offsets[1])<<16|uint64(offsets[2])<<32|uint64(offsets[3])<<48)
		}
		for _, offset := range offsets {
			dst = binary.LittleEndian.AppendUint16(dst, uint16(offset))
		}
	default:
		dst = padded(append(dst, 4), 4)
		for _, offset := range list.Offsets {
			dst = binary.LittleEndian.AppendUint32(dst, offset)
		}
	}
	return append(dst, list.Data...)
}

func padded(dst []byte, multiple int) []byte {
	for len(dst)%multiple != 0 {
		dst = append(dst, 0)
	}
	return dst
}

// decodeStrings makes a list show the column of count strings that begins at block[start].
func decodeStrings(list *packed.Strings, block []byte, start uint32, count int) {
	stored, end := colblk.DecodeUnsafeOffsets(block, start, count+1)
	offsets, i := slices.Grow(list.Offsets[:0], count+1)[:count+1], 0
	switch colblk.UintEncoding(block[start]).Width() {
	case 0:
		clear(offsets)
		i = len(offsets)
	case 2:
		for narrow := block[int(end)-2*len(offsets) : end]; i+4 <= len(offsets); i += 4 {
			four, to := binary.LittleEndian.Uint64(narrow[2*i:2*i+8:2*i+8]), offsets[i:i+4:i+4]
			to[0], to[1], to[2], to[3] = uint32(uint16(four)), uint32(four)>>16, uint32(uint16(four>>32)), uint32(four>>48)
		}
	}
	for ; i < len(offsets); i++ {
		offsets[i] = stored.At(i)
	}
	list.Data, list.Offsets = block[end:], offsets
}

func appendBitmap(dst []byte, bitmap *colblk.BitmapBuilder, rows int) []byte {
	start := uint32(len(dst))
	end := bitmap.Size(rows, start)
	dst = slices.Grow(dst, int(end-start))[:end]
	bitmap.Finish(0, rows, start, dst)
	return dst
}

// decodeBitmap copies a column into *buffer first, since Pebble wants it aligned and a block may lie anywhere.
func decodeBitmap(buffer *[]byte, block []byte, column, rows int) colblk.Bitmap {
	const alignment = 8
	start := columnStart(block, column)
	*buffer = append(slices.Grow((*buffer)[:0], leastAligned), block[start-start%alignment:columnStart(block, column+1)]...)
	bitmap, _ := colblk.DecodeBitmap(*buffer, start%alignment, rows)
	return bitmap
}
