package plan

import (
	"cmp"
	"slices"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
)

// Guesses, in place of statistics. Only their ratios matter. They lean towards
// an index that fits the conditions: on a large table that errs on the cheap side.
const (
	tableRows    = 1e6
	limitRows    = 20   // what a LIMIT lets through
	partialRows  = 0.1  // of a table, that a partial index holds
	booleanRows  = 0.1  // that have one value of a boolean
	localPenalty = 10   // an index is made local when it has few values, and asks every shard
	lookupCost   = 4.0  // of fetching a row by key; reading one in a scan costs 1
	entryCost    = 0.9  // of reading an entry of a secondary index
	sortCost     = 2.0  // for each row
	disableCost  = 1e10 // of what the session has turned off
)

var selectivity = [...]float64{onePoint: 1e-4, points: 5e-4, bounded: 2e-3, from: 0.1, upTo: 0.1, wide: 0.95}

// A demand is what a statement wants of a table.
type demand struct {
	where   []*expr.Expr // pushable conjuncts
	columns []int
	order   []SortKey
	limited bool // only the first few rows in that order are wanted
	whole   bool // the rows themselves, to lock them
}

// A path is one way to meet a demand.
type path struct {
	scan     *Scan
	rows     float64 // in its ranges
	sorted   bool    // it needs no sort
	covering bool    // it needs no lookups
	single   bool    // it finds one row at most
}

// access chooses the cheapest path through a table.
func (p *planner) access(t *catalog.Table, d demand) path {
	d = p.concrete(d)
	paths := []path{{scan: newScan(t, t.Primary(), d, d.where), rows: tableRows, sorted: len(d.order) == 0, covering: true}}
	sensitive := false
	for _, index := range t.Indexes {
		if !p.mayRead(index) {
			continue
		}
		sensitive = sensitive || dependsOnValues(index, d)
		if path, ok := p.pathThrough(t, index, d); ok {
			paths = append(paths, path)
		}
	}
	matches := slices.MinFunc(paths, func(a, b path) int { return cmp.Compare(a.rows, b.rows) }).rows
	best := slices.MinFunc(paths, func(a, b path) int {
		return cmp.Compare(p.cost(a, d, matches), p.cost(b, d, matches))
	})
	if !best.scan.Index.Primary {
		p.plan.Indexes = append(p.plan.Indexes, best.scan.Index)
	}
	p.plan.Sensitive = p.plan.Sensitive || sensitive && !best.single
	return best
}

// concrete puts the values of the parameters into a demand, if they are known.
func (p *planner) concrete(d demand) demand {
	substitute := func(e *expr.Expr) *expr.Expr {
		if e.Op != expr.Param || p.Values == nil {
			return nil
		}
		return expr.NewConst(p.Values[e.Index], e.Type)
	}
	d.where, d.order = simplify(expr.NewAnd(d.where...).Rewrite(substitute)).Conjuncts(), slices.Clone(d.order)
	for i, key := range d.order {
		d.order[i].Expr = simplify(key.Expr.Rewrite(substitute))
	}
	return d
}

func (p *planner) mayRead(index *catalog.Index) bool {
	if p.NoIndexScan && !p.NoSeqScan {
		return false
	}
	return index.State.Reads() && !index.Invisible && (p.Usable == nil || p.Usable(index))
}

// dependsOnValues reports whether it takes the value of a parameter to tell if
// an index fits: to match a constant in its definition, or to see how a pattern starts.
func dependsOnValues(index *catalog.Index, d demand) bool {
	var definition []*expr.Expr
	if !implies(d.where, simplify(index.Predicate)) {
		definition = append(definition, index.Predicate)
	}
	for _, key := range index.Keys {
		if contains(key.Expr, func(e *expr.Expr) bool { return e.Op == expr.Const }) {
			definition = append(definition, key.Expr)
		}
	}
	return slices.ContainsFunc(d.exprs(), func(e *expr.Expr) bool {
		return contains(e, func(e *expr.Expr) bool { return e.Op == expr.Param }) &&
			(overlap(e.Columns(), columnsOf(definition)) || contains(e, isLike) && overlap(e.Columns(), index.Columns()))
	})
}

func (d demand) exprs() []*expr.Expr { return append(sortExprs(d.order), d.where...) }

func newScan(t *catalog.Table, index *catalog.Index, d demand, filter []*expr.Expr) *Scan {
	return &Scan{Table: t, Index: index, Columns: d.columns, Where: expr.NewAnd(d.where...), Filter: expr.NewAnd(filter...)}
}

// pathThrough returns the path through an index, if that is correct and of any use.
func (p *planner) pathThrough(t *catalog.Table, index *catalog.Index, d demand) (path, bool) {
	predicate := simplify(index.Predicate)
	if !implies(d.where, predicate) {
		return path{}, false
	}
	filter := slices.DeleteFunc(slices.Clone(d.where), func(condition *expr.Expr) bool {
		return predicate != nil && implies(predicate.Conjuncts(), condition)
	})
	keys := slices.Clone(index.Keys)
	for i := range keys {
		keys[i].Expr = simplify(keys[i].Expr)
	}
	if !index.Primary {
		keys = append(keys, t.Primary().Keys...)
	}
	arms, used, consumed := armsOf(keys, d.where)
	filter = slices.DeleteFunc(filter, func(condition *expr.Expr) bool { return slices.Contains(consumed, condition) })

	scan := newScan(t, index, d, filter)
	scan.arms, scan.Conditions, scan.Whole = arms, used, p.NoIndexOnlyScan && !index.Primary
	path := path{scan: scan, rows: estimate(index, arms)}
	path.single = index.Unique && len(arms) == 1 && len(arms[0].equal) >= len(index.Keys)
	path.covering = index.Primary || !d.whole && !scan.Whole && covers(t, index, append(scan.Filter.Columns(), d.columns...))
	if path.sorted = path.single || len(d.order) == 0; !path.sorted {
		scan.Ordered, scan.Reverse = ordering(t, keys, d)
		path.sorted = scan.Ordered
	}
	fits := !scan.IsFull() || scan.Ordered || predicate != nil
	forced := p.NoSeqScan && !index.Primary && (path.covering || overlap(index.Columns(), columnsOf(d.exprs())))
	return path, fits || forced
}

// armsOf returns the ranges of an index that hold all the rows wanted: those of
// each arm of an OR, if that narrows them, or else those of the conditions as they stand.
func armsOf(keys []catalog.Key, conditions []*expr.Expr) (arms []bounds, used, consumed []*expr.Expr) {
	const maxTries = 8 // each goes through all the conditions for each arm
	plain, tries := boundsOf(keys, conditions), 0
	for i, condition := range conditions {
		if condition.Op != expr.Or || slices.Contains(plain.consumed, condition) || tries == maxTries {
			continue
		}
		tries++
		others := slices.Delete(slices.Clone(conditions), i, i+1)
		without := boundsOf(keys, others)
		arms = make([]bounds, len(condition.Args))
		for i, arm := range condition.Args {
			arms[i] = boundsOf(keys, slices.Concat(arm.Conjuncts(), others))
		}
		if every(arms, func(arm bounds) bool { return len(arm.keys) > len(without.keys) }) {
			return arms, append(without.used, condition), nil
		}
	}
	if len(plain.keys) == 0 {
		return nil, nil, nil
	}
	return []bounds{plain}, plain.used, plain.consumed
}

// estimate guesses how many rows lie in the given ranges.
func estimate(index *catalog.Index, arms []bounds) float64 {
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
		switch last := arm.keys[len(arm.keys)-1]; {
		case index.Unique && len(arm.equal) >= len(index.Keys):
			total += 0.5 // below any guess
		case index.Unique && len(arm.keys) == len(index.Keys) && last.shape == points:
			total += min(5, 1+all*share)
		default:
			total += 1 + all*share
		}
	}
	return total
}

// cost prices a path, given how many rows are thought to match.
func (p *planner) cost(path path, d demand, matches float64) float64 {
	cost := path.rows
	if !path.scan.Index.Primary {
		cost *= entryCost
	}
	if !path.covering {
		cost += path.rows * lookupCost
	}
	switch {
	case !path.sorted:
		cost += matches * sortCost
	case d.limited && len(d.order) > 0:
		cost *= min(1, limitRows/matches)
	}
	if p.NoSeqScan && path.scan.Index.Primary && path.scan.IsFull() {
		cost += disableCost
	}
	return cost
}

// covers reports whether the entries of a secondary index hold the given columns.
func covers(t *catalog.Table, index *catalog.Index, columns []int) bool {
	held := slices.Concat(index.Include, t.Primary().Columns())
	for _, key := range index.Keys {
		if column, ok := key.Column(); ok {
			held = append(held, column)
		}
	}
	return every(columns, func(column int) bool { return slices.Contains(held, column) })
}

// columnsOf returns the slots that the expressions read, in order.
func columnsOf(exprs []*expr.Expr) (slots []int) {
	for _, e := range exprs {
		slots = append(slots, e.Columns()...)
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

func overlap(a, b []int) bool {
	return slices.ContainsFunc(a, func(slot int) bool { return slices.Contains(b, slot) })
}

func contains(e *expr.Expr, matches func(*expr.Expr) bool) (found bool) {
	e.Walk(func(part *expr.Expr) bool {
		found = found || matches(part)
		return !found
	})
	return found
}
