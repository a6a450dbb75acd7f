package lease

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/control"
	"ledgerline/internal/fault"
	"ledgerline/internal/rawtime"
)

const (
	// renewalsPerPeriod leaves room for two renewals to fail before a lease lapses.
	renewalsPerPeriod = 4
	// retryDelay follows a failed call to etcd.
	retryDelay = 50 * time.Millisecond
	// maxLostRaces is how many versions may pass a node by before it knocks.
	maxLostRaces = 3
	// farewellTimeout bounds the release of leases at shutdown.
	farewellTimeout = time.Second
)

var (
	leasedVersion = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_lease_version", Help: "The newest schema version that this node has leased."})
	failedRenewals = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_lease_failed_renewals_total", Help: "Attempts to take or renew the schema lease that failed."})
	lapses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_lease_lapses_total", Help: "Schema leases that ran out before the next was granted."})
)

// Config is what a Holder needs. The lease period is the cluster's.
type Config struct {
	Plane *control.Plane
	Clock *clock.Clock
	// OldestSnapshot returns the oldest snapshot open on this node, or 0. It may be nil.
	OldestSnapshot func() clock.Timestamp
}

// A Holder keeps a lease on the newest version for one node. It takes the new
// lease before it lets go of the old, so statements never wait for a change.
type Holder struct {
	plane          *control.Plane
	clock          *clock.Clock
	oldestSnapshot func() clock.Timestamp
	period         time.Duration
	process        uint64
	catalog        *catalog.Follower

	current  atomic.Pointer[grant]
	failing  atomic.Bool  // an attempt has failed since the last grant
	outageAt atomic.Int64 // the rawtime.Instant from which that is an outage
	renewed  bell
	renewNow chan struct{}
	// lostRaces counts the requests in a row that came too late for their
	// version. It belongs to keep.
	lostRaces int

	stop    context.CancelFunc
	keeping sync.WaitGroup
	// Releases outlast the rest, by up to farewellTimeout.
	releaseContext context.Context
	stopReleases   context.CancelFunc
	releasing      sync.WaitGroup
}

// Start returns a holder that is on its way to a first lease.
func Start(config Config) *Holder {
	h := &Holder{
		plane:          config.Plane,
		clock:          config.Clock,
		oldestSnapshot: config.OldestSnapshot,
		period:         config.Plane.Cluster().LeasePeriod,
		process:        rand.Uint64(),
		catalog:        catalog.NewFollower(config.Plane),
		renewNow:       make(chan struct{}, 1),
	}
	h.current.Store(newGrant(h.catalog.Schema()))
	var ctx context.Context
	ctx, h.stop = context.WithCancel(context.Background())
	h.releaseContext, h.stopReleases = context.WithCancel(context.Background())
	h.keeping.Go(func() { h.catalog.Watch(ctx) })
	h.keeping.Go(func() { h.keep(ctx) })
	return h
}

// Close gives the node's leases back, so that no change has to wait them out.
func (h *Holder) Close() {
	h.stop()
	h.keeping.Wait()
	h.outageAt.Store(0)
	h.failing.Store(true)
	h.retire(h.current.Swap(newGrant(catalog.Empty())))
	defer time.AfterFunc(farewellTimeout, h.stopReleases).Stop()
	h.releasing.Wait()
	h.stopReleases()
}

// Newest returns the catalog's current version, leased or not.
func (h *Holder) Newest(ctx context.Context) (*catalog.Schema, error) { return h.catalog.Refresh(ctx) }

// keep renews the lease, and moves it to each new version, until ctx ends.
func (h *Holder) keep(ctx context.Context) {
	// wanted is the lease last asked for. Even if no answer came, etcd may have
	// recorded it, so it is released like any other.
	wanted := h.current.Load()
	abandon := func() {
		if wanted != h.current.Load() {
			h.retire(wanted)
		}
	}
	defer abandon()
	defer h.stopKnocking()
	for ctx.Err() == nil {
		if schema := h.catalog.Schema(); schema != wanted.schema && !fault.On("lease.never-adopt") {
			abandon()
			wanted = newGrant(schema)
		}
		asked := time.Now()
		granted, err := h.renew(ctx, wanted)
		switch {
		case err != nil:
			h.noteFailure(ctx, err)
			control.Sleep(ctx, retryDelay)
		case granted:
			h.adopt(wanted)
			h.stopKnocking()
			h.rest(ctx, asked)
		default:
			h.knock(ctx)
		}
	}
}

// renew asks etcd to extend g. If a newer version is the reason that it will
// not, renew fetches that version: this is the fallback for a silent watch.
func (h *Holder) renew(ctx context.Context, g *grant) (granted bool, err error) {
	now, err := h.clock.Now()
	if err != nil {
		return false, err
	}
	r := Record{Version: g.schema.Version, End: max(now.Earliest+clock.Timestamp(h.period), g.endsAt()+1), OldestSnapshot: now.Earliest}
	if h.oldestSnapshot != nil {
		if open := h.oldestSnapshot(); open != 0 {
			r.OldestSnapshot = min(r.OldestSnapshot, open)
		}
	}
	haste := control.Urgent
	if Usable(g.endsAt().Add(-h.period/2), now) {
		haste = control.Routine
	}
	switch granted, err = h.record(ctx, r, haste); {
	case granted:
		h.noteLapse()
		g.end.Store(int64(r.End))
	case err == nil && fault.On("lease.never-adopt"):
		err = errors.New("a test forbids the new version")
	case err == nil && h.catalog.Schema() == g.schema:
		_, err = h.catalog.Refresh(ctx)
	}
	return granted, err
}

// noteLapse is called as a lease is granted, while the one before still stands.
func (h *Holder) noteLapse() {
	end := h.current.Load().endsAt()
	if now, err := h.clock.Now(); end != 0 && (err != nil || !Usable(end, now)) {
		lapses.Inc()
	}
}

func (h *Holder) noteFailure(ctx context.Context, err error) {
	failedRenewals.Inc()
	if h.failing.Load() {
		return
	}
	h.outageAt.Store(int64(rawtime.Now().Add(outageDelay)))
	h.failing.Store(true)
	if ctx.Err() == nil && h.current.Load().endsAt() != 0 {
		slog.Warn("cannot renew the schema lease", "error", err)
	}
}

// knock keeps a slow node from being shut out by changes that follow each other
// closely. Versions wait only for nodes that have a lease, so one without could
// come too late for every one of them. It therefore leaves a record that gives
// it no right to serve, but holds the next version up as a lease would.
func (h *Holder) knock(ctx context.Context) {
	h.lostRaces++
	if now, err := h.clock.Now(); err == nil && h.lostRaces >= maxLostRaces {
		// If this fails, the next lost race tries again.
		_, _ = h.plane.Put(ctx, h.key(Knocking, now.Earliest.Add(h.period)), "0")
	}
}

func (h *Holder) stopKnocking() {
	if h.lostRaces >= maxLostRaces {
		h.retire(newGrant(&catalog.Schema{Version: Knocking}))
	}
	h.lostRaces = 0
}

func (h *Holder) adopt(g *grant) {
	if old := h.current.Swap(g); old != g {
		leasedVersion.Set(float64(g.schema.Version))
		h.retire(old)
	}
	h.failing.Store(false)
	h.renewed.Ring()
}

// rest waits until there is reason to call etcd again. A lease runs from when it
// was asked for, so the wait for a slow answer counts as rest.
func (h *Holder) rest(ctx context.Context, asked time.Time) {
	// A new version makes every node renew at once; the jitter parts them again.
	due := time.After(control.Jitter(h.period/renewalsPerPeriod) - time.Since(asked))
	for {
		select {
		case <-h.catalog.Changed():
			if h.catalog.Schema() == h.current.Load().schema {
				continue
			}
		case <-h.renewNow:
		case <-due:
		case <-ctx.Done():
		}
		return
	}
}

// retire stops holds on g, and releases it as soon as the rule allows.
func (h *Holder) retire(g *grant) {
	g.retired.Store(true)
	h.releasing.Go(func() {
		ctx := h.releaseContext
		for h.release(ctx, g) != nil && control.Sleep(ctx, retryDelay) {
		}
	})
}

func (h *Holder) release(ctx context.Context, g *grant) error {
	for {
		holds := g.holds.Load() // first: a hold that has ended has noted its timestamp
		lastRead := clock.Timestamp(g.lastRead.Load())
		now, err := h.clock.Now()
		switch {
		case err != nil:
		case Releasable(holds, lastRead, now):
			return h.erase(ctx, g.schema.Version)
		case holds == 0:
			err = h.clock.WaitPast(ctx, lastRead)
		default:
			select {
			case <-g.idle:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if err != nil {
			return err
		}
	}
}
