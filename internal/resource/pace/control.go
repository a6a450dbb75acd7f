package pace

import (
	"math"
	"time"

	"ledgerline/internal/base/invariant"
)

const (
	// tick is how often the share is updated.
	tick = 50 * time.Millisecond
	// tailFraction makes the 99th percentile the one that is protected.
	tailFraction = 0.01
	// The tail may grow by a fifth or by minAllowance, whichever is more. That is stricter than
	// the benchmark's limit, because a client also counts queueing that no node can see.
	allowanceDivisor = 5
	minAllowance     = 1500 * time.Microsecond
	// defaultLimit stands in until there is a baseline.
	defaultLimit = 10 * time.Millisecond
	// growth is the share's rise in a tick with no slow request: it doubles in
	// about half a second. In one tick it falls by at most maxCut times that.
	growth = 0.08
	maxCut = 4
	// Slow samples that call for a larger cut are carried over to later ticks as a debt, since the
	// percentile is taken over the whole job. The debt is at most maxDebt, because a long stall is
	// not caused by the job.
	maxDebt = 20
	// The share grows only while at least this part of it is used. Otherwise low latency is no
	// evidence that the share is harmless.
	minUse = 0.45
	// After idleTicks without a request there is nothing to protect.
	idleTicks = 10
	// A job that has done no work for less than jobGapTicks is probably waiting for another node.
	// Latency in that time may include that node's work, so it stays out of the baseline.
	jobGapTicks = 40
	// The minimum share is a sixteenth of the cores, so that work always ends. A job starts on
	// only twice that, because the nodes on one machine start together. Neither is below
	// smallestMinShare. In a cluster of hundreds, a node's latencies mostly reflect other nodes,
	// so some nodes are always at their minimum, and those set a build's duration.
	minShareDivisor  = 16
	smallestMinShare = 0.25
	// A share within nearMinShare times the minimum cannot be cut further. If the tail still
	// exceeds its limit there, in most of at least minShareWindows windows, the limit is raised.
	// It rises to at most maxLimitFactor times its value, or each backlog would justify a larger
	// one.
	nearMinShare    = 1.25
	minShareWindows = 3
	maxLimitFactor  = 2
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
	used      float64 // of the resource, by background work
	building  bool    // some of it was a job's
}

// A controller decides how much of one resource background work may use. It has no clock and no goroutine:
// it is given one reading for each tick.
//
// Each signal has a share of its own, and the smallest applies. A single share that every signal
// could cut would add up their noise, and fall to the minimum under no load at all.
type controller struct {
	least, initial, most float64 // of the share
	bySignal             [signals]signalShare
	idle                 int // ticks since the last request
	sinceJob             int // ticks since a job last ran
}

// A signalShare is the share that one signal allows.
type signalShare struct {
	share      float64
	debt       float64  // slow samples that have caused no cut yet, in units of one tick's allowance
	usual      baseline // from ticks without a job
	atMinShare baseline // from this job's ticks at the minimum share
}

// newController returns the controller of the cores that work takes in the node's own process.
func newController(cores float64) *controller {
	least := minShareOf(cores)
	return newControllerWithin(least, max(least, 2*cores/minShareDivisor), cores)
}

func newControllerWithin(least, initial, most float64) *controller {
	return &controller{least: least, initial: initial, most: most, sinceJob: jobGapTicks}
}

// bound sets the most that the share may be, which is also what the next job starts with.
func (c *controller) bound(most float64) {
	c.most = max(c.least, most)
	c.initial = c.most
}

func minShareOf(cores float64) float64 { return max(cores/minShareDivisor, smallestMinShare) }

// step returns the share for the next tick. It is infinite if there is no foreground.
func (c *controller) step(r *reading) float64 {
	c.idle++
	if r.requested || r.latencies[readSignal].from(0)+r.latencies[writeSignal].from(0) > 0 {
		c.idle = 0
	}
	c.sinceJob++
	if r.building {
		c.sinceJob = 0
	}
	atMin := c.share() <= nearMinShare*c.least
	for i := range c.bySignal {
		g, latencies := &c.bySignal[i], &r.latencies[i]
		if c.sinceJob > jobGapTicks {
			g.usual.add(latencies)
			g.atMinShare = baseline{}
		} else if atMin {
			g.atMinShare.add(latencies)
		}
		if c.sinceJob > jobGapTicks || c.idle >= idleTicks || g.share == 0 {
			g.share, g.debt = c.initial, 0
		} else if r.used > 0 {
			g.adjust(latencies, r.used)
			g.share = min(max(g.share, c.least), c.most)
		}
	}
	if c.idle >= idleTicks {
		return math.Inf(1)
	}
	share := c.share()
	if !(share >= c.least && share <= c.most) { // also if it is NaN
		invariant.Violated("a share of %v is outside [%v, %v]", share, c.least, c.most)
	}
	return share
}

// slowPart returns the part of a tick's reads and writes that were above their limits.
func (c *controller) slowPart(r *reading) float64 {
	var slow, all float64
	for _, i := range []int{readSignal, writeSignal} {
		slow += r.latencies[i].from(bucketOf(c.bySignal[i].limit()))
		all += r.latencies[i].from(0)
	}
	return slow / max(all, 1)
}

func (c *controller) share() float64 {
	share := c.most
	for i := range c.bySignal {
		share = min(share, c.bySignal[i].share)
	}
	return share
}

// adjust moves the share so that, over time, tailFraction of the samples are slow.
func (g *signalShare) adjust(latencies *histogram, used float64) {
	headroom := 1 - g.debt
	if samples := latencies.from(0); samples > 0 {
		headroom -= latencies.from(bucketOf(g.limit())) / samples / tailFraction
	}
	g.debt = min(max(0, -maxCut-headroom), maxDebt)
	if headroom < 0 || used >= minUse*g.share {
		g.share *= math.Exp(growth * max(headroom, -maxCut))
	}
}

// limit returns the latency from which a sample counts as slow. Latency that stays high at the
// minimum share has another cause, such as a rise in traffic. The limit then rises, since a slower
// job would only last longer.
func (g *signalShare) limit() time.Duration {
	limit := defaultLimit
	if usual, known := g.usual.tail(1); known {
		limit = withAllowance(usual)
	}
	if least, known := g.atMinShare.tail(minShareWindows); known && least > limit {
		return min(withAllowance(least), maxLimitFactor*limit)
	}
	return limit
}

func withAllowance(tail time.Duration) time.Duration {
	return tail + max(tail/allowanceDivisor, minAllowance)
}
