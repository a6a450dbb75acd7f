package lease

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/promauto"
)

var commitLeases = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_lease_commit_leases_total", Help: "Longer schema leases that were granted to single commits, which had outlasted the node's."})

// HoldFor returns a hold for a commit that needs its lease to last for the given duration. If the
// node's lease ends sooner, it asks etcd for a lease that only this hold uses, and that is given
// back when the hold is released. The node's own lease stays as short as it was. If etcd grants
// none, HoldFor returns a hold on the node's lease.
func (h *Holder) HoldFor(ctx context.Context, duration time.Duration) (Hold, error) {
	hold, err := h.Hold(ctx)
	if err != nil || hold.End.Sub(hold.Now) >= duration {
		return hold, err
	}
	own, granted, err := h.leaseFor(ctx, hold, duration)
	if granted {
		return own, nil
	}
	defer hold.Release()
	if err != nil {
		return h.Hold(ctx)
	}
	// A newer version has been published. The hold on the old one keeps the next
	// from being published, so the second request does not lose the same race.
	if err := h.AwaitVersion(ctx, hold.Schema.Version+1); err != nil {
		return Hold{}, err
	}
	newer, err := h.Hold(ctx)
	if err != nil {
		return Hold{}, err
	}
	own, granted, _ = h.leaseFor(ctx, newer, duration)
	if granted {
		return own, nil
	}
	return newer, nil
}

// leaseFor asks etcd for a lease on the version of base. If that is granted, the
// new hold replaces base, which the caller must then not release.
func (h *Holder) leaseFor(ctx context.Context, base Hold, duration time.Duration) (own Hold, granted bool, err error) {
	now, err := h.clock.Now()
	if err != nil {
		return Hold{}, false, err
	}
	g := newGrant(base.Schema)
	g.serial = h.serials.Add(1)
	g.retired.Store(true)
	r := h.request(g, now, duration)
	ctx, cancel := context.WithTimeout(ctx, min(duration, gapTimeout))
	defer cancel()
	granted, err = h.record(ctx, g, r)
	if !granted {
		if err != nil { // etcd may have recorded it all the same
			go h.releaseEventually(g)
		}
		return Hold{}, false, err
	}
	commitLeases.Inc()
	g.holds.Store(1)
	go func() {
		h.releaseEventually(g)
		base.Release() // last, so that Close waits for both
	}()
	return Hold{Schema: g.schema, End: r.End, Now: base.Now, grant: g}, true, nil
}
