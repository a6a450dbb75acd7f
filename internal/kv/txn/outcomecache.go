package txn

import (
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// maxCachedOutcomes covers an election at tens of thousands of commits a second, in 4 MB.
// The cache allocates them by the page, so that an idle node stays small.
const maxCachedOutcomes, outcomesPerPage = 1 << 17, 1 << 10

// An outcomeCache holds the outcomes of the latest multi-shard attempts that this node
// has decided, as their gateway or their recovery coordinator. Losing one costs only time.
//
// A leader logs an outcome only with its next entry, so its successor may find a prepare
// that was decided long ago. Recovering that needs every participant, and one of them may
// have been lost in the same failure. So the successor asks the gateway's cache first.
type outcomeCache struct {
	mu       sync.Mutex
	searches map[shardapi.ID]*outcomeSearch // for wide attempts that are being decided
	pages    [maxCachedOutcomes / outcomesPerPage]*[outcomesPerPage]cachedOutcome
}

// A cachedOutcome is an attempt's ID and outcome, packed into 32 bytes.
type cachedOutcome struct {
	began, committed base.Timestamp
	sequence         uint64
	gateway          base.NodeID
	status           shardapi.Status
}

// An outcomeSearch lets many callers wait while one finds an attempt's outcome.
type outcomeSearch struct {
	attempt shardapi.ID
	reached chan struct{}
	outcome shardapi.PrepareResult // set before reached is closed; it may be Unknown
}

// slot returns the place of an attempt's outcome, which its sequence number chooses. The caller holds mu.
func (c *outcomeCache) slot(id shardapi.ID) *cachedOutcome {
	page := &c.pages[id.Sequence%maxCachedOutcomes/outcomesPerPage]
	if *page == nil {
		*page = new([outcomesPerPage]cachedOutcome)
	}
	return &(*page)[id.Sequence%outcomesPerPage]
}

func (c *outcomeCache) add(id shardapi.ID, outcome shardapi.PrepareResult) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*c.slot(id) = cachedOutcome{id.Time, outcome.Time, id.Sequence, id.Gateway, outcome.Status}
}

// find returns an attempt's outcome, which is Unknown if it is not cached.
func (c *outcomeCache) find(id shardapi.ID) shardapi.PrepareResult {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.findLocked(id)
}

func (c *outcomeCache) findLocked(id shardapi.ID) shardapi.PrepareResult {
	slot := c.slot(id)
	if id != (shardapi.ID{Time: slot.began, Gateway: slot.gateway, Sequence: slot.sequence}) {
		return shardapi.PrepareResult{}
	}
	return shardapi.PrepareResult{Status: slot.status, Time: slot.committed}
}

// open returns the search for an attempt's outcome, which has already ended if the
// outcome is cached. If opened is true, the caller must do the search and close it.
func (c *outcomeCache) open(attempt shardapi.ID) (s *outcomeSearch, opened bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.searches[attempt]; s != nil {
		return s, false
	}
	s = &outcomeSearch{attempt: attempt, reached: make(chan struct{}), outcome: c.findLocked(attempt)}
	if s.outcome.IsOutcome() {
		close(s.reached)
		return s, false
	}
	c.searches[attempt] = s
	return s, true
}

// close gives the outcome to those who wait. If it is Unknown, the next caller of
// open begins a new search.
func (c *outcomeCache) close(s *outcomeSearch, outcome shardapi.PrepareResult) {
	if outcome.IsOutcome() {
		c.add(s.attempt, outcome)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.searches, s.attempt)
	s.outcome = outcome
	close(s.reached)
}
