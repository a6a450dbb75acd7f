package change

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

type setvalState struct {
	Setval *catalog.Setval `json:",omitempty"`
}

type setvalJob struct {
	basicJob
	*setvalState
}

// Setval sets a sequence's counter, and returns once no node will hand out values that it had reserved before.
func (js *Jobs) Setval(ctx context.Context, sequence string, v catalog.Setval) error {
	j := newJob(setval, "setval")
	j.Name, j.Setval = sequence, &v
	return js.submitAndWait(ctx, j)
}

func (j setvalJob) transition(e *catalog.Edit, _ base.Timestamp) (*gcRecord, error) {
	e.Setval(j.Setval)
	j.InFinalState = true
	return nil, nil
}
