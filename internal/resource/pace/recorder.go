package pace

import (
	"math/bits"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/machine"
)

// The packages that serve foreground traffic record its latencies here.
var (
	Reads  Recorder // statements that wrote nothing
	Writes Recorder // statements that wrote, or committed
	Syncs  Recorder // fsyncs of the Raft log
)

var requested machine.Local[atomic.Bool] // since the last tick

// NoteRequest says that the node's shards are serving a client, who may be
// connected to another node. Without it, such a node would think itself idle.
func NoteRequest() {
	if requested := requested.Get(); !requested.Load() { // most calls then leave the cache line shared
		requested.Store(true)
		lastRequest.Get().Store(new(time.Now()))
	}
}

var lastRequest machine.Local[atomic.Pointer[time.Time]] // to within a tick

// RequestedLately reports whether NoteRequest has been called in the last second or so.
func RequestedLately() bool {
	last := lastRequest.Get().Load()
	return requested.Get().Load() || last != nil && time.Since(*last) < time.Second
}

// A Recorder counts latencies. It is safe for concurrent use.
type Recorder struct {
	counts machine.Local[[buckets]atomic.Uint32]
}

// Observe records one latency, for the price of an atomic addition.
func (w *Recorder) Observe(d time.Duration) { w.counts.Get()[bucketOf(d)].Add(1) }

// drain returns what was observed since it was last called.
func (w *Recorder) drain() (h histogram) {
	for i := range h {
		h[i] = float64(w.counts.Get()[i].Swap(0))
	}
	return h
}

// A schedulerRecorder reads how long goroutines have waited for a core. It
// notices harm on a node that serves other nodes but has no clients itself.
type schedulerRecorder struct {
	total histogram
}

func (w *schedulerRecorder) drain() (h histogram) {
	waits := machine.Current().SchedulingLatencies()
	for i, count := range waits.Counts {
		h[bucketOf(time.Duration(max(0, waits.Buckets[i])*float64(time.Second)))] += float64(count)
	}
	for i := range h {
		h[i], w.total[i] = h[i]-w.total[i], h[i]
	}
	return h
}

const (
	// grain is the width of the narrowest buckets.
	grain = 32 * time.Microsecond
	// buckets, eight to each doubling, reach two seconds.
	buckets = 112
)

// A histogram holds a weight for each bucket of latencies.
type histogram [buckets]float64

func bucketOf(d time.Duration) int {
	grains := uint64(max(0, d) / grain)
	doublings := max(0, bits.Len64(grains)-4)
	return min(8*doublings+int(grains>>doublings), buckets-1)
}

// bucketStart returns the least latency in a bucket.
func bucketStart(bucket int) time.Duration {
	doublings := max(0, bucket/8-1)
	return time.Duration(bucket-8*doublings) << doublings * grain
}

// from returns the weight of the given bucket and of all above it.
func (h *histogram) from(bucket int) (weight float64) {
	for _, w := range h[bucket:] {
		weight += w
	}
	return weight
}

// tail returns a latency that at most the given fraction of h exceeds.
func (h *histogram) tail(fraction float64) time.Duration {
	allowed := fraction * h.from(0)
	for bucket := buckets - 1; bucket >= 0; bucket-- {
		allowed -= h[bucket]
		if allowed < 0 {
			return bucketStart(bucket + 1)
		}
	}
	return 0
}
