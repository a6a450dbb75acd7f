package exec

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/table"
)

// checkWhole is given a locked row of which the statement reads every column that it knows. It fails if the row has more, and may be stored elsewhere.
func (x *Execution) checkWhole(t *catalog.Table, row table.Ref) error {
	if !x.Statement.IsPartial(t, row) {
		return nil
	}
	return x.admitPartial(t, row, x.mayCopy(t))
}

// checkUpsertWhole is checkWhole for a row that ON CONFLICT updates.
func (x *Execution) checkUpsertWhole(t *catalog.Table, row table.Ref) error {
	if !x.Statement.IsPartial(t, row) {
		return nil
	}
	x = x.top()
	visible := 0
	for _, column := range t.Columns {
		if !column.Hidden {
			visible++
		}
	}
	return x.admitPartial(t, row, x.InRoutine && len(x.columns) >= visible || x.passesOn(t))
}

// admitPartial judges a row that has more columns than the statement knows. A client that has named its columns
// gets what it asked for. Most that ask for the whole row only look at it, so a block goes on unless it deletes that row.
// A statement by itself is run again, since its client's next is out of sight.
func (x *Execution) admitPartial(t *catalog.Table, row table.Ref, copied bool) error {
	sent := x.top().returns && x.top().plan.HasStar
	if copied || sent && x.Statement.IsWholeTransaction() {
		return errColumnAdded(t)
	}
	if sent {
		x.Statement.NoteSentInPart(t, row)
	}
	return nil
}

func errColumnAdded(t *catalog.Table) error {
	return pgerr.New(pgerr.SerializationFailure, "a column was added to relation %q while the statement was running", t.Name)
}

// mayCopy reports whether a table's scanned rows may go anywhere but to the client.
func (x *Execution) mayCopy(t *catalog.Table) bool {
	x = x.top()
	return x.InRoutine || x.passesOn(t) || slices.ContainsFunc(x.plan.Uses, func(use logical.Use) bool { return use.Access&logical.Inserts != 0 })
}

// passesOn reports whether the statement stores values in another table than t, or calls a routine that takes a row of t.
func (x *Execution) passesOn(t *catalog.Table) bool {
	stores := func(use logical.Use) bool {
		return use.Table != nil && use.Table.ID != t.ID && (use.Access&logical.Inserts != 0 || len(use.Assigns) > 0)
	}
	takesRow := func(called *catalog.Table) bool {
		return slices.ContainsFunc(called.Routine.Inputs(), func(p catalog.Param) bool { return p.Type.Row == t.ID })
	}
	return slices.ContainsFunc(x.plan.Uses, stores) || slices.ContainsFunc(x.plan.Routines, takesRow)
}
