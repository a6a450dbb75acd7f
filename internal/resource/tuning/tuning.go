// Package tuning adjusts Go's garbage collector, glibc's malloc and the kernel's
// paging, scheduling and timers for the process of a node. No answer of the database
// depends on any of it. LEDGERLINE_TUNING=off in the environment turns all of it off,
// except for the limit on the heap.
package tuning

import (
	"context"
	"os"
	"runtime/debug"
)

// off reads the switch. malloc is configured before Go starts, so malloc_linux.go reads it too.
func off() bool { return os.Getenv("LEDGERLINE_TUNING") == "off" }

// Apply tunes the process of a node whose heap has the given limit, and adjusts
// the garbage collector until ctx ends. It begins with SetTimerSlack, so it must
// be called before the process has done anything else.
func Apply(ctx context.Context, heapLimit int64, restart func() error) {
	debug.SetMemoryLimit(heapLimit)
	if off() {
		return
	}
	SetTimerSlack(ctx, restart)
	useHugePages(heapLimit)
	shortenTimeSlices()
	go spaceCollections(ctx, heapLimit)
}

// SetTimerSlack raises the timer slack of every thread, if it can. Threads only
// inherit their slack, so it raises that of the calling thread, to which the caller
// must be locked, and calls restart to execute the program again.
func SetTimerSlack(ctx context.Context, restart func() error) {
	if off() {
		return
	}
	raised := raiseTimerSlack()
	if raised && ctx.Err() == nil {
		_ = restart() // If it fails, the process runs with the default slack.
	}
}
