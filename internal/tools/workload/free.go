package workload

import (
	"context"
	"fmt"
	"time"

	"ledgerline/internal/tools/workload/report"
)

// freeTimeout is how long after the retention a dropped index's space may take to be free.
const freeTimeout = 2 * time.Minute

// A dropStatus is what the nodes' metrics say about dropped indexes.
type dropStatus struct {
	retention        time.Duration // zero if the server does not tell
	removed, pending float64
}

func (c *coordinator) readDropStatus(ctx context.Context) dropStatus {
	sums, answers := c.askNodes(ctx)
	return dropStatus{
		retention: time.Duration(sums["ledgerline_retention_seconds"] / float64(max(answers, 1)) * float64(time.Second)),
		removed:   sums["ledgerline_store_discards_total"],
		pending:   sums["ledgerline_store_pending_discards"],
	}
}

// freeingParts returns the phases that follow the drop, until its space is free. They are wanted only with a
// retention below the warm-up. The wait for the retention is a phase of its own, so that its
// quiet seconds do not dilute the p99 of those in which the work is done.
func (c *coordinator) freeingParts(ctx context.Context, dropping bool) (retain, free part) {
	retention := c.readDropStatus(ctx).retention
	wanted := dropping && retention > 0 && retention < c.WarmUp
	return part{report.Retain, wanted && retention > shortestPhase, c.Rate, retention - shortestPhase, nil},
		part{report.Free, wanted, c.Rate, shortestPhase, c.awaitFree}
}

// awaitFree returns once replicas have discarded something, none is doing so, and none has begun since the last poll.
func (c *coordinator) awaitFree(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, freeTimeout, fmt.Errorf("the dropped index's space was not free after %v", freeTimeout))
	defer cancel()
	for last := c.beforeDrop; sleep(ctx, metricsPoll) == nil; {
		now := c.readDropStatus(ctx)
		if now == last && now.removed > c.beforeDrop.removed && now.pending == 0 {
			return nil
		}
		last, c.result.FreeSeconds = now, time.Since(c.result.Phase(report.Drop).Began).Seconds()
	}
	return context.Cause(ctx)
}
