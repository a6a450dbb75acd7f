// Package rawtime reads this machine's raw monotonic clock, the only clock on
// which anything's safety rests.
//
// Go's own monotonic clock is steered by NTP, by up to 500 ppm under ntpd and
// by 8% under chrony. The raw one runs at the rate of the hardware.
package rawtime

/*
#cgo noescape raw_nanoseconds
#cgo nocallback raw_nanoseconds
#include <stdint.h>
#include <time.h>

// The C library reads the clock without a system call.
static int64_t raw_nanoseconds(void) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC_RAW, &now);
	return (int64_t)now.tv_sec * 1000000000 + now.tv_nsec;
}
*/
import "C"

import (
	"time"

	"ledgerline/internal/fault"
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

func read() Instant { return Instant(C.raw_nanoseconds()) }

// Add returns the instant d after i.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d) }

// Sub returns how long after earlier i is.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }
