package change

import (
	"context"

	"ledgerline/internal/base/wire"
)

// NoteLoss makes every secondary index suspect, and returns once no node trusts one. It needs no shard.
// A cluster that is not upgraded yet cannot record that.
func (js *Jobs) NoteLoss(ctx context.Context) error {
	if js.Plane.Version() < wire.V3 {
		return nil
	}
	id, err := js.submit(ctx, job{Kind: noteLoss, Statement: "--trust-disk"})
	if err != nil {
		return err
	}
	return js.Wait(ctx, id)
}
