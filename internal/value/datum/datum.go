// Package datum holds SQL's types and values, and the forms that a value takes:
// PostgreSQL's text and binary formats for clients, order-preserving
// keys for indexes, and rows for storage.
//
// Invariants:
//   - Keys compare as bytes exactly as their values compare by Compare. Equal
//     values have equal keys, and no key is a prefix of another.
//   - The key and row encodings are stored on disk. Their tags never change.
//   - Values decoded from keys and rows alias the input, which must not change
//     while they are in use. Values parsed from a client's input own their bytes.
package datum

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"strings"
	"time"
	"unsafe"

	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/datum/decimal"
)

// A Datum is one SQL value; the zero Datum is NULL. It knows how it is
// represented, which is enough to compare and store it, but not its SQL type.
// Two Datums are == if they are identical, which is stricter than being equal:
// 1.0 is not == 1.00.
type Datum struct {
	form  form
	scale int32
	n     int64
	s     string
}

// A form is a representation, shared by the types that compare alike.
type form uint8

const (
	formNull     form = iota
	formInt           // n: booleans, integers, dates, times and timestamps
	formFloat         // n has the bits of a float64
	formString        // s: text, bytea, uuid, json, inet, cidr and enums
	formPadded        // s: char(n), whose trailing spaces do not count
	formNumeric       // n, s and scale are the parts of a decimal.Decimal
	formInterval      // n has the microseconds, scale the months and s the days
	formArray         // s has n encoded values
	formJSONB         // s: normalized text; see package jsontext
)

// Null is the SQL NULL of any type.
var Null Datum

// NewBool returns a boolean.
func NewBool(b bool) Datum {
	if b {
		return NewInt(1)
	}
	return NewInt(0)
}

// NewInt returns an integer of any width, or a date, time or timestamp as
// package datetime counts them.
func NewInt(n int64) Datum { return Datum{form: formInt, n: n} }

// NewFloat returns a real or a double precision.
func NewFloat(f float64) Datum { return Datum{form: formFloat, n: int64(math.Float64bits(f))} }

// NewText returns a text, varchar or name, or the bytea or uuid with those bytes.
func NewText(s string) Datum { return Datum{form: formString, s: s} }

// NewChar returns a char(n).
func NewChar(s string) Datum { return Datum{form: formPadded, s: s} }

// NewBytes returns a bytea with a copy of b.
func NewBytes(b []byte) Datum { return NewText(string(b)) }

// TakeBytes returns a text or a bytea that owns b, which must not change again.
func TakeBytes(b []byte) Datum { return NewText(asString(b)) }

// NewUUID returns a uuid.
func NewUUID(id [16]byte) Datum { return NewBytes(id[:]) }

// NewTimestamp returns t as a timestamptz, or as a timestamp in UTC.
func NewTimestamp(t time.Time) Datum { return NewInt(datetime.FromTime(t)) }

// NewNumeric returns a numeric.
func NewNumeric(d decimal.Decimal) Datum {
	small, large, scale := d.Parts()
	return Datum{form: formNumeric, n: small, s: large, scale: scale}
}

// NumericFromInt returns n as a numeric.
func NumericFromInt(n int64) Datum { return NewNumeric(decimal.FromInt(n)) }

// NewInterval returns an interval.
func NewInterval(v datetime.Interval) Datum {
	var days [4]byte
	binary.BigEndian.PutUint32(days[:], uint32(v.Days))
	return Datum{form: formInterval, n: v.Micros, scale: v.Months, s: string(days[:])}
}

// NewArray returns a one-dimensional array, which holds copies of the elements.
func NewArray(elements []Datum) Datum {
	return TakeArray(AppendValues(nil, elements), len(elements))
}

// TakeArray returns the array of so many elements that AppendValues has
// encoded. It owns those bytes, which must not change again.
func TakeArray(encoded []byte, count int) Datum {
	return Datum{form: formArray, n: int64(count), s: asString(encoded)}
}

// IsNull reports whether d is NULL.
func (d Datum) IsNull() bool { return d.form == formNull }

// Bool reports whether d is TRUE, rather than FALSE or NULL.
func (d Datum) Bool() bool { return d.n != 0 }

// Int is the inverse of NewInt.
func (d Datum) Int() int64 { return d.n }

// Float is the inverse of NewFloat.
func (d Datum) Float() float64 { return math.Float64frombits(uint64(d.n)) }

// Text returns the bytes of a string of any kind, a bytea or a uuid.
func (d Datum) Text() string { return d.s }

// Time returns a finite timestamp as a time in UTC.
func (d Datum) Time() time.Time { return datetime.ToTime(d.n) }

// Numeric is the inverse of NewNumeric.
func (d Datum) Numeric() decimal.Decimal { return decimal.FromParts(d.n, d.s, d.scale) }

// Interval is the inverse of NewInterval.
func (d Datum) Interval() datetime.Interval {
	return datetime.Interval{Months: d.scale, Days: int32(bigEndian(asBytes(d.s))), Micros: d.n}
}

// Len returns the number of elements in an array.
func (d Datum) Len() int { return int(d.n) }

// Elements yields the elements of an array, and nothing for NULL.
func (d Datum) Elements() iter.Seq[Datum] {
	return func(yield func(Datum) bool) {
		for rest := d; rest.n > 0; {
			if !yield(rest.takeElement()) {
				return
			}
		}
	}
}

// takeElement removes the first element of an array that has one.
func (d *Datum) takeElement() Datum {
	var element [1]Datum
	rest, _ := DecodeValues(asBytes(d.s), element[:]) // checked when the array was decoded
	d.n, d.s = d.n-1, asString(rest)
	return element[0]
}

// Work estimates the nanoseconds that it takes to compare, convert or compute with d.
func (d Datum) Work() int {
	switch d.form {
	case formNumeric: // long multiplication and division take more than linear time
		digits := 3*len(d.s) + int(d.scale)
		return digits + digits*digits/256
	case formArray:
		return len(d.s) + 32*int(d.n)
	case formJSONB:
		return 4 * len(d.s)
	}
	return len(d.s)
}

// Clone returns d with bytes of its own, not those that it was decoded from.
func (d Datum) Clone() Datum {
	d.s = strings.Clone(d.s)
	return d
}

// Size returns the bytes of memory that d holds.
func (d Datum) Size() int { return int(unsafe.Sizeof(d)) + len(d.s) }

// Compare orders two values of one type, or of types with one representation,
// as an ascending sort does. NULL equals NULL and follows everything, as NaN
// follows every number. Strings compare by their bytes.
func Compare(a, b Datum) int {
	if a.form != b.form {
		return cmp.Compare(a.form-1, b.form-1) // formNull wraps round to the top
	}
	switch a.form {
	case formInt:
		return cmp.Compare(a.n, b.n)
	case formFloat:
		return cmp.Compare(floatRank(a.Float()), floatRank(b.Float()))
	case formString, formPadded:
		return strings.Compare(a.significantText(), b.significantText())
	case formNumeric:
		return decimal.Compare(a.Numeric(), b.Numeric())
	case formInterval:
		daysA, microsA := a.Interval().Length()
		daysB, microsB := b.Interval().Length()
		return cmp.Or(cmp.Compare(daysA, daysB), cmp.Compare(microsA, microsB))
	case formArray:
		for a.n > 0 && b.n > 0 {
			if order := Compare(a.takeElement(), b.takeElement()); order != 0 {
				return order
			}
		}
		return cmp.Compare(a.n, b.n)
	case formJSONB:
		return compareJSONB(a.s, b.s)
	}
	return 0
}

func (d Datum) significantText() string {
	if d.form == formPadded {
		return strings.TrimRight(d.s, " ")
	}
	return d.s
}

// floatRank maps floats to integers in the same order. The two zeros share a
// rank, and so do all NaNs.
func floatRank(f float64) int64 {
	if math.IsNaN(f) {
		return math.MaxInt64
	}
	rank := int64(math.Float64bits(math.Abs(f)))
	if f < 0 {
		return -rank
	}
	return rank
}

// bigEndian reads an unsigned integer of up to eight bytes.
func bigEndian(data []byte) (n uint64) {
	for _, b := range data {
		n = n<<8 | uint64(b)
	}
	return n
}

// asString and asBytes convert without copying. The bytes must not change.
func asString(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
func asBytes(s string) []byte  { return unsafe.Slice(unsafe.StringData(s), len(s)) }
