package expr

import (
	"math"
	"math/big"
	"math/rand/v2"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/decimal"
)

// Some functions of numeric are marked approximate because they choose the scale of
// their result from an estimate in floating point.
var mathFunctions = []builtin{
	{"round(numeric, ?int4) numeric", rounding(decimal.HalfAwayFromZero)},
	{"trunc(numeric, ?int4) numeric", rounding(decimal.TowardZero)},
	{"floor(numeric) numeric", rounding(decimal.Floor)},
	{"ceil ceiling(numeric) numeric", rounding(decimal.Ceiling)},
	{"sign(numeric) numeric", total1(func(d decimal.Decimal) decimal.Decimal {
		if d == decimal.NaN {
			return d
		}
		return decimal.FromInt(int64(d.Sign()))
	})},
	{"trim_scale(numeric) numeric", total1(decimal.Decimal.Trim)},
	{"scale(numeric) int4", func(_ *Env, a Args) (datum.Datum, error) {
		if d := a.At(0).Numeric(); d.Finite() {
			return datum.NewInt(int64(d.Scale())), nil
		}
		return datum.Null, nil
	}},
	{"sqrt(numeric) numeric", partial1(decimal.Sqrt)},
	{"exp(numeric) numeric approximate slow", partial1(decimal.Exp)},
	{"ln(numeric) numeric approximate slow", partial1(decimal.Ln)},
	{"log log10(numeric) numeric approximate slow", partial1(func(d decimal.Decimal) (decimal.Decimal, error) { return decimal.Log(decimal.FromInt(10), d) })},
	{"log(numeric, numeric) numeric approximate slow", partial2(decimal.Log)},
	{"^ pow power(numeric, numeric) numeric approximate slow", partial2(decimal.Pow)},

	{"round(float8) float8", total1(math.RoundToEven)},
	{"trunc(float8) float8", total1(math.Trunc)},
	{"floor(float8) float8", total1(math.Floor)},
	{"ceil ceiling(float8) float8", total1(math.Ceil)},
	{"sign(float8) float8", total1(func(f float64) float64 {
		if f > 0 || f < 0 {
			return math.Copysign(1, f)
		}
		return 0
	})},
	{"|/ sqrt(float8) float8", partial1(func(f float64) (float64, error) {
		if f < 0 {
			return 0, decimal.ErrNegativeRoot
		}
		return math.Sqrt(f), nil
	})},
	{"||/ cbrt(float8) float8 approximate", total1(math.Cbrt)},
	{"exp(float8) float8 approximate", partial1(func(f float64) (float64, error) {
		return checkFloat(datum.Float8, exp(f), isInfinite(f), isInfinite(f))
	})},
	{"ln(float8) float8 approximate", logarithm(ln)},
	{"log log10(float8) float8 approximate", logarithm(log10)},
	{"^ pow power(float8, float8) float8 approximate", partial2(power)},
	{"pi() float8", total0(func() float64 { return math.Pi })},
	{"degrees(float8) float8", partial1(func(f float64) (float64, error) {
		return checkFloat(datum.Float8, f/(math.Pi/180), isInfinite(f), f == 0)
	})},
	{"radians(float8) float8", total1(func(f float64) float64 { return f * (math.Pi / 180) })},
	{"sin(float8) float8 approximate", trigonometric(math.Sin)},
	{"cos(float8) float8 approximate", trigonometric(math.Cos)},
	{"tan(float8) float8 approximate", trigonometric(math.Tan)},
	{"cot(float8) float8 approximate", trigonometric(func(f float64) float64 { return 1 / math.Tan(f) })},
	{"asin(float8) float8 approximate", trigonometric(math.Asin)},
	{"acos(float8) float8 approximate", trigonometric(math.Acos)},
	{"atan(float8) float8 approximate", trigonometric(math.Atan)},
	{"atan2(float8, float8) float8 approximate", total2(math.Atan2)},
	{"random() float8 volatile", total0(rand.Float64)},
}

func rounding(mode decimal.Rounding) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		digits := int(a.or(1, datum.NewInt(0)).Int())
		env.step(nodeWork * max(digits, -digits)) // it computes that power of ten
		return result(a.At(0).Numeric().Round(digits, mode))
	}
}

func logarithm(log func(float64) float64) evalFunc {
	return partial1(func(f float64) (float64, error) {
		switch {
		case f == 0:
			return 0, decimal.ErrLogOfZero
		case f < 0:
			return 0, decimal.ErrLogOfNegative
		}
		return log(f), nil
	})
}

// ln scales a subnormal number first. On some processors math.Log takes it for a far larger one.
func ln(f float64) float64 {
	const smallestNormal, shift = 0x1p-1022, 64
	if f < smallestNormal {
		return math.Log(math.Ldexp(f, shift)) - shift*math.Ln2
	}
	return math.Log(f)
}

// log10 is exact at the powers of ten, where math.Log10 can fall just short.
func log10(f float64) float64 {
	log := ln(f) * (1 / math.Ln10)
	if whole := math.Round(log); !isInfinite(f) && math.Pow10(int(whole)) == f {
		return whole
	}
	return log
}

func power(base, exponent float64) (float64, error) {
	switch {
	case base == 0 && exponent < 0:
		return 0, decimal.ErrZeroPower
	case base < 0 && exponent != math.Floor(exponent) && !math.IsNaN(exponent):
		return 0, decimal.ErrComplexPower
	}
	infinite := isInfinite(base) || isInfinite(exponent)
	return checkFloat(datum.Float8, pow(base, exponent), infinite, infinite || base == 0)
}

// precision is that of the steps of a power, in bits.
const precision = 128

// pow rounds a power once. math.Pow rounds at each step, and so gives 1.0000000000000001e60
// for the tenth power of a million, and less than 2 for the cube root of 8.
func pow(base, exponent float64) float64 {
	const maxExponent = 1 << 11
	rough := math.Pow(base, exponent)
	switch {
	case exponent == 2, exponent == 0.5, math.Abs(base) == 1, rough == 0, isInfinite(rough), math.IsNaN(rough), exponent == 0:
		return rough
	case math.Abs(exponent) > maxExponent || exponent != math.Floor(exponent):
		// One step of Newton's method doubles the digits of the logarithm.
		log := big.NewFloat(ln(math.Abs(base))).SetPrec(precision)
		excess := bigExp(new(big.Float).Neg(log))
		excess.Mul(excess, big.NewFloat(math.Abs(base))).Sub(excess, big.NewFloat(1))
		exact, _ := bigExp(log.Add(log, excess).Mul(log, big.NewFloat(exponent))).Float64()
		return math.Copysign(exact, rough)
	}
	product, square := big.NewFloat(1).SetPrec(precision), big.NewFloat(base).SetPrec(precision)
	for n := int(math.Abs(exponent)); n > 0; n >>= 1 {
		if n&1 == 1 {
			product.Mul(product, square)
		}
		square.Mul(square, square)
	}
	if exponent < 0 {
		product.Quo(big.NewFloat(1), product)
	}
	exact, _ := product.Float64()
	return exact
}

// bigExp returns e to the power of x, which must be within the logarithms of floats.
func bigExp(x *big.Float) *big.Float {
	const halvings, terms = 20, 9
	small, sum, one := new(big.Float).SetMantExp(x, -halvings), big.NewFloat(1).SetPrec(precision), big.NewFloat(1)
	for n := terms; n > 0; n-- {
		sum.Mul(sum, small).Quo(sum, big.NewFloat(float64(n))).Add(sum, one)
	}
	for range halvings {
		sum.Mul(sum, sum)
	}
	return sum
}

func trigonometric(function func(float64) float64) evalFunc {
	return partial1(func(f float64) (float64, error) {
		y := function(f)
		if math.IsNaN(y) && !math.IsNaN(f) {
			return 0, pgerr.New(pgerr.NumericValueOutOfRange, "input is out of range")
		}
		return y, nil
	})
}

// exp is math.Exp, which on amd64 overflows a little too soon.
func exp(f float64) float64 {
	if result := math.Exp(f); !math.IsInf(result, 1) {
		return result
	}
	return math.Exp(f-1) * math.E
}
