package admission

import (
	"time"

	"ledgerline/internal/base/pgerr"
)

// A queue that serves the oldest first collapses once its wait reaches its callers' patience: each turn then goes to
// a caller that is about to give up. The cure is to refuse some at once. But a long wait alone is no reason for
// that, since a stall, a burst or a slow machine gives one too. So a queue refuses only when all of these hold:
//
//   - Many callers have given up within a second. From then on, refusals count as that too.
//   - It is moving. Behind a holder that is stuck nothing is wasted, and nobody can tell how long the wait will be.
//   - At its recent rate, the caller would spend much of the time that it has left in the queue.
const (
	// minGiveUps within giveUpPeriod begin an overload, which lasts until there has been none for overloadPeriod.
	minGiveUps                   = 16
	giveUpPeriod, overloadPeriod = time.Second, 2 * time.Second
	// minPatience is the wait below which a caller has merely lost interest, as a scan does whose LIMIT is reached.
	minPatience = 20 * time.Millisecond
	// The rate is that of the last rateTurns turns, if they were all within maxRateAge.
	rateTurns, maxRateAge = 32, 4 * time.Second
)

// A Congestion judges whether one queue is overloaded, and whom it should refuse. Its owner guards it. The zero value is ready.
type Congestion struct {
	turns    [rateTurns]time.Time // the latest, in a ring
	next     int
	giveUps  int // since counted
	counted  time.Time
	until    time.Time     // the end of the overload
	patience time.Duration // about how long those who gave up had waited
}

// NoteTurn records that the queue has served a caller.
func (c *Congestion) NoteTurn(now time.Time) { c.turns[c.next], c.next = now, (c.next+1)%rateTurns }

// NoteGiveUp records that a caller has given up, some time after it came.
func (c *Congestion) NoteGiveUp(now time.Time, after time.Duration) {
	if after < minPatience {
		return
	}
	if now.Sub(c.counted) > giveUpPeriod {
		c.giveUps, c.counted = 0, now
	}
	c.giveUps++
	c.patience += (after - c.patience) / time.Duration(min(c.giveUps, minGiveUps))
	if c.giveUps >= minGiveUps || c.Overloaded(now) {
		c.until = now.Add(overloadPeriod)
	}
}

// Overloaded reports whether the queue's callers are giving up, or being refused.
func (c *Congestion) Overloaded(now time.Time) bool { return now.Before(c.until) }

// Refuses reports whether to refuse a caller that has so many ahead of it, and so much time left.
func (c *Congestion) Refuses(now time.Time, ahead int, left time.Duration) bool {
	took := now.Sub(c.turns[c.next]) // centuries, until the ring is full
	if !c.Overloaded(now) || took > maxRateAge || took*time.Duration(ahead)/rateTurns <= longestWait(left) {
		return false
	}
	c.until = now.Add(overloadPeriod)
	return true
}

// longestWait returns how much of its time a caller may spend in an overloaded queue. The rest is for its work, and for the errors of the estimate.
func longestWait(left time.Duration) time.Duration { return left / 4 }

// IsNearlyOver reports whether a caller whose turn has come has too little of its time left to use it.
func IsNearlyOver(now, came, deadline time.Time) bool { return deadline.Sub(now) < now.Sub(came)/8 }

// TooLate returns the error of a statement that is refused for the queue of a "shard" or a "row". It has the code
// of the timeout that it forestalls, which a routine's WHEN OTHERS does not catch.
func TooLate(queue string) error {
	refusals.WithLabelValues(queue).Inc()
	return pgerr.New(pgerr.QueryCanceled, "canceling statement because it would exceed its statement timeout").
		WithDetail("It needs a %s that is overloaded.", queue).WithHint("Try again after a pause.")
}
