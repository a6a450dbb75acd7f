package copydata

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// Half of the rows are damaged before they are read.
func TestArraysInPiecesAreLikeWholeOnes(t *testing.T) {
	usualRow, usualPiece := longRowBytes, pieceBytes
	defer func() { longRowBytes, pieceBytes = usualRow, usualPiece }()
	random := rand.New(rand.NewPCG(1, 2))
	words := []string{"a", "é", "NULL", ",", `"`, `\`, "{", "}", " ", "\t", "\n", "\r", ".", "054", "x2c", ""}
	word := func() string { return words[random.IntN(len(words))] }
	array := func() datum.Datum {
		elements := make([]datum.Datum, random.IntN(8))
		for i := range elements {
			if random.IntN(8) > 0 {
				elements[i] = datum.NewText(word() + word())
			}
		}
		if len(elements) == 7 {
			return datum.Null
		}
		return datum.NewArray(elements)
	}
	for range 4000 {
		o := options(plan.CopyText)
		o.Columns[0].Type, o.Columns[1].Type, o.Delimiter = datum.Text.Type().ArrayOf(), datum.Text.Type().ArrayOf(), "\t\t\t,{\""[random.IntN(6)]
		row, encoder := []datum.Datum{array(), array()}, NewEncoder(o, nil)
		pieceBytes = random.IntN(30)
		var text []byte
		for piece := range encoder.Pieces(row) {
			text = append(text, piece...)
		}
		if whole := encoder.Row(row); !slices.Equal(text, whole) {
			t.Fatalf("the pieces make %q, want %q", text, whole)
		}
		if at := random.IntN(2 * len(text)); at < len(text) {
			text = slices.Replace(text, at, at+random.IntN(2), []byte(word()+word())...)
		}
		input := string(text) + string(text)
		longRowBytes = usualRow
		want := describe(input, o)
		longRowBytes = random.IntN(20)
		if got := describe(input, o); got != want {
			t.Fatalf("%q reads as %q, want %q", input, got, want)
		}
	}
}
