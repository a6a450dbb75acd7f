package exec

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
)

// checkWhole is given a locked row whose columns the statement passes on. If the statement has a *, it fails when the row
// has columns that are newer than the statement: whoever took that for the whole row, and moved it, would lose their values.
// A statement that names its columns gets what it asked for.
func (x *Execution) checkWhole(t *catalog.Table, row table.Ref) error {
	if x.Statement.IsPartial(t, row) && x.top().plan.HasStar {
		return pgerr.New(pgerr.SerializationFailure, "a column was added to relation %q while the statement was running", t.Name)
	}
	return nil
}
