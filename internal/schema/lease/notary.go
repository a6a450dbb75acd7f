package lease

import (
	"context"
	"errors"

	"ledgerline/internal/cluster/control/etcdclient"
)

// The operator's etcd may be an old copy, or may yet go back to one. So a lease from it serves tables only once it is
// notarized (control/notary.go). Without the notaries the node still gets its lease, and can show and repair the cluster.

// recordNotarized is record for the node's own lease. Statements under the last grant go on while it waits for the notaries.
// It does not wait long, since they must not cost the node its lease.
func (h *Holder) recordNotarized(ctx context.Context, g *grant, r Record) (granted bool, err error) {
	calls, sighting := h.plane.Sight(ctx)
	granted, err = h.record(calls, g, r)
	if !granted || sighting == nil {
		return granted, err
	}
	ctx, cancel := context.WithTimeout(ctx, h.period/renewalsPerPeriod/2)
	defer cancel()
	err = h.plane.Notarize(ctx, sighting)
	switch {
	case err == nil:
		g.unnotarized.Store(nil)
	case errors.Is(err, etcdclient.ErrReconnected):
		return false, err
	default:
		g.unnotarized.Store(sighting)
	}
	return true, nil
}

// AwaitNotaries comes before an answer that rests on the catalog, and that no repair of the cluster needs. It returns
// at once, unless the notaries were late for the lease's last renewal.
func (h *Holder) AwaitNotaries(ctx context.Context) error {
	return h.awaitNotaries(ctx, h.current.Load())
}

func (h *Holder) awaitNotaries(ctx context.Context, g *grant) error {
	sighting := g.unnotarized.Load()
	if sighting == nil {
		return nil
	}
	err := h.plane.Notarize(ctx, sighting)
	if err == nil {
		g.unnotarized.CompareAndSwap(sighting, nil)
	} else if errors.Is(err, etcdclient.ErrReconnected) {
		signal(h.renewNow)
	}
	return err
}
