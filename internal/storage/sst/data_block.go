package sst

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"ledgerline/internal/base/packed"
)

const (
	// The prefix column stores once the bytes that all of a block's keys share, and then, for each
	// bundle of rows, the further bytes that those rows share.
	bundleShift = 4
	bundleRows  = 1 << bundleShift

	// constantUints marks a column of integers that stores one for all rows.
	constantUints = 0x80
)

// A dataBlock gathers rows, and works out their encoding only when it is full.
type dataBlock struct {
	shape        KeyShape
	keys, values packed.Strings // keys with their zeros, but no head or suffix
	longest      int            // of keys

	prefixes, suffixes packed.Strings
	encoded            []byte
}

func (b *dataBlock) reset() {
	b.keys.Reset()
	b.values.Reset()
	b.longest = 0
}

func (b *dataBlock) rows() int { return b.keys.Len() }

// fill adds entries until the block has the given size, and returns how many it took.
func (b *dataBlock) fill(keys, values [][]byte, size int) (taken int) {
	longest, overhead := b.longest, 1+b.rowOverhead()
	values = values[:len(keys)]
	var keyBytes, valueBytes int
	for room := size - b.bytes(); taken < len(keys) && keyBytes+valueBytes < room; taken++ {
		longest = max(longest, len(keys[taken])+1)
		keyBytes, valueBytes = keyBytes+len(keys[taken])+overhead, valueBytes+len(values[taken])
	}
	b.longest = longest
	appendAll(&b.keys, keys[:taken], keyBytes, 1)
	appendAll(&b.values, values[:taken], valueBytes, 0)
	return taken
}

// appendAll appends strings, each followed by one zero or none, that take at most so many bytes.
func appendAll(list *packed.Strings, strings [][]byte, size, zeros int) {
	list.Offsets = slices.Grow(list.Offsets, len(strings))[:len(list.Offsets)+len(strings)]
	data, at, ends := slices.Grow(list.Data, size+packed.Slack), len(list.Data), list.Offsets[len(list.Offsets)-len(strings):][:len(strings)]
	for i := 0; i < len(ends) && size == 0; i++ {
		ends[i] = uint32(at)
	}
	for i := 0; i < len(ends) && size > 0; i++ {
		at = packed.Copy(data, at, strings[i])
		packed.Window(data, at)[0] = 0
		at += zeros
		ends[i] = uint32(at)
	}
	list.Data = data[:at]
}

// bytes is about what the block would take if no keys began alike.
func (b *dataBlock) bytes() int {
	return len(b.keys.Data) + len(b.values.Data) + b.rows()*b.rowOverhead()
}

func (b *dataBlock) rowOverhead() int {
	const offsetBytes = 2 * 2
	return len(b.shape.Suffix) + offsetBytes
}

// encode returns the block as Pebble stores it. It must have a row.
func (b *dataBlock) encode() []byte {
	rows := b.rows()
	start := int(colblk.HeaderSize(columns, longestKeyBytes))
	dst := slices.Grow(b.encoded[:0], start)[:start]
	binary.LittleEndian.PutUint32(dst, uint32(len(b.shape.Head)+b.longest+len(b.shape.Suffix)))
	colblk.Header{Version: colblk.Version1, Columns: columns, Rows: uint32(rows)}.Encode(dst[longestKeyBytes:])
	begin := func(column int, holds colblk.DataType) []byte {
		header := columnHeader(dst, column)
		header[0] = byte(holds)
		binary.LittleEndian.PutUint32(header[1:], uint32(len(dst)))
		return dst
	}
	var none, all colblk.BitmapBuilder
	all.Invert(rows)

	dst = appendStrings(append(begin(prefixColumn, colblk.DataTypePrefixBytes), bundleShift), b.bundled())
	dst = appendStrings(begin(suffixColumn, colblk.DataTypeBytes), b.repeatedSuffix())
	dst = append(begin(trailerColumn, colblk.DataTypeUint), setTrailers...)
	dst = appendBitmap(begin(newPrefixColumn, colblk.DataTypeBool), &all, rows)
	dst = appendStrings(begin(valueColumn, colblk.DataTypeBytes), &b.values)
	dst = appendBitmap(begin(externalColumn, colblk.DataTypeBool), &none, rows)
	dst = appendBitmap(begin(obsoleteColumn, colblk.DataTypeBool), &none, rows)
	b.encoded = append(dst, 0) // so that the end of the last column is inside the block
	return b.encoded
}

// bundled returns the strings of the prefix column. The keys are sorted, so all
// of a range begin with what its first and last do.
func (b *dataBlock) bundled() *packed.Strings {
	b.keys.Data = slices.Grow(b.keys.Data, packed.Slack)
	rows, keys := b.rows(), b.keys.Data
	shared := commonPrefix(b.keys.At(0), b.keys.At(rows-1))
	data := append(append(b.prefixes.Data[:0], b.shape.Head...), shared...)
	ends := append(b.prefixes.Offsets[:0], uint32(len(data))) // this column leaves out the first offset
	data, ends = slices.Grow(data, len(keys)+packed.Slack), slices.Grow(ends, 2*rows)
	for first := 0; first < rows; first += bundleRows {
		end := min(first+bundleRows, rows)
		bundle := commonPrefix(b.keys.At(first), b.keys.At(end-1))
		data = packed.Append(data, bundle[len(shared):])
		ends = append(ends, uint32(len(data)))
		data = appendRests(data, ends[len(ends):len(ends)+end-first], keys, b.keys.Offsets[first:], len(bundle))
		ends = ends[:len(ends)+end-first]
	}
	b.prefixes = packed.Strings{Data: data, Offsets: ends}
	return &b.prefixes
}

// appendRests appends keys without their first skip bytes, and fills in where each ends.
func appendRests(dst []byte, ends []uint32, keys []byte, offsets []uint32, skip int) []byte {
	at := len(dst)
	for i := range ends {
		at = packed.Move(dst, at, keys, int(offsets[i])+skip, int(offsets[i+1]))
		ends[i] = uint32(at)
	}
	return dst[:at]
}

func (b *dataBlock) repeatedSuffix() *packed.Strings {
	rows, size := b.rows(), len(b.shape.Suffix)
	if len(b.suffixes.Offsets) <= rows {
		b.suffixes.Reset()
		for range 2 * rows {
			b.suffixes.Data = append(b.suffixes.Data, b.shape.Suffix...)
			b.suffixes.End()
		}
	}
	return &packed.Strings{Data: b.suffixes.Data[:rows*size], Offsets: b.suffixes.Offsets[:rows+1]}
}

func commonPrefix(a, b []byte) []byte { return a[:crbytes.CommonPrefix(a, b)] }
