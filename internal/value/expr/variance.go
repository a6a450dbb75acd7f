package expr

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/decimal"
)

// The state of a variance or a standard deviation is, besides the count, an array of two sums. The first is
// that of the inputs. For numeric the second is that of their squares. For floats, where that would lose
// precision, it is that of their squared distances from the mean (Youngs and Cramer). Both are PostgreSQL's methods.

func (a *Aggregate) measuresSpread() bool {
	return strings.HasPrefix(a.Name, "var") || strings.HasPrefix(a.Name, "stddev")
}

func sums(first, second datum.Datum) datum.Datum { return datum.NewArray([]datum.Datum{first, second}) }

func splitSums(state datum.Datum) (first, second datum.Datum) {
	both := slices.AppendSeq(make([]datum.Datum, 0, 2), state.Elements())
	return both[0], both[1]
}

// spreadOf returns the state of one input.
func (a *Aggregate) spreadOf(d datum.Datum) (datum.Datum, error) {
	if a.Type.Is(datum.Float8) {
		return sums(d, datum.NewFloat(math.Abs(0*d.Float()))), nil // NaN unless d is finite
	}
	square, err := result(decimal.Mul(d.Numeric(), d.Numeric()))
	return sums(d, square), err
}

// combineSpreads takes two states, of m and of n inputs.
func (a *Aggregate) combineSpreads(m float64, left datum.Datum, n float64, right datum.Datum) (datum.Datum, error) {
	leftSum, leftSquares := splitSums(left)
	rightSum, rightSquares := splitSums(right)
	sum, sumErr := add(a.Type.Kind, leftSum, rightSum)
	squares, err := add(a.Type.Kind, leftSquares, rightSquares)
	err = cmp.Or(sumErr, err)
	if err == nil && a.Type.Is(datum.Float8) {
		distance := rightSum.Float()*(m+n) - sum.Float()*n
		total := squares.Float() + distance*distance/(m*n*(m+n))
		squares, err = result(checkFloat(datum.Float8, total, false, true))
	}
	return sums(sum, squares), err
}

func (a *Aggregate) spread(count int64, state datum.Datum) (datum.Datum, error) {
	divisor, root := count-1, strings.HasPrefix(a.Name, "stddev")
	if strings.HasSuffix(a.Name, "_pop") {
		divisor = count
	}
	if divisor <= 0 {
		return datum.Null, nil
	}
	sum, squares := splitSums(state)
	switch {
	case a.Type.Is(datum.Numeric):
		return result(numericSpread(decimal.FromInt(count), decimal.FromInt(divisor), sum.Numeric(), squares.Numeric(), root))
	case root:
		return datum.NewFloat(math.Sqrt(squares.Float() / float64(divisor))), nil
	}
	return datum.NewFloat(squares.Float() / float64(divisor)), nil
}

func numericSpread(count, divisor, sum, squares decimal.Decimal, root bool) (_ decimal.Decimal, err error) {
	checked := func(d decimal.Decimal, failure error) decimal.Decimal {
		err = cmp.Or(err, failure)
		return d
	}
	numerator := checked(decimal.Sub(checked(decimal.Mul(count, squares)), checked(decimal.Mul(sum, sum))))
	switch {
	case !numerator.Finite():
		return decimal.NaN, err
	case numerator.Sign() <= 0:
		return decimal.FromInt(0), err
	}
	spread := checked(decimal.Div(numerator, checked(decimal.Mul(count, divisor))))
	if root {
		spread = checked(checked(decimal.Sqrt(spread)).Round(spread.Scale(), decimal.HalfAwayFromZero))
	}
	return spread, err
}
