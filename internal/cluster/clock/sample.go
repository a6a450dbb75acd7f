package clock

import (
	"time"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/base/wire"
)

const (
	// The rates of any two raw clocks differ by at most one part in
	// driftDivisor: 200 ppm, ten times what was measured between machines.
	driftDivisor = 5000
	// sampleLifetime is how long a clock sample is valid, counted from when its probe was sent. It
	// covers a failover of the timekeeper, even if etcd's leader dies at the same time.
	sampleLifetime = 6 * time.Second
)

// atMost and atLeast bound what another clock shows while this one shows d.
func atMost(d time.Duration) time.Duration  { return d + d/driftDivisor + 1 }
func atLeast(d time.Duration) time.Duration { return max(d-d/driftDivisor-1, 0) }

// A reading is the reply to a probe or to an intervalRequest. It has no term if the node that was asked
// has no interval to give, and at most the Earliest to which its expired sample leads.
type reading struct {
	Interval
	term uint64 // of the timekeeper that it comes from
}

func (r *reading) Wire(c *wire.Codec) {
	r.Earliest.Wire(c)
	r.Latest.Wire(c)
	wire.Uint(c, &r.term)
}

// A sample is the interval that a node knew at one instant of its raw clock. The node extrapolates
// from it by that clock until it expires. The zero sample has expired.
type sample struct {
	reading
	taken, expires rawtime.Instant
}

// newSample makes a sample of a reading that was taken at some instant between sent and received.
func newSample(r reading, sent, received rawtime.Instant) sample {
	r.Latest = r.Latest.Add(atMost(received.Sub(sent)))
	return sample{reading: r, taken: received, expires: sent.Add(sampleLifetime)}
}

func (f sample) validAt(now rawtime.Instant) bool { return now < f.expires }

// at extrapolates the interval to a later instant, and widens it by the worst-case drift.
func (f sample) at(now rawtime.Instant) Interval {
	elapsed := now.Sub(f.taken)
	if invariant.Enabled && f.Earliest > f.Latest {
		invariant.Violated("a clock sample of term %d has the empty interval %v", f.term, f.Interval)
	}
	return Interval{f.Earliest.Add(atLeast(elapsed)), f.Latest.Add(atMost(elapsed))}
}

// narrowedBy intersects f with an earlier sample, so that one slow probe does not widen the
// interval. It combines only samples of one term, because a successor relies on all that an earlier
// timekeeper said having expired within sampleLifetime.
func (f sample) narrowedBy(earlier sample) sample {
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

// A follower is the clock state that every node has, the timekeeper included.
type follower struct {
	sample sample
	// minTerm is the oldest term whose readings the node still accepts.
	minTerm uint64
	// suspensions is what rawtime.Suspensions was before the sample's probe was sent.
	suspensions uint64
}

// learn returns the state after the reply to a probe.
func (f follower) learn(r reading, sent, received rawtime.Instant) follower {
	if r.term >= f.minTerm {
		f.sample = newSample(r, sent, received).narrowedBy(f.sample)
	}
	return f
}

// answerNewTerm gives this node's interval, if it has one, to the timekeeper of a new term. From
// then on the node ignores readings of earlier terms. Otherwise a delayed reply from the old
// timekeeper could give it a sample after it has said that it has none.
func (f follower) answerNewTerm(term uint64, now rawtime.Instant) (follower, reading) {
	f.minTerm = max(f.minTerm, term)
	if !f.sample.validAt(now) {
		return f, reading{}
	}
	return f, reading{f.sample.at(now), f.sample.term}
}
