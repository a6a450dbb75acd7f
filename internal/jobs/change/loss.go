package change

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

// NoteLoss makes every secondary index suspect, and returns once no node trusts one. It needs no shard.
func (js *Jobs) NoteLoss(ctx context.Context) error {
	return js.submitAndWait(ctx, newJob(noteLoss, "--trust-disk"))
}

type lossJob struct{ basicJob }

func (j lossJob) transition(e *catalog.Edit, _ base.Timestamp) (*gcRecord, error) {
	e.NoteLoss()
	j.InFinalState = true
	return nil, nil
}
