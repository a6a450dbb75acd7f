package pace

import (
	"math"
	"slices"
	"time"
)

const (
	// tick is how often the share is reconsidered.
	tick = 50 * time.Millisecond
	// tailFraction makes the 99th percentile the one that is protected.
	tailFraction = 0.01
	// The tail may grow by a fifth or by leastAllowance, whichever is more.
	// That is less than what the benchmark calls unharmed: a client also counts
	// queueing that no node can see.
	allowanceDivisor = 5
	leastAllowance   = 1500 * time.Microsecond
	// baselineHalfLife is how soon the foreground's earlier habits are forgotten.
	baselineHalfLife = 2 * time.Second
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
	// A rest shorter than restTicks is only a wait for another node, whose work
	// would taint the baseline.
	restTicks = 40
	// Work keeps a thirty-second of the cores whatever happens, so that it
	// ends. It starts on twice that: nodes that share a machine start together.
	floorDivisor = 32
	leastFloor   = 0.125
	// A share within nearFloor times the floor for over floorTicks has been cut
	// in vain. What latency is left then raises a limit, up to maxConcession
	// times: unbounded, each backlog would excuse the next.
	nearFloor     = 1.25
	floorTicks    = 6
	maxConcession = 2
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
	requested bool    // see NoteRequest
	used      float64 // cores that background work took
	building  bool    // some of it was a job's
}

// A controller decides how many cores background work may use. It has no
// clock and no goroutine: it is handed one reading for each tick.
//
// Each signal keeps a share of its own, and the least one counts. One share
// that every signal could cut would add up their noise, and sink to the floor
// under no load at all.
type controller struct {
	cores     float64
	shares    [signals]float64
	baselines [signals]histogram // from ticks without a job
	onFloor   [signals]histogram // from this job's long spells on the floor
	floored   int                // ticks since the share was clear of the floor
	idle      int                // ticks since the last request
	rested    int                // ticks since a job last ran
}

func newController(cores float64) *controller {
	return &controller{cores: cores, rested: restTicks}
}

func floorOf(cores float64) float64 { return max(cores/floorDivisor, leastFloor) }

// step returns the share for the next tick, in cores. It is infinite if there
// is no foreground.
func (c *controller) step(r *reading) float64 {
	if c.idle++; r.requested || r.latencies[readSignal].from(0)+r.latencies[writeSignal].from(0) > 0 {
		c.idle = 0
	}
	if c.rested++; r.building {
		c.rested = 0
	}
	floor := floorOf(c.cores)
	if c.floored++; slices.Min(c.shares[:]) > nearFloor*floor {
		c.floored = 0
	}
	for i := range signals {
		if c.rested > restTicks {
			c.baselines[i].absorb(&r.latencies[i])
			c.onFloor[i] = histogram{}
		} else if c.floored > floorTicks {
			c.onFloor[i].absorb(&r.latencies[i])
		}
		if c.rested > restTicks || c.idle >= idleTicks || c.shares[i] == 0 {
			c.shares[i] = 2 * floor
		} else if r.used > 0 {
			c.shares[i] = min(max(c.adjusted(i, r), floor), c.cores)
		}
	}
	if c.idle >= idleTicks {
		return math.Inf(1)
	}
	return slices.Min(c.shares[:])
}

// adjusted moves a signal's share so that, over time, tailFraction of its
// samples are slow.
func (c *controller) adjusted(signal int, r *reading) float64 {
	headroom := 1.0
	if samples := r.latencies[signal].from(0); samples > 0 {
		slow := r.latencies[signal].from(bucketOf(c.tolerated(signal)))
		headroom -= slow / samples / tailFraction
	}
	// Far more than is being used has not been shown to be harmless.
	if headroom > 0 && c.shares[signal] > 2*r.used {
		return c.shares[signal]
	}
	return c.shares[signal] * math.Exp(growth*max(headroom, -maxCut))
}

// tolerated returns the latency from which a sample counts as slow. Harm that
// stays on the floor has another cause, such as the upkeep of the new index,
// and to crawl would only make it last longer.
func (c *controller) tolerated(signal int) time.Duration {
	usual := limit(&c.baselines[signal])
	if c.onFloor[signal].from(0) < leastBaseline {
		return usual
	}
	return min(max(usual, limit(&c.onFloor[signal])), maxConcession*usual)
}

// limit returns a baseline's tail, and the allowance on top of it.
func limit(baseline *histogram) time.Duration {
	if baseline.from(0) < leastBaseline {
		return defaultLimit
	}
	usual := baseline.tail(tailFraction)
	return usual + max(usual/allowanceDivisor, leastAllowance)
}
