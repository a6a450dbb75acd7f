package shard

import (
	"context"
	"math"
	"slices"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/store"
)

const (
	// maxClaims bounds the attempts in flight on a shard. Reads and writes
	// each look at all of them.
	maxClaims = 2048

	// juniorPatience is how long an attempt on several shards waits for an
	// older one. That may be waiting for it on another shard, so it gives
	// way; but first it allows for an outcome that is already on the wire.
	juniorPatience = 5 * time.Millisecond

	// maxCachedWrites keeps a bulk load from flooding the cache.
	maxCachedWrites = 16
)

// A claim is an attempt in flight at the leader: from before it is checked
// until its versions are stored or it is refused.
type claim struct {
	*Attempt
	changes prefixList // the keys that it puts or deletes
	guards  prefixList // the keys that must stay as they were when checked
	// A bit for the hash of each key in those lists. Every new claim is compared
	// with all the others under the shard's lock, and these settle most pairs.
	changedBits, guardedBits uint64

	time    clock.Timestamp // the least that it can commit at; 0 until proposed
	prepare *prepare        // set once its prepare has applied
	// revocable holds while only the gateway can know of the prepare: this leader
	// proposed it, and has told no inquirer. withdrawn holds once it is being undone.
	revocable, withdrawn bool
	// committed is the time of its outcome, once the leader has heard it. Those
	// who wait for it then have it hastened, and storing holds during that write.
	committed         clock.Timestamp
	hastened, storing bool
	awaited           bool      // by somebody, at some time
	since             time.Time // when it was made or, if it is wide, last looked into
	moved             signal    // it was proposed, prepared, committed or ended
	ended             bool
}

func newClaim(a *Attempt) *claim {
	var writes, guarded int
	for w := range a.Writes.All() {
		writes++
		if _, ok := w.guard(); ok {
			guarded++
		}
	}
	room := make([]prefix, writes+guarded)
	c := &claim{Attempt: a, since: time.Now(), changes: prefixList{a.Writes, room[:0]}, guards: prefixList{a.Writes, room[writes:writes]}}
	for w, rest := range a.Writes.All() {
		start := len(a.Writes) - len(rest) - len(w.Value) - len(w.Bytes)
		bit := uint64(1) << (hashOf(Under(w.Index, w.Bytes)) % 64)
		if w.Op != Check {
			c.changes.add(w.Index, start, len(w.Bytes))
			c.changedBits |= bit
		}
		if span, ok := w.guard(); ok && !(w.claimsValue() && fault.On("shard.no-unique-lock")) {
			c.guards.add(w.Index, start, len(span.Start))
			if c.guardedBits |= bit; w.claimsValue() {
				c.guardedBits = math.MaxUint64 // a value stands for keys of any hash
			}
		}
	}
	return c
}

// disturbs reports whether c changes something that other relies on.
func (c *claim) disturbs(other *claim) bool {
	return c.changedBits&other.guardedBits != 0 && c.changes.intersects(other.guards) ||
		c.changes.overlapsAny(other.Reads)
}

// settled reports whether c will commit unless the leader falls, at its time
// and ahead of whatever is proposed next.
func (c *claim) settled() bool { return c.alone() && c.time != 0 }

// mustWaitFor reports whether c cannot be checked while earlier is in flight.
func (c *claim) mustWaitFor(earlier *claim) bool {
	return earlier.disturbs(c) || !earlier.settled() && c.disturbs(earlier)
}

// patienceWith returns how long c waits for other. Of two attempts that could
// each be waiting for the other, the junior gives way.
func (c *claim) patienceWith(other *claim) time.Duration {
	if !c.alone() && !other.alone() && other.committed == 0 && c.Txn.Compare(other.Txn) > 0 {
		return juniorPatience
	}
	return maxWait
}

// stake adds c to the claims, once blocks is false of every other. It gives
// up with a Refusal.
func (l *leader) stake(ctx context.Context, c *claim, blocks func(other *claim) bool) error {
	for {
		if len(l.claims) >= maxClaims {
			return &Refusal{Reason: Busy} // the gateway pauses, and tries again
		}
		if refusal := l.lockedOut(c.Attempt); refusal != nil {
			return refusal
		}
		i := slices.IndexFunc(l.claims, blocks)
		if i < 0 {
			l.begin(c)
			return nil
		}
		other := l.claims[i]
		if err := l.awaitMove(ctx, other, c.patienceWith(other)); err == errImpatient {
			return &Refusal{Reason: Busy}
		} else if err != nil {
			return err
		}
	}
}

// begin adds c to the claims.
func (l *leader) begin(c *claim) {
	l.claims = append(l.claims, c)
	l.census.add(c.changes, 1)
}

// end removes c from the claims.
func (l *leader) end(c *claim) {
	if i := slices.Index(l.claims, c); i >= 0 {
		l.claims = slices.Delete(l.claims, i, i+1)
		l.census.add(c.changes, -1)
	}
	written := l.host.store.Committed()
	for i := range c.changes.len() {
		l.cache.forget(c.changes.at(i), written)
	}
	if c.committed != 0 && c.changes.len() <= maxCachedWrites {
		l.cacheRows(c)
	}
	c.ended = true
	c.moved.broadcast()
}

// cacheRows caches the versions that c has just stored. It takes only keys that
// c guarded, since of those no later version can have been stored first.
func (l *leader) cacheRows(c *claim) {
	for w := range c.Writes.All() {
		if row := Under(w.Index, w.Bytes); w.Op == Put && !w.claimsValue() && c.guards.overlaps(row) {
			l.cache.keep(hashOf(row), row, store.Version{Value: w.Value, Time: c.committed, Live: true}, l.host.cacheShare())
		}
	}
}

// claimOf returns the claim of an attempt, or nil.
func (l *leader) claimOf(id ID) *claim {
	if i := slices.IndexFunc(l.claims, func(c *claim) bool { return c.ID == id }); i >= 0 {
		return l.claims[i]
	}
	return nil
}

// awaitMove hastens a claim, and waits for its next step.
func (l *leader) awaitMove(ctx context.Context, c *claim, patience time.Duration) error {
	l.hasten(c)
	return l.await(ctx, c.moved.next(), patience)
}

// outwait returns once the claims that match now have all ended.
func (l *leader) outwait(ctx context.Context, match func(*claim) bool) error {
	var matched []*claim
	for _, c := range l.claims {
		if match(c) {
			matched = append(matched, c)
			l.hasten(c)
		}
	}
	for _, c := range matched {
		for !c.ended {
			if err := l.awaitMove(ctx, c, maxWait); err != nil {
				return err
			}
		}
	}
	return nil
}

// couldCommitBy reports whether c may yet commit at or below at. One that is
// not proposed cannot, provided that the leader's high has reached at.
func (c *claim) couldCommitBy(at clock.Timestamp) bool { return c.time != 0 && c.time <= at }
