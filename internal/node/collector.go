package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"ledgerline/internal/control"
)

const (
	// Go's default, under which a heap may double between collections.
	minGCPercent = 100
	maxGCPercent = 1600

	collectorPeriod = time.Second
)

// spaceCollections keeps Go's collections about a second apart. A busy node
// makes garbage far faster than its live heap would suggest, and each cycle
// shows in the tail of the latency. No fixed setting will do, as an idle node
// should stay small. The soft limit on the heap overrides this.
func spaceCollections(ctx context.Context) {
	sample := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	var before uint64
	for percent, quiet := minGCPercent, 0; control.Sleep(ctx, collectorPeriod); {
		metrics.Read(sample)
		cycles, next := sample[0].Value.Uint64()-before, percent
		before += cycles
		if quiet++; cycles > 0 {
			quiet = 0
		}
		if cycles > 1 {
			next = min(2*percent, maxGCPercent)
		} else if quiet > 4 {
			next, quiet = max(percent/2, minGCPercent), 0
		}
		if next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}
