package pace

import (
	"slices"
	"time"
)

const (
	// A window closes once it has both windowTicks and windowSamples.
	windowTicks   = 20
	windowSamples = 100
	// keptWindows is how far back a baseline looks.
	keptWindows = 7
)

// A baseline is a signal's usual tail latency: the median of the tails of the last few windows.
// The tail of all their samples together would be that of the worst window, and one slow second
// before a job would then let the job do as much harm.
type baseline struct {
	open  histogram
	ticks int // in the open window
	tails []time.Duration
}

func (b *baseline) add(tick *histogram) {
	for i, count := range tick {
		b.open[i] += count
	}
	b.ticks++
	if b.ticks >= windowTicks && b.open.from(0) >= windowSamples {
		*b = baseline{tails: append(b.tails[max(0, len(b.tails)+1-keptWindows):], b.open.tail(tailFraction))}
	}
}

// tail reports false until the given number of windows have closed.
func (b *baseline) tail(windows int) (time.Duration, bool) {
	if len(b.tails) < windows {
		return 0, false
	}
	return slices.Sorted(slices.Values(b.tails))[(len(b.tails)-1)/2], true
}
