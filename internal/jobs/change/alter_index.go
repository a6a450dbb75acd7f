package change

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

type visibilityState struct {
	Visible bool `json:",omitempty"`
}

// A visibilityJob shows an index to the planner, or hides it.
type visibilityJob struct {
	indexJob
	*visibilityState
}

// SetVisible begins ALTER INDEX ... SET (visible = ...).
func (js *Jobs) SetVisible(ctx context.Context, statement string, index catalog.Name, visible bool) (JobID, error) {
	j := newJob(alterIndex, statement)
	j.Namespace, j.Name, j.Visible = index.Namespace, index.Local, visible
	return js.submit(ctx, j)
}

func (j visibilityJob) transition(e *catalog.Edit, _ base.Timestamp) (*gcRecord, error) {
	t, ix, err := j.lookUp(e.Schema())
	if err != nil {
		return nil, err
	}
	e.SetIndex(ix.ID, func(ix *catalog.Index) { ix.Invisible = !j.Visible })
	j.Table, j.Index, j.State, j.InFinalState = t.ID, ix.ID, ix.State, true
	return nil, nil
}
