package plan

import (
	"math"
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file prices the paths through a table, by the work that package table will do for them.

// Without a sample, as of an empty table, these guesses stand in. They favour an index that
// fits the conditions, since on a large table a needless full scan costs most.
const (
	tableRows    = 1e6
	partialRows  = 0.06 // of a table, that a partial index holds
	booleanRows  = 0.06 // that have one value of a boolean
	localPenalty = 10   // an index is made local when it has few distinct values
)

var selectivity = [...]float64{onePoint: 1e-4, points: 5e-4, bounded: 2e-3, from: 0.06, upTo: 0.06, wide: 0.95}

const (
	// entryCost is a little less than a row's, since an entry of a secondary index is shorter.
	entryCost = 0.9
	// disableCost is added to what the session has turned off.
	disableCost = 1e30
	// minRows is the least size for which a table's paths are priced. A small table may be about to
	// grow, and while it is small, any path is cheap.
	minRows = 1000
)

// A flow counts what a path handles if it is read to its end.
type flow struct {
	entries float64 // in its ranges
	passed  float64 // those that pass the part of the filter which the shards apply
	rows    float64 // that pass all of it

	lead, density float64 // see placeMatches
}

// estimateFlows gives each path its flow.
func (p *planner) estimateFlows(f *profile, paths []path, d requirement) {
	if f == nil || f.Table == nil {
		rows := math.Inf(1)
		for i := range paths {
			paths[i].entries = guessEntries(paths[i].scan.Index, paths[i].scan.arms)
			rows = min(rows, paths[i].entries)
		}
		for i := range paths {
			paths[i].passed, paths[i].rows = paths[i].entries, rows
		}
		return
	}
	rows := f.Rows * p.share(f, d.where, false)
	for i := range paths {
		paths[i].flow = p.flowOf(f, &paths[i], d, rows)
	}
}

func (p *planner) flowOf(f *profile, path *path, d requirement, rows float64) (w flow) {
	scan := path.scan
	inRange := slices.Concat(scan.Conditions, path.predicate)
	w.entries = f.Rows * p.share(f, path.predicate, true)
	if !scan.IsFull() {
		all, sum := w.entries, 0.0
		for _, arm := range scan.arms[:min(len(scan.arms), maxEstimated)] {
			sum += f.Rows * p.share(f, slices.Concat(arm.used, path.predicate), true)
		}
		w.entries = min(all, sum*max(1, float64(len(scan.arms))/maxEstimated))
	}
	w.rows, w.passed = min(rows, w.entries), min(rows, w.entries)
	if !path.covering {
		inIndex, _ := partition(scan.Filter.Conjuncts(), func(e *expr.Expr) bool { return covers(scan.Table, scan.Index, e.Columns()) })
		w.passed = w.entries
		if len(inIndex) > 0 {
			w.passed = max(w.rows, min(w.entries, f.Rows*p.share(f, slices.Concat(inRange, inIndex), false)))
		}
	}
	switch {
	case d.limit == 0 || scan.Filter == nil || !path.sorted:
	case len(d.order) > 0:
		w.lead, w.density = p.placeMatches(f, inRange, d.where, d.order[0])
	case scan.IsFull():
		w.lead, w.density = p.placeMatches(f, inRange, d.where, expr.SortKey{Expr: scan.Index.Keys[0].Expr, Order: scan.Index.Keys[0].Order})
	}
	return w
}

// guessEntries guesses how many entries lie in the given ranges.
func guessEntries(index *catalog.Index, arms []bounds) float64 {
	all := tableRows
	if index.Predicate != nil {
		all *= partialRows
	}
	if len(arms) == 0 {
		return all
	}
	total := 0.0
	for _, arm := range arms {
		share := 1.0
		for i, key := range arm.keys {
			if i < len(index.Keys) && index.Keys[i].Expr.Type.Is(datum.Bool) {
				share *= max(selectivity[key.shape], booleanRows)
			} else {
				share *= selectivity[key.shape]
			}
		}
		if index.Local && arm.keys[0].shape <= points {
			share *= localPenalty
		}
		if count, keys := arm.points(); index.Unique && keys >= len(index.Keys) {
			total += count
		} else {
			total += 1 + all*share
		}
	}
	return total
}

// points returns how many leading keys the bounds fix to lists of values, and how many combinations of those there are.
func (b *bounds) points() (count float64, keys int) {
	for count = 1; keys < len(b.keys) && b.keys[keys].shape <= points; keys++ {
		count *= b.keys[keys].count
	}
	return min(count, max(maxRanges, b.keys[0].count)), keys
}

// requests estimates the pages that a scan's first round asks for, or else the keys that it fetches.
func (p *planner) requests(scan *Scan, entries float64) (requests float64, byKey bool) {
	index, shards := scan.Index, float64(max(p.Shards, 1))
	if index.Ranged() && !scan.FixesFirstKey() {
		return min(shards, float64(max(len(scan.arms), 1))*(table.MaxWindowShards-1)+entries/catalog.BucketEntries), false
	}
	if scan.IsFull() {
		return shards, false
	}
	routing := math.MaxInt
	if !index.Local && len(index.Routing) > 0 {
		routing = slices.Max(index.Routing) + 1
	}
	byKey = index.Primary
	for _, arm := range scan.arms {
		count, keys := arm.points()
		byKey = byKey && keys >= len(index.Keys)
		switch {
		case index.Ranged() && (keys < len(index.Keys) || !index.Unique):
			requests += count * min(shards, codec.BucketSlots)
		case keys >= routing:
			requests += count
		case keys == routing-1 && keys < len(arm.keys) && arm.keys[keys].shape == bounded && index.Keys[keys].Expr.Type.IsInteger():
			requests += count * min(shards, entries+1) // a short range of integers is listed
		default:
			requests += count * shards
		}
	}
	return requests, byKey
}

// price sets the estimate of a path, and what it costs to meet the requirement with it.
func (p *planner) price(path *path, d requirement, scale float64) {
	w := flow{max(path.entries*scale, 1), max(path.passed*scale, 1), max(path.rows*scale, 1), path.lead, max(path.density, 1)}
	requests, byKey := p.requests(path.scan, w.entries)
	perEntry := 1.0
	switch {
	case byKey:
		perEntry = 0 // a request is a fetch
	case !path.scan.Index.Primary:
		perEntry = entryCost
	}
	// Of what is denser at the start, the shards pass more entries, or else more of those that they pass match.
	passing, matching := min(w.passed*w.density, w.entries), w.rows*w.density
	// cost is that of taking so many entries from the shards, and fetching the rows of so many.
	cost := func(requests, taken, fetched float64) float64 {
		cost := callCost + requests*table.RequestCost + perEntry*w.entries*min(1, taken/passing+w.lead)
		if !path.covering {
			cost += callCost + lookupCost*min(w.passed, fetched+w.lead*w.passed)
		}
		return cost
	}
	path.Estimate = Estimate{Rows: path.rows, Startup: callCost, Cost: cost(requests, passing, w.passed)}
	path.expected, path.scan.rangeCost = path.Cost, path.Cost-cost(requests, 0, 0)
	if d.limit > 0 && path.sorted && d.limit < w.rows {
		wanted := d.limit * max(passing/matching, 1)
		if wanted > 1.1*d.limit {
			wanted *= 2 // batches grow fourfold, and the last is mostly wasted
		}
		streams, first := table.FirstRound(int(min(d.limit, math.MaxInt32)), int(requests), path.scan.Ordered)
		if w.passed*float64(streams)/requests < 2*wanted || w.lead > 0 || byKey {
			streams = int(requests)
		}
		if path.scan.Index.Ranged() && !byKey { // it asks only the shards of the buckets that it reaches
			near, _ := p.requests(path.scan, w.entries*min(1, wanted/passing+w.lead))
			streams, first = table.FirstRound(int(min(d.limit, math.MaxInt32)), int(near), true)
		}
		path.expected = min(path.Cost, cost(float64(streams), max(float64(first), wanted), wanted))
	}
	if observed, ok := p.Observed[path.scan.ID]; ok {
		path.expected, path.Cost = max(path.expected, observed), max(path.Cost, observed)
	}
	if path.sorted {
		path.scan.Limit = d.limit
	}
	path.scan.Expected, path.worst = path.expected, path.expected
	if path.scan.Filter != nil || d.mayDrop {
		path.worst = path.Cost
	}
	if fraction := d.limit / max(path.Rows, 1); d.limit > 0 && path.sorted && fraction < 1 {
		// An Estimate is linear in the rows that are taken. So what comes before them goes into
		// Startup, and if they are cheaper than the later ones, Cost is as if all were so cheap.
		path.Startup = max(callCost, (path.expected-fraction*path.Cost)/(1-fraction))
		path.Cost = min(path.Cost, path.Startup+max(path.expected-path.Startup, 0)/fraction)
	}
	extra := 0.0
	if !path.sorted {
		extra = w.rows * sortCost
	}
	if p.NoSeqScan && path.scan.Index.Primary && path.scan.IsFull() && path.scan.Search == nil {
		extra += disableCost
	}
	path.expected, path.worst = path.expected+extra, path.worst+extra
}
