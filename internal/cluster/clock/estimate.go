package clock

import (
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/rawtime"
)

// Reading the raw clock and looking for a suspension takes two calls into C and five clocks, and a statement asks for the
// time several times. So one reading serves for a moment, which Go's monotonic clock measures.
const (
	estimateLifetime = 250 * time.Microsecond
	// maxReadingTime is how long a reading may have taken, to be used again.
	maxReadingTime = 4 * time.Microsecond
	// estimateError bounds how far an estimate is from the raw clock. NTP can steer the monotonic one by a tenth.
	estimateError = estimateLifetime/9 + maxReadingTime
)

// A rawEstimate is the last reading of the raw clock. Its zero value has expired.
type rawEstimate struct {
	origin  time.Time    // what the monotonic times count from
	mu      sync.Mutex   // is held to renew it
	offset  atomic.Int64 // of the raw clock from the monotonic
	expires atomic.Int64 // by the monotonic clock
}

// readRaw returns the raw clock, give or take estimateError, once the node has forgotten any time that it had before a suspension.
// That may be a moment late.
func (c *Clock) readRaw() rawtime.Instant {
	e := &c.estimate
	expires, offset := e.expires.Load(), e.offset.Load()
	before := time.Since(e.origin)
	if int64(before) < expires {
		return rawtime.Instant(offset).Add(before)
	}
	now := rawtime.Now()
	c.checkSuspensions()
	if e.mu.TryLock() {
		defer e.mu.Unlock()
		if time.Since(e.origin)-before <= maxReadingTime {
			e.offset.Store(int64(now.Add(-before)))
			e.expires.Store(int64(before + estimateLifetime))
		}
	}
	return now
}
