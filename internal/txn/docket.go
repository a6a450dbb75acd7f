package txn

import (
	"sync"

	"ledgerline/internal/shard"
)

// maxVerdicts is how many outcomes a docket remembers, for participants that ask
// late. One that asks later still costs one more recovery.
const maxVerdicts = 4096

// A docket holds the wide attempts whose outcomes this node is finding out, as their
// gateway or their referee, and the latest that it has found.
type docket struct {
	mu       sync.Mutex
	verdicts map[shard.ID]*verdict
	known    []shard.ID // oldest first
}

// A verdict is one search for an attempt's outcome.
type verdict struct {
	attempt shard.ID
	reached chan struct{}
	outcome shard.Vote // set before reached is closed; it may be Unknown
}

// open returns an attempt's verdict. The caller that opened it must close it.
func (d *docket) open(attempt shard.ID) (v *verdict, opened bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if v := d.verdicts[attempt]; v != nil {
		return v, false
	}
	v = &verdict{attempt: attempt, reached: make(chan struct{})}
	d.verdicts[attempt] = v
	return v, true
}

// close gives the outcome to those who wait. If it is Unknown, the next to ask
// begins a new search.
func (d *docket) close(v *verdict, outcome shard.Vote) {
	d.mu.Lock()
	defer d.mu.Unlock()
	v.outcome = outcome
	close(v.reached)
	if outcome.Status == shard.Unknown {
		delete(d.verdicts, v.attempt)
	} else if d.known = append(d.known, v.attempt); len(d.known) > maxVerdicts {
		delete(d.verdicts, d.known[0])
		d.known = d.known[1:]
	}
}
