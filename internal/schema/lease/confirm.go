package lease

import (
	"context"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
)

// confirmPause is the pause after a round in which too few nodes answered.
const confirmPause = 10 * time.Millisecond

var errUnconfirmed = pgerr.New(pgerr.CannotConnectNow, "no other node confirms this node's time").
	WithHint("Try another node. This one serves again by itself once it reaches the others.")

// Confirm comes before the Hold of a client's statement or commit. A node judges its leases by its
// clock, which may have stood still. Once Confirm has returned nil, the time of any Hold is at or
// above the time at which Confirm was called. It waits as long as Hold does.
//
// A shard may have a majority although too few nodes answer for the clock. Then etcd has to answer
// too, and so has the timekeeper that it names. etcd alone is enough for a statement that reads only
// the catalog, so an operator can use the last node that is left.
func (h *Holder) Confirm(ctx context.Context, catalogOnly bool) error {
	for began := time.Now(); ; {
		if h.Check() != nil {
			if err := h.await(ctx, func(*grant) bool { return true }); err != nil {
				return err
			}
		}
		confirmed, err := h.clock.Confirm(ctx)
		if err != nil || confirmed == clock.ByQuorum {
			return err
		}
		if (confirmed == clock.ByFew || catalogOnly) && h.Check() == nil && h.isCurrent(ctx, catalogOnly) {
			return nil
		}
		fault.Reach("lease.unconfirmed")
		if time.Since(began) > gapTimeout {
			return errUnconfirmed
		}
		if !async.Sleep(ctx, confirmPause) {
			return context.Cause(ctx)
		}
	}
}

// isCurrent reports whether etcd says that the node has the newest version, and, unless catalogOnly,
// whether the timekeeper confirms its time. It does not wait long, since the nodes that were silent
// may be back before etcd is.
func (h *Holder) isCurrent(ctx context.Context, catalogOnly bool) bool {
	ctx, cancel := context.WithTimeout(ctx, outageDelay/2)
	defer cancel()
	if !catalogOnly && !h.clock.ConfirmByTimekeeper(ctx) {
		return false
	}
	newest, err := h.Newest(ctx)
	return err == nil && h.AwaitVersion(ctx, newest.Version) == nil
}
