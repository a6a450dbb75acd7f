package check

import (
	"iter"
	"slices"

	"ledgerline/internal/tools/torture/history"
)

// checkBounds judges waits against fixed bounds, which only a run in simulated time has.
func (c *checker) checkBounds() {
	if c.Bounds == (history.Bounds{}) {
		return
	}
	for what, w := range unopposedWrites(c.History) {
		bound := c.Bounds.Write
		if w.endsWithReceipt(c.History) {
			bound = c.Bounds.WriteWithReceipt
		}
		if w.Length() > bound {
			c.report("wait", "%v: %v took %v while nothing but index changes went on; the network and the disks explain %v",
				w.Span, what, rounded(w.Length()), bound)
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
	for _, w := range unopposedWrites(h) {
		if w.endsWithReceipt(h) {
			longest.WriteWithReceipt = max(longest.WriteWithReceipt, w.Length())
		} else {
			longest.Write = max(longest.Write, w.Length())
		}
	}
	for _, fault := range h.Faults {
		longest.Failover = max(longest.Failover, fault.Outage)
	}
	return longest
}

// A boundedWrite is a statement whose wait has a bound.
type boundedWrite struct {
	history.Span
	gateway int
}

// endsWithReceipt reports whether the gateway began to sync its receipts during the write, and answered right after.
func (w boundedWrite) endsWithReceipt(h *history.History) bool {
	return slices.ContainsFunc(h.ReceiptSyncs, func(s *history.ReceiptSync) bool {
		return s.Node == w.gateway && w.Call < s.Call && s.Return < w.Return && w.Return <= s.AnswerBy
	})
}

// unopposedWrites yields the autocommit writes that met no fault, and no other writer of their rows.
// In the experiments, those are the inserts of new rows into the table that gets an index.
func unopposedWrites(h *history.History) iter.Seq2[any, boundedWrite] {
	return func(yield func(any, boundedWrite) bool) {
		for _, t := range h.Transactions {
			if t.Private && !t.Block && t.Return <= h.FaultFreeUntil && !yield(t, boundedWrite{t.Span, t.Node}) {
				return
			}
		}
		for _, e := range h.Experiments {
			for _, w := range e.Treated {
				if w.Kind == history.PlainInsert && !yield(e.Name+": "+w.Kind, boundedWrite{w.Span, w.Node}) {
					return
				}
			}
		}
	}
}
