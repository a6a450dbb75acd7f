package pgcatalog

import (
	"testing"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A large transaction's DDL is installed over several versions, and one of them may have a table without its enum.
func TestCatalogsDescribeAColumnWhoseEnumIsMissing(t *testing.T) {
	enum := (&datum.EnumType{ID: 1 << 24}).Type()
	definition := &catalog.Table{Name: "t", Columns: []catalog.Column{{Name: "mood", Type: enum}, {Name: "moods", Type: enum.ArrayOf()}}}
	if err := definition.Complete(&catalog.Index{Constraint: true, Keys: []catalog.Key{{Expr: expr.NewColumn(0, enum)}}}); err != nil {
		t.Fatal(err)
	}
	edit := catalog.Empty().Edit()
	edit.AddTable(definition)
	s := newSnapshot(viewpoint{schema: edit.Schema(), user: access.User{Unverified: true}}, nil)
	if len(s.relations) == 0 {
		t.Fatal("the table is not described")
	}
	for _, table := range tables() {
		if _, err := s.rowsOf(table, &expr.Env{Meter: expr.Meter{Context: t.Context()}}, 0); err != nil {
			t.Errorf("%s: %v", table.name, err)
		}
	}
}
