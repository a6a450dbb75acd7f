package lease

import (
	"context"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/schema/catalog"
)

const (
	// gapTimeout is how long a statement waits for a lease that is on its way, as
	// after a pause or from a slow etcd. It waits as long for a shard's leader.
	gapTimeout = 10 * time.Second
	// outageDelay is how long renewals must go on failing before statements stop waiting
	// for a lease. The first renewal after a stall often fails, and the next does not. A
	// node that is cut off passes this delay before a lease of the default length ends.
	outageDelay = 2 * time.Second
	// gapPoll is how often a waiting statement looks whether the lease has lapsed. Once it has, the pause
	// doubles up to maxGapPoll, or hundreds of waiters would take the cores from the renewal that they wait for.
	gapPoll, maxGapPoll = 50 * time.Millisecond, time.Second
)

var errNoLease = pgerr.New(pgerr.CannotConnectNow, "this node has no schema lease").
	WithHint("Try another node. This one serves again by itself once it reaches the control plane.")

// A grant is this node's lease on one version.
type grant struct {
	schema      *catalog.Schema
	serial      uint64 // 0, unless the lease is a single commit's (HoldFor)
	end         atomic.Int64
	deadline    atomic.Int64 // the rawtime.Instant a period after it was last asked for at a new time
	holds       atomic.Int64
	lastRead    atomic.Int64                     // the highest Hold.Now; a clock's `latest` can step back
	retired     atomic.Bool                      // it gives no more holds
	confirmed   atomic.Bool                      // see confirmGrant
	unnotarized atomic.Pointer[control.Sighting] // see notary.go
	idle        chan struct{}
	erased      chan struct{} // see giveBack
}

func newGrant(schema *catalog.Schema) *grant {
	return &grant{schema: schema, idle: make(chan struct{}, 1), erased: make(chan struct{}, 1)}
}

func (g *grant) endsAt() base.Timestamp { return base.Timestamp(g.end.Load()) }

// isOverdue reports whether the lease has run out by the node's own clock. That can come before its end, since cluster time stands still
// when the time quorum is ahead of the timekeeper, or there is none. To go on would be safe, but a lease is promised to last only a period.
func (g *grant) isOverdue() bool { return int64(rawtime.Now()) >= g.deadline.Load() }

// servesTables must be asked after endsAt, since a renewal stores the end last.
func (g *grant) servesTables() bool { return g.confirmed.Load() && g.unnotarized.Load() == nil }

// A Hold is a reference count that keeps the node from releasing a lease early. A
// statement has one while it takes its schema and timestamp, and a commit while it runs.
// A hold that lasted through a wait for a client or a lock would delay every schema
// change.
type Hold struct {
	Schema *catalog.Schema
	End    base.Timestamp
	Now    base.Timestamp // `latest`, below End: the timestamp to read at

	grant *grant
}

// Release ends the hold. It must be called once. It does nothing to the zero Hold.
func (h Hold) Release() {
	if h.grant != nil {
		h.grant.release()
	}
}

// Allows reports whether a released hold could have had a later Now. If so, the caller may read at that time under its schema.
func (h Hold) Allows(later base.Timestamp) bool {
	g := h.grant
	g.holds.Add(1) // before retired is read, as in hold
	defer g.release()
	if later >= h.End || g.retired.Load() {
		return false
	}
	raise(&g.lastRead, int64(later))
	return true
}

func (g *grant) release() {
	holds := g.holds.Add(-1)
	if holds < 0 { // the lease could be given back while another hold uses it
		invariant.Violated("a hold on schema version %d was released twice", g.schema.Version)
	}
	if holds == 0 && g.retired.Load() {
		signal(g.idle)
	}
}

// Hold returns a hold on the node's lease, or 57P03 if it has none.
func (h *Holder) Hold(ctx context.Context) (Hold, error) { return h.hold(ctx, false) }

// HoldCatalog is Hold for one who reads no table at Hold.Now. It never needs the time quorum.
func (h *Holder) HoldCatalog(ctx context.Context) (Hold, error) { return h.hold(ctx, true) }

func (h *Holder) hold(ctx context.Context, catalogOnly bool) (Hold, error) {
	for {
		g := h.current.Load()
		if !catalogOnly && !g.confirmed.Load() && g.endsAt() != 0 {
			if err := h.Confirm(ctx, false); err != nil {
				return Hold{}, err
			}
			g.confirmed.Store(true)
		}
		if !catalogOnly {
			if err := h.awaitNotaries(ctx, g); err != nil {
				return Hold{}, err
			}
		}
		// The count rises before retired is read, and retired is set before the
		// count is read, so either this hold fails or the release waits for it.
		g.holds.Add(1)
		now, err := h.clock.Now()
		if end := g.endsAt(); err == nil && Usable(end, now) && !g.isOverdue() && !g.retired.Load() && (catalogOnly || g.servesTables()) {
			raise(&g.lastRead, int64(now.Latest))
			return Hold{Schema: g.schema, End: end, Now: now.Latest, grant: g}, nil
		}
		g.release()
		if err := h.await(ctx, func(*grant) bool { return true }); err != nil {
			return Hold{}, err
		}
	}
}

// End returns the last time at which the node's writes may commit, or 0 if its lease is overdue or it has had none.
// That is the end of its lease, less whatever cluster time has lost on the node's own clock since the last renewal.
func (h *Holder) End() base.Timestamp {
	g := h.current.Load()
	end := g.endsAt()
	left := rawtime.Instant(g.deadline.Load()).Sub(rawtime.Now()) // before the time, so that a stall shortens nothing
	if left <= 0 {
		return 0
	}
	if now, err := h.clock.Now(); err == nil {
		return min(end, now.Latest.Add(left))
	}
	return end
}

// Check returns 57P03 if the node has no lease at this moment.
func (h *Holder) Check() error { return h.check(h.current.Load()) }

func (h *Holder) check(g *grant) error {
	now, err := h.clock.Now()
	if err == nil && (!Usable(g.endsAt(), now) || g.isOverdue()) {
		return errNoLease
	}
	return err
}

// AwaitVersion waits until the node leases that version or a later one. The
// caller must have no hold, which could keep the version from being published.
func (h *Holder) AwaitVersion(ctx context.Context, version uint64) error {
	if err := h.awaitLeased(ctx, version); err != nil {
		return err
	}
	return h.AwaitNotaries(ctx) // the caller may confirm the version to a client
}

func (h *Holder) awaitLeased(ctx context.Context, version uint64) error {
	return h.await(ctx, func(g *grant) bool { return g.schema.Version >= version })
}

// AwaitNewer waits until the node has a later lease than that of a released
// hold, under which a shard refused a write.
func (h *Holder) AwaitNewer(ctx context.Context, stale Hold) error {
	better := func(g *grant) bool { return g != stale.grant || g.endsAt() > stale.End }
	if !better(h.current.Load()) {
		signal(h.renewNow)
	}
	return h.await(ctx, better)
}

// await waits for a usable lease that is wanted. It gives up when the node has
// had none for gapTimeout, or at once in an outage.
func (h *Holder) await(ctx context.Context, wanted func(*grant) bool) error {
	pause := gapPoll
	poll := time.NewTimer(pause)
	defer poll.Stop()
	for lapsed := time.Duration(0); ; {
		renewed, g := h.renewed.Next(), h.current.Load()
		err := h.check(g)
		switch {
		case err == nil && wanted(g):
			return nil
		case err == nil:
			lapsed = 0
		case h.inOutage() || lapsed >= gapTimeout:
			return err
		default:
			signal(h.renewNow)
		}
		select {
		case <-renewed:
		case <-poll.C:
			lapsed += pause
			pause = max(gapPoll, min(lapsed, maxGapPoll, gapTimeout-lapsed))
			poll.Reset(pause)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// inOutage reports whether renewals have been failing for outageDelay.
func (h *Holder) inOutage() bool {
	return h.failing.Load() && int64(rawtime.Now()) >= h.outageAt.Load()
}

func raise(value *atomic.Int64, to int64) {
	for old := value.Load(); old < to && !value.CompareAndSwap(old, to); {
		old = value.Load()
	}
}
