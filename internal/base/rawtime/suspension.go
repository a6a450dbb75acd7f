package rawtime

import (
	"sync/atomic"
	"time"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/machine"
)

// While a machine is suspended its monotonic clocks stand still, and its boot and wall clocks go on.
// NTP steers those two and the monotonic clock alike. So their leads over it are constant, but for
// a suspension or a step of the wall clock. A step forward looks like a suspension, and may be one:
// a virtual machine's wall clock is often set when it wakes.
const (
	// leadTolerance is for sandboxes, in which the clocks are not exactly in step.
	leadTolerance = int64(time.Millisecond)
	// The leads are measured afresh this often, to follow such drift and steps back.
	leadLifetime = int64(100 * time.Millisecond)
)

// A watch is the count so far, and the clocks that later readings are compared with.
type watch struct {
	count uint64
	base  machine.Clocks
}

var watches machine.Local[atomic.Pointer[watch]]

// Suspensions counts the times that the raw clock may have stood still. If the count is the same
// before one Instant is read and after another is, the raw clock has measured the time between them,
// unless all the machine's clocks have stopped together. Steps of the wall clock count only while withWall is set.
func Suspensions(withWall bool) uint64 {
	for current := watches.Get(); ; {
		last := current.Load()
		clocks := machine.Current().ReadClocks()
		if fault.Enabled && fault.On("clock.suspended") {
			clocks.Boot += int64(time.Hour)
		}
		if fault.Enabled && fault.On("clock.stepped") {
			clocks.Wall += int64(50 * time.Millisecond)
		}
		if next := last.after(clocks, withWall); next == last || current.CompareAndSwap(last, next) {
			return next.count
		}
	}
}

// after returns the watch that follows a reading. That is usually w itself.
func (w *watch) after(now machine.Clocks, withWall bool) *watch {
	if w == nil {
		return &watch{base: now}
	}
	// A thread may be preempted within a reading. That can only make this too long, never too short.
	atMost := now.After - w.base.Before
	switch {
	case now.Boot-w.base.Boot > atMost+leadTolerance, withWall && now.Wall-w.base.Wall > atMost+leadTolerance:
		return &watch{w.count + 1, now}
	case atMost > leadLifetime && now.After-now.Before < leadTolerance:
		return &watch{w.count, now}
	}
	return w
}
