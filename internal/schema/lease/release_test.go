package lease

import (
	"context"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/transport/transporttest"
)

// startAsked returns a holder that answers questions about its releases, and its cable.
func (c *cluster) startAsked(network *transporttest.Network, plane *control.Plane) (*Holder, *cable) {
	cable := &cable{KV: plane.KV}
	plane.KV = cable
	return c.start(Config{Plane: plane, Transport: network.Start(plane.Self())}), cable
}

func (c *cluster) recordsBelow(h *Holder, version uint64) []Record {
	records, _, err := h.read(c.Context(), versions{to: version})
	if err != nil {
		c.Fatal(err)
	}
	return records
}

// The reader cannot erase its record, and that never expires. So only its word can settle the version.
func TestANodeSaysThatALeaseIsReleasedOnlyOnceTheRuleAllowsIt(t *testing.T) {
	c, network := newCluster(t, forever), transporttest.NewNetwork(t)
	owner, _ := c.startAsked(network, c.join())
	reader, cable := c.startAsked(network, c.join())
	old, version := c.hold(reader), c.publish()
	if err := reader.AwaitVersion(t.Context(), version); err != nil {
		t.Fatal(err)
	}
	cable.cut.Store(true)
	defer cable.cut.Store(false)
	done, stragglers := c.settle(owner, version)
	c.eventually("the reader alone to be waited for", func() bool {
		r := stragglers.Load()
		return r != nil && len(*r) == 1 && (*r)[0].Node == reader.plane.Self()
	})
	ended, end := context.WithCancel(t.Context())
	end()
	if _, err := reader.handleReleased(ended, &releasedRequest{version}); err == nil || len(done) > 0 {
		t.Error("a lease was released under a hold")
	}
	late := c.earliest().Add(brief)
	raise(&old.grant.lastRead, int64(late))
	old.Release()
	c.await(done)
	if c.earliest() <= late {
		t.Error("the lease was released before time had passed a read made under it")
	}
	if err := owner.AwaitEverywhere(t.Context(), version); err != nil {
		t.Error(err)
	}
	if len(c.recordsBelow(owner, version)) == 0 {
		t.Error("the reader has erased its record after all")
	}
}

func TestANodesWordCoversOnlyTheOwnLeasesOfItsProcess(t *testing.T) {
	c := newCluster(t, forever)
	h, _ := c.startAsked(transporttest.NewNetwork(t), c.join())
	own := Record{Node: h.plane.Self(), Version: c.schema.Version, process: h.process}
	version := c.publish()
	var done releases
	c.eventually("an answer", func() bool {
		done = h.askReleased(t.Context(), version, []Record{own})
		return done.cover(own)
	})
	predecessors, commits, placeholder, anothers := own, own, own, own
	predecessors.process--
	commits.process++
	placeholder.Version = PlaceholderVersion
	anothers.Node++
	if others := []Record{predecessors, commits, placeholder, anothers}; slices.ContainsFunc(others, done.cover) {
		t.Errorf("it covers %v", others[slices.IndexFunc(others, done.cover)])
	}
}

// Holds race a quick series of versions. Afterwards no old record is left, whether a grant has erased it or its node.
func TestReleasesByWordNeverPassAHold(t *testing.T) {
	c, network := newCluster(t, forever), transporttest.NewNetwork(t)
	var holders []*Holder
	for range 3 {
		h, _ := c.startAsked(network, c.join())
		holders = append(holders, h)
	}
	tracker := holders[0].Track(t.Context())
	t.Cleanup(tracker.Wait)
	for i := range 30 {
		hold, version := c.hold(holders[i%3]), c.publish()
		releasing := make(chan struct{})
		time.AfterFunc(time.Duration(i)*time.Millisecond/3, func() {
			close(releasing)
			hold.Release()
		})
		if err := tracker.AwaitSettled(t.Context(), version, func([]Record) {}); err != nil {
			t.Fatal(err)
		}
		select {
		case <-releasing:
		default:
			t.Fatalf("version %d has settled under a hold on version %d", version, hold.Schema.Version)
		}
	}
	c.eventually("the old records to go", func() bool { return len(c.recordsBelow(holders[0], c.schema.Version)) == 0 })
}
