package clock

import (
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/rawtime"
)

// limitHeadroom is how long a timekeeper can keep answering after it raised the timestamp limit. A
// cold start skips up to this much cluster time, plus sampleLifetime.
const limitHeadroom = 3 * time.Second

// A timekeeper is the source of cluster time for one term. Its time is the Latest of the interval
// that it started from, plus the time that its raw clock has measured since.
type timekeeper struct {
	// origin is the interval that the term started from. Until origin.expires, nodes that still use
	// samples of earlier terms may be anywhere in it.
	origin sample
	// limit is the timestamp limit in etcd. No node can obtain a timestamp above it.
	limit base.Timestamp
}

// newTimekeeper starts a term from an interval that is valid now. The caller guarantees that no
// earlier timekeeper answers any more, so all earlier samples expire within sampleLifetime.
func newTimekeeper(term uint64, inherited Interval, now rawtime.Instant) timekeeper {
	return timekeeper{origin: sample{reading: reading{inherited, term}, taken: now, expires: now.Add(atMost(sampleLifetime))}}
}

// coldStart returns the interval to begin from when no node has the time. The
// wall clock only keeps timestamps readable: any value would be safe.
func coldStart(limit, wall base.Timestamp) Interval {
	start := max(limit+1, wall)
	return Interval{start, start}
}

func (k timekeeper) time(now rawtime.Instant) base.Timestamp {
	return k.origin.Latest.Add(now.Sub(k.origin.taken))
}

// stepTo moves the time forward to one that some node has reached, and returns how far. Commits would otherwise
// wait out the difference.
func (k *timekeeper) stepTo(reached base.Timestamp, now rawtime.Instant) time.Duration {
	lag := reached.Sub(k.time(now))
	if lag > 0 {
		k.origin.Interval, k.origin.taken = Interval{reached, reached}, now
	}
	return lag
}

// highestDerivable returns the highest timestamp that a node can extrapolate from a reading that is
// made now.
func (k timekeeper) highestDerivable(now rawtime.Instant) base.Timestamp {
	return k.time(now).Add(atMost(sampleLifetime) + 1)
}

// nextLimit returns the timestamp limit to persist now.
func (k timekeeper) nextLimit(now rawtime.Instant) base.Timestamp {
	return k.highestDerivable(now).Add(limitHeadroom)
}

// isFarBehind reports whether an interval lies well before the time at which a limit was set. Its
// machine must have been frozen, and a term that began from it would take cluster time back. The
// second that is allowed is for a timekeeper that led the others by the width of its first interval.
func isFarBehind(i Interval, limit base.Timestamp) bool {
	return limit.Sub(i.Latest) > atMost(sampleLifetime)+limitHeadroom+time.Second
}

// read answers a probe. The reading is zero if the term may have ended, or if a node could
// extrapolate from it to a timestamp above the limit.
func (k timekeeper) read(now, termEnd rawtime.Instant) reading {
	if now >= termEnd || k.highestDerivable(now) > k.limit {
		return reading{}
	}
	r := reading{Interval{k.time(now), k.time(now)}, k.origin.term}
	if k.origin.validAt(now) {
		r.Earliest = k.origin.at(now).Earliest
	}
	if invariant.Enabled && (r.Earliest > r.Latest || r.Latest > k.limit) {
		invariant.Violated("the timekeeper's reading %v is empty, or above the limit %d", r.Interval, k.limit)
	}
	return r
}
