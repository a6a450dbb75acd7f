package tuning

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"ledgerline/internal/base/ticker"
)

const (
	// A collection, and the backlog after it, slows a busy node for some 50 ms.
	// At this distance that touches well under one request in a hundred, even
	// with several nodes on a machine.
	collectionGap = 24 * time.Second

	// The least is Go's default, under which a heap may double between collections.
	minGCPercent, maxGCPercent = 100, 3200

	// But the garbage of one cycle is at most a third of the heap's limit, and maxGarbageBytes. Near its
	// limit the runtime returns pages to the kernel and faults them in again, all the time. And the
	// sweep after a cycle takes a core for a time that grows with the garbage.
	garbageDivisor, maxGarbageBytes = 3, 1280 << 20

	collectorPeriod = time.Second
)

// spaceCollections lets the heap grow by as much as the node allocates in
// collectionGap. No fixed setting will do: a busy node makes garbage far faster
// than its live heap would suggest, and an idle one should stay small. The soft
// limit on the heap overrides this.
func spaceCollections(ctx context.Context, heapLimit int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var before, rate uint64 // bytes in a period
	current, mostGarbage := minGCPercent, uint64(min(heapLimit/garbageDivisor, maxGarbageBytes))
	for beat := range ticker.Every(ctx, collectorPeriod) {
		metrics.Read(samples)
		allocated, live := samples[0].Value.Uint64(), max(samples[1].Value.Uint64(), 1)
		if beat > 1 { // starting up allocates much, once
			rate = (rate + allocated - before) / 2
		}
		before = allocated
		wanted := int(100 * min(rate*uint64(collectionGap/collectorPeriod), mostGarbage) / live)
		// A change stops the world for a moment, so small ones are not made.
		if next := min(max(wanted, minGCPercent), maxGCPercent); next != current && (wanted > current*3/2 || wanted < current*2/3) {
			current = next
			debug.SetGCPercent(current)
		}
	}
}
