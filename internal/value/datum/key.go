package datum

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/datum/decimal"
)

// A key starts with one of these tags, which tells where it ends. A descending
// key is the ascending one with every bit inverted, so the key of a value other
// than NULL never starts with 0x00 or 0xFF.
const (
	keyNullFirst = 0x00
	keyEnd       = 0x00 // ends a string, a numeric's digits or an array
	keyEscape    = 0x01 // in a string, 0x00 is 0x01 0x01, and 0x01 is 0x01 0x02

	// An integer n >= 0 is keyZero + k and then the k bytes that n needs. A
	// negative one is keyZero - 1 - k and then its low k bytes.
	keyZero     = 0x20
	keyFirstInt = keyZero - 9
	keyLastInt  = keyZero + 8

	keyFloat    = 0x30 // then floatRank, as an integer
	keyString   = 0x31
	keyInterval = 0x32 // then its length in days and microseconds, as integers
	keyArray    = 0x33

	// A positive numeric is its exponent as an integer, then its digits two to
	// a byte, plus one. For a negative numeric all that is inverted.
	keyNegativeInfinity = 0x40
	keyNegative         = 0x41
	keyNumericZero      = 0x42
	keyPositive         = 0x43
	keyInfinity         = 0x44
	keyNaN              = 0x45

	keyNullLast = 0xFF
)

var errCorruptKey = pgerr.New(pgerr.DataCorrupted, "malformed key")

// An Order is the direction of one column of an index or a sort. The zero
// Order is ASC NULLS LAST.
type Order struct{ Desc, NullsFirst bool }

// String returns the words that follow a column in SQL, each after a space. It
// leaves out what is the default.
func (o Order) String() string {
	return map[Order]string{{false, true}: " NULLS FIRST", {true, true}: " DESC", {true, false}: " DESC NULLS LAST"}[o]
}

// Wire implements wire.Message.
func (o *Order) Wire(c *wire.Codec) {
	c.Bool(&o.Desc)
	c.Bool(&o.NullsFirst)
}

// KeyIsExact reports whether DecodeKey gives back the very value that was
// encoded. If not, it gives an equal one (0 for -0, 1 for 1.00), so an index
// that must return the column stores it in its value as well.
func (t Type) KeyIsExact() bool {
	switch t.Kind {
	case Float4, Float8, Interval, JSONB:
		return false
	case Numeric, Char:
		return t.Mod != 0
	}
	return true
}

// AppendKey appends the key of d.
func AppendKey(dst []byte, d Datum, o Order) []byte {
	if d.IsNull() && o.NullsFirst {
		return append(dst, keyNullFirst)
	}
	start := len(dst)
	switch d.form {
	case formNull:
		return append(dst, keyNullLast)
	case formInt:
		dst = appendIntKey(dst, d.n)
	case formFloat:
		dst = appendIntKey(append(dst, keyFloat), floatRank(d.Float()))
	case formString, formPadded:
		dst = appendStringKey(dst, d.significantText())
	case formJSONB:
		dst = appendStringKey(dst, asString(jsonbRank(d.s)))
	case formNumeric:
		dst = appendNumericKey(dst, d.Numeric())
	case formInterval:
		days, micros := d.Interval().Length()
		dst = appendIntKey(appendIntKey(append(dst, keyInterval), days), micros)
	case formArray:
		dst = append(dst, keyArray)
		for d.n > 0 {
			dst = AppendKey(dst, d.takeElement(), Order{})
		}
		dst = append(dst, keyEnd)
	}
	if o.Desc {
		invert(dst[start:])
	}
	if invariant.Enabled {
		if rest, err := SkipKey(dst[start:], o); err != nil || len(rest) > 0 {
			invariant.Violated("a key of form %d does not delimit itself", int(d.form))
		}
	}
	return dst
}

func appendIntKey(dst []byte, n int64) []byte {
	tag, word, size := intKey(n)
	dst = append(dst, tag)
	return binary.BigEndian.AppendUint64(dst, word)[:len(dst)+size]
}

// intKey returns an integer's key: the tag, and then the first size bytes of the word.
func intKey(n int64) (tag byte, word uint64, size int) {
	size = int(uint(bits.Len64(uint64(n^n>>63))+7) / 8)
	return byte(keyZero + (size ^ int(n>>63))), uint64(n) << (-8 * size & 63), size
}

func appendStringKey(dst []byte, s string) []byte {
	dst = append(dst, keyString)
	plain := 0 // where the bytes that need no escape began
	for i := plainWords(s); i < len(s); i++ {
		if s[i] <= keyEscape {
			dst, plain = append(append(dst, s[plain:i]...), keyEscape, s[i]+1), i+1
		}
	}
	return append(append(dst, s[plain:]...), keyEnd)
}

// plainWords returns the length of the whole words at the start of s in which no byte needs an escape.
func plainWords(s string) (length int) {
	const ones = 0x0101010101010101
	for ; length+8 <= len(s); length += 8 {
		if word := binary.LittleEndian.Uint64([]byte(s[length : length+8])); (word-(keyEscape+1)*ones)&^word&(0x80*ones) != 0 {
			break
		}
	}
	return length
}

func appendNumericKey(dst []byte, d decimal.Decimal) []byte {
	switch {
	case d == decimal.NaN:
		return append(dst, keyNaN)
	case !d.Finite():
		return append(dst, byte(keyNumericZero+2*d.Sign()))
	case d.Sign() == 0:
		return append(dst, keyNumericZero)
	}
	dst = append(dst, byte(keyNumericZero+d.Sign()))
	start := len(dst)
	var buffer [20]byte
	digits, exponent := d.Digits(buffer[:])
	dst = appendIntKey(dst, int64(exponent))
	if len(digits)%2 == 1 {
		digits = append(digits, '0')
	}
	for i := 0; i < len(digits); i += 2 {
		dst = append(dst, 10*(digits[i]-'0')+digits[i+1]-'0'+1)
	}
	dst = append(dst, keyEnd)
	if d.Sign() < 0 {
		invert(dst[start:])
	}
	return dst
}

func invert(data []byte) {
	for i := range data {
		data[i] = ^data[i]
	}
}

// DecodeKey decodes the value of type t at the start of key.
func DecodeKey(key []byte, t Type, o Order) (d Datum, rest []byte, err error) {
	r := newKeyReader(key, o)
	d = r.value(t)
	if r.failed {
		return Null, nil, errCorruptKey
	}
	return d, r.rest, nil
}

// SkipKey returns what follows the value at the start of key.
func SkipKey(key []byte, o Order) (rest []byte, err error) {
	if len(key) > 0 && !o.Desc && key[0] >= keyZero && key[0] <= keyLastInt && int(key[0]-keyZero) < len(key) {
		return key[1+key[0]-keyZero:], nil // most keys, and routing skips one for every entry
	}
	r := newKeyReader(key, o)
	r.skip()
	if r.failed {
		return nil, errCorruptKey
	}
	return r.rest, nil
}

// A keyReader consumes a key. Once it has failed, it reads zeros.
type keyReader struct {
	rest   []byte
	mask   byte // 0xFF while the bits are inverted
	failed bool
}

func newKeyReader(key []byte, o Order) keyReader {
	if o.Desc {
		return keyReader{rest: key, mask: 0xFF}
	}
	return keyReader{rest: key}
}

func (r *keyReader) fail() { r.rest, r.failed = nil, true }

func (r *keyReader) byte() byte {
	if len(r.rest) == 0 {
		r.fail()
		return 0
	}
	b := r.rest[0] ^ r.mask
	r.rest = r.rest[1:]
	return b
}

func (r *keyReader) int(tag byte) (n int64) {
	if tag < keyFirstInt || tag > keyLastInt {
		r.fail()
		return 0
	}
	size := int(tag) - keyZero
	if size < 0 {
		n, size = -1, -1-size
	}
	for range size {
		n = n<<8 | int64(r.byte())
	}
	return n
}

// untilEnd consumes a keyEnd and returns the bytes before it, still masked.
func (r *keyReader) untilEnd() []byte {
	n := bytes.IndexByte(r.rest, keyEnd^r.mask)
	if n < 0 {
		r.fail()
		return nil
	}
	body := r.rest[:n]
	r.rest = r.rest[n+1:]
	return body
}

// arrayEnds consumes the end of an array, if that is next.
func (r *keyReader) arrayEnds() bool {
	return (len(r.rest) == 0 || r.rest[0]^r.mask == keyEnd) && r.byte() == keyEnd
}

// numericBody consumes what follows keyPositive or keyNegative. The pairs of
// digits are still under the mask that it returns.
func (r *keyReader) numericBody(tag byte) (exponent int64, pairs []byte, mask byte) {
	outer := r.mask
	if tag == keyNegative {
		r.mask = ^r.mask
	}
	exponent, pairs, mask = r.int(r.byte()), r.untilEnd(), r.mask
	r.mask = outer
	return exponent, pairs, mask
}

func (r *keyReader) skip() {
	switch tag := r.byte(); tag {
	case keyNullFirst, keyNullLast, keyNegativeInfinity, keyNumericZero, keyInfinity, keyNaN:
	case keyFloat:
		r.int(r.byte())
	case keyString:
		r.untilEnd()
	case keyNegative, keyPositive:
		r.numericBody(tag)
	case keyInterval:
		r.int(r.byte())
		r.int(r.byte())
	case keyArray:
		for !r.arrayEnds() {
			r.skip()
		}
	default:
		r.int(tag)
	}
}

func (r *keyReader) value(t Type) Datum {
	switch tag := r.byte(); tag {
	case keyNullFirst, keyNullLast:
		return Null
	case keyFloat:
		rank := r.int(r.byte())
		return NewFloat(math.Copysign(math.Float64frombits(uint64(max(rank, -rank))), float64(rank)))
	case keyString:
		switch t.Kind {
		case Char:
			return r.fit(t, NewChar(r.string()))
		case JSONB:
			return r.jsonb()
		}
		return NewText(r.string())
	case keyNegativeInfinity:
		return NewNumeric(decimal.NegativeInfinity)
	case keyInfinity:
		return NewNumeric(decimal.Infinity)
	case keyNaN:
		return NewNumeric(decimal.NaN)
	case keyNegative, keyNumericZero, keyPositive:
		return r.numeric(tag, t)
	case keyInterval:
		return r.interval()
	case keyArray:
		var elements []Datum
		for !r.arrayEnds() {
			elements = append(elements, r.value(t.Elem()))
		}
		return NewArray(elements)
	default:
		return NewInt(r.int(tag))
	}
}

// fit restores the padding that a key leaves out.
func (r *keyReader) fit(t Type, d Datum) Datum {
	d, err := t.Elem().Fit(d, false)
	if err != nil {
		r.fail()
	}
	return d
}

func (r *keyReader) string() string {
	body := r.untilEnd()
	if r.mask == 0 && bytes.IndexByte(body, keyEscape) < 0 {
		return asString(body)
	}
	plain := make([]byte, 0, len(body))
	for i := 0; i < len(body); i++ {
		b := body[i] ^ r.mask
		if b == keyEscape && i+1 < len(body) {
			i++
			b = body[i] ^ r.mask - 1
		}
		plain = append(plain, b)
	}
	return asString(plain)
}

func (r *keyReader) numeric(tag byte, t Type) Datum {
	digits, exponent := make([]byte, 0, 32), 0
	if tag != keyNumericZero {
		wide, pairs, mask := r.numericBody(tag)
		for _, masked := range pairs {
			pair := masked ^ mask - 1
			digits = append(digits, '0'+pair/10%10, '0'+pair%10)
		}
		digits, exponent = bytes.TrimRight(digits, "0"), int(int32(wide))
	}
	_, scale := t.precisionAndScale()
	d, err := decimal.FromDigits(tag == keyNegative, string(digits), exponent, max(scale, len(digits)-exponent, 0))
	if err != nil {
		r.fail()
	}
	return NewNumeric(d)
}

// interval returns some interval of the length in the key. A length that is too
// great for the days alone fills the months, and then the time.
func (r *keyReader) interval() Datum {
	days, micros := r.int(r.byte()), r.int(r.byte())
	clamp := func(n int64) int64 { return max(min(n, math.MaxInt32), math.MinInt32) }
	months := clamp((days - clamp(days)) / 30)
	days -= 30 * months
	return NewInterval(datetime.Interval{Months: int32(months), Days: int32(clamp(days)), Micros: micros + (days-clamp(days))*datetime.Day})
}
