package check

import (
	"iter"

	"ledgerline/internal/tools/torture/history"
)

// checkBounds judges waits against fixed bounds, which only a run in simulated time has.
func (c *checker) checkBounds() {
	if c.Bounds == (history.Bounds{}) {
		return
	}
	for what, span := range unopposedWrites(c.History) {
		if span.Length() > c.Bounds.Write {
			c.report("wait", "%v: %v took %v while nothing but index changes went on; the network and the disks explain %v",
				span, what, rounded(span.Length()), c.Bounds.Write)
		}
	}
	for _, fault := range c.Faults {
		if fault.Outage > c.Bounds.Failover {
			c.report("failover", "%v: after %s (node %d), writes stopped for %v; the bound is %v",
				fault.Span, fault.Detail, fault.Nodes[0], rounded(fault.Outage), c.Bounds.Failover)
		}
	}
}

// LongestWaits returns the longest waits of the kinds that have bounds.
func LongestWaits(h *history.History) (longest history.Bounds) {
	for _, span := range unopposedWrites(h) {
		longest.Write = max(longest.Write, span.Length())
	}
	for _, fault := range h.Faults {
		longest.Failover = max(longest.Failover, fault.Outage)
	}
	return longest
}

// unopposedWrites yields the autocommit writes that met no fault, and no other writer of their rows.
// In the experiments, those are the inserts of new rows into the table that gets an index.
func unopposedWrites(h *history.History) iter.Seq2[any, history.Span] {
	return func(yield func(any, history.Span) bool) {
		for _, t := range h.Transactions {
			if t.Private && !t.Block && t.Return <= h.FaultFreeUntil && !yield(t, t.Span) {
				return
			}
		}
		for _, e := range h.Experiments {
			for _, w := range e.Treated {
				if w.Kind == history.PlainInsert && !yield(e.Name+": "+w.Kind, w.Span) {
					return
				}
			}
		}
	}
}
