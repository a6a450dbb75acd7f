package datum

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum/decimal"
)

// A row is a sequence of values in order of column id. Each starts with a byte
// that holds its tag and, in the top three bits, how far its id is above the
// last. A step of farStep or more follows that byte as a varint. Then comes the
// payload, whose size the tag gives or a varint does. So a column is skipped
// without knowing its type, which may have been dropped from the catalog.
const (
	tagNull     = 0
	tagInt      = 1 // plus the payload's size, from 0 to 8: little-endian, zig-zag
	tagFloat    = 10
	tagString   = 11 // this and the later ones have their size before them
	tagPadded   = 12
	tagNumeric  = 13 // this and the next two hold scale and n as varints, then s
	tagInterval = 14
	tagArray    = 15
	tagJSONB    = 16 // since wire.V3

	tagBits = 5
	farStep = 7
)

var errCorruptRow = pgerr.New(pgerr.DataCorrupted, "malformed row")

// A ColumnID identifies a column of a table permanently: ids are never reused.
type ColumnID uint32

// A Field says in which slot of a []Datum a stored column belongs.
type Field struct {
	ID   ColumnID
	Slot int
	// Missing is the column's value in a row that was written before the column was added.
	Missing *Datum
}

// Wire implements wire.Message.
func (f *Field) Wire(c *wire.Codec) {
	wire.Uint(c, &f.ID)
	wire.Int(c, &f.Slot)
	if c.Since(wire.V3, f.Missing != nil) {
		wire.Optional(c, &f.Missing)
	}
}

// A Layout lists the columns to encode or decode, in order of id.
type Layout []Field

// NewLayout returns the layout of the given fields, whose ids must differ.
func NewLayout(fields ...Field) Layout {
	return slices.SortedFunc(slices.Values(fields), func(a, b Field) int { return cmp.Compare(a.ID, b.ID) })
}

// Append appends the encoding of the layout's columns of row.
func (l Layout) Append(dst []byte, row []Datum) []byte {
	var last ColumnID
	for _, f := range l {
		dst, last = appendValue(dst, f.ID-last, &row[f.Slot]), f.ID
	}
	return dst
}

// Decode fills the layout's slots of row from data, without allocating. NULL
// is stored like any other value, so a column that data lacks was added after
// it was written. Its slot gets the field's Missing value, or else is left as it is.
func (l Layout) Decode(data []byte, row []Datum) error { return l.decode(data, row, false) }

// DecodeAll is Decode, but fails where that would leave a slot as it is.
func (l Layout) DecodeAll(data []byte, row []Datum) error { return l.decode(data, row, true) }

var errLacksColumn = pgerr.New(pgerr.DataCorrupted, "a stored entry lacks the value of a column").WithHint("If it is an index's, rebuild that with REINDEX.")

func (l Layout) decode(data []byte, row []Datum, all bool) error {
	var id ColumnID
	for at := 0; len(l) > 0 && at < len(data); {
		if id+1 < l[0].ID {
			at, id = skipBefore(data, at, id, l[0].ID)
		}
		tag, step, start, end := locateInt(data, at)
		if end < 0 {
			tag, step, start, end = locateValue(data, at)
		}
		if end < 0 {
			return errCorruptRow
		}
		for id += step; len(l) > 0 && l[0].ID <= id; l = l[1:] {
			if l[0].ID != id {
				if !l[0].setMissing(row) && all {
					return errLacksColumn
				}
			} else if !row[l[0].Slot].decode(tag, data[start:], end-start) {
				return errCorruptRow
			}
		}
		at = end
	}
	for i := range l {
		if !l[i].setMissing(row) && all {
			return errLacksColumn
		}
	}
	return nil
}

func (f *Field) setMissing(row []Datum) bool {
	if f.Missing != nil {
		row[f.Slot] = *f.Missing
	}
	return f.Missing != nil
}

// SplitRow divides a row whose ids count up from 0, apart from a last one that may be far above them.
// It returns how many such columns the row has, the encoding of those from the id first on, and the rest.
func SplitRow(data []byte, first int) (columns int, later, rest []byte) {
	at, from := 0, len(data)
	for ; at < len(data) && data[at]>>tagBits <= 1; columns++ {
		if columns == first {
			from = at
		}
		_, _, _, at = locateValue(data, at)
		if at < 0 {
			return 0, nil, nil // whoever decodes the row reports that it is malformed
		}
	}
	return columns, data[min(from, at):at], data[at:]
}

// AppendValues appends values that will be found again by position, not by id.
func AppendValues(dst []byte, values []Datum) []byte {
	for i := range values {
		dst = appendValue(dst, 0, &values[i])
	}
	return dst
}

// DecodeValues fills all of values from what AppendValues wrote.
func DecodeValues(data []byte, values []Datum) (rest []byte, err error) {
	for i := range values {
		if len(data) == 0 {
			return nil, errCorruptRow
		}
		tag, _, start, end := locateValue(data, 0)
		if end < 0 || !values[i].decode(tag, data[start:], end-start) {
			return nil, errCorruptRow
		}
		data = data[end:]
	}
	return data, nil
}

// Wire implements wire.Message. The decoded value owns its bytes.
func (d *Datum) Wire(c *wire.Codec) {
	var data []byte
	if !c.Decoding() {
		data = appendValue(make([]byte, 0, 32), 0, d)
	}
	c.Bytes(&data)
	if c.Decoding() {
		var value [1]Datum
		if _, err := DecodeValues(data, value[:]); err != nil {
			c.Fail()
			return
		}
		*d = value[0].Clone()
	}
}

func appendValue(dst []byte, step ColumnID, d *Datum) []byte {
	head := len(dst)
	dst = append(dst, byte(min(step, farStep))<<tagBits)
	if step >= farStep {
		dst = binary.AppendUvarint(dst, uint64(step))
	}
	switch d.form {
	case formInt:
		zigzag := uint64(d.n<<1) ^ uint64(d.n>>63)
		size := (bits.Len64(zigzag) + 7) / 8
		dst[head] |= tagInt + byte(size)
		return binary.LittleEndian.AppendUint64(dst, zigzag)[:len(dst)+size]
	case formFloat:
		dst[head] |= tagFloat
		return binary.LittleEndian.AppendUint64(dst, uint64(d.n))
	case formString, formPadded:
		dst[head] |= tagString + byte(d.form-formString)
		return append(binary.AppendUvarint(dst, uint64(len(d.s))), d.s...)
	case formJSONB:
		dst[head] |= tagJSONB
		return append(binary.AppendUvarint(dst, uint64(len(d.s))), d.s...)
	case formNumeric, formInterval, formArray:
		dst[head] |= tagNumeric + byte(d.form-formNumeric)
		var buffer [2 * binary.MaxVarintLen64]byte
		numbers := binary.AppendVarint(binary.AppendVarint(buffer[:0], int64(d.scale)), d.n)
		return append(append(binary.AppendUvarint(dst, uint64(len(numbers)+len(d.s))), numbers...), d.s...)
	}
	return dst
}

// locateValue finds the payload of the value at data[at]. If the value is
// malformed, end is negative.
func locateValue(data []byte, at int) (tag byte, step ColumnID, start, end int) {
	tag, step, start = data[at]&(1<<tagBits-1), ColumnID(data[at]>>tagBits), at+1
	if step == farStep {
		far, n := binary.Uvarint(data[start:])
		if n <= 0 {
			return 0, 0, 0, -1
		}
		step, start = ColumnID(far), start+n
	}
	size := uint64(min(max(tag, tagInt)-tagInt, 8))
	if tag >= tagString {
		var n int
		size, n = binary.Uvarint(data[start:])
		if n <= 0 {
			return 0, 0, 0, -1
		}
		start += n
	}
	if size > uint64(len(data)-start) {
		return 0, 0, 0, -1
	}
	return tag, step, start, start + int(size)
}

// skipBefore passes over numbers, NULLs and short strings of the columns before a wanted one, but never the
// row's last value. It takes and returns a position in the row, and the id of the value before that.
func skipBefore(data []byte, at int, id, wanted ColumnID) (int, ColumnID) {
	for at+1 < len(data) {
		h := skips[data[at]]
		size := data[at+1] & h.sized
		end := at + int(h.fixed+size)
		if uint64(id)+uint64(h.step) >= uint64(wanted) || size >= 0x80 || end >= len(data) {
			break
		}
		at, id = end, id+h.step
	}
	return at, id
}

// A skip says how to pass over a value, given the first byte of its header.
type skip struct {
	step  ColumnID // beyond any column if the step is far
	fixed byte     // the header's size, and the payload's if the tag gives it
	sized byte     // all ones if the next byte gives that instead
}

var skips = func() (all [256]skip) {
	for header := range all {
		tag, s := byte(header)&(1<<tagBits-1), &all[header]
		*s = skip{step: ColumnID(header >> tagBits), fixed: 1 + min(max(tag, tagInt)-tagInt, 8)}
		if tag >= tagString {
			s.fixed, s.sized = 2, 0xff
		}
		if s.step == farStep {
			s.step = ^ColumnID(0)
		}
	}
	return all
}()

// locateInt is locateValue for an integer, and is inlined. For other values end is negative.
func locateInt(data []byte, at int) (tag byte, step ColumnID, start, end int) {
	tag, step, start = data[at]&(1<<tagBits-1), ColumnID(data[at]>>tagBits), at+1
	end = at + int(tag)
	if tag-tagInt > 8 || step == farStep || end > len(data) {
		end = -1
	}
	return tag, step, start, end
}

// decodeInt decodes the integer in the first size bytes of data.
func decodeInt(data []byte, size int) int64 {
	var zigzag uint64
	if len(data) >= 8 {
		zigzag = binary.LittleEndian.Uint64(data) & (1<<(8*uint(size)) - 1)
	} else {
		for i, b := range data[:size] {
			zigzag |= uint64(b) << (8 * i & 63)
		}
	}
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// decode sets d from the payload in the first size bytes of data, and reports whether that was well formed.
func (d *Datum) decode(tag byte, data []byte, size int) bool {
	switch payload := data[:size]; {
	case tag == tagNull:
		*d = Null
	case tag < tagFloat:
		*d = NewInt(decodeInt(data, size))
	case tag == tagFloat:
		*d = Datum{form: formFloat, n: int64(binary.LittleEndian.Uint64(payload))}
	case tag <= tagPadded:
		*d = Datum{form: formString + form(tag-tagString), s: asString(payload)}
	case tag == tagJSONB:
		*d = NewJSONB(asString(payload))
	default:
		return tag <= tagArray && d.decodeComposite(formNumeric+form(tag-tagNumeric), payload)
	}
	return true
}

func (d *Datum) decodeComposite(f form, payload []byte) bool {
	scale, first := binary.Varint(payload)
	n, second := binary.Varint(payload[max(first, 0):])
	if first <= 0 || second <= 0 {
		return false
	}
	rest := payload[first+second:]
	*d = Datum{form: f, scale: int32(scale), n: n, s: asString(rest)}
	switch f {
	case formNumeric:
		return scale >= -1 && scale <= decimal.MaxScale
	case formArray:
		var element [1]Datum
		var err error
		for ; n > 0 && err == nil; n-- {
			rest, err = DecodeValues(rest, element[:])
		}
		return n == 0 && err == nil
	}
	return true
}
