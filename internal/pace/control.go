package pace

import (
	"math"
	"time"
)

const (
	// tick is how often the share is reconsidered.
	tick = 50 * time.Millisecond
	// tailFraction makes the 99th percentile the one that is protected.
	tailFraction = 0.01
	// The tail may grow by an eighth or by leastAllowance, whichever is more.
	// That is half of what the benchmark calls unharmed: a client also counts
	// queueing that no node can see.
	allowanceDivisor = 8
	leastAllowance   = time.Millisecond
	// baselineHalfLife is how soon the foreground's earlier habits are forgotten.
	baselineHalfLife = 3 * time.Second
	// A baseline with fewer than leastBaseline samples has no tail to speak
	// of. The limit is then defaultLimit.
	leastBaseline = 20
	defaultLimit  = 10 * time.Millisecond
	// growth is the share's rise in a tick with no slow request: it doubles in
	// about half a second. In one tick it falls by at most maxCut times that,
	// so a single stall that the background did not cause costs it little.
	growth = 0.08
	maxCut = 4
	// After idleTicks without a request there is nothing to protect.
	idleTicks = 10
	// With a foreground, work starts on a quarter of the cores. It keeps a
	// thirty-second of them whatever happens, so that it ends.
	startDivisor = 4
	floorDivisor = 32
	leastFloor   = 0.125
)

// The signals that a controller follows.
const (
	readSignal = iota
	writeSignal
	syncSignal
	schedulerSignal
	signals
)

// A reading is what happened during one tick.
type reading struct {
	latencies [signals]histogram
	used      float64 // cores that background work took
}

// A controller decides how many cores background work may use. It has no
// clock and no goroutine: it is handed one reading for each tick.
type controller struct {
	cores     float64
	share     float64
	baselines [signals]histogram // from ticks without background work
	idle      int                // ticks since the last request
	rested    int                // ticks since the last background work
}

// step returns the share for the next tick, in cores. It is infinite if there
// is no foreground.
func (c *controller) step(r *reading) float64 {
	c.idle++
	if r.latencies[readSignal].from(0)+r.latencies[writeSignal].from(0) > 0 {
		c.idle = 0
	}
	if c.rested++; r.used > 0 {
		c.rested = 0
		c.adjust(r)
	} else if c.rested > idleTicks || c.share == 0 {
		// A shorter rest is only a wait for another node, whose work would
		// taint the baseline.
		c.share = c.cores / startDivisor
		for i := range c.baselines {
			c.baselines[i].absorb(&r.latencies[i])
		}
	}
	if c.idle >= idleTicks {
		c.share = c.cores / startDivisor
		return math.Inf(1)
	}
	return c.share
}

// adjust moves the share so that, over time, the worst signal is slow for
// tailFraction of its samples.
func (c *controller) adjust(r *reading) {
	headroom := 1.0
	for i := range r.latencies {
		if samples := r.latencies[i].from(0); samples > 0 {
			slow := r.latencies[i].from(bucketOf(limit(&c.baselines[i])))
			headroom = min(headroom, 1-slow/samples/tailFraction)
		}
	}
	// A share that is not being used has not been shown to be harmless.
	if headroom < 0 || r.used > c.share/2 {
		c.share *= math.Exp(growth * max(headroom, -maxCut))
	}
	c.share = min(max(c.share, c.cores/floorDivisor, leastFloor), c.cores)
}

// limit returns the latency from which a sample counts as slow.
func limit(baseline *histogram) time.Duration {
	if baseline.from(0) < leastBaseline {
		return defaultLimit
	}
	usual := baseline.tail(tailFraction)
	return usual + max(usual/allowanceDivisor, leastAllowance)
}
