package rawtime

import (
	"sync"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/machine"
)

// driftDivisor makes a faulty clock gain or lose 100 ppm.
const driftDivisor = 10_000

var drifts machine.Local[struct {
	sync.Mutex
	last   Instant // the latest true reading
	gained Instant // so far, times driftDivisor
}]

// drifting reads a clock that obeys the clock.* switches. They change its rate
// and never its value, so it does not jump or go back.
func drifting() Instant {
	drift := drifts.Get()
	drift.Lock()
	defer drift.Unlock()
	now := read()
	switch {
	case drift.last == 0:
	case fault.On("clock.stopped"), fault.On("clock.suspended"):
		drift.gained -= (now - drift.last) * driftDivisor
	case fault.On("clock.fast"):
		drift.gained += now - drift.last
	case fault.On("clock.slow"):
		drift.gained -= now - drift.last
	}
	drift.last = now
	return now + drift.gained/driftDivisor
}
