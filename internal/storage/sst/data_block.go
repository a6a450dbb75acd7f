package sst

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

const (
	// The prefix column stores once the bytes that all of a block's keys share, and then, for each
	// bundle of rows, the further bytes that those rows share.
	bundleShift = 4
	bundleRows  = 1 << bundleShift

	// constantUints marks a column of integers that stores one for all rows.
	constantUints = 0x80
	// columnHeaderBytes is a column's type and where it begins.
	columnHeaderBytes = 1 + 4
)

// A list is strings laid end to end.
type list struct {
	data []byte
	ends []uint32
}

func (l *list) reset() { l.data, l.ends = l.data[:0], l.ends[:0] }

// end closes the string that has been appended to data.
func (l *list) end() { l.ends = append(l.ends, uint32(len(l.data))) }

func (l *list) add(s []byte) {
	l.data = append(l.data, s...)
	l.end()
}

// at returns string i of a list that was begun with an empty one.
func (l *list) at(i int) []byte { return l.data[l.ends[i]:l.ends[i+1]] }

// appendTo encodes the list as a column: the width of an offset, the offsets,
// and the bytes.
func (l *list) appendTo(dst []byte) []byte {
	switch {
	case len(l.data) == 0:
		dst = append(dst, 0)
	case len(l.data) <= math.MaxUint16:
		dst = padded(append(dst, 2), 2)
		for _, end := range l.ends {
			dst = binary.LittleEndian.AppendUint16(dst, uint16(end))
		}
	default:
		dst = padded(append(dst, 4), 4)
		for _, end := range l.ends {
			dst = binary.LittleEndian.AppendUint32(dst, end)
		}
	}
	return append(dst, l.data...)
}

func padded(dst []byte, multiple int) []byte {
	for len(dst)%multiple != 0 {
		dst = append(dst, 0)
	}
	return dst
}

// A dataBlock gathers rows, and works out their encoding only when it is full.
type dataBlock struct {
	shape        KeyShape
	keys, values list // keys with their zeros, but no head or suffix
	longest      int  // of keys

	prefixes, suffixes list
	encoded            []byte
}

func (b *dataBlock) reset() {
	b.keys.reset()
	b.keys.end()
	b.values.reset()
	b.values.end()
	b.longest = 0
}

func (b *dataBlock) rows() int { return len(b.keys.ends) - 1 }

func (b *dataBlock) add(key, value []byte) {
	b.keys.data = append(append(b.keys.data, key...), 0)
	b.keys.end()
	b.values.add(value)
	b.longest = max(b.longest, len(key)+1)
}

// bytes is about what the block would take if no keys began alike.
func (b *dataBlock) bytes() int {
	const offsetBytes = 2 * 2
	return len(b.keys.data) + len(b.values.data) + b.rows()*(len(b.shape.Suffix)+offsetBytes)
}

// encode returns the block as Pebble stores it. It must have a row.
func (b *dataBlock) encode() []byte {
	rows := b.rows()
	start := int(colblk.HeaderSize(columns, longestKeyBytes))
	dst := slices.Grow(b.encoded[:0], start)[:start]
	binary.LittleEndian.PutUint32(dst, uint32(len(b.shape.Head)+b.longest+len(b.shape.Suffix)))
	colblk.Header{Version: colblk.Version1, Columns: columns, Rows: uint32(rows)}.Encode(dst[longestKeyBytes:])
	begin := func(column int, holds colblk.DataType) []byte {
		header := dst[start-(columns-column)*columnHeaderBytes:]
		header[0] = byte(holds)
		binary.LittleEndian.PutUint32(header[1:], uint32(len(dst)))
		return dst
	}
	var none, all colblk.BitmapBuilder
	all.Invert(rows)
	set := sstable.InternalKey{}
	set.SetKind(sstable.InternalKeyKindSet)

	dst = b.bundled().appendTo(append(begin(prefixColumn, colblk.DataTypePrefixBytes), bundleShift))
	dst = b.repeatedSuffix().appendTo(begin(suffixColumn, colblk.DataTypeBytes))
	dst = binary.LittleEndian.AppendUint64(append(begin(trailerColumn, colblk.DataTypeUint), constantUints), uint64(set.Trailer))
	dst = appendBitmap(begin(newPrefixColumn, colblk.DataTypeBool), &all, rows)
	dst = b.values.appendTo(begin(valueColumn, colblk.DataTypeBytes))
	dst = appendBitmap(begin(externalColumn, colblk.DataTypeBool), &none, rows)
	dst = appendBitmap(begin(obsoleteColumn, colblk.DataTypeBool), &none, rows)
	b.encoded = append(dst, 0) // so that the end of the last column is inside the block
	return b.encoded
}

// bundled returns the strings of the prefix column. The keys are sorted, so all
// of a range begin with what its first and last do.
func (b *dataBlock) bundled() *list {
	rows, out := b.rows(), &b.prefixes
	shared := commonPrefix(b.keys.at(0), b.keys.at(rows-1))
	out.reset()
	out.data = append(out.data, b.shape.Head...)
	out.add(shared)
	for first := 0; first < rows; first += bundleRows {
		end := min(first+bundleRows, rows)
		bundle := commonPrefix(b.keys.at(first), b.keys.at(end-1))
		out.add(bundle[len(shared):])
		for row := first; row < end; row++ {
			out.add(b.keys.at(row)[len(bundle):])
		}
	}
	return out
}

func (b *dataBlock) repeatedSuffix() *list {
	rows, size := b.rows(), len(b.shape.Suffix)
	if len(b.suffixes.ends) <= rows {
		b.suffixes.reset()
		b.suffixes.data = bytes.Repeat(b.shape.Suffix, 2*rows)
		for row := range 2*rows + 1 {
			b.suffixes.ends = append(b.suffixes.ends, uint32(row*size))
		}
	}
	return &list{data: b.suffixes.data[:rows*size], ends: b.suffixes.ends[:rows+1]}
}

func appendBitmap(dst []byte, bitmap *colblk.BitmapBuilder, rows int) []byte {
	start := uint32(len(dst))
	end := bitmap.Size(rows, start)
	dst = slices.Grow(dst, int(end-start))[:end]
	bitmap.Finish(0, rows, start, dst)
	return dst
}

func commonPrefix(a, b []byte) []byte { return a[:crbytes.CommonPrefix(a, b)] }
