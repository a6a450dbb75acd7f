package table

import (
	"errors"
	"math"
)

// Work counts what a statement's reads have made the cluster do.
type Work struct {
	Calls    int64 // round trips, each to one or more nodes
	Requests int64 // for a page of one span on one shard
	Entries  int64 // that the shards have looked at for those pages
	Fetches  int64 // of a row by its key
	Shards   int64 // that scans have asked, each counted once for each span; it adds nothing to the cost
}

// The cost of each kind of work, in units of one entry. The planner estimates in the same units.
// A fetch takes less than this from the row cache, and several times as much from the store.
const (
	CallCost    = 20.0
	RequestCost = 7.0
	FetchCost   = 7.0
)

// Cost adds the work up.
func (w Work) Cost() float64 {
	return CallCost*float64(w.Calls) + RequestCost*float64(w.Requests) + float64(w.Entries) + FetchCost*float64(w.Fetches)
}

// A workMeter counts a statement's work against its limit.
type workMeter struct {
	Work
	limit float64 // on its cost, or 0
}

// Work returns the statement's work so far.
func (s *Statement) Work() Work { return s.work.Work }

// ErrOverWorked stops a scan that was about to pass the statement's limit. The scan cannot go on.
var ErrOverWorked = errors.New("table: the limit on work has been reached")

// LimitWork makes reads fail with ErrOverWorked once the statement's work costs so much. 0 lifts the limit.
func (s *Statement) LimitWork(cost float64) { s.work.limit = cost }

// entriesLeft returns for how many entries the limit leaves room, and at least 1.
func (m *workMeter) entriesLeft() int {
	if m.limit == 0 {
		return math.MaxInt
	}
	return int(min(max(m.limit-m.Cost(), 1), math.MaxInt32))
}

// add counts work that is about to be done.
func (m *workMeter) add(w Work) error {
	if m.limit > 0 && m.Cost()+w.Cost() > m.limit {
		return ErrOverWorked
	}
	m.Work = Work{m.Calls + w.Calls, m.Requests + w.Requests, m.Entries + w.Entries, m.Fetches + w.Fetches, m.Shards + w.Shards}
	return nil
}

// FirstRound returns how many of its streams a scan with a limit asks at first, and for how many entries in all.
func FirstRound(limit, streams int, ordered bool) (asked, entries int) {
	asked = max(streams, 1)
	if !ordered {
		asked = min(asked, firstFanOut)
	}
	return asked, asked * pageEntries(min(limit, maxRoundEntries), asked)
}
