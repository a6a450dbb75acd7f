package plan

import (
	"fmt"
	"maps"
	"slices"

	"ledgerline/internal/base/fault"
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
		return p.join(node, n)
	case *logical.Project:
		return p.projectJoining(node, n)
	case *logical.Aggregate:
		return p.aggregate(node, n)
	case *logical.Window:
		return p.window(node, n)
	case *logical.Sort:
		r := p.sorted(node.Input, node.Keys, n)
		r.sorted = isPrefix(n.order, node.Keys)
		return r
	case *logical.Union:
		return p.filtered(n, pushable, func(n need) relation { return p.union(node, n) })
	case *logical.Function:
		return p.filtered(n, none, func(need) relation { return p.function(p.withKeys(node, n.where)) })
	case *logical.With:
		return p.with(node, n)
	case *logical.Lock:
		return p.filtered(n, choosesRows, func(n need) relation { return p.lock(node, n) })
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
		return r.with(&Distinct{Input: r.node, Keys: p.lowerAll(node.Keys, r.slots)})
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
	takes := func(e *expr.Expr) bool { return e.Volatility() != expr.Volatile && definitions.allows(e) }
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
			below.order, below.limit = slices.Clone(n.order), n.limit
			for i, key := range n.order {
				below.order[i].Expr = definitions.apply(key.Expr)
			}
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
	return r.with(&Sort{Input: r.node, Keys: p.lowerOrder(keys, r.slots)})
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

func (p *planner) aggregate(node *logical.Aggregate, n need) relation {
	keys, results := substitutionOf(node.IDs, node.Keys), node.IDs[len(node.Keys):]
	onKeys := func(e *expr.Expr) bool {
		return len(node.Keys) > 0 && pushable(e) && !overlap(e.Columns(), results) && keys.allows(e)
	}
	return p.filtered(n, onKeys, func(n need) relation {
		node, where := throughProject(*node, keys.applyAll(n.where))
		below := need{where: where}.reading(node.Exprs()...)
		r := p.grouped(&node, p.build(node.Input, below))
		if first, ok := p.extremeRow(&node, below); ok && first.Cost <= r.Cost {
			return p.grouped(&node, first)
		}
		return r
	})
}

// throughProject makes a grouping read the input of a projection below it, so that the shards can do all of it.
func throughProject(node logical.Aggregate, where []*expr.Expr) (logical.Aggregate, []*expr.Expr) {
	project, ok := node.Input.(*logical.Project)
	if !ok || !every(project.Exprs, pushable) {
		return node, where
	}
	definitions := substitutionOf(project.IDs, project.Exprs)
	if !every(append(node.Exprs(), where...), definitions.allows) {
		return node, where
	}
	node.Input, node.Keys = project.Input, definitions.applyAll(node.Keys)
	node.Aggregates = mapAggregates(node.Aggregates, definitions.apply)
	return throughProject(node, definitions.applyAll(where))
}

func mapAggregates(calls []expr.Aggregate, f func(*expr.Expr) *expr.Expr) []expr.Aggregate {
	mapped := make([]expr.Aggregate, len(calls))
	for i := range calls {
		mapped[i], _ = calls[i].Map(func(e *expr.Expr) (*expr.Expr, error) { return f(e), nil })
	}
	return mapped
}

func (p *planner) grouped(node *logical.Aggregate, input relation) relation {
	lowered := logical.Aggregate{
		Keys:       p.lowerAll(node.Keys, input.slots),
		Aggregates: mapAggregates(node.Aggregates, func(e *expr.Expr) *expr.Expr { return p.lower(e, input.slots) }),
	}
	aggregate := &Aggregate{Input: input.node, Keys: lowered.Keys, Aggregates: lowered.Aggregates}
	aggregate.Mergeable = every(node.Aggregates, func(call expr.Aggregate) bool { return call.Mergeable() })
	_, overScan := input.node.(*Scan)
	aggregate.Pushed = overScan && (!input.node.(*Scan).Locks || fault.On("plan.aggregate-skips-locks")) && aggregate.Mergeable &&
		every(lowered.Exprs(), func(e *expr.Expr) bool { return pushable(e) && !logical.HasSubquery(e) })
	cost := input.Cost + input.Rows*p.perRow(lowered.Exprs()...)
	for i, key := range node.Keys {
		p.inherit(node.IDs[i], key)
	}
	return newRelation(aggregate, node.IDs, Estimate{Rows: p.groups(node.Keys, input.Rows), Startup: cost, Cost: cost})
}

// extremeRow returns a read of the one row that decides a lone min or max, if an index gives that order.
func (p *planner) extremeRow(node *logical.Aggregate, n need) (relation, bool) {
	if len(node.Keys) > 0 || len(node.Aggregates) != 1 {
		return relation{}, false
	}
	call := node.Aggregates[0]
	if scan, _ := tableOf(node.Input); scan == nil || call.Name != "min" && call.Name != "max" || call.Filter != nil || !pushable(call.Args[0]) {
		return relation{}, false
	}
	n.where = append(slices.Clip(n.where), isNotNull(call.Args[0]))
	n.order, n.limit = []expr.SortKey{{Expr: call.Args[0], Order: datum.Order{Desc: call.Name == "max"}}}, 1
	r := p.build(node.Input, n)
	r.Cost, r.Rows = r.price(n), 1
	return r.with(&Limit{Input: r.node, Count: one}), r.sorted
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
		return pushable(e) && every(e.Columns(), func(id int) bool { return slices.Contains(partitioning, id) })
	}
	return p.filtered(n, dropsPartitions, func(n need) relation {
		below := need{columns: n.columns, where: n.where}.reading(node.Exprs()...)
		r := p.narrow(p.sorted(node.Input, keys, below), below.columns)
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
	r, _, kept := p.scanPath(node, n, false)
	return p.filter(r, kept)
}

// scanPath returns the best path through a table, and the conditions that are left to the gateway.
// If whole is set, the path reads the rows themselves, to lock them.
func (p *planner) scanPath(node *logical.Scan, n need, whole bool) (r relation, best path, kept []*expr.Expr) {
	slots := layoutOf(node.IDs)
	d := requirement{scan: node.IDs[0], alias: node.Alias, order: p.lowerOrder(n.order, slots), limit: n.limit, whole: whole}
	for _, condition := range n.where {
		lowered := p.lower(condition, slots)
		if pushable(lowered) {
			d.where = append(d.where, lowered)
		} else {
			kept = append(kept, condition)
		}
		if !pushable(lowered) || logical.HasSubquery(lowered) { // the executor may evaluate that at the gateway too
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
