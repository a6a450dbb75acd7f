package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"ledgerline/internal/torture/history"
)

// leaseSlack allows for a renewal that was under way when a node was cut off,
// and for the drift of its clock.
const leaseSlack = 100 * time.Millisecond

func (c *checker) checkLeases() {
	slices.SortFunc(c.Censuses, func(a, b *history.Census) int { return cmp.Compare(a.Call, b.Call) })
	for _, census := range c.Censuses {
		var versions []int64
		for _, lease := range census.Leases {
			if lease.Expires != 0 {
				versions = append(versions, lease.Version)
			}
		}
		if len(versions) > 0 && slices.Max(versions)-slices.Min(versions) > 1 {
			c.report("two-versions", "%v the leases were %+v", census.Span, census.Leases)
		}
	}
	for _, t := range c.Transactions {
		for _, step := range t.Steps {
			if step.Answered {
				c.checkAgainstCuts(t, step)
				c.checkAgainstCensus(t, step)
			}
		}
	}
}

// checkAgainstCuts takes nobody's word: a node that has been cut off from etcd
// for a whole lease period has no lease.
func (c *checker) checkAgainstCuts(t *history.Transaction, step *history.Step) {
	for _, fault := range c.Faults {
		if fault.Kind == history.CutEtcd && slices.Contains(fault.Nodes, t.Node) &&
			step.Call > fault.Call+c.Lease+leaseSlack && step.Return < fault.Return {
			c.report("lease", "%v was answered by a node that was cut off from etcd during %v", t, fault.Span)
		}
	}
}

// checkAgainstCensus compares an answer with its node's lease, as the cluster
// gave it just before and just after.
func (c *checker) checkAgainstCensus(t *history.Transaction, step *history.Step) {
	next := sort.Search(len(c.Censuses), func(i int) bool { return step.Before(c.Censuses[i].Span) })
	if next == len(c.Censuses) {
		return
	}
	after := c.Censuses[next]
	expires, listed := after.Expiry(t.Node)
	// The view rounds to microseconds.
	if expires != 0 && t.AsOf == 0 && step.Snapshot > expires+int64(time.Microsecond) {
		c.report("lease", "%v was answered although the node's lease ended at %d", t, expires)
	}
	if !listed || expires != 0 {
		return
	}
	// No whole lease fits between two readings that are this close.
	for i := next - 1; i >= 0 && after.Return-c.Censuses[i].Call < c.Lease/2; i-- {
		if expires, _ := c.Censuses[i].Expiry(t.Node); expires == 0 && c.Censuses[i].Before(step.Span) {
			c.report("lease", "%v was answered by a node that had no lease at %v, nor at %v", t, c.Censuses[i].Span, after.Span)
			return
		}
	}
}
