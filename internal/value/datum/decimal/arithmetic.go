package decimal

import (
	"math"
	"math/big"
	"math/bits"

	"ledgerline/internal/base/pgerr"
)

// Results that cannot be exact get at least minDigits significant digits, and
// at most maxResultScale after the point.
const (
	minDigits      = 16
	maxResultScale = 1000
)

// Add returns a + b, at the larger of their scales.
func Add(a, b Decimal) (Decimal, error) {
	if !a.Finite() || !b.Finite() {
		return special(a.standIn() + b.standIn()), nil
	}
	scale := max(a.scale, b.scale)
	if x, y, ok := alignSmall(a, b, scale); ok {
		if sum := x + y; (sum > x) == (y > 0) && sum != math.MinInt64 {
			return Decimal{small: sum, scale: scale}, nil
		}
	}
	x := a.coefficient(scale)
	return checked(fromBig(x.Add(x, b.coefficient(scale)), scale))
}

// Sub returns a - b, at the larger of their scales.
func Sub(a, b Decimal) (Decimal, error) { return Add(a, b.Neg()) }

// Mul returns a × b, at the sum of their scales.
func Mul(a, b Decimal) (Decimal, error) {
	if !a.Finite() || !b.Finite() {
		return special(a.standIn() * b.standIn()), nil
	}
	small, ok := mulSmall(a.small, b.small)
	product := Decimal{small: small, scale: a.scale + b.scale}
	if !ok || a.large != "" || b.large != "" {
		x := a.coefficient(0)
		product = fromBig(x.Mul(x, b.coefficient(0)), product.scale)
	}
	return checked(product.rescale(min(product.scale, MaxScale), HalfAwayFromZero))
}

// Div returns a / b at the scale that PostgreSQL chooses. That depends on the
// leading digits of each in base 10,000, which is how it stores them.
func Div(a, b Decimal) (Decimal, error) {
	weightA, firstA := a.leadingGroup()
	weightB, firstB := b.leadingGroup()
	weight := weightA - weightB
	if firstA <= firstB {
		weight--
	}
	return divide(a, b, resultScale(weight*groupDigits, a, b), HalfAwayFromZero)
}

// Quotient returns a / b without its fraction.
func Quotient(a, b Decimal) (Decimal, error) { return divide(a, b, 0, TowardZero) }

func divide(a, b Decimal, scale int32, mode Rounding) (Decimal, error) {
	switch {
	case b.Sign() == 0 && a != NaN:
		return Decimal{}, errDivisionByZero
	case !a.Finite() || !b.Finite():
		return special(a.standIn() / b.standIn()), nil
	}
	shift := max(a.scale, b.scale)
	return checked(fromBig(mode.divide(a.coefficient(shift+scale), b.coefficient(shift)), scale))
}

// Mod returns the remainder of a / b, which has the sign of a.
func Mod(a, b Decimal) (Decimal, error) {
	switch {
	case b.Sign() == 0 && a != NaN:
		return Decimal{}, errDivisionByZero
	case !a.Finite() || b == NaN:
		return NaN, nil
	case !b.Finite():
		return a, nil
	}
	scale := max(a.scale, b.scale)
	x := a.coefficient(scale)
	return fromBig(x.Rem(x, b.coefficient(scale)), scale), nil
}

// resultScale picks the scale of an inexact result of about 10^magnitude.
func resultScale(magnitude int, a, b Decimal) int32 {
	return min(max(int32(minDigits-magnitude), a.scale, b.scale, 0), maxResultScale)
}

// A Rounding says where a value between two representable ones goes.
type Rounding int

// The roundings of SQL's round, trunc, floor and ceil.
const (
	HalfAwayFromZero Rounding = iota
	TowardZero
	Floor
	Ceiling
)

// step returns what to add to a truncated quotient, given the sign of the
// fraction that was dropped and whether it was at least a half.
func (mode Rounding) step(sign int, half bool) int64 {
	if mode == HalfAwayFromZero && half || mode == Floor && sign < 0 || mode == Ceiling && sign > 0 {
		return int64(sign)
	}
	return 0
}

func (mode Rounding) divide(x, y *big.Int) *big.Int {
	quotient, rest := new(big.Int).QuoRem(x, y, new(big.Int))
	step := mode.step(rest.Sign()*y.Sign(), rest.Lsh(rest, 1).CmpAbs(y) >= 0)
	return quotient.Add(quotient, big.NewInt(step))
}

// Round returns d with the given number of digits after the point. A negative
// number rounds to tens, hundreds and so on.
func (d Decimal) Round(digits int, mode Rounding) (Decimal, error) {
	if !d.Finite() {
		return d, nil
	}
	return checked(d.rescale(int32(min(max(digits, -maxIntegerDigits-1), MaxScale)), mode))
}

func (d Decimal) rescale(scale int32, mode Rounding) Decimal {
	if scale >= d.scale {
		if n, ok := d.smallAt(scale); ok {
			return Decimal{small: n, scale: scale}
		}
		return fromBig(d.coefficient(scale), scale)
	}
	if drop := d.scale - scale; d.large == "" && scale >= 0 && int(drop) < len(smallPowers) {
		unit := smallPowers[drop]
		rest := Decimal{small: d.small % unit}
		return Decimal{small: d.small/unit + mode.step(rest.Sign(), 2*rest.Abs().small >= unit), scale: scale}
	}
	n := mode.divide(d.coefficient(0), bigPower(d.scale-scale))
	if scale < 0 {
		n.Mul(n, bigPower(-scale))
	}
	return fromBig(n, max(scale, 0))
}

// Fit rounds d for a column of type numeric(precision, scale).
func (d Decimal) Fit(precision, scale int) (Decimal, error) {
	if d == NaN {
		return d, nil
	}
	if d.Finite() {
		d = d.rescale(int32(scale), HalfAwayFromZero)
		if d.Sign() == 0 || d.exponent() <= precision-scale {
			return d, nil
		}
	}
	return Decimal{}, pgerr.New(pgerr.NumericValueOutOfRange, "numeric field overflow").WithDetail(
		"A field with precision %d, scale %d must round to an absolute value less than 10^%d.", precision, scale, precision-scale)
}

// Trim returns d without the zeros that end its fraction.
func (d Decimal) Trim() Decimal {
	if !d.Finite() {
		return d
	}
	digits, exponent := d.Digits(nil)
	return d.rescale(int32(max(len(digits)-exponent, 0)), TowardZero)
}

func alignSmall(a, b Decimal, scale int32) (x, y int64, ok bool) {
	x, okA := a.smallAt(scale)
	y, okB := b.smallAt(scale)
	return x, y, okA && okB
}

// smallAt is coefficient, for results that fit an int64.
func (d Decimal) smallAt(scale int32) (int64, bool) {
	if d.large != "" || int(scale-d.scale) >= len(smallPowers) {
		return 0, false
	}
	return mulSmall(d.small, smallPowers[scale-d.scale])
}

func mulSmall(x, y int64) (int64, bool) {
	high, low := bits.Mul64(uint64(max(x, -x)), uint64(max(y, -y)))
	return x * y, high == 0 && low <= math.MaxInt64
}

// standIn returns a float that behaves as d does beside an infinity or NaN,
// for which numeric follows the rules of floating point.
func (d Decimal) standIn() float64 {
	switch {
	case d == NaN:
		return math.NaN()
	case d.Finite():
		return float64(d.Sign())
	}
	return math.Inf(d.Sign())
}

// special converts the result of arithmetic on stand-ins: 0, 1 or not finite.
func special(f float64) Decimal {
	switch {
	case math.IsNaN(f):
		return NaN
	case math.IsInf(f, 1):
		return Infinity
	case math.IsInf(f, -1):
		return NegativeInfinity
	}
	return FromInt(int64(f))
}
