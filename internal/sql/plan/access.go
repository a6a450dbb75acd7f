package plan

import (
	"cmp"
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/expr"
)

// conditionWork is what it costs to try one condition, in the units of expr.Meter.
const conditionWork = 1000

// A requirement says which rows and columns a statement needs from a table, and in what order.
type requirement struct {
	scan    int // the ID of the table's first column, which tells this mention of it from others
	alias   string
	mayDrop bool         // operators above may drop rows, so limit is only a guess
	where   []*expr.Expr // pushable conjuncts
	guarded bool         // the gateway tests those that may fail, so they can only narrow a range
	columns []int
	order   []expr.SortKey
	limit   float64 // how many rows in that order are wanted; 0 for all
	whole   bool    // the rows themselves, to lock them
}

// A path is an access path: one way to meet a requirement.
type path struct {
	scan      *Scan
	predicate []*expr.Expr // of a partial index
	sorted    bool         // it needs no sort
	covering  bool         // it needs no lookups
	single    bool         // it reads one primary key or one unique value

	flow
	Estimate
	// These are what it costs to meet the requirement, with a sort if that is needed. They differ
	// for a path that is cheap only if it soon finds enough rows for a limit.
	expected, worst float64
}

// access chooses the cheapest path through a table.
func (p *planner) access(t *catalog.Table, d requirement) path {
	d = p.withValues(d)
	paths := []path{{scan: newScan(t, t.Primary(), d, d.where), sorted: len(d.order) == 0, covering: true}}
	sensitive := false
	for _, index := range t.Indexes {
		// Once the statement is cancelled, Build discards the plan.
		if !p.mayRead(index) || p.Env.Step(len(d.where)*conditionWork) != nil {
			continue
		}
		sensitive = sensitive || p.dependsOnValues(index, d)
		if path, ok := p.pathThrough(t, index, d); ok && index.Primary && !path.scan.IsFull() {
			// The first path wins a tie. A range may seem to have every row, until more are inserted beyond it.
			paths = slices.Insert(paths, 0, path)
		} else if ok {
			paths = append(paths, path)
		}
	}
	if search, ok := p.searchPath(t, d); ok { // it is the same scan of the rows, with some skipped
		paths = append(slices.DeleteFunc(paths, func(path path) bool { return path.scan.Index.Primary }), search)
	}
	// A read by a unique key needs no statistics, and so its plan never changes with them.
	var f *profile
	if slices.ContainsFunc(paths, func(path path) bool { return path.single }) {
		paths = slices.DeleteFunc(paths, func(path path) bool { return !path.single })
	} else if len(paths) > 1 || p.estimatesRows {
		f = p.profileOf(t)
		p.suggest(t, d)
	}
	p.estimateFlows(f, paths, d)
	scale := 1.0
	if f != nil && f.Table != nil {
		scale = max(1, minRows/f.Rows)
		p.guardConditions(f, d.where)
	}
	probe := paths[0].scan.Where.Contains(func(e *expr.Expr) bool { return e.Op == expr.Param && !p.isParameter(e) })
	for i := range paths {
		paths[i].scan.ID = PathID{d.scan, paths[i].scan.Indexes()[0].ID, probe}
		if paths[i].scan.Search != nil {
			p.narrowFlow(f, &paths[i])
		}
		p.price(&paths[i], d, scale)
		if f == nil {
			paths[i].scan.Expected = 0
		}
	}
	best := p.choose(paths, d)
	p.plan.Sensitive = p.plan.Sensitive || sensitive && !best.single
	return best
}

// choose returns the path that is expected to cost least. If that is a bet on finding rows early, and could cost
// far more than another path, the other becomes its fallback. Then it never costs much more than twice the better of them.
func (p *planner) choose(paths []path, d requirement) path {
	best := slices.MinFunc(paths, func(a, b path) int { return cmp.Compare(a.expected, b.expected) })
	safe := slices.MinFunc(paths, func(a, b path) int { return cmp.Compare(a.worst, b.worst) })
	const worthABet, worthAFallback = 1.5, 1.5
	switch {
	case best.worst < worthAFallback*safe.worst:
		return best
	case safe.worst < worthABet*best.expected:
		return safe
	case d.whole: // rows that are locked already could be missed, or locked out of order
		return best
	}
	columns := union(d.columns, best.scan.Table.Primary().Columns())
	best.scan.Columns, safe.scan.Columns = columns, columns
	fallback := relation{Estimate: safe.Estimate}.with(safe.scan)
	if !safe.sorted {
		safe.scan.Columns = union(columns, logical.ColumnsOf(logical.SortExprs(d.order)))
		fallback = fallback.with(&Sort{Input: safe.scan, Keys: d.order})
	}
	const share = 0.9 // of the fallback's reads, which may be overestimated a little
	best.scan.Fallback, best.scan.Budget = fallback.node, share*min(safe.worst, safe.Cost)
	return best
}

// valueOfParameter returns nil unless e is a parameter whose value is known.
func (p *planner) valueOfParameter(e *expr.Expr) *expr.Expr {
	if e.Op != expr.Param || e.Index >= len(p.Values) {
		return nil
	}
	return expr.NewConst(p.Values[e.Index], e.Type)
}

// withValues puts the values of the parameters into a requirement, if they are known.
func (p *planner) withValues(d requirement) requirement {
	d.where, d.order = p.simplify(expr.NewAnd(d.where...).Rewrite(p.valueOfParameter)).Conjuncts(), slices.Clone(d.order)
	for i, key := range d.order {
		d.order[i].Expr = p.simplify(key.Expr.Rewrite(p.valueOfParameter))
	}
	return d
}

func (p *planner) mayRead(index *catalog.Index) bool {
	if p.NoIndexScan && !p.NoSeqScan {
		return false
	}
	return index.State.Reads() && !index.Invisible && p.Schema.Invalid(index) == "" && (p.Usable == nil || p.Usable(index))
}

// dependsOnValues reports whether it takes the value of a parameter to tell if
// an index fits: to match a constant in its definition, to see how a pattern starts, or whether a condition applies at all.
func (p *planner) dependsOnValues(index *catalog.Index, d requirement) bool {
	var definition []*expr.Expr
	if !implies(d.where, p.simplify(asBoundNow(index.Predicate))) {
		definition = append(definition, index.Predicate)
	} else if index.Inverted() {
		d = p.withoutTerms(index, d)
	}
	for _, key := range index.Keys {
		if key.Expr.Contains(func(e *expr.Expr) bool { return e.Op == expr.Const }) {
			definition = append(definition, key.Expr)
		}
	}
	return slices.ContainsFunc(d.exprs(), func(e *expr.Expr) bool {
		return e.Contains(p.isParameter) &&
			(overlap(e.Columns(), logical.ColumnsOf(definition)) || (e.Contains(isLike) || e.Contains(p.isSwitched)) && overlap(e.Columns(), index.Columns()))
	})
}

// isSwitched reports whether a parameter decides which part of e counts, as in "$1 IS NULL OR a = $1" or "a = COALESCE($1, a)".
func (p *planner) isSwitched(e *expr.Expr) bool {
	isSwitch := func(part *expr.Expr) bool { return isRowIndependent(part) && part.Contains(p.isParameter) }
	switch e.Op {
	case expr.Or:
		return slices.ContainsFunc(e.Args, isSwitch)
	case expr.Coalesce, expr.Case:
		return isSwitch(e.Args[0]) && e.Contains(isColumn)
	}
	return false
}

func (d requirement) exprs() []*expr.Expr { return append(logical.SortExprs(d.order), d.where...) }

func newScan(t *catalog.Table, index *catalog.Index, d requirement, filter []*expr.Expr) *Scan {
	if d.guarded {
		_, d.where = partition(d.where, (*expr.Expr).MayFail)
		_, filter = partition(filter, (*expr.Expr).MayFail)
	}
	return &Scan{Table: t, Alias: d.alias, Index: index, Columns: d.columns, Where: expr.NewAnd(d.where...), Filter: expr.NewAnd(filter...)}
}

// pathThrough returns the path through an index, if that is correct and of any use.
func (p *planner) pathThrough(t *catalog.Table, index *catalog.Index, d requirement) (path, bool) {
	predicate := p.simplify(asBoundNow(index.Predicate))
	if index.Inverted() || !implies(d.where, predicate) {
		return path{}, false
	}
	prover, given := new(prover), predicate.Conjuncts()
	filter := slices.DeleteFunc(slices.Clone(d.where), func(condition *expr.Expr) bool {
		return predicate != nil && prover.implies(given, condition)
	})
	keys := slices.Clone(index.Keys)
	for i := range keys {
		keys[i].Expr = p.simplify(asBoundNow(keys[i].Expr))
	}
	if !index.Primary {
		keys = append(keys, t.Primary().Keys...)
	}
	arms, used, consumed := armsOf(keys, d.where)
	filter = slices.DeleteFunc(filter, func(condition *expr.Expr) bool { return slices.Contains(consumed, condition) })

	scan := newScan(t, index, d, filter)
	scan.arms, scan.Conditions, scan.Whole = arms, used, p.NoIndexOnlyScan && !index.Primary
	path := path{scan: scan, predicate: predicate.Conjuncts()}
	path.single = index.Unique && len(arms) == 1 && len(arms[0].equal) >= len(index.Keys)
	path.covering = index.Primary || !d.whole && !scan.Whole && covers(t, index, append(scan.Filter.Columns(), d.columns...))
	// A unique value can have two rows: one at the snapshot that another has since deleted, and the transaction's own.
	path.sorted = path.single && index.Primary || len(d.order) == 0
	if !path.sorted {
		scan.Ordered, scan.Reverse = ordering(t, keys, d)
		path.sorted = scan.Ordered
	}
	fits := !scan.IsFull() || scan.Ordered || predicate != nil
	forced := p.NoSeqScan && !index.Primary && (path.covering || overlap(index.Columns(), logical.ColumnsOf(d.exprs())))
	return path, fits || forced
}

// armsOf returns the ranges of an index that hold all the rows wanted: those of
// each arm of an OR, if that narrows them, or else those of the conditions as they stand.
func armsOf(keys []catalog.Key, conditions []*expr.Expr) (arms []bounds, used, consumed []*expr.Expr) {
	// Each try goes through all the conditions for each arm, so both are bounded.
	const maxTries, maxPairs = 8, 64 << 10
	plain, tries := boundsOf(keys, conditions), 0
	for i, condition := range conditions {
		if condition.Op != expr.Or || tries == maxTries || len(condition.Args)*(len(conditions)-1) > maxPairs || slices.Contains(plain.consumed, condition) {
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

func overlap(a, b []int) bool {
	return slices.ContainsFunc(a, func(slot int) bool { return slices.Contains(b, slot) })
}
