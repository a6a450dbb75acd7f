package lease

import (
	"slices"
	"testing"
	"time"
)

// A commit's own lease delays index changes for as long as it is held, and no
// longer. It does not lengthen the lease under which the node serves.
func TestACommitsOwnLeaseOutlastsTheNodes(t *testing.T) {
	c := newCluster(t, brief)
	h := c.start(Config{})
	var own Hold
	c.eventually("a long lease", func() bool {
		var err error
		own, err = h.HoldFor(t.Context(), forever)
		long := err == nil && own.End > c.earliest().Add(forever/2)
		if err == nil && !long {
			own.Release()
		}
		return long
	})
	if end := h.current.Load().endsAt(); end > c.earliest().Add(forever/2) {
		t.Error("the node's lease has become as long")
	}
	done, stragglers := c.settle(h, c.publish())
	time.Sleep(2 * brief)
	c.eventually("the commit's lease alone to be waited for", func() bool {
		r := stragglers.Load()
		return r != nil && len(*r) == 1 && (*r)[0].End == own.End
	})
	own.Release()
	c.await(done)
}

// A version that is published while the request is on its way costs one more request.
func TestACommitsOwnLeaseIsOnTheCurrentVersion(t *testing.T) {
	c := newCluster(t, time.Minute)
	h := c.start(Config{})
	old := c.hold(h)
	defer old.Release()
	version := c.publish()
	if _, granted, err := h.leaseFor(t.Context(), old, forever); granted || err != nil {
		t.Fatalf("a lease on an old version: granted %v, error %v", granted, err)
	}
	own, err := h.HoldFor(t.Context(), forever)
	if err != nil {
		t.Fatal(err)
	}
	defer own.Release()
	records, err := h.Records(t.Context())
	recorded := slices.ContainsFunc(records, func(r Record) bool { return r.Version == version && r.End == own.End })
	if err != nil || !recorded || own.End < c.earliest().Add(forever/2) {
		t.Errorf("the hold ends at %v, and etcd has %v, with error %v", own.End, records, err)
	}
}
