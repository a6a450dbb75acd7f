package decimal

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/big"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
)

// Parse reads a number as PostgreSQL writes one, with or without an exponent.
func Parse(text string) (Decimal, error) {
	s := strings.ToLower(strings.Trim(text, " \t\n\r\v\f"))
	if s == "nan" {
		return NaN, nil
	}
	s, negative := strings.CutPrefix(s, "-")
	if !negative {
		s = strings.TrimPrefix(s, "+")
	}
	if s == "inf" || s == "infinity" {
		return withSign(Infinity, negative), nil
	}
	mantissa, power, hasPower := strings.Cut(s, "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	var shift int64
	var err error
	if hasPower {
		// Out of range, ParseInt gives the nearest int32, which overflows below.
		shift, err = strconv.ParseInt(power, 10, 32)
	}
	digits := whole + fraction
	if digits == "" || strings.Trim(digits, "0123456789") != "" || err != nil && shift == 0 {
		return Decimal{}, pgerr.New(pgerr.InvalidTextRepresentation, `invalid input syntax for type numeric: "%s"`, text)
	}
	return FromDigits(negative, digits, len(whole)+int(shift), max(len(fraction)-int(shift), 0))
}

// FromDigits returns ±0.digits × 10^exponent, cut or padded to the given scale.
// The digits must be ASCII digits.
func FromDigits(negative bool, digits string, exponent, scale int) (Decimal, error) {
	trimmed := strings.TrimLeft(digits, "0")
	digits, exponent = trimmed, exponent-(len(digits)-len(trimmed))
	length := exponent + scale // of the coefficient
	switch {
	case scale > MaxScale || digits != "" && exponent > maxIntegerDigits:
		return Decimal{}, errOverflow
	case digits == "" || length <= 0:
		return Decimal{scale: int32(scale)}, nil
	}
	digits = digits[:min(length, len(digits))]
	if length < len(smallPowers) {
		var n int64
		for _, digit := range []byte(digits) {
			n = 10*n + int64(digit-'0')
		}
		return withSign(Decimal{small: n * smallPowers[length-len(digits)], scale: int32(scale)}, negative), nil
	}
	n, _ := new(big.Int).SetString(digits, 10)
	return withSign(fromBig(n.Mul(n, bigPower(int32(length-len(digits)))), int32(scale)), negative), nil
}

func withSign(d Decimal, negative bool) Decimal {
	if negative {
		return d.Neg()
	}
	return d
}

// Digits returns the significant digits of a finite d, stored in buffer if they fit,
// such that |d| = 0.digits × 10^exponent. Equal values give equal results.
func (d Decimal) Digits(buffer []byte) (digits []byte, exponent int) {
	switch {
	case d.Sign() == 0:
		return nil, 0
	case d.large == "":
		digits = strconv.AppendInt(buffer[:0], d.Abs().small, 10)
	default:
		digits = append(buffer[:0], d.Abs().coefficient(0).String()...)
	}
	return bytes.TrimRight(digits, "0"), len(digits) - d.Scale()
}

// exponent returns the number of digits before the point; for a fraction,
// minus the number of zeros that follow the point.
func (d Decimal) exponent() int {
	var buffer [20]byte
	_, exponent := d.Digits(buffer[:])
	return exponent
}

// digitAt returns the digit that multiplies 10^place.
func digitAt(digits []byte, exponent, place int) byte {
	if i := exponent - 1 - place; i >= 0 && i < len(digits) {
		return digits[i] - '0'
	}
	return 0
}

// Append appends d's text, which never has an exponent.
func (d Decimal) Append(dst []byte) []byte {
	if d == NaN {
		return append(dst, "NaN"...)
	}
	if d.Sign() < 0 {
		dst = append(dst, '-')
	}
	if !d.Finite() {
		return append(dst, "Infinity"...)
	}
	var buffer [20]byte
	digits, exponent := d.Digits(buffer[:])
	for place := max(exponent-1, 0); place >= -d.Scale(); place-- {
		if place == -1 {
			dst = append(dst, '.')
		}
		dst = append(dst, '0'+digitAt(digits, exponent, place))
	}
	return dst
}

func (d Decimal) String() string { return string(d.Append(nil)) }

// FromFloat returns f rounded to the given number of significant digits.
func FromFloat(f float64, digits int) Decimal {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return special(f)
	}
	d, _ := Parse(strconv.FormatFloat(f, 'g', digits, 64)) // every float is in range
	return d
}

// PostgreSQL stores digits in groups of four, and its binary format shows it:
// a count of groups, the power of 10,000 of the first, a sign, the scale, and
// the groups, in 16 bits each.
const (
	groupDigits  = 4
	headerBytes  = 8
	signPositive = 0x0000
	signNegative = 0x4000
)

var specialSigns = map[Decimal]uint16{NaN: 0xC000, Infinity: 0xD000, NegativeInfinity: 0xF000}

// weightOf returns the power of 10,000 whose group holds the given place.
func weightOf(place int) int { return place >> 2 }

func groupAt(digits []byte, exponent, weight int) (group uint16) {
	for i := groupDigits - 1; i >= 0; i-- {
		group = 10*group + uint16(digitAt(digits, exponent, weight*groupDigits+i))
	}
	return group
}

func (d Decimal) leadingGroup() (weight int, group uint16) {
	if d.Sign() == 0 || !d.Finite() {
		return 0, 0
	}
	var buffer [20]byte
	digits, exponent := d.Digits(buffer[:])
	weight = weightOf(exponent - 1)
	return weight, groupAt(digits, exponent, weight)
}

// AppendBinary appends d in PostgreSQL's binary format.
func (d Decimal) AppendBinary(dst []byte) []byte {
	header := func(count, weight int, sign uint16, scale int) []byte {
		for _, field := range [...]uint16{uint16(count), uint16(weight), sign, uint16(scale)} {
			dst = binary.BigEndian.AppendUint16(dst, field)
		}
		return dst
	}
	sign := uint16(signPositive)
	switch {
	case !d.Finite():
		return header(0, 0, specialSigns[d], 0)
	case d.Sign() == 0:
		return header(0, 0, sign, d.Scale())
	case d.Sign() < 0:
		sign = signNegative
	}
	var buffer [20]byte
	digits, exponent := d.Digits(buffer[:])
	first, last := weightOf(exponent-1), weightOf(exponent-len(digits))
	dst = header(first-last+1, first, sign, d.Scale())
	for weight := first; weight >= last; weight-- {
		dst = binary.BigEndian.AppendUint16(dst, groupAt(digits, exponent, weight))
	}
	return dst
}

// ParseBinary is the inverse of AppendBinary.
func ParseBinary(data []byte) (Decimal, error) {
	field := func(i int) uint16 { return binary.BigEndian.Uint16(data[2*i:]) }
	invalid := func(what string) (Decimal, error) {
		return Decimal{}, pgerr.New(pgerr.InvalidBinaryRepresentation, `invalid %s in external "numeric" value`, what)
	}
	if len(data) < headerBytes || len(data) != headerBytes+2*int(field(0)) {
		return invalid("length")
	}
	weight, sign, scale := int(int16(field(1))), field(2), int(field(3))
	if sign != signPositive && sign != signNegative {
		for d, specialSign := range specialSigns {
			if sign == specialSign {
				return d, nil
			}
		}
		return invalid("sign")
	}
	if scale > MaxScale {
		return invalid("scale")
	}
	digits := make([]byte, 0, 32)
	for i := headerBytes / 2; i < len(data)/2; i++ {
		group := field(i)
		if group > 9999 {
			return invalid("digit")
		}
		digits = append(digits, '0'+byte(group/1000), '0'+byte(group/100%10), '0'+byte(group/10%10), '0'+byte(group%10))
	}
	return FromDigits(sign == signNegative, string(digits), (weight+1)*groupDigits, scale)
}
