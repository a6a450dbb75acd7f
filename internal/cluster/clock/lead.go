package clock

import (
	"sync/atomic"
	"time"

	"ledgerline/internal/base/fault"
)

// A check's round may read the registers some time after the snapshot was taken: it waits for the round before it, for a
// relay, or for a busy core. By then some commit has raised them, and the read would have to be repeated. So a
// read that runs beside its round leads the clock by about that time. The shard's next commits then get later
// timestamps, but their replication takes two rounds or more, and so hides most of their commit wait.
const (
	// maxLeadOfRead bounds what that can add to a commit. The lead is also at most as long as roundsOfLead take.
	maxLeadOfRead, roundsOfLead = 15 * time.Millisecond, 3
	// A check that fails adds 1/leadSteps of the limit, and hitsPerMiss that succeed take that off again.
	leadSteps, hitsPerMiss = 16, 32
)

// A lead is how far ahead of Latest such a read is made. Concurrent updates may overwrite each other, which it can afford.
type lead struct {
	wanted atomic.Int64 // a time.Duration, up to twice the limit
	limit  atomic.Int64
}

func (l *lead) load() time.Duration { return time.Duration(l.wanted.Load()) }

func (l *lead) note(covered bool) {
	wanted, limit := l.wanted.Load(), l.limit.Load()
	step := limit / leadSteps
	if !covered {
		l.wanted.Store(min(wanted+step, 2*limit))
	} else if wanted > 0 {
		l.wanted.Store(max(min(wanted, 2*limit)-step/hitsPerMiss-1, 0))
	}
}

// Lead returns how far ahead of its snapshot a read beside a check should be made, if it can be. It reports false
// if too many such reads would have to be repeated. It then costs less to wait for the round.
func (c *Clock) Lead(can bool) (_ time.Duration, pays bool) {
	if can && fault.On("clock.long-lead") {
		return wideMargin, true
	}
	wanted, limit := c.lead.load(), time.Duration(c.lead.limit.Load())
	if can && wanted <= limit {
		return wanted, true
	} else if wanted <= limit/4 { // a few failures of late
		return 0, true
	}
	c.lead.note(true) // so that it is tried again
	return 0, false
}

// NoteCheck counts the result of a check whose snapshot was read beside it.
func (c *Clock) NoteCheck(covered bool) {
	if !covered {
		staleSnapshots.Inc()
	}
	c.lead.note(covered)
}
