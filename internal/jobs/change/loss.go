package change

import (
	"context"
	"errors"

	"ledgerline/internal/base/wire"
)

var errLossTooEarly = errors.New("a cluster of format version 2 cannot record a loss: start every node with this release, or remove those that are gone")

// NoteLoss makes every secondary index suspect, and returns once no node trusts one. It needs no shard.
// A cluster that is not upgraded yet cannot record that, so the shard has to wait for the upgrade, which needs no shard either.
func (js *Jobs) NoteLoss(ctx context.Context) error {
	if js.Plane.Version() < wire.V3 {
		return errLossTooEarly
	}
	id, err := js.submit(ctx, job{Kind: noteLoss, Statement: "--trust-disk"})
	if err != nil {
		return err
	}
	return js.Wait(ctx, id)
}
