package workload

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"ledgerline/internal/tools/workload/report"
)

const (
	rampFactor    = 1.4  // between rates, until one is held and one is not
	rampPrecision = 1.05 // the search ends when those two are this close

	// stageGrace is how long requests may still wait for a connection once a stage has ended.
	// The rest are dropped, so that the next stage starts with an empty queue.
	stageGrace = 500 * time.Millisecond
)

// A search looks for the highest rate that the cluster holds, which means sustains within the limits.
type search struct {
	held, notHeld float64 // the bounds so far; zero while there is none
	failedOnce    float64 // a rate that failed once
}

// next takes the outcome of a rate, and returns the one to try next, or zero.
// The first failure is tried again: a single stall must not cap the whole search.
func (s *search) next(rate float64, held bool) float64 {
	switch {
	case held:
		s.held = rate
	case s.notHeld == 0 && s.failedOnce != rate:
		s.failedOnce = rate
		return rate
	default:
		s.notHeld = rate
	}
	switch {
	case s.notHeld == 0:
		return math.Ceil(rate * rampFactor)
	case s.held == 0:
		return math.Floor(rate / rampFactor)
	case s.notHeld <= s.held*rampPrecision+1:
		return 0
	}
	return math.Round(math.Sqrt(s.held * s.notHeld))
}

// ramp finds the peak by offering set rates. Sending flat out would not do on a
// large cluster: the connections gather at its slowest shard, and measure that.
func (c *coordinator) ramp(ctx context.Context) error {
	began := time.Now()
	if err := c.phase(ctx, report.WarmUp, c.Rate, c.WarmUp, nil); err != nil {
		return err
	}
	c.stop(stageGrace)
	var s search
	defer func() {
		c.result.Rate = c.result.Held
		c.result.HeldLimit = "the time ran out before any limit was met"
		if p := c.result.LowestNotHeld(); p != nil {
			c.result.HeldLimit = fmt.Sprintf("at %s, %s", humanize.Comma(int64(p.Offered)), p.NotHeld)
		}
	}()
	for rate := c.Rate; rate > 0; {
		if err := c.phase(ctx, "at "+humanize.Comma(int64(rate)), rate, c.Stage, nil); err != nil {
			return err
		}
		c.stop(stageGrace)
		p := &c.result.Phases[len(c.result.Phases)-1]
		overload := p.Overload(c.PeakLimit)
		p.NotHeld = overload
		switch {
		case overload == "" && p.Failed+p.Wrong > 0:
			// A few failures disqualify a rate, but do not show that higher ones are out of reach.
			p.NotHeld = fmt.Sprintf("%d requests failed", p.Failed+p.Wrong)
		case overload == "":
			c.result.Held = max(c.result.Held, rate)
		}
		fmt.Fprintf(c.out, "%s: p99 %.1f and %.1f ms. %s\n", p.Name, p.Reads.P99, p.Writes.P99, p.NotHeld)
		rate = s.next(rate, overload == "")
		if time.Since(began)+c.Stage > c.Peak {
			break
		}
	}
	return nil
}
