package codec

import (
	"bytes"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// drawAnyIndex is drawIndex, but may add a predicate, an expression and a heavy value.
func drawAnyIndex(t *rapid.T) *Index {
	x := drawIndex(t)
	definition, isPositive := *x.Index, expr.NewCompare(expr.Greater, column(buyer), expr.NewConst(datum.NewInt(0), datum.Int8.Type()))
	if rapid.Bool().Draw(t, "heavy") && !x.Local {
		e, _, _ := derive(x, drawRow(t))
		definition.Heavy = []catalog.HeavyValue{{Hash: e.Hash, Parts: 5}}
	}
	if rapid.Bool().Draw(t, "partial") {
		definition.Predicate = isPositive
	}
	if position := rapid.IntRange(0, 5).Draw(t, "expression"); position < len(definition.Keys) {
		definition.Keys[position].Expr = isPositive
	}
	return compileIndex(definition)
}

func TestABatchHasTheEntriesThatADeriverGives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x := drawAnyIndex(t)
		batch := x.NewBatch()
		for range 2 {
			var keys, rows [][]byte
			var want []Entry
			for _, row := range rapid.SliceOfN(rapid.Custom(drawRow), 0, 20).Draw(t, "rows") {
				key, stored := primaryEntry(x, row)
				keys, rows = append(keys, key), append(rows, stored)
				if e, indexed, _ := derive(x, row); indexed {
					want = append(want, e)
				}
			}
			if !batch.Derive(new(expr.Env), keys, rows) || len(batch.Hashes) != len(want) {
				t.Fatalf("the batch has %d entries, not %d", len(batch.Hashes), len(want))
			}
			for i, e := range want {
				if !bytes.Equal(batch.Keys.At(i), e.Key) || !bytes.Equal(batch.Value(i), e.Value) || batch.Hashes[i] != e.Hash {
					t.Fatalf("entry %d is %x = %x with the hash %x, not %x", i, batch.Keys.At(i), batch.Value(i), batch.Hashes[i], e)
				}
			}
		}
	})
}

func TestABatchLeavesABadRowToTheDeriver(t *testing.T) {
	x := compileIndex(catalog.Index{Keys: keys(buyer, note)})
	for length := MaxKeyBytes - 8; length < MaxKeyBytes; length++ {
		key, stored := primaryEntry(x, newRow(datum.NewInt(1), strings.Repeat("x", length)))
		for _, stored := range [][]byte{stored, stored[:len(stored)-1]} {
			_, _, err := x.NewDeriver().Derive(new(expr.Env), key, stored)
			if ok := x.NewBatch().Derive(new(expr.Env), [][]byte{key}, [][]byte{stored}); ok != (err == nil) {
				t.Errorf("for a note of %d bytes the batch reports %t, and the deriver %v", length, ok, err)
			}
		}
	}
}
