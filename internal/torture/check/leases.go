package check

import (
	"cmp"
	"maps"
	"math"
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
		versions := slices.Collect(maps.Values(census.Versions))
		if len(versions) > 0 && slices.Max(versions)-slices.Min(versions) > 1 {
			c.report("two-versions", "%v the nodes held leases on %v", census.Span, census.Versions)
		}
	}
	for _, fault := range c.Faults {
		if fault.Kind == history.CutEtcd {
			c.checkCut(fault)
		}
	}
	for _, t := range c.Transactions {
		for _, step := range t.Steps {
			if step.Answered {
				c.checkAgainstCensus(t, step)
			}
		}
	}
}

// checkCut takes nobody's word: a node that has been cut off from etcd for a
// whole lease period has no lease. From then on it may begin no answer, and no
// write of its own may commit, however long ago it was sent.
func (c *checker) checkCut(cut *history.Fault) {
	ended := cut.Call + c.Lease + leaseSlack
	late := int64(math.MaxInt64) // a timestamp from after the lease
	for _, t := range c.Transactions {
		for _, step := range t.Steps {
			if t.Call > ended && t.AsOf == 0 && step.Snapshot != 0 {
				late = min(late, step.Snapshot)
			}
		}
	}
	for _, t := range c.Transactions {
		// A restart would end the cut. An older connection shows that there was none.
		if !slices.Contains(cut.Nodes, t.Node) || t.Connected > cut.Call {
			continue
		}
		served := t.Commit > late && t.Return < cut.Return
		for _, step := range t.Steps {
			served = served || step.Answered && step.Call > ended && step.Return < cut.Return
		}
		if served {
			c.report("lease", "%v was served by a node that was cut off from etcd during %v", t, cut.Span)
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
	if !slices.Contains(after.Unleased, t.Node) {
		return
	}
	// No whole lease fits between two readings that are this close, but for one
	// that was seen, and that a clean stop gave back.
	for i := next - 1; i >= 0 && after.Return-c.Censuses[i].Call < c.Lease/2; i-- {
		if _, leased := c.Censuses[i].Versions[t.Node]; leased && c.stoppedBetween(t.Node, c.Censuses[i].Call, after.Return+c.Lease) {
			return
		}
		if slices.Contains(c.Censuses[i].Unleased, t.Node) && c.Censuses[i].Before(step.Span) {
			c.report("lease", "%v was answered by a node that had no lease at %v, nor at %v", t, c.Censuses[i].Span, after.Span)
			return
		}
	}
}

// stoppedBetween reports whether a clean stop of the node was complete in that time.
func (c *checker) stoppedBetween(node int, from, to time.Duration) bool {
	return slices.ContainsFunc(c.Faults, func(fault *history.Fault) bool {
		return fault.Kind == history.CleanStop && slices.Contains(fault.Nodes, node) && from < fault.Call && fault.Call < to
	})
}
