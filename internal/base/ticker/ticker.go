// Package ticker provides aligned tickers, so that a process's periodic tasks share wake-ups.
//
// Waking an idle process costs far more than any of these tasks: it wakes a thread, the runtime's
// monitor, and often a second thread. Tickers with different phases each pay that cost. These
// tickers fire at multiples of their periods from one origin, so those whose periods divide each
// other fire together. Each process has its own origin, so nodes are not synchronized.
package ticker

import (
	"context"
	"iter"
	"time"

	"ledgerline/internal/base/machine"
)

var origin = machine.NewLocal(func(t *time.Time) { *t = time.Now() })

// Every yields once in each period, until ctx ends. The first wait may be
// shorter. Like a time.Ticker, it drops the ticks that a slow consumer misses.
func Every(ctx context.Context, period time.Duration) iter.Seq[int] {
	return func(yield func(tick int) bool) {
		timer := time.NewTimer(untilNext(period))
		defer timer.Stop()
		for tick := 0; ; tick++ {
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
			timer.Reset(untilNext(period))
			if !yield(tick) {
				return
			}
		}
	}
}

func untilNext(period time.Duration) time.Duration { return period - time.Since(*origin.Get())%period }
