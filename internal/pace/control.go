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
	// The tail may grow by a fifth or by leastAllowance, whichever is more.
	// That is less than what the benchmark calls unharmed: a client also counts
	// queueing that no node can see.
	allowanceDivisor = 5
	leastAllowance   = 1500 * time.Microsecond
	// defaultLimit stands in until there is a baseline.
	defaultLimit = 10 * time.Millisecond
	// growth is the share's rise in a tick with no slow request: it doubles in
	// about half a second. In one tick it falls by at most maxCut times that.
	growth = 0.08
	maxCut = 4
	// What a tick has beyond that is owed, since the percentile is taken over the
	// whole job. But a long stall is not the job's doing, and costs it only maxDebt ticks.
	maxDebt = 20
	// The share grows only while this much of it is used. More has not been
	// shown to be harmless.
	leastUse = 0.45
	// After idleTicks without a request there is nothing to protect.
	idleTicks = 10
	// A rest shorter than restTicks is only a wait for another node, whose work
	// would taint the baseline.
	restTicks = 40
	// Work keeps a sixteenth of the cores whatever happens, so that it ends. It
	// starts on twice that: nodes that share a machine start together. On a small
	// machine both are leastFloor: among hundreds, the signals mostly tell of the
	// others, so some always are on their floor, and they set a build's time.
	floorDivisor = 16
	leastFloor   = 0.25
	// A share within nearFloor times the floor has been cut as far as it can be.
	// If a limit is still passed there, in most of floorWindows or more, it is
	// raised, up to maxConcession times: unbounded, each backlog would excuse the next.
	nearFloor     = 1.25
	floorWindows  = 3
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
	cores  float64
	guards [signals]guard
	idle   int // ticks since the last request
	rested int // ticks since a job last ran
}

// A guard protects one signal.
type guard struct {
	share   float64
	debt    float64  // slow samples not yet answered for, in ticks' worth of those allowed
	usual   baseline // from ticks without a job
	onFloor baseline // from this job's ticks on the floor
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
	floored := c.share() <= nearFloor*floor
	for i := range c.guards {
		g, latencies := &c.guards[i], &r.latencies[i]
		if c.rested > restTicks {
			g.usual.add(latencies)
			g.onFloor = baseline{}
		} else if floored {
			g.onFloor.add(latencies)
		}
		if c.rested > restTicks || c.idle >= idleTicks || g.share == 0 {
			g.share, g.debt = max(floor, 2*c.cores/floorDivisor), 0
		} else if r.used > 0 {
			g.adjust(latencies, r.used)
			g.share = min(max(g.share, floor), c.cores)
		}
	}
	if c.idle >= idleTicks {
		return math.Inf(1)
	}
	return c.share()
}

func (c *controller) share() float64 {
	share := c.cores
	for i := range c.guards {
		share = min(share, c.guards[i].share)
	}
	return share
}

// adjust moves the share so that, over time, tailFraction of the samples are slow.
func (g *guard) adjust(latencies *histogram, used float64) {
	headroom := 1 - g.debt
	if samples := latencies.from(0); samples > 0 {
		headroom -= latencies.from(bucketOf(g.limit())) / samples / tailFraction
	}
	g.debt = min(max(0, -maxCut-headroom), maxDebt)
	if headroom < 0 || used >= leastUse*g.share {
		g.share *= math.Exp(growth * max(headroom, -maxCut))
	}
}

// limit returns the latency from which a sample counts as slow. Harm that stays
// on the floor has another cause, such as a rise in traffic, and to crawl would
// only make it last longer.
func (g *guard) limit() time.Duration {
	limit := defaultLimit
	if usual, known := g.usual.tail(1); known {
		limit = withAllowance(usual)
	}
	if least, known := g.onFloor.tail(floorWindows); known && least > limit {
		return min(withAllowance(least), maxConcession*limit)
	}
	return limit
}

func withAllowance(tail time.Duration) time.Duration {
	return tail + max(tail/allowanceDivisor, leastAllowance)
}
