package decimal

import (
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

// Coefficients cluster round the largest int64, where the representation changes.
var numbers = rapid.Custom(func(t *rapid.T) Decimal {
	digits := rapid.StringMatching(`[0-9]{1,22}|922337203685477580[6-9]|303700049[89]|5`).Draw(t, "digits")
	scale := rapid.IntRange(0, 20).Draw(t, "scale")
	d, _ := FromDigits(rapid.Bool().Draw(t, "negative"), digits, len(digits)-scale, scale)
	return d
})

func rational(d Decimal) *big.Rat {
	r, _ := new(big.Rat).SetString(d.String())
	return r
}

func TestArithmeticAgreesWithRationals(t *testing.T) {
	for range 30 {
		rapid.Check(t, func(t *rapid.T) {
			a, b := numbers.Draw(t, "a"), numbers.Draw(t, "b")
			x, y := rational(a), rational(b)
			// FloatString rounds halves away from zero, as numeric does. Comparing
			// with == also checks that each number has one representation.
			check := func(operation string, exact *big.Rat, scale int) func(Decimal, error) {
				return func(got Decimal, err error) {
					if want, _ := Parse(exact.FloatString(scale)); err != nil || got != want {
						t.Fatalf("%s %s %s gave %s, %v; want %s", a, operation, b, got, err, want)
					}
				}
			}
			check("+", new(big.Rat).Add(x, y), max(a.Scale(), b.Scale()))(Add(a, b))
			check("-", new(big.Rat).Sub(x, y), max(a.Scale(), b.Scale()))(Sub(a, b))
			check("*", new(big.Rat).Mul(x, y), a.Scale()+b.Scale())(Mul(a, b))
			check("rounded like", x, b.Scale())(a.Round(b.Scale(), HalfAwayFromZero))
			if b.Sign() != 0 {
				quotient, err := Div(a, b)
				check("/", new(big.Rat).Quo(x, y), quotient.Scale())(quotient, err)
			}
			if got := Compare(a, b); got != x.Cmp(y) {
				t.Fatalf("%s and %s compare as %d", a, b, got)
			}
		})
	}
}

func BenchmarkAdd(b *testing.B) {
	x, y := Decimal{small: 14990, scale: 2}, FromInt(3)
	for b.Loop() {
		_, _ = Add(x, y)
	}
}

// The scale falls by one where the logarithm reaches 10, but PostgreSQL estimates that from the leading digits.
func TestALogarithmHasPostgreSQLsScale(t *testing.T) {
	for text, want := range map[string]string{"22026.47": "10.0000001909154615", "22027": "10.000024252584158"} {
		d, _ := Parse(text)
		if got, err := Ln(d); got.String() != want {
			t.Errorf("ln(%s) is %s (%v), not %s", text, got, err, want)
		}
	}
}
