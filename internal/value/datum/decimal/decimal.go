// Package decimal implements PostgreSQL's numeric type: exact decimal numbers
// that remember how many digits follow the point, the two infinities, and NaN.
//
// A Decimal is a flat, immutable value. One whose digits fit an int64, as any
// amount of money does, is stored and added without allocating. Each number at
// each scale has exactly one representation, so == means "prints the same".
package decimal

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"

	"ledgerline/internal/base/pgerr"
)

// PostgreSQL's limits on the digits before and after the point.
const (
	maxIntegerDigits = 131072
	MaxScale         = 16383
)

// specialScale marks the values that are not finite.
const specialScale = -1

// A Decimal is its coefficient divided by ten to the power of its scale.
type Decimal struct {
	small int64  // the coefficient, never MinInt64; only its sign if large is set
	large string // the coefficient's big-endian magnitude, if small cannot hold it
	scale int32
}

// The special values. Their coefficients put them in PostgreSQL's order, in
// which NaN is above everything.
var (
	NegativeInfinity = Decimal{small: -1, scale: specialScale}
	Infinity         = Decimal{small: 1, scale: specialScale}
	NaN              = Decimal{small: 2, scale: specialScale}
)

var (
	errOverflow       = pgerr.New(pgerr.NumericValueOutOfRange, "value overflows numeric format")
	errDivisionByZero = pgerr.New(pgerr.DivisionByZero, "division by zero")
)

// FromInt returns n with a scale of zero.
func FromInt(n int64) Decimal {
	if n == math.MinInt64 {
		return fromBig(big.NewInt(n), 0)
	}
	return Decimal{small: n}
}

// Parts takes d apart for storage.
func (d Decimal) Parts() (small int64, large string, scale int32) { return d.small, d.large, d.scale }

// FromParts is the inverse of Parts.
func FromParts(small int64, large string, scale int32) Decimal { return Decimal{small, large, scale} }

// Finite reports whether d is neither an infinity nor NaN.
func (d Decimal) Finite() bool { return d.scale != specialScale }

// Scale returns the number of digits after the point of a finite d.
func (d Decimal) Scale() int { return int(d.scale) }

// Sign returns -1, 0 or 1. NaN counts as positive.
func (d Decimal) Sign() int { return cmp.Compare(d.small, 0) }

// Neg returns -d.
func (d Decimal) Neg() Decimal {
	if d != NaN {
		d.small = -d.small
	}
	return d
}

// Abs returns the magnitude of d.
func (d Decimal) Abs() Decimal {
	if d.small < 0 {
		return d.Neg()
	}
	return d
}

// Int64 rounds d to the nearest integer, and reports whether that fits.
func (d Decimal) Int64() (int64, bool) {
	if !d.Finite() {
		return 0, false
	}
	d = d.rescale(0, HalfAwayFromZero)
	if d.large == "" {
		return d.small, true
	}
	n := d.coefficient(0)
	return n.Int64(), n.IsInt64()
}

// Compare orders by value, so 1.0 equals 1.00. NaN equals itself.
func Compare(a, b Decimal) int {
	if !a.Finite() || !b.Finite() {
		return cmp.Compare(a.specialRank(), b.specialRank())
	}
	scale := max(a.scale, b.scale)
	if x, y, ok := alignSmall(a, b, scale); ok {
		return cmp.Compare(x, y)
	}
	// To align the scales can take far longer than to read the numbers. If it is
	// needed, they are of about one size, and so one of them has that many digits.
	if a.Sign() != b.Sign() || a.Sign() == 0 {
		return cmp.Compare(a.Sign(), b.Sign())
	}
	if gap := a.log2() - b.log2(); math.Abs(gap) > 16 {
		return a.Sign() * cmp.Compare(gap, 0)
	}
	return a.coefficient(scale).Cmp(b.coefficient(scale))
}

// log2 returns the binary logarithm of |d|, which is not 0, or up to 8 more.
func (d Decimal) log2() float64 {
	length := 8 * len(d.large)
	if d.large == "" {
		length = bits.Len64(uint64(d.Abs().small))
	}
	return float64(length) - float64(d.scale)*math.Ln10/math.Ln2
}

func (d Decimal) specialRank() int64 {
	if d.Finite() {
		return 0
	}
	return d.small
}

// coefficient returns d's coefficient at a scale no less than its own.
func (d Decimal) coefficient(scale int32) *big.Int {
	n := big.NewInt(d.small)
	if d.large != "" {
		n.SetBytes([]byte(d.large))
		if d.small < 0 {
			n.Neg(n)
		}
	}
	if scale > d.scale {
		n.Mul(n, bigPower(scale-d.scale))
	}
	return n
}

func fromBig(n *big.Int, scale int32) Decimal {
	if n.BitLen() < 64 {
		return Decimal{small: n.Int64(), scale: scale}
	}
	return Decimal{small: int64(n.Sign()), large: string(n.Bytes()), scale: scale}
}

// checked refuses a result with too many digits before the point.
func checked(d Decimal) (Decimal, error) {
	// A byte holds fewer than three digits, so few results need counting.
	if 3*len(d.large) > maxIntegerDigits && d.exponent() > maxIntegerDigits {
		return Decimal{}, errOverflow
	}
	return d, nil
}

var smallPowers = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

func bigPower(n int32) *big.Int {
	if int(n) < len(smallPowers) {
		return big.NewInt(smallPowers[n])
	}
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil)
}
