// Package rawtime reads this machine's raw monotonic clock, the only clock that
// any safety rule depends on.
//
// Go's own monotonic clock is steered by NTP, by up to 500 ppm under ntpd and
// by 8% under chrony. The raw one runs at the rate of the hardware.
package rawtime

import (
	"time"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/machine"
)

// An Instant is a reading of the clock. It means nothing on another machine.
type Instant int64

// Now reads the clock.
func Now() Instant {
	if fault.Enabled {
		return drifting()
	}
	return read()
}

func read() Instant { return Instant(machine.Current().RawNanoseconds()) }

// Add returns the instant d after i.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d) }

// Sub returns how long after earlier i is.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }
