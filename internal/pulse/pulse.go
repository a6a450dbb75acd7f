// Package pulse keeps a process's periodic chores in step.
//
// Waking an idle process costs far more than any of its chores: a thread, the
// runtime's monitor, and often a second thread. Tickers that began at different
// moments each pay that. Chores that wait here fall due at multiples of their
// periods from one origin, so those whose periods divide each other share a
// waking. The origin is the process's own, so nodes are not in step.
package pulse

import (
	"context"
	"iter"
	"time"
)

var origin = time.Now()

// Every yields once in each period, until ctx ends. The first wait may be
// shorter. Like a ticker, it drops the beats that a slow consumer misses.
func Every(ctx context.Context, period time.Duration) iter.Seq[int] {
	return func(yield func(beat int) bool) {
		timer := time.NewTimer(untilNext(period))
		defer timer.Stop()
		for beat := 0; ; beat++ {
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
			timer.Reset(untilNext(period))
			if !yield(beat) {
				return
			}
		}
	}
}

func untilNext(period time.Duration) time.Duration { return period - time.Since(origin)%period }
