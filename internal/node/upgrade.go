package node

import (
	"context"
	"log/slog"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/node/console"
)

const versionPollInterval = 50 * time.Millisecond

var errTooOldToMix = pgerr.New(pgerr.CannotConnectNow, "the cluster's format is older than version %d, so this node serves only once every node has been started with this binary", wire.OldestServed).
	WithHint("Stop the others, and start them with it. If one is gone for good, go back to the old binary and remove that node first.")

// followVersion keeps the cluster version up to date, and raises it when it can. It waits for wire.OldestServed,
// which comes once every node has registered with a newer binary. Until then the node has opened neither its
// store nor its log, and has spoken to no other except through etcd, so the old binary can still return.
func (n *node) followVersion(ctx context.Context) error {
	n.spawn(n.placement.Run)
	n.spawn(func(ctx context.Context) { n.plane.FollowVersion(ctx, n.Dir) })
	n.spawn(func(ctx context.Context) { n.plane.RaiseVersion(ctx, n.placement.Removed, change.OwnerRole) })
	defer n.awaitsVersion.Store(false)
	for n.plane.Version() < wire.OldestServed {
		if !n.awaitsVersion.Swap(true) {
			slog.Warn(errTooOldToMix.Message, "version", n.plane.Version(), "hint", errTooOldToMix.Hint)
		}
		if !async.Sleep(ctx, versionPollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// migrate brings the indexes and the checks up to the cluster version.
func (n *node) migrate(ctx context.Context) {
	n.jobs.Migrate(ctx, func(ctx context.Context, statement string) (int, error) {
		rows, err := console.Query(ctx, n.engine, statement)
		return len(rows), err
	})
}
