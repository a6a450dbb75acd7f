package bulk

import (
	"strings"
	"testing"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func TestTheListOfWideDuplicatesIsShort(t *testing.T) {
	integer, text := datum.Int8.Type(), datum.Text.Type()
	table := codec.NewTable(&catalog.Table{
		Columns: []catalog.Column{{Type: integer}, {Type: text}},
		Indexes: []*catalog.Index{
			{ID: 1, Primary: true, Unique: true, Keys: []catalog.Key{{Expr: expr.NewColumn(0, integer)}}, Routing: []int{0}},
			{ID: 2, Unique: true, Keys: []catalog.Key{{Expr: expr.NewColumn(1, text)}}, Routing: []int{0}},
		},
	})
	for _, width := range []int{20, 4000} {
		finder, size := DuplicateFinder{Index: table.Index(2)}, 0
		for id := range int64(2 * MaxDuplicatePairs) {
			key := datum.AppendKey(nil, datum.NewText(strings.Repeat("x", width)), datum.Order{})
			if err := finder.Add(datum.AppendKey(key, datum.NewInt(id), datum.Order{})); err != nil {
				t.Fatal(err)
			}
		}
		for _, pair := range finder.Pairs {
			size += len(pair.First) + len(pair.Second)
		}
		if pairs := len(finder.Pairs); pairs == 0 || size > 256<<10 || width == 20 && pairs != MaxDuplicatePairs {
			t.Errorf("values of %d bytes give %d pairs of %d bytes in all", width, pairs, size)
		}
	}
}
