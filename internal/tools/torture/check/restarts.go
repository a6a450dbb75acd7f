package check

import (
	"slices"
	"strings"

	"ledgerline/internal/tools/torture/history"
)

// checkRestarts requires that a rolling restart fails no request on another node.
func (c *checker) checkRestarts() {
	var restarts []*history.Fault
	for _, fault := range c.Faults {
		if fault.Kind == history.Restart {
			restarts = append(restarts, fault)
		}
	}
	if len(restarts) == 0 {
		return
	}
	// Other faults begin after the last restart, so a later answer proves nothing.
	during := func(span history.Span) bool {
		return span.Return > restarts[0].Call && span.Return < restarts[len(restarts)-1].Return
	}
	restarted := func(node int, span history.Span) bool {
		return slices.ContainsFunc(restarts, func(r *history.Fault) bool { return r.Nodes[0] == node && !r.Before(span) && !span.Before(r.Span) })
	}
	for _, t := range c.Transactions {
		if t.Failure == nil || !during(t.Span) || restarted(t.Node, history.Span{Call: t.Connected, Return: t.Return}) {
			continue
		}
		// At this level only a lost row lock gives 40001.
		if lostLock := t.Level == history.ReadCommitted && t.Failure.Code == "40001"; lostLock || !causedByTraffic(t) {
			c.report("restart", "%v failed while other nodes were restarted in turn", t)
		}
	}
	for _, index := range c.Indexes {
		for _, change := range []*history.Change{&index.Create, index.Drop} {
			if change == nil || !during(change.Span) {
				continue
			}
			jobFailed := change.Status == "failed" && !strings.Contains(change.JobError, "23505")
			if jobFailed || refusedWithoutCause(change) && !restarted(change.Node, change.Span) {
				c.report("restart", "%v a change of %s through node %d failed while nodes were restarted in turn: %v %s",
					change.Span, index.Name, change.Node, change.Failure, change.JobError)
			}
		}
	}
}

// refusedWithoutCause ignores a lost connection: the client itself gives up a change that
// takes long, and may have kept the connection since an earlier restart.
func refusedWithoutCause(change *history.Change) bool {
	f := change.Failure
	return f != nil && !slices.Contains([]string{"", "57P01", "23505"}, f.Code) && !(change.Cancelled && f.Code == "57014")
}
