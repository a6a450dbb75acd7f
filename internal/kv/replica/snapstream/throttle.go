package snapstream

import (
	"context"

	"golang.org/x/time/rate"
)

// yieldPairs keys are a few hundred microseconds of a snapshot's work.
const yieldPairs = 256

// A Throttle keeps one end of a snapshot from slowing client traffic. All of a node's snapshots share one
// byte rate, which protects the network and the disk. They are also paced like an index build, which
// protects the CPU. A nil Throttle imposes no limit.
type Throttle struct {
	Context context.Context
	Bytes   *rate.Limiter
	Yield   func() // waits for the CPU share of background work

	pairs int
}

// NewLimiter returns the limiter that a node's Throttles share, or nil for a rate of 0.
func NewLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), 2*chunkBytes)
}

// pair is called after each key and value.
func (t *Throttle) pair() {
	if t == nil {
		return
	}
	t.pairs++
	if t.pairs%yieldPairs == 0 {
		t.Yield()
	}
}

// chunk is called after each chunk. A chunk with a huge value is charged as an ordinary one, or the other
// end would time out.
func (t *Throttle) chunk(pairs pairs) error {
	if t == nil {
		return nil
	}
	bytes := 0
	for _, p := range pairs {
		bytes += len(p.key) + len(p.value)
	}
	return t.Bytes.WaitN(t.Context, min(bytes, t.Bytes.Burst()))
}
