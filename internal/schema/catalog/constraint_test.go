package catalog

import (
	"testing"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func TestAnUpdateMayKeepWhatALaterVersionHasAllowed(t *testing.T) {
	bigint := datum.Int8.Type()
	narrow := &Table{Columns: []Column{{Type: bigint}, {Type: datum.Int4.Type(), NotNull: true}}}
	table := &Table{Columns: []Column{{Type: bigint}, {Type: bigint}}}
	positive := Check{Expr: expr.NewCompare(expr.Greater, expr.NewColumn(1, bigint), expr.NewConst(datum.NewInt(0), bigint))}
	table.Checks = append([]Check{positive}, relaxedChecks(narrow, table)...)
	update := func(from, to datum.Datum) error {
		return table.CheckUpdate(new(expr.Env), wire.Newest, []datum.Datum{datum.NewInt(2), to}, []datum.Datum{datum.NewInt(1), from})
	}
	for _, value := range []datum.Datum{datum.NewInt(-1), datum.NewInt(5e9), datum.Null} {
		if err := update(value, value); err != nil {
			t.Errorf("keeping %v: %v", value, err)
		}
		if update(datum.NewInt(1), value) == nil {
			t.Errorf("%v can be assigned", value)
		}
	}
	table.Checks[0].State = NotValid
	if update(datum.NewInt(-1), datum.NewInt(-1)) == nil {
		t.Error("a row can be updated although it violates a check that is NOT VALID")
	}
}
