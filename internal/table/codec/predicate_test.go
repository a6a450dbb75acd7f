package codec

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// The values differ only in their type's tag, their length or their last bytes, and some rounds have too many to remember.
func TestAFilterGivesThePredicatesOwnVerdicts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func(values int) datum.Datum {
		n := random.IntN(values)
		return datum.NewText(strings.Repeat("\x00", n%19) + strings.Repeat("\x01", n/19%3))
	}
	number := func(values int) datum.Datum { return datum.NewInt(int64(random.IntN(values) - values/2)) }
	for slot, draw := range map[int]func(int) datum.Datum{note: text, buyer: number} {
		for _, op := range []expr.Op{expr.Greater, expr.Equal, expr.NotEqual} {
			for _, values := range []int{2, 57, 1 << 20} {
				predicate := expr.NewCompare(op, column(slot), expr.NewConst(draw(values), columns[slot].Type))
				x := compileIndex(catalog.Index{Keys: keys(id), Predicate: predicate})
				f, env, rested := x.newFilter(), new(expr.Env), false
				for range restingRows + 4*missLimit {
					row := newRow(datum.NewInt(1), "")
					row[tenant] = datum.NewText(strings.Repeat("t", random.IntN(200)))
					row[slot] = datum.Null
					if random.IntN(10) > 0 {
						row[slot] = draw(values)
					}
					_, stored := primaryEntry(x, row)
					stored = slices.Clip(append(stored, strings.Repeat("\xff", random.IntN(40))...))[:len(stored)]
					want, _ := predicate.Holds(env, row)
					if got, ok := f.test(env, stored); got != want || !ok {
						t.Fatalf("%v of %v is %t, and the filter says %t, %t", predicate, row[slot], want, got, ok)
					}
					rested = rested || f.resting > 0
				}
				if slot == buyer && values != 57 && rested != (values > 1<<verdictBits) {
					t.Errorf("with %d values the filter has rested: %t", values, rested)
				}
			}
		}
	}
}
