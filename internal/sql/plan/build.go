package plan

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// buildWork is what it costs to plan a node, in the units of expr.Meter.
const buildWork = 4000

// build returns the cheapest plan that it finds for a node. It hands the need down as far
// as it can, which pushes conditions to the scans and prunes the columns that nobody reads.
func (p *planner) build(node logical.Node, n need) relation {
	p.builds++
	if p.err == nil {
		p.err = p.Env.Step(buildWork + len(n.columns) + len(n.where)*conditionWork)
	}
	if p.err != nil {
		return newRelation(&Values{}, nil, Estimate{})
	}
	switch node := node.(type) {
	case *logical.Filter:
		n.where = slices.Concat(node.Condition.Conjuncts(), n.where)
		return p.build(node.Input, n)
	case *logical.Scan:
		if !slices.ContainsFunc(n.where, p.isJoinable) {
			return p.scan(node, n)
		}
		return p.join(node, n)
	case *logical.Join:
		return p.joinThenCompute(node, n)
	case *logical.Project:
		return p.projectJoining(p.mergeIntoProject(node), n)
	case *logical.Aggregate:
		return p.aggregate(node, n)
	case *logical.Window:
		return p.window(node, n)
	case *logical.Sort:
		r := p.sorted(node.Input, node.Keys, n)
		r.sorted = isPrefix(n.order, node.Keys)
		return r
	case *logical.Union:
		return p.filtered(n, p.sinks, func(n need) relation { return p.union(node, n) })
	case *logical.Function:
		return p.filtered(n, none, func(read need) relation { return p.function(p.withKeys(node, n.where, read)) })
	case *logical.With:
		return p.with(node, n)
	case *logical.Lock:
		return p.filtered(n, p.choosesRows, func(n need) relation { return p.lock(node, n, false) })
	case *logical.CTEScan:
		if cte := node.CTE; cte.Inline {
			return p.project(&logical.Project{Input: cte.Node, Exprs: p.columns(cte.IDs), IDs: node.IDs}, n)
		}
	}
	return p.filtered(n, none, func(n need) relation { return p.buildUnfiltered(node, n) })
}

// buildUnfiltered plans the nodes that no condition can pass through.
func (p *planner) buildUnfiltered(node logical.Node, n need) relation {
	switch node := node.(type) {
	case *logical.Values:
		values := &Values{Lists: make([][]*expr.Expr, len(node.Rows))}
		for i, row := range node.Rows {
			values.Lists[i] = p.lowerAll(row, nil)
		}
		return newRelation(values, node.IDs, yielding(float64(len(node.Rows))))
	case *logical.Feed:
		return newRelation(&Feed{Width: len(node.IDs)}, node.IDs, yielding(unknownRows))
	case *logical.CTEScan:
		rows, known := p.cteRows[node.CTE]
		if !known {
			rows = unknownRows
		}
		return newRelation(&CTEScan{Of: node.CTE}, node.IDs, yielding(rows))
	case *logical.Extend:
		below := need{columns: n.columns}.reading(node.Exprs...)
		r := p.narrow(p.build(node.Input, below), below.columns)
		passed := slices.Sorted(maps.Keys(r.slots))
		r.sorted = false
		return p.compute(r, slices.Concat(passed, node.IDs), slices.Concat(p.columns(passed), node.Exprs))
	case *logical.Expand:
		return p.expand(node, n)
	case *logical.Distinct:
		r := p.guessingLimit(func() relation {
			return p.build(node.Input, need{columns: n.columns, limit: n.limit}.reading(node.Keys...))
		})
		r.Cost, r.Rows, r.sorted = r.Cost+r.Rows*hashCost, p.groups(node.Keys, r.Rows), false
		return r.with(&Distinct{Input: r.node, Keys: p.lowerAll(node.Keys, r.slots), Adjacent: isGroupedBy(node.Input, node.Keys)})
	case *logical.Limit:
		return p.limit(node, n)
	case *logical.Recursion:
		return p.recursion(node)
	case *logical.Insert:
		return p.insert(node)
	case *logical.Modify:
		return p.modify(node, n)
	}
	panic(fmt.Sprintf("plan: no plan for %T", node))
}

// yielding returns the estimate of a node that makes rows at the gateway.
func yielding(rows float64) Estimate { return Estimate{Rows: rows, Cost: rows * rowCost} }

func (p *planner) columns(ids []int) []*expr.Expr {
	refs := make([]*expr.Expr, len(ids))
	for i, id := range ids {
		refs[i] = p.column(id)
	}
	return refs
}

// result plans a query so that its rows begin with its columns.
func (p *planner) result(query logical.Result) relation {
	return p.arrange(p.build(query.Node, need{columns: union(query.IDs, nil)}), query.IDs)
}

func (p *planner) function(node *logical.Function) relation {
	function, rows := &Function{Calls: slices.Clone(node.Calls), Ordinality: node.Ordinality}, 1.0
	for i, call := range node.Calls {
		function.Calls[i].Args, rows = p.lowerAll(call.Args, nil), max(rows, p.rowsOfCall(call))
	}
	return newRelation(function, node.IDs, yielding(rows))
}

func (p *planner) project(node *logical.Project, n need) relation {
	definitions := substitutionOf(node.IDs, node.Exprs)
	lock := p.lockAboveList(node)
	takes := func(e *expr.Expr) bool {
		return p.isMovable(e) && definitions.allows(e) && (lock == nil || p.choosesRows(e))
	}
	return p.filtered(n, takes, func(n need) relation {
		var ids []int
		var exprs []*expr.Expr
		for i, id := range node.IDs {
			if n.has(id) || p.hasEffects(node.Exprs[i]) {
				ids, exprs = append(ids, id), append(exprs, node.Exprs[i])
			}
		}
		below := need{columns: logical.ColumnsOf(exprs), where: definitions.applyAll(n.where)}
		ordered := every(logical.SortExprs(n.order), takes)
		if ordered {
			below.order, below.limit = definitions.applyToOrder(n.order), n.limit
		}
		if lock != nil {
			return p.lockListed(lock, below, ids, exprs)
		}
		r := p.build(node.Input, below)
		r.sorted = r.sorted && ordered
		return p.compute(r, ids, exprs)
	})
}

// hasEffects reports whether a column is computed even if nothing reads it. As in PostgreSQL, a subquery is not run for its locks alone.
func (p *planner) hasEffects(e *expr.Expr) bool {
	return e.Rewrite(func(part *expr.Expr) *expr.Expr {
		if part.Op == expr.Subquery && !p.subqueries[part.Index].HasEffects && !slices.ContainsFunc(part.Args, p.hasEffects) {
			return expr.NewConst(datum.Null, part.Type)
		}
		return nil
	}).Volatility() == expr.Volatile
}

// compute returns a relation with the given columns. If they are all there already, it only renames them.
func (p *planner) compute(r relation, ids []int, exprs []*expr.Expr) relation {
	for i, id := range ids {
		p.inherit(id, exprs[i])
	}
	exprs = p.lowerAll(exprs, r.slots)
	if every(exprs, isColumn) {
		r.slots = make(layout, len(ids))
		for i, id := range ids {
			r.slots[id] = exprs[i].Index
		}
		return r
	}
	r.slots, r.width, r.Cost = layoutOf(ids), len(ids), r.Cost+r.Rows*p.perRow(exprs...)
	return r.with(&Project{Input: r.node, Exprs: exprs})
}

// sorted plans a node in the given order.
func (p *planner) sorted(node logical.Node, keys []expr.SortKey, n need) relation {
	n.order = keys
	n = n.reading(logical.SortExprs(keys)...)
	r := p.build(node, n)
	if r.sorted || len(keys) == 0 {
		return r
	}
	return p.sort(p.narrow(r, n.columns), keys)
}

func (p *planner) sort(r relation, keys []expr.SortKey) relation {
	r.Cost += r.Rows * sortCost
	r.Startup, r.sorted = r.Cost, true
	keys = p.lowerOrder(keys, r.slots)
	return r.with(&Sort{Input: toldOrder(r.node, keys), Keys: keys})
}

// toldOrder returns a sort's input. If that is a scan, perhaps beneath projections, it is told the order.
func toldOrder(input Node, order []expr.SortKey) Node {
	keys := logical.SortExprs(order)
	switch node := input.(type) {
	case *Scan:
		if !node.Locks && every(keys, runsOnShards) {
			told := *node
			told.SortedBy = order
			return &told
		}
	case *Project:
		definitions := substitution(maps.Collect(slices.All(node.Exprs)))
		if every(node.Exprs, pushable) && every(keys, definitions.allows) {
			told := *node
			told.Input = toldOrder(node.Input, definitions.applyToOrder(order))
			return &told
		}
	}
	return input
}

func (p *planner) limit(node *logical.Limit, n need) relation {
	count, skipped := p.rowCount(node.Count), p.rowCount(node.Offset)
	below := need{columns: n.columns}.reading(node.Ties...)
	if count > 0 {
		below.limit = count + skipped
	}
	guessed := p.guessedLimits
	p.guessedLimits = 0
	r := p.build(node.Input, below)
	p.guessedLimits = guessed
	r.Startup, r.Cost, r.sorted = r.costOf(skipped/r.Rows), r.price(below), false
	r.Rows -= skipped
	if count > 0 {
		r.Rows = min(r.Rows, count)
	}
	return r.with(&Limit{Input: r.node, Count: p.lower(node.Count, nil), Offset: p.lower(node.Offset, nil), Ties: p.lowerAll(node.Ties, r.slots)})
}

// tableOf returns the scan and the conditions of a node that reads one table and does no more than filter it.
func tableOf(node logical.Node) (*logical.Scan, []*expr.Expr) {
	var where []*expr.Expr
	if filter, ok := node.(*logical.Filter); ok {
		node, where = filter.Input, filter.Condition.Conjuncts()
	}
	scan, _ := node.(*logical.Scan)
	return scan, where
}

func (p *planner) window(node *logical.Window, n need) relation {
	var keys []expr.SortKey
	var partitioning []int
	for _, e := range node.Partition {
		keys = append(keys, expr.SortKey{Expr: e})
		if isColumn(e) {
			partitioning = append(partitioning, e.Index)
		}
	}
	keys = append(keys, node.Order...)
	dropsPartitions := func(e *expr.Expr) bool {
		return p.sinks(e) && every(e.Columns(), func(id int) bool { return slices.Contains(partitioning, id) })
	}
	first := p.firstRanks(node, n.where)
	return p.filtered(n, dropsPartitions, func(n need) (r relation) {
		below := need{columns: n.columns, where: n.where}.reading(node.Exprs()...)
		if first != nil {
			r = p.build(first, below)
		} else {
			r = p.sorted(node.Input, keys, below)
		}
		r = p.narrow(r, below.columns)
		window := &Window{Input: r.node, Width: r.width, Definition: *node}
		window.Definition.Input = nil
		window.Definition.Rewrite(func(e *expr.Expr) *expr.Expr { return p.lower(e, r.slots) })
		for _, call := range node.Calls {
			r.slots[call.ID] = r.width
			r.width++
		}
		r.Cost += r.Rows * hashCost
		r.Startup, r.sorted = r.Cost, isPrefix(n.order, keys)
		return r.with(window)
	})
}

func (p *planner) union(node *logical.Union, n need) relation {
	ids := slices.DeleteFunc(slices.Clone(node.IDs), func(id int) bool { return !n.has(id) })
	all, total := &Append{Width: len(ids)}, Estimate{}
	for _, input := range node.Inputs {
		renamed := substitutionOf(node.IDs, p.columns(input.IDs))
		own := make([]int, len(ids))
		for i, id := range ids {
			own[i] = renamed[id].Index
		}
		below := need{columns: union(own, nil), where: renamed.applyAll(n.where)}
		if len(n.order) == 0 {
			below.limit = n.limit
		}
		r := p.arrange(p.build(input.Node, below), own)
		if len(all.Parts) == 0 {
			total.Startup = r.Startup
		}
		all.Parts, total.Rows, total.Cost = append(all.Parts, r.node), total.Rows+r.Rows, total.Cost+r.Cost
	}
	return newRelation(all, ids, total)
}

func (p *planner) with(node *logical.With, n need) relation {
	with, cost := &With{}, 0.0
	for _, cte := range node.CTEs {
		if !cte.Inline {
			r := p.result(cte.Result)
			with.CTEs, p.cteRows[cte], cost = append(with.CTEs, CTE{cte, r.node}), r.Rows, cost+r.Cost
		}
	}
	r := p.build(node.Input, n)
	if len(with.CTEs) == 0 {
		return r
	}
	with.Input, r.Cost = r.node, r.Cost+cost
	return r.with(with)
}

func (p *planner) recursion(node *logical.Recursion) relation {
	const rounds = 10 // a guess, as in PostgreSQL
	start := p.result(node.Start)
	p.cteRows[node.Previous] = start.Rows
	step := p.result(node.Step)
	recursion := &Recursion{Start: start.node, Step: step.node, Previous: node.Previous, Distinct: node.Distinct}
	return newRelation(recursion, node.IDs, Estimate{start.Rows + rounds*step.Rows, start.Startup, start.Cost + rounds*step.Cost})
}

// expand plans set-returning functions in a select list, as a lateral join.
func (p *planner) expand(node *logical.Expand, n need) relation {
	free := logical.Describe(node.Function).Free
	below := need{columns: union(n.columns, free)}
	ordered := !overlap(logical.ColumnsOf(logical.SortExprs(n.order)), node.Function.IDs)
	if ordered {
		below.order, below.limit = n.order, n.limit
	}
	outer := p.narrow(p.build(node.Input, below), below.columns)
	inner, params := p.withParams(free, func() relation { return p.function(node.Function) })
	join := &Join{Probe: inner.node, Bindings: p.bindings(params, p.columns(free), outer.slots)}
	r := p.joined(join, outer, inner, Estimate{outer.Rows * inner.Rows, outer.Startup, outer.Cost + outer.Rows*inner.Cost})
	r.sorted = ordered && outer.sorted
	return r
}

func (p *planner) bindings(params []int, values []*expr.Expr, slots layout) []Binding {
	bindings := make([]Binding, len(params))
	for i, param := range params {
		bindings[i] = Binding{param, p.lower(values[i], slots)}
	}
	return bindings
}

// scan plans a read of one table.
func (p *planner) scan(node *logical.Scan, n need) relation {
	r, best, kept := p.scanPath(node, n, false)
	if arms, ok := p.scanByArms(node, n, best); ok {
		return arms
	}
	if ties, ok := p.scanSortingTies(node, n, best); ok {
		return ties
	}
	return p.filter(r, kept)
}

// scanPath returns the best path through a table, and the conditions that are left to the gateway.
// If whole is set, the path reads the rows themselves, to lock them.
func (p *planner) scanPath(node *logical.Scan, n need, whole bool) (r relation, best path, kept []*expr.Expr) {
	slots := layoutOf(node.IDs)
	d := requirement{scan: node.IDs[0], alias: node.Alias, order: p.lowerOrder(n.order, slots), limit: n.limit, whole: whole}
	where := p.lowerAll(n.where, slots)
	d.guarded = p.hasGuardAtGateway(where)
	for i, condition := range n.where {
		lowered := where[i]
		if pushable(lowered) {
			d.where = append(d.where, lowered)
		}
		stays := !pushable(lowered) || d.guarded && lowered.MayFail()
		if stays {
			kept = append(kept, condition)
		}
		if stays || logical.HasSubquery(lowered) { // the executor may evaluate that at the gateway too
			n = n.reading(condition)
		}
	}
	for _, id := range n.columns {
		if slot, ok := slots[id]; ok {
			d.columns = append(d.columns, slot)
		}
	}
	if d.limit > 0 {
		d.limit /= p.selectivityOfAll(kept)
	}
	d.mayDrop = len(kept) > 0 || p.guessedLimits > 0
	p.noteOrigin(node)
	best = p.access(node.Table, d)
	r = relation{slots: slots, width: len(node.IDs), sorted: best.sorted, Estimate: best.Estimate}
	return r.with(best.scan), best, kept
}

// hasGuardAtGateway reports whether the shards could fail on a row that a condition which they cannot test would reject.
// It says no if any such condition is costly or may have effects, since that must see only the rows that pass the others.
func (p *planner) hasGuardAtGateway(where []*expr.Expr) bool {
	pushed, kept := partition(where, pushable)
	comesLast := func(e *expr.Expr) bool { return e.Contains(p.isCostly) }
	return len(kept) > 0 && !slices.ContainsFunc(kept, comesLast) && slices.ContainsFunc(pushed, (*expr.Expr).MayFail)
}

// isCostly reports whether a node is a subquery, a routine that may read tables, or a call that may have effects.
func (p *planner) isCostly(e *expr.Expr) bool {
	if e.Op != expr.Call {
		return e.Op == expr.Subquery
	}
	if t := p.Schema.ObjectByID(catalog.TableID(e.Func.Routine)); t != nil && t.Routine != nil {
		if t.Routine.Language == catalog.PLpgSQL || strings.Contains(strings.ToLower(t.Routine.Body), "from") {
			return true
		}
	}
	return e.Func.Volatility == expr.Volatile && !(e.Func.ReadsSetting() && p.keepsSettings)
}

// isMovable reports whether it makes no difference when, and how often, e is evaluated for a row.
func (p *planner) isMovable(e *expr.Expr) bool {
	return p.withFixedSettings(e).Volatility() != expr.Volatile
}

// sinks is pushable for a condition that moves down the tree, though perhaps not as far as the shards.
func (p *planner) sinks(e *expr.Expr) bool { return pushable(p.withFixedSettings(e)) }

// withFixedSettings is for judging e. If the statement changes no setting, a call that reads one counts as its arguments do.
func (p *planner) withFixedSettings(e *expr.Expr) *expr.Expr {
	if !p.keepsSettings || !p.plan.HasEffects {
		return e
	}
	return e.Rewrite(func(part *expr.Expr) *expr.Expr {
		if part.Op != expr.Call || !part.Func.ReadsSetting() {
			return nil
		}
		return &expr.Expr{Op: expr.Coalesce, Type: part.Type, Args: part.Args}
	})
}
