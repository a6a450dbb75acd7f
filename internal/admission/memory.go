package admission

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/pulse"
)

const (
	// The heap is full when Go's memory limit leaves it less room to grow than
	// this part of what is live. The collector then runs almost without a pause.
	headroomDivisor = 5
	// fewStatements may run although the heap is full. So few cannot be the
	// cause, which may be an index build, and refusing them would free nothing.
	fewStatements = 16
	// memoryInterval is how often that is checked.
	memoryInterval = 100 * time.Millisecond
)

var (
	memoryFull atomic.Bool

	errMemory = pgerr.New(pgerr.OutOfMemory, "the node is overloaded").
			WithDetail("Its connections and the work under way take all of its memory.").
			WithHint("Try again after a pause, or on another node.")
)

// awaitMemory waits while the heap is full, and soon gives up with 53200. Each
// large user of memory has a budget of its own. This is for their sum, and for
// whatever the budgets misjudge.
func awaitMemory(ctx context.Context, g *gate) error {
	for waited := time.Duration(0); memoryFull.Load() && g.occupants() >= fewStatements; waited += memoryInterval {
		if waited >= maxWait {
			refusals.WithLabelValues("memory").Inc()
			return errMemory
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(memoryInterval):
		}
	}
	return nil
}

// WatchMemory keeps an eye on the heap until ctx ends.
func WatchMemory(ctx context.Context) {
	var last uint64
	for range pulse.Every(ctx, memoryInterval) {
		full, collections := readHeap()
		if full && collections == last {
			// Only a collection can show that memory is free again, and a node
			// that lets nothing in starts none.
			runtime.GC()
			full, collections = readHeap()
		}
		memoryFull.Store(full)
		last = collections
	}
}

func readHeap() (full bool, collections uint64) {
	samples := [...]metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples[:])
	live, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	return goal < live+live/headroomDivisor, samples[2].Value.Uint64()
}
