package change

import (
	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

// A swapJob is the second half of a REINDEX whose index has waited for a revision. See migrate.go.
type swapJob struct{ indexJob }

func (j swapJob) transition(e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	if err := j.checkUnreserved(e.Schema()); err != nil {
		return nil, err
	}
	_, next := e.Schema().IndexByID(j.Index)
	if next == nil || next.Replaces == 0 {
		return nil, catalog.InUse("another job has just replaced index %q", j.Name)
	}
	j.swap(e, next)
	return j.putState(e, next, now), nil
}

// swap puts a readable index in the place of the one that it replaces, and makes the job a drop of that one.
func (j indexJob) swap(e *catalog.Edit, next *catalog.Index) {
	e.Swap(next.ID)
	j.Kind, j.Index, j.State = dropIndex, next.Replaces, catalog.Readable
	dropJob{j}.advanceState()
}
