package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// leaseSlack allows for a renewal that was under way when a node was cut off,
// and for the drift of its clock.
const leaseSlack = 100 * time.Millisecond

func (c *checker) checkLeases() {
	slices.SortFunc(c.LeaseReadings, func(a, b *history.LeaseReading) int { return cmp.Compare(a.Call, b.Call) })
	for _, reading := range c.LeaseReadings {
		versions := slices.Collect(maps.Values(reading.Versions))
		if len(versions) > 0 && slices.Max(versions)-slices.Min(versions) > 1 {
			c.report("two-versions", "%v the nodes held leases on %v", reading.Span, reading.Versions)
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
				c.checkAgainstReadings(t, step)
			}
		}
	}
}

// checkCut does not rely on what the cluster reports. A node that has been cut off from etcd
// for a whole lease period has no schema lease. From then on it must not answer a new
// statement, and none of its writes may commit, however long ago it was sent.
//
// A lease runs in the cluster's time, which may stand still while machines are frozen. For as long
// as that can have put its end off, a statement is judged by its timestamp.
func (c *checker) checkCut(cut *history.Fault) {
	period := c.Lease + leaseSlack
	due, ended := cut.Call+period, c.afterUnfrozen(cut.Call, period)
	cutAt, dueAt, endedAt := c.timestampAfter(cut.Call), c.timestampAfter(due), c.timestampAfter(ended)
	isBeyond := func(timestamp int64) bool { return timestamp-cutAt > int64(period) }
	for _, t := range c.Transactions {
		// A restart would end the cut. An older connection shows that there was none.
		if !slices.Contains(cut.Nodes, t.Node) || t.Connected > cut.Call {
			continue
		}
		served := (t.Commit > endedAt || t.Commit > dueAt && isBeyond(t.Commit)) && t.Return < cut.Return
		for _, step := range t.Steps {
			late := step.Call > ended || step.Call > due && isBeyond(step.Snapshot)
			served = served || step.Answered && late && step.Return < cut.Return
		}
		if served {
			c.report("lease", "%v was served by a node that was cut off from etcd during %v", t, cut.Span)
		}
	}
}

// timestampAfter returns the least snapshot of the transactions that began after a moment.
func (c *checker) timestampAfter(moment time.Duration) int64 {
	least := int64(math.MaxInt64)
	for _, t := range c.Transactions {
		for _, step := range t.Steps {
			if t.Call > moment && t.AsOf == 0 && step.Snapshot != 0 {
				least = min(least, step.Snapshot)
			}
		}
	}
	return least
}

// afterUnfrozen returns the end of a period that runs only while no machine is frozen.
func (c *checker) afterUnfrozen(from, period time.Duration) time.Duration {
	end := from + period
	for _, f := range slices.SortedFunc(slices.Values(c.Faults), func(a, b *history.Fault) int { return cmp.Compare(a.Call, b.Call) }) {
		if f.Kind == history.Freeze && f.Call < end && f.Return > from {
			end += f.Return - max(f.Call, from)
			from = f.Return
		}
	}
	return end
}

// checkAgainstReadings compares an answer with its node's lease, as the cluster reported it
// just before and just after.
func (c *checker) checkAgainstReadings(t *history.Transaction, step *history.Step) {
	next := sort.Search(len(c.LeaseReadings), func(i int) bool { return step.Before(c.LeaseReadings[i].Span) })
	if next == len(c.LeaseReadings) {
		return
	}
	after := c.LeaseReadings[next]
	if !slices.Contains(after.Unleased, t.Node) || c.underLateLease(t.Node, step) {
		return
	}
	// A whole lease cannot begin and end between two readings that are this close. The
	// exception is a lease that a clean stop, or a skip of the cluster's time, then ended early. A reading must have seen that lease,
	// or the node must have logged that etcd granted it, after the reading and before the answer.
	for i := next - 1; i >= 0 && after.Return-c.LeaseReadings[i].Call < c.Lease/2; i-- {
		_, leased := c.LeaseReadings[i].Versions[t.Node]
		leased = leased || c.leaseStartedBetween(t.Node, c.LeaseReadings[i].Call, step.Return)
		if leased && c.stoppedBetween(t.Node, c.LeaseReadings[i].Call, after.Return+c.Lease) {
			return
		}
		if from := c.LeaseReadings[i].Call; leased && after.Return-from+c.skippedBetween(from, after.Return) >= c.Lease/2 {
			return
		}
		if slices.Contains(c.LeaseReadings[i].Unleased, t.Node) && c.LeaseReadings[i].Before(step.Span) {
			c.report("lease", "%v was answered by a node that had no lease at %v, nor at %v", t, c.LeaseReadings[i].Span, after.Span)
			return
		}
	}
}

// skippedBetween returns by how much, at least, the cluster's time has run ahead of the real one. It
// judges by the last snapshot before that period and the first after it.
func (c *checker) skippedBetween(from, to time.Duration) time.Duration {
	var last, first *history.Step
	var began time.Duration // the transaction of last
	for _, t := range c.Transactions {
		for _, step := range t.Steps {
			switch {
			case t.AsOf != 0 || step.Snapshot == 0:
			case step.Return < from && (last == nil || t.Call > began):
				last, began = step, t.Call
			case t.Call > to && (first == nil || step.Return < first.Return):
				first = step
			}
		}
	}
	if last == nil || first == nil {
		return 0
	}
	return max(0, time.Duration(first.Snapshot-last.Snapshot)-(first.Return-began))
}

// underLateLease reports whether a step ran under a lease that was granted so late that it fits between two readings.
// It may be too short for any reading to see. But the node's log counts only if no reading contradicts it.
func (c *checker) underLateLease(node int, step *history.Step) bool {
	return slices.ContainsFunc(c.LeaseStarts, func(start *history.LeaseStart) bool {
		end := start.At + start.Left
		return start.Node == node && 0 < start.Left && start.Left < c.Lease/2 && start.At < step.Return && step.Call < end &&
			!c.unleasedBetween(node, start.At, end-leaseSlack)
	})
}

// unleasedBetween reports whether a reading that lies within that time shows the node without a lease.
func (c *checker) unleasedBetween(node int, from, to time.Duration) bool {
	return slices.ContainsFunc(c.LeaseReadings, func(reading *history.LeaseReading) bool {
		return from < reading.Call && reading.Return < to && slices.Contains(reading.Unleased, node)
	})
}

func (c *checker) leaseStartedBetween(node int, from, to time.Duration) bool {
	return slices.ContainsFunc(c.LeaseStarts, func(start *history.LeaseStart) bool {
		return start.Node == node && from < start.At && start.At < to
	})
}

// stoppedBetween reports whether a clean stop of the node was complete in that time.
func (c *checker) stoppedBetween(node int, from, to time.Duration) bool {
	return slices.ContainsFunc(c.Faults, func(fault *history.Fault) bool {
		return fault.Kind == history.CleanStop && slices.Contains(fault.Nodes, node) && from < fault.Call && fault.Call < to
	})
}
