package lease

import (
	"context"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/net/transport/transporttest"
	"ledgerline/internal/schema/catalog"
)

type fixedFleet struct{}

func (fixedFleet) Leaving(base.NodeID) bool { return false }
func (fixedFleet) Removed(base.NodeID) bool { return false }

// newQuorumCluster returns a cluster whose holders share the timekeeper's clock. So they keep the time
// while cut is on, but lack the time quorum.
func newQuorumCluster(t *testing.T, period time.Duration) (c *cluster, cut func(bool)) {
	t.Parallel()
	c = &cluster{T: t, etcd: controltest.Start(t), period: period, schema: catalog.Empty()}
	network := transporttest.NewNetwork(t)
	for _, plane := range c.etcd.Found(3, control.Config{LeasePeriod: period}) {
		own, err := clock.Open(t.Context(), plane, network.Start(plane.Self()), fixedFleet{})
		if err != nil {
			t.Fatal(err)
		}
		// As with the embedded etcd, only the time needs the quorum. Silent notaries would hide a missing guard.
		plane.SetNotaries(plane.AnswerAsNotary)
		t.Cleanup(async.Spawn(own.Run))
		if c.clock == nil {
			c.clock, c.plane = own, plane
			c.eventually("the time", func() bool { return c.earliest() != 0 })
		}
	}
	c.eventually("the time quorum", func() bool { return c.clock.Confirm(t.Context()) == nil })
	return c, func(on bool) { network.Isolate(1, on) }
}

// settlesOnlyWith requires that the next version waits for the time quorum.
func (c *cluster) settlesOnlyWith(h *Holder, cut func(bool)) {
	done, _ := c.settle(h, c.publish())
	select {
	case err := <-done:
		c.Fatalf("settled without the time quorum: %v", err)
	case <-time.After(4 * brief):
	}
	cut(false)
	c.await(done)
}

func TestALeaseExpiresOnlyOnceItsEndHasPassedAtTheQuorum(t *testing.T) {
	c, cut := newQuorumCluster(t, brief)
	h := c.start(Config{Plane: c.plane})
	cut(true)
	silent := &Holder{plane: c.plane, process: 1}
	if granted, err := silent.record(t.Context(), newGrant(c.schema), Record{Version: c.schema.Version, End: c.earliest().Add(brief)}); !granted {
		t.Fatal(err)
	}
	c.settlesOnlyWith(h, cut)
}

func TestALeaseIsReleasedOnlyOnceItsLastReadHasPassedAtTheQuorum(t *testing.T) {
	c, cut := newQuorumCluster(t, forever)
	h := c.start(Config{Plane: c.plane})
	c.hold(h).Release()
	cut(true)
	c.hold(h).Release()
	c.settlesOnlyWith(h, cut)
}

func TestANewVersionServesTablesOnlyOnceItsGrantIsConfirmed(t *testing.T) {
	c, cut := newQuorumCluster(t, forever)
	h := c.start(Config{Plane: c.plane})
	cut(true)
	version := c.publish()
	if err := h.AwaitVersion(t.Context(), version); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), brief)
	defer cancel()
	if hold, err := h.Hold(ctx); err == nil {
		hold.Release()
		t.Error("a hold on a version that is not confirmed")
	}
	hold, err := h.HoldCatalog(t.Context())
	hold.Release()
	if err != nil || hold.Schema.Version != version {
		t.Errorf("the catalog: %v", err)
	}
	cut(false)
	c.hold(h).Release()
}
