//go:build !linux

package machine

import (
	"context"
	"time"

	"ledgerline/internal/base/async"
)

// SleepPrecisely implements Clock. It needs no kernel timer of its own here, because kqueue takes
// its timeouts in nanoseconds.
func (Host) SleepPrecisely(ctx context.Context, d time.Duration) bool { return async.Sleep(ctx, d) }

// CoreSeconds implements Processors.
func (Host) CoreSeconds() (taken, idle float64) { return 0, 0 }

// OfferCore implements Processors.
func (Host) OfferCore() {}

// ReadClocks implements Clock. The raw clock of macOS counts the time that the machine sleeps.
func (Host) ReadClocks() Clocks { return Clocks{} }
