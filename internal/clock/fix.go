package clock

import (
	"time"

	"ledgerline/internal/rawtime"
	"ledgerline/internal/wire"
)

const (
	// The rates of any two raw clocks differ by at most one part in
	// driftDivisor: 200 ppm, ten times what was measured between machines.
	driftDivisor = 5000
	// fixLifetime is how long a node keeps time after it sent a probe. It
	// covers the timekeeper's failover, even if etcd's leader dies with it.
	fixLifetime = 6 * time.Second
)

// atMost and atLeast bound what another clock shows while this one shows d.
func atMost(d time.Duration) time.Duration  { return d + d/driftDivisor + 1 }
func atLeast(d time.Duration) time.Duration { return max(d-d/driftDivisor-1, 0) }

// A reading is an answer about the time. It is zero if there is none to give.
type reading struct {
	Interval
	term uint64 // of the timekeeper that it comes from
}

func (r *reading) Wire(c *wire.Codec) {
	r.Earliest.Wire(c)
	r.Latest.Wire(c)
	wire.Uint(c, &r.term)
}

// A fix, as in navigation, is what a node knew of cluster time at one instant.
// The node reckons on from it by its own clock. The zero fix has expired.
type fix struct {
	reading
	taken, expires rawtime.Instant
}

// newFix makes a fix of a reading that was made between two instants.
func newFix(r reading, sent, received rawtime.Instant) fix {
	r.Latest = r.Latest.Add(atMost(received.Sub(sent)))
	return fix{reading: r, taken: received, expires: sent.Add(fixLifetime)}
}

func (f fix) validAt(now rawtime.Instant) bool { return now < f.expires }

// at returns the interval at an instant after the fix was taken.
func (f fix) at(now rawtime.Instant) Interval {
	elapsed := now.Sub(f.taken)
	return Interval{f.Earliest.Add(atLeast(elapsed)), f.Latest.Add(atMost(elapsed))}
}

// narrowedBy returns what is known from f together with an earlier fix, so
// that one slow probe does not widen the interval. Only fixes of one term are
// combined: an earlier timekeeper's word must expire with its own fix.
func (f fix) narrowedBy(earlier fix) fix {
	if earlier.term != f.term || !earlier.validAt(f.taken) {
		return f
	}
	known := earlier.at(f.taken)
	both := Interval{max(f.Earliest, known.Earliest), min(f.Latest, known.Latest)}
	if both.Earliest <= both.Latest { // else this node's clock has stopped or jumped
		f.Interval = both
	}
	return f
}

// A follower is a node's knowledge of the time.
type follower struct {
	fix fix
	// floor is the oldest term whose readings the node still accepts.
	floor uint64
}

// learn takes in the answer to a probe.
func (f follower) learn(r reading, sent, received rawtime.Instant) follower {
	if r.term >= f.floor {
		f.fix = newFix(r, sent, received).narrowedBy(f.fix)
	}
	return f
}

// surveyed answers the timekeeper of a new term, which has no time itself. A
// node that has none either must not get any from an answer still in flight.
func (f follower) surveyed(term uint64, now rawtime.Instant) (follower, reading) {
	f.floor = max(f.floor, term)
	if !f.fix.validAt(now) {
		return f, reading{}
	}
	return f, reading{f.fix.at(now), f.fix.term}
}
