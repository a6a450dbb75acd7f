package datum

import (
	"math"
	"strings"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum/datetime"
)

// PostgreSQL's limits on modifiers.
const (
	maxStringLength     = 10 << 20
	maxNumericPrecision = 1000
	maxSecondDigits     = 6
)

// WithModifier returns t with the numbers that followed its name in
// parentheses: a length, a precision and scale, or the digits of a second.
func (t Type) WithModifier(numbers ...int) (Type, error) {
	invalid := func(format string, args ...any) (Type, error) {
		return Type{}, pgerr.New(pgerr.InvalidParameterValue, format, args...)
	}
	switch n := numbers[0]; t.Kind {
	case Varchar, Char, Bit, VarBit:
		if len(numbers) > 1 || n < 1 || n > maxStringLength {
			return invalid("length for type %s must be between 1 and %d", t, maxStringLength)
		}
		t.Mod = int32(n)
	case Numeric:
		scale := 0
		if len(numbers) > 1 {
			scale = numbers[1]
		}
		if len(numbers) > 2 || n < 1 || n > maxNumericPrecision {
			return invalid("NUMERIC precision %d must be between 1 and %d", n, maxNumericPrecision)
		}
		if max(scale, -scale) > maxNumericPrecision {
			return invalid("NUMERIC scale %d must be between -%d and %[2]d", scale, maxNumericPrecision)
		}
		t.Mod = int32(n<<16 | scale&0x7FF)
	case Time, Timestamp, TimestampTZ, Interval:
		if len(numbers) > 1 || n < 0 {
			return invalid("invalid precision for type %s", t)
		}
		t.Mod = int32(min(n, maxSecondDigits)) + 1
	default:
		return Type{}, pgerr.New(pgerr.SyntaxError, `type modifier is not allowed for type "%s"`, t.Kind)
	}
	return t, nil
}

// AllIntervalFields is the mask by which PostgreSQL says that an interval type is not restricted to some fields.
const AllIntervalFields = 0x7FFF

// precisionAndScale unpacks a numeric's modifier, whose scale has 11 bits and a sign.
func (t Type) precisionAndScale() (precision, scale int) {
	return int(t.Mod >> 16), int(t.Mod << 21 >> 21)
}

// Typmod returns t's modifier as PostgreSQL reports it, which is -1 for none.
func (t Type) Typmod() int32 {
	if t.Mod != 0 && t.Elem().IsBits() {
		return t.Mod
	}
	if t.Mod != 0 && (t.Kind == Varchar || t.Kind == Char || t.Kind == Numeric) {
		return t.Mod + 4
	}
	if t.Mod != 0 && t.Kind == Interval {
		return AllIntervalFields<<16 | (t.Mod - 1)
	}
	return max(t.Mod, 0) - 1
}

// WithTypmod is the inverse of Typmod. It ignores a modifier that t cannot have.
func (t Type) WithTypmod(typmod int32) Type {
	switch {
	case typmod > 4 && (t.Kind == Varchar || t.Kind == Char || t.Kind == Numeric):
		t.Mod = typmod - 4
	case typmod > 0 && t.Elem().IsBits():
		t.Mod = typmod
	case typmod >= 0 && (t.Kind == Time || t.Kind == Timestamp || t.Kind == TimestampTZ || t.Kind == Interval):
		t.Mod = min(typmod&0xFFFF, maxSecondDigits) + 1
	}
	return t
}

// Fit applies t's modifier to d, which is neither NULL nor an array: it rounds,
// pads or refuses it. A string that is too long is cut if only spaces are lost, or if the cast
// is explicit.
func (t Type) Fit(d Datum, explicit bool) (Datum, error) {
	switch {
	case t.Mod == 0:
		return d, nil
	case t.Kind == Numeric:
		fitted, err := d.Numeric().Fit(t.precisionAndScale())
		return NewNumeric(fitted), err
	case t.Kind == Interval:
		v := d.Interval()
		if limit := math.MaxInt64 - datetime.Second; v.Micros > limit || v.Micros < -limit {
			return Null, pgerr.New(pgerr.DatetimeFieldOverflow, "interval out of range")
		}
		v.Micros = datetime.Round(v.Micros, int(t.Mod-1))
		return NewInterval(v), nil
	case t.IsBits():
		return t.fitBits(d.s, explicit)
	case !t.IsString():
		return NewInt(datetime.Round(d.n, int(t.Typmod()))), nil
	}
	excess := utf8.RuneCountInString(d.s) - int(t.Mod)
	if excess < 0 && t.Kind == Char {
		d.s += strings.Repeat(" ", -excess)
	}
	for ; excess > 0; excess-- {
		last, size := utf8.DecodeLastRuneInString(d.s)
		if last != ' ' && !explicit {
			return Null, pgerr.New(pgerr.StringDataRightTruncation, "value too long for type %s", t)
		}
		d.s = d.s[:len(d.s)-size]
	}
	return d, nil
}

// Holds reports whether d, which may be of a wider type with the same representation, is a value of t.
func (t Type) Holds(d Datum) bool {
	switch {
	case d.IsNull():
		return true
	case t.Is(Int2):
		return d.n == int64(int16(d.n))
	case t.Is(Int4):
		return d.n == int64(int32(d.n))
	case t.Mod == 0 && !t.Elem().IsInteger():
		return true
	case t.Array:
		for element := range d.Elements() {
			if !t.Elem().Holds(element) {
				return false
			}
		}
		return true
	}
	fitted, err := t.Fit(d, false)
	return err == nil && Compare(fitted, d) == 0
}
