package replica

import (
	"context"

	"golang.org/x/time/rate"
)

// yieldPairs is how many keys are a few hundred microseconds of a snapshot's work.
const yieldPairs = 256

// A throttle keeps one end of a snapshot from harming the traffic. The bytes of all
// a node's snapshots share one rate, which spares the network and the disk. The
// work keeps to the pace of a build, which spares the cores. The nil throttle
// holds nothing back.
type throttle struct {
	ctx   context.Context
	bytes *rate.Limiter
	yield func()
	pairs int
}

func newMoveLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), 2*chunkBytes)
}

func (h *Host) throttleFor(o offer) *throttle {
	if o.urgent || h.moveBytes == nil {
		return nil
	}
	return &throttle{ctx: h.ctx, bytes: h.moveBytes, yield: h.config.Store.NewJobYield()}
}

// pair follows the work on one key and its value.
func (t *throttle) pair() {
	if t == nil {
		return
	}
	if t.pairs++; t.pairs%yieldPairs == 0 {
		t.yield()
	}
}

// chunk follows the work on a chunk. One with a huge value is charged as an
// ordinary one, or the other end would give up waiting.
func (t *throttle) chunk(pairs pairs) error {
	if t == nil {
		return nil
	}
	bytes := 0
	for _, p := range pairs {
		bytes += len(p.key) + len(p.value)
	}
	return t.bytes.WaitN(t.ctx, min(bytes, t.bytes.Burst()))
}
