package clock

import (
	"time"

	"ledgerline/internal/rawtime"
)

// ceilingLead is how long a timekeeper can go on after it raised the ceiling.
// A cold start skips this much cluster time, and a fix's lifetime.
const ceilingLead = 3 * time.Second

// A keeper is the source of cluster time for one term. Its time is the latest
// that was possible when it began, plus what its own clock has shown since.
type keeper struct {
	// origin is the interval that the keeper inherited. Nodes that still reckon
	// from its predecessors may be anywhere in it, until origin.expires.
	origin fix
	// ceiling is in etcd, and above every timestamp that any node can come by.
	ceiling Timestamp
}

// newKeeper begins a term from an interval that holds now. No earlier keeper
// may answer any more, so every probe that one answered was sent before now.
func newKeeper(term uint64, inherited Interval, now rawtime.Instant) keeper {
	return keeper{origin: fix{reading: reading{inherited, term}, taken: now, expires: now.Add(atMost(fixLifetime))}}
}

// coldStart returns the interval to begin from when no node has the time. The
// wall clock only keeps timestamps readable: any value would be safe.
func coldStart(ceiling, wall Timestamp) Interval {
	start := max(ceiling+1, wall)
	return Interval{start, start}
}

func (k keeper) time(now rawtime.Instant) Timestamp {
	return k.origin.Latest.Add(now.Sub(k.origin.taken))
}

// reach returns the highest timestamp that a reading made now can lead to.
func (k keeper) reach(now rawtime.Instant) Timestamp {
	return k.time(now).Add(atMost(fixLifetime) + 1)
}

// nextCeiling returns the ceiling to store now.
func (k keeper) nextCeiling(now rawtime.Instant) Timestamp { return k.reach(now).Add(ceilingLead) }

// read answers a probe, if the term is certain to last until now.
func (k keeper) read(now, termEnd rawtime.Instant) reading {
	if now >= termEnd || k.reach(now) > k.ceiling {
		return reading{}
	}
	r := reading{Interval{k.time(now), k.time(now)}, k.origin.term}
	if k.origin.validAt(now) {
		r.Earliest = k.origin.at(now).Earliest
	}
	return r
}
