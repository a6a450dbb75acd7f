package table

import (
	"testing"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func TestASearchForChildrenReadsNoIndexThatMayNotMatchItsRows(t *testing.T) {
	f := start(t)
	for pattern, wantIndex := range map[string]bool{"x": true, `\bx`: false} {
		matches := expr.NewCall(expr.Builtins("regexp_like")[0], column(3), expr.NewConst(datum.NewText(pattern), datum.Text.Type()))
		child := f.compile(f.table(f.createTable(&catalog.Index{Keys: append(keysOn(1), catalog.Key{Expr: matches})})))
		key := &catalog.ForeignKey{Columns: []int{1}, ParentColumns: []int{0}}
		fk := &foreignKey{Reference: catalog.Reference{ForeignKey: key}, child: child, parent: child}
		scan := must(f.statement().childScan(fk, []removal{{old: keyValue{datum.NewInt(1)}}}))
		if scan.Index.Primary == wantIndex {
			t.Errorf("with the pattern %s the search reads %s", pattern, scan.Index.Name)
		}
	}
}
