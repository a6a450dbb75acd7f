package expr

import (
	"fmt"
	"math"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/decimal"
)

var (
	errDivisionByZero = pgerr.New(pgerr.DivisionByZero, "division by zero")
	errFloatOverflow  = pgerr.New(pgerr.NumericValueOutOfRange, "value out of range: overflow")
	errFloatUnderflow = pgerr.New(pgerr.NumericValueOutOfRange, "value out of range: underflow")
)

// arithmeticFunctions defines the operators on numbers. Two integers, or two
// floats, may differ in width; the result has the greater.
func arithmeticFunctions() []builtin {
	table := []builtin{
		{"+(numeric, numeric) numeric", partial2(decimal.Add)},
		{"-(numeric, numeric) numeric", partial2(decimal.Sub)},
		{"*(numeric, numeric) numeric", partial2(decimal.Mul)},
		{"/(numeric, numeric) numeric", partial2(decimal.Div)},
		{"% mod(numeric, numeric) numeric", partial2(decimal.Mod)},
		{"div(numeric, numeric) numeric", partial2(decimal.Quotient)},
		{"+(numeric) numeric", identity},
		{"-(numeric) numeric", total1(decimal.Decimal.Neg)},
		{"@ abs(numeric) numeric", total1(decimal.Decimal.Abs)},
	}
	integers, floats := []datum.Kind{datum.Int2, datum.Int4, datum.Int8}, []datum.Kind{datum.Float4, datum.Float8}
	for _, k := range integers {
		table = slices.Concat(table, forKinds(oneWidthIntegerFunctions(k), k))
		for _, other := range integers {
			table = slices.Concat(table, forKinds(integerOperators(max(k, other)), k, other, max(k, other)))
		}
	}
	for _, k := range floats {
		table = slices.Concat(table, forKinds([]builtin{
			{"+(%s) %[1]s", identity},
			{"-(%s) %[1]s", total1(func(f float64) float64 { return -f })},
			{"@ abs(%s) %[1]s", total1(math.Abs)},
		}, k))
		for _, other := range floats {
			table = slices.Concat(table, forKinds(floatOperators(max(k, other)), k, other, max(k, other)))
		}
	}
	return table
}

// forKinds fills in the types of a table's declarations.
func forKinds(table []builtin, kinds ...any) []builtin {
	for i := range table {
		table[i].declaration = fmt.Sprintf(table[i].declaration, kinds...)
	}
	return table
}

func identity(_ *Env, a Args) (datum.Datum, error) { return a.At(0), nil }

func integerOperators(k datum.Kind) []builtin {
	return []builtin{
		{"+(%s, %s) %s", partial2(func(a, b int64) (int64, error) { return addInts(k, a, b) })},
		{"-(%s, %s) %s", partial2(func(a, b int64) (int64, error) { return checkInt(k, a-b, (a-b < a) == (b > 0)) })},
		{"*(%s, %s) %s", partial2(func(a, b int64) (int64, error) {
			return checkInt(k, a*b, a == 0 || a*b/a == b && (a != -1 || b != math.MinInt64))
		})},
		{"/(%s, %s) %s", partial2(func(a, b int64) (int64, error) {
			if b == 0 {
				return 0, errDivisionByZero
			}
			return checkInt(k, a/b, a != math.MinInt64 || b != -1)
		})},
	}
}

func oneWidthIntegerFunctions(k datum.Kind) []builtin {
	// Shifts wrap round as they do in C, where a smallint is shifted as an int.
	unused, countMask := 64-8*k.Type().Size(), 8*int64(max(k.Type().Size(), 4))-1
	return []builtin{
		{"+(%s) %[1]s", identity},
		{"-(%s) %[1]s", partial1(func(n int64) (int64, error) { return checkInt(k, -n, n != math.MinInt64) })},
		{"@ abs(%s) %[1]s", partial1(func(n int64) (int64, error) { return checkInt(k, max(n, -n), n != math.MinInt64) })},
		{"%% mod(%s, %[1]s) %[1]s", partial2(func(a, b int64) (int64, error) {
			if b == 0 {
				return 0, errDivisionByZero
			}
			return a % b, nil
		})},
		{"~(%s) %[1]s", total1(func(n int64) int64 { return ^n })},
		{"&(%s, %[1]s) %[1]s", total2(func(a, b int64) int64 { return a & b })},
		{"|(%s, %[1]s) %[1]s", total2(func(a, b int64) int64 { return a | b })},
		{"#(%s, %[1]s) %[1]s", total2(func(a, b int64) int64 { return a ^ b })},
		{"<<(%s, int4) %[1]s", total2(func(n, count int64) int64 { return n << (count & countMask) << unused >> unused })},
		{">>(%s, int4) %[1]s", total2(func(n, count int64) int64 { return n >> (count & countMask) })},
	}
}

func addInts(k datum.Kind, a, b int64) (int64, error) { return checkInt(k, a+b, (a+b > a) == (b > 0)) }

// checkInt refuses a result that did not fit an int64, or does not fit k.
func checkInt(k datum.Kind, n int64, fits bool) (int64, error) {
	if least, greatest := k.IntRange(); !fits || n < least || n > greatest {
		return 0, pgerr.New(pgerr.NumericValueOutOfRange, "%s out of range", k.Type())
	}
	return n, nil
}

func floatOperators(k datum.Kind) []builtin {
	return []builtin{
		{"+(%s, %s) %s", partial2(func(a, b float64) (float64, error) { return addFloats(k, a, b) })},
		{"-(%s, %s) %s", partial2(func(a, b float64) (float64, error) { return addFloats(k, a, -b) })},
		{"*(%s, %s) %s", partial2(func(a, b float64) (float64, error) {
			return checkFloat(k, a*b, isInfinite(a) || isInfinite(b), a == 0 || b == 0)
		})},
		{"/(%s, %s) %s", partial2(func(a, b float64) (float64, error) {
			if b == 0 && !math.IsNaN(a) {
				return 0, errDivisionByZero
			}
			return checkFloat(k, a/b, isInfinite(a), a == 0 || isInfinite(b))
		})},
	}
}

func addFloats(k datum.Kind, a, b float64) (float64, error) {
	return checkFloat(k, a+b, isInfinite(a) || isInfinite(b), true)
}

func isInfinite(f float64) bool { return math.IsInf(f, 0) }

// checkFloat rounds a result to k. It may be infinite, or zero, only if its
// operands account for that.
func checkFloat(k datum.Kind, f float64, mayBeInfinite, mayBeZero bool) (float64, error) {
	if k == datum.Float4 {
		f = float64(float32(f))
	}
	switch {
	case isInfinite(f) && !mayBeInfinite:
		return 0, errFloatOverflow
	case f == 0 && !mayBeZero:
		return 0, errFloatUnderflow
	}
	return f, nil
}
