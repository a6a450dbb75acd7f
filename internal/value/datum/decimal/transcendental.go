package decimal

import (
	"math"
	"math/big"
	"strconv"

	"github.com/cockroachdb/apd/v3"

	"ledgerline/internal/base/pgerr"
)

// The functions here pick the result's scale as PostgreSQL 15 does, from an
// estimate of its size, and have apd compute the digits.

const (
	// guardDigits are computed beyond those kept, so that rounding is right.
	guardDigits = 12
	// maxMagnitude bounds the digits before the point of a power, and with
	// them the time that one call can take.
	maxMagnitude = 2606
)

// Errors that the floating-point functions share.
var (
	ErrNegativeRoot  = pgerr.New(pgerr.InvalidArgumentForPower, "cannot take square root of a negative number")
	ErrZeroPower     = pgerr.New(pgerr.InvalidArgumentForPower, "zero raised to a negative power is undefined")
	ErrComplexPower  = pgerr.New(pgerr.InvalidArgumentForPower, "a negative number raised to a non-integer power yields a complex result")
	ErrLogOfZero     = pgerr.New(pgerr.InvalidArgumentForLogarithm, "cannot take logarithm of zero")
	ErrLogOfNegative = pgerr.New(pgerr.InvalidArgumentForLogarithm, "cannot take logarithm of a negative number")
)

// errTooCostly is for a result that a numeric could hold.
var errTooCostly = pgerr.Unsupported("a power or a logarithm with so many digits")

var one, tenth = FromInt(1), Decimal{small: 1, scale: 1}

// Sqrt returns the square root of d.
func Sqrt(d Decimal) (Decimal, error) {
	if d.Sign() < 0 {
		return Decimal{}, ErrNegativeRoot
	}
	if !d.Finite() {
		return d, nil
	}
	weight, _ := d.leadingGroup()
	scale := resultScale((weight+1)*groupDigits/2-1, d, d)
	working := max(scale+1, d.scale)
	return fromBig(new(big.Int).Sqrt(d.coefficient(2*working)), working).rescale(scale, HalfAwayFromZero), nil
}

// Exp returns e to the power of d.
func Exp(d Decimal) (Decimal, error) {
	if !d.Finite() {
		return special(math.Exp(d.standIn())), nil
	}
	magnitude := d.float() * math.Log10E
	return approximate(magnitude, resultScale(clamp(magnitude), d, d), func(c *apd.Context, result *apd.Decimal) (apd.Condition, error) {
		return c.Exp(result, d.apd())
	})
}

// Ln returns the natural logarithm of d.
func Ln(d Decimal) (Decimal, error) {
	if err := checkLogarithm(d); err != nil || !d.Finite() {
		return d, err
	}
	magnitude := d.lnMagnitude()
	return approximate(float64(max(magnitude, 0)), resultScale(magnitude, d, d), func(c *apd.Context, result *apd.Decimal) (apd.Condition, error) {
		return c.Ln(result, d.apd())
	})
}

// Log returns the logarithm of d to the given base.
func Log(base, d Decimal) (Decimal, error) {
	if base == NaN || d == NaN {
		return NaN, nil
	}
	for _, operand := range [...]Decimal{base, d} {
		if err := checkLogarithm(operand); err != nil {
			return Decimal{}, err
		}
	}
	switch {
	case !base.Finite() || !d.Finite():
		return special(d.standIn() / base.standIn()), nil
	case Compare(base, one) == 0:
		return Decimal{}, errDivisionByZero
	}
	magnitude := d.lnMagnitude() - base.lnMagnitude()
	return approximate(float64(max(magnitude, 0)), resultScale(magnitude, base, d), func(c *apd.Context, result *apd.Decimal) (apd.Condition, error) {
		steps, divisor := apd.MakeErrDecimal(c), new(apd.Decimal)
		steps.Quo(result, steps.Ln(result, d.apd()), steps.Ln(divisor, base.apd()))
		return steps.Flags, steps.Err()
	})
}

// Pow returns base to the power of exponent.
func Pow(base, exponent Decimal) (Decimal, error) {
	whole := !exponent.Finite() || exponent.Trim().scale == 0
	switch {
	case base.Sign() == 0 && exponent.Sign() < 0:
		return Decimal{}, ErrZeroPower
	case base.Sign() < 0 && !whole:
		return Decimal{}, ErrComplexPower
	case !base.Finite() || !exponent.Finite():
		return special(math.Pow(base.float(), exponent.float())), nil
	}
	magnitude := exponent.float() * base.Abs().ln() * math.Log10E
	scale := resultScale(clamp(magnitude), base, exponent)
	if n, fits := exponent.Int64(); whole && fits && n == int64(int32(n)) {
		if maxMagnitude < magnitude && magnitude < maxIntegerDigits {
			return Decimal{}, errTooCostly
		}
		scale = resultScale(0, base, base)
	} else if base.Sign() == 0 {
		scale = minDigits
	}
	if exponent.Sign() == 0 {
		return one.rescale(scale, TowardZero), nil
	}
	return approximate(magnitude, scale, func(c *apd.Context, result *apd.Decimal) (apd.Condition, error) {
		return c.Pow(result, base.apd(), exponent.apd())
	})
}

func checkLogarithm(d Decimal) error {
	switch d.Sign() {
	case 0:
		return ErrLogOfZero
	case -1:
		return ErrLogOfNegative
	}
	return nil
}

// approximate computes a result of about 10^magnitude to the given scale.
func approximate(magnitude float64, scale int32, compute func(*apd.Context, *apd.Decimal) (apd.Condition, error)) (Decimal, error) {
	if magnitude < float64(-scale-2) {
		return Decimal{scale: scale}, nil
	}
	if !(magnitude <= maxMagnitude) {
		return Decimal{}, errOverflow
	}
	var result apd.Decimal
	if _, err := compute(apd.BaseContext.WithPrecision(uint32(max(magnitude, 0))+uint32(scale)+guardDigits), &result); err != nil {
		return Decimal{}, errTooCostly
	}
	d, err := Parse(result.String())
	return d.rescale(scale, HalfAwayFromZero), err
}

func clamp(magnitude float64) int {
	return int(max(min(magnitude, 2*maxResultScale), -2*maxResultScale))
}

// lnMagnitude estimates the power of ten of ln(d). Near 1, that is about d - 1.
func (d Decimal) lnMagnitude() int {
	excess, _ := Sub(d, one)
	switch {
	case excess.Sign() == 0:
		return 0
	case Compare(excess.Abs(), tenth) <= 0:
		return excess.exponent() - 1
	}
	weight, _ := d.leadingGroup()
	leading := d.rescale(int32((1-weight)*groupDigits), TowardZero) // PostgreSQL looks only at two groups of digits
	return int(math.Log10(math.Abs(leading.ln())))
}

// ln estimates the natural logarithm of d, which may be beyond a float's range.
func (d Decimal) ln() float64 {
	digits, exponent := d.Digits(nil)
	mantissa, _ := strconv.ParseFloat("0."+string(digits), 64)
	return math.Log(10*mantissa) + float64(exponent-1)*math.Ln10
}

// float returns the nearest float, which may be infinite.
func (d Decimal) float() float64 {
	f, _ := strconv.ParseFloat(d.String(), 64)
	return f
}

func (d Decimal) apd() *apd.Decimal {
	return apd.NewWithBigInt(new(apd.BigInt).SetMathBigInt(d.coefficient(0)), -d.scale)
}
