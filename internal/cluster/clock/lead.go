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
//
// Where rounds have a long tail, even the longest lead fails often. A read that is repeated ends no later than one that
// waited for its round, but costs another call. So reads then wait, unless the node has cores to spare (journal 4910).
const (
	// maxLeadOfRead bounds what that can add to a commit. The lead is also at most as long as roundsOfLead take.
	maxLeadOfRead, roundsOfLead = 15 * time.Millisecond, 3
	// A check that fails adds 1/leadSteps of the limit, and hitsPerMiss that succeed take that off again.
	leadSteps, hitsPerMiss = 16, 32
	// spareHitsPerMiss takes the place of hitsPerMiss beyond the limit, while cores are spare.
	spareHitsPerMiss = 2
)

// A lead is how far ahead of Latest such a read is made. Concurrent updates may overwrite each other, which it can afford.
type lead struct {
	wanted atomic.Int64 // a time.Duration, up to twice the limit
	limit  atomic.Int64
	spare  atomic.Bool // more calls would shorten the wait
}

func (l *lead) load() time.Duration { return time.Duration(l.wanted.Load()) }

func (l *lead) note(covered bool) {
	wanted, limit := l.wanted.Load(), l.limit.Load()
	step, hits := limit/leadSteps, int64(hitsPerMiss)
	if wanted > limit && l.spare.Load() {
		hits = spareHitsPerMiss
	}
	if !covered {
		l.wanted.Store(min(wanted+step, 2*limit))
	} else if wanted > 0 {
		l.wanted.Store(max(min(wanted, 2*limit)-step/hits-1, 0))
	}
}

// Lead returns how far ahead of its snapshot a read beside a check should be made, if it can be. It reports false
// if too many such reads would have to be repeated. It then costs less to wait for the round.
func (c *Clock) Lead(can bool) (_ time.Duration, pays bool) {
	if can && fault.On("clock.long-lead") {
		return wideMargin, true
	}
	wanted, limit := c.lead.load(), time.Duration(c.lead.limit.Load())
	if can && (wanted <= limit || wanted <= limit*3/2 && c.lead.spare.Load()) {
		return min(wanted, limit), true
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
