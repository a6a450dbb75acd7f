package querystats

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/resource/latency"
)

// A statement's times are kept apart for each set of indexes that it has read, so that they show what an index has changed.
const (
	maxPlans = 4
	// planLife is how long a plan must have been unused before one more takes its place. Until then that one goes uncounted,
	// or a statement with ever new plans would take the Store's mutex each time.
	planLife = time.Minute
)

type planCounts struct {
	indexes string
	last    atomic.Int64 // its last execution, in milliseconds since the history's origin
	times   latency.Counts
}

func (p *planCounts) bytes() int {
	if p == nil {
		return 0
	}
	const rounding = 64 // by the allocator
	return int(unsafe.Sizeof(*p)) + rounding + len(p.indexes)
}

// findPlan returns the counts of a plan. If there are none, it returns their place, or nil if there is none either.
func (e *entry) findPlan(indexes string, now int64) (_ *planCounts, place *atomic.Pointer[planCounts]) {
	oldest := now - planLife.Milliseconds()
	for i := range e.plans {
		switch p := e.plans[i].Load(); {
		case p == nil:
			return nil, &e.plans[i]
		case p.indexes == indexes:
			return p, nil
		case p.last.Load() < oldest:
			oldest, place = p.last.Load(), &e.plans[i]
		}
	}
	return nil, place
}

func (s *Store) countForPlan(e *entry, x *Execution) {
	now := x.Ended.Sub(s.history.origin).Milliseconds()
	p, place := e.findPlan(x.Indexes, now)
	if place != nil {
		p = s.addPlan(e, x.Indexes, now)
	}
	if p == nil {
		return
	}
	p.times.Observe(x.Took)
	if p.last.Load() < now {
		p.last.Store(now)
	}
}

func (s *Store) addPlan(e *entry, indexes string, now int64) *planCounts {
	s.mu.Lock()
	defer s.mu.Unlock()
	p, place := e.findPlan(indexes, now)
	if place == nil || e.gone.Load() {
		return p
	}
	p = &planCounts{indexes: strings.Clone(indexes)}
	p.last.Store(now)
	s.bytes += p.bytes() - place.Swap(p).bytes()
	if s.bytes > s.capacity {
		s.evict(0)
	}
	return p
}

// A Plan has the times of the executions of a statement that have read the same indexes.
type Plan struct {
	Indexes string
	Last    int64 // in microseconds of a node's wall clock
	Times   latency.Histogram
}

// Wire implements wire.Message.
func (p *Plan) Wire(c *wire.Codec) {
	c.String(&p.Indexes)
	wire.Int(c, &p.Last)
	type bucket struct {
		number int
		count  uint64
	}
	var buckets []bucket
	for _, number := range slices.Sorted(maps.Keys(p.Times)) {
		buckets = append(buckets, bucket{number, p.Times[number]})
	}
	wire.Slice(c, &buckets, func(c *wire.Codec, b *bucket) {
		wire.Int(c, &b.number)
		wire.Uint(c, &b.count)
	})
	if len(p.Times) < len(buckets) { // it has been decoded
		p.Times = latency.Histogram{}
		for _, b := range buckets {
			p.Times[b.number] = b.count
		}
	}
}

func (e *entry) readPlans(origin time.Time) (plans []Plan) {
	for i := range e.plans {
		if p := e.plans[i].Load(); p != nil {
			plans = append(plans, Plan{p.indexes, wallMicros(origin.Add(time.Duration(p.last.Load()) * time.Millisecond)), p.times.Histogram()})
		}
	}
	return mergePlans(plans)
}

// mergePlans adds up those with the same indexes, and returns the latest first. The result shares no memory with them.
func mergePlans(plans []Plan) (merged []Plan) {
	for _, p := range plans {
		i := slices.IndexFunc(merged, func(m Plan) bool { return m.Indexes == p.Indexes })
		if i < 0 {
			i, merged = len(merged), append(merged, Plan{Indexes: strings.Clone(p.Indexes), Times: latency.Histogram{}})
		}
		merged[i].Last = max(merged[i].Last, p.Last)
		merged[i].Times.Add(p.Times)
	}
	slices.SortStableFunc(merged, func(a, b Plan) int { return cmp.Compare(b.Last, a.Last) })
	return merged
}

// Percentile estimates, from some of the statement's plans, the time within which a share of the calls have ended.
func (s *Summary) Percentile(share float64, plans ...Plan) time.Duration {
	times := latency.Histogram{}
	for _, p := range plans {
		times.Add(p.Times)
	}
	return min(max(times.Quantile(share), s.Shortest), s.Longest)
}
