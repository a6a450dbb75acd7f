package plan

import (
	"slices"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func (p *planner) aggregate(node *logical.Aggregate, n need) relation {
	keys, results := substitutionOf(node.IDs, node.Keys), node.IDs[len(node.Keys):]
	onKeys := func(e *expr.Expr) bool {
		return len(node.Keys) > 0 && p.sinks(e) && !overlap(e.Columns(), results) && keys.allows(e)
	}
	return p.filtered(n, onKeys, func(n need) relation {
		p.estimatesRows = p.estimatesRows || n.limit > 0 && len(n.order) > 0
		node, where := throughProject(*node, keys.applyAll(n.where))
		if input, definitions := p.postponed(node.Input, append(node.Exprs(), where...)); definitions != nil {
			node, where = regrouped(node, input, definitions), definitions.applyAll(where)
		}
		below := need{where: where}.reading(node.Exprs()...)
		input := p.build(node.Input, below)
		r := p.grouped(&node, input)
		if extremes, ok := p.extremeRows(&node, below); ok && extremes.Cost <= r.Cost {
			return p.grouped(&node, extremes)
		}
		if streamed, ok := p.groupedInOrder(&node, input.Rows, below, n); ok && streamed.price(n) < r.price(n) {
			return streamed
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
	return throughProject(regrouped(node, project.Input, definitions), definitions.applyAll(where))
}

// regrouped returns a grouping of another input, given the definitions of the columns that this lacks.
func regrouped(node logical.Aggregate, input logical.Node, definitions substitution) logical.Aggregate {
	node.Input, node.Keys = input, definitions.applyAll(node.Keys)
	node.Aggregates = mapAggregates(node.Aggregates, definitions.apply)
	return node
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
	mergeable := every(node.Aggregates, func(call expr.Aggregate) bool { return call.Mergeable() })
	_, overScan := input.node.(*Scan)
	aggregate.Pushed = overScan && (!input.node.(*Scan).Locks || fault.On("plan.aggregate-skips-locks")) && mergeable &&
		every(lowered.Exprs(), runsOnShards)
	cost := input.Cost + input.Rows*p.perRow(lowered.Exprs()...)
	for i, key := range node.Keys {
		p.inherit(node.IDs[i], key)
	}
	return newRelation(aggregate, node.IDs, Estimate{Rows: p.groups(node.Keys, input.Rows), Startup: cost, Cost: cost})
}

// groupedInOrder plans a grouping whose first few groups are wanted, in the order of some of its keys. If the
// input can be had in that order, each group is complete when those keys change, and the rest is never read.
func (p *planner) groupedInOrder(node *logical.Aggregate, rows float64, below, above need) (relation, bool) {
	if above.limit == 0 || len(above.order) == 0 || !p.mayExplore() || logical.Describe(node).Volatile {
		return relation{}, false
	}
	for _, by := range above.order {
		key := slices.Index(node.IDs[:len(node.Keys)], by.Expr.Index)
		if key < 0 || !isColumn(by.Expr) || !pushable(node.Keys[key]) {
			return relation{}, false
		}
		below.order = append(below.order, expr.SortKey{Expr: node.Keys[key], Order: by.Order})
	}
	presorted := logical.SortExprs(below.order)
	below.limit = rows * (above.limit/p.groups(node.Keys, rows) + 1/p.groups(presorted, rows))
	input := p.guessingLimit(func() relation { return p.build(node.Input, below) })
	r := p.grouped(node, input)
	aggregate := r.node.(*Aggregate)
	aggregate.Presorted, aggregate.Pushed = p.lowerAll(presorted, input.slots), false
	r.Startup, r.sorted = input.costOf(1/p.groups(presorted, rows)), true
	return r.with(aggregate), input.sorted
}

// extremeRows returns a read of the rows that decide some calls of min and max, one for each, if indexes give those orders.
func (p *planner) extremeRows(node *logical.Aggregate, n need) (relation, bool) {
	isExtreme := func(call expr.Aggregate) bool {
		return (call.Name == "min" || call.Name == "max") && call.Filter == nil && pushable(call.Args[0])
	}
	scan, _ := tableOf(node.Input)
	if scan == nil || len(node.Keys) > 0 || len(node.Aggregates) == 0 || len(node.Aggregates) > maxParts || !every(node.Aggregates, isExtreme) ||
		len(node.Aggregates) > 1 && logical.Describe(node.Input).Volatile {
		return relation{}, false
	}
	var parts []relation
	for _, call := range node.Aggregates {
		n := n
		n.where = append(slices.Clip(n.where), isNotNull(call.Args[0]))
		n.order, n.limit = []expr.SortKey{{Expr: call.Args[0], Order: datum.Order{Desc: call.Name == "max"}}}, 1
		r := p.build(node.Input, n)
		if !r.sorted {
			return relation{}, false
		}
		r.Cost, r.Rows = r.price(n), 1
		parts = append(parts, r.with(&Limit{Input: r.node, Count: one}))
	}
	return p.appended(parts, n.columns), true
}

// isGroupedBy reports whether a node yields rows with equal keys one after another.
func isGroupedBy(node logical.Node, keys []*expr.Expr) bool {
	sort, ok := node.(*logical.Sort)
	if !ok {
		return false
	}
	leading := logical.SortExprs(sort.Keys[:min(len(keys), len(sort.Keys))])
	return every(keys, func(e *expr.Expr) bool { return slices.ContainsFunc(leading, e.Equal) }) &&
		every(leading, func(e *expr.Expr) bool { return slices.ContainsFunc(keys, e.Equal) })
}
