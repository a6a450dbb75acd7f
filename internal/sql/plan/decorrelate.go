package plan

import (
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A correlated subquery in a select list costs a round trip for each row. The two forms that applications
// write most often have exactly one row for each outer row, so they can be left joins, whose lookups are
// batched: an aggregate over the rows with some key, and a read by primary key.

// projectJoining plans a projection, with its subqueries as joins if that is cheaper.
func (p *planner) projectJoining(node *logical.Project, n need) relation {
	plain := p.project(node, n)
	if !p.mayExplore() || !slices.ContainsFunc(node.Exprs, runsSubqueryPerRow) {
		return plain
	}
	// A join need not keep the order of its input, so an order that the query relies on must be asked for.
	input, order := node.Input, []expr.SortKey(nil)
	if filter, ok := input.(*logical.Filter); ok {
		input = filter.Input
	}
	switch input := input.(type) {
	case *logical.Scan, *logical.Join, *logical.Aggregate:
	case *logical.Sort:
		order = input.Keys
	default:
		return plain
	}
	joined := p.decorrelate(*node, n)
	if joined.Input == node.Input {
		return plain
	}
	if order != nil {
		joined.Input = &logical.Sort{Input: joined.Input, Keys: order}
	}
	if r := p.project(&joined, n); r.price(n) < plain.price(n) {
		return r
	}
	return plain
}

// decorrelate returns a projection whose input is joined with those of its subqueries that allow it.
func (p *planner) decorrelate(node logical.Project, n need) logical.Project {
	const maxJoined = 16
	values := map[int][]*expr.Expr{} // by subquery
	node.Exprs = slices.Clone(node.Exprs)
	for i, id := range node.IDs {
		if !n.has(id) {
			continue
		}
		node.Exprs[i] = node.Exprs[i].Rewrite(func(e *expr.Expr) *expr.Expr {
			if e.Op != expr.Subquery {
				return nil
			}
			if values[e.Index] == nil && len(values) < maxJoined {
				if join, fields := p.scalarJoin(e); join != nil {
					join.Left, node.Input, values[e.Index] = node.Input, join, fields
				}
			}
			if fields := values[e.Index]; fields != nil {
				return fields[e.Value.Int()]
			}
			return e
		})
	}
	return node
}

// scalarJoin returns the join that can stand for a scalar subquery, without its left side, and the subquery's columns after it.
func (p *planner) scalarJoin(e *expr.Expr) (*logical.Join, []*expr.Expr) {
	sub := p.subqueries[e.Index]
	project, ok := sub.Node.(*logical.Project)
	if !ok || sub.Kind != logical.Scalar || sub.Volatile || !every(e.Args, isColumn) || !slices.ContainsFunc(e.Columns(), p.isLocal) {
		return nil, nil
	}
	aggregate, _ := project.Input.(*logical.Aggregate)
	filter, ok := project.Input.(*logical.Filter)
	if aggregate != nil {
		filter, ok = aggregate.Input.(*logical.Filter)
	}
	// A join computes its keys for every outer row, whatever CASE the subquery is in, and may test inner rows that none asks for.
	if !ok || len(logical.Describe(filter.Input).Free) > 0 || logical.MayFail(filter) {
		return nil, nil
	}
	outer, own := substitutionOf(sub.Free, e.Args), logical.Describe(filter.Input).Defines
	on := outer.applyAll(filter.Condition.Conjuncts())
	groups, equalities, ok := p.distinctKeys(filter.Input, on)
	switch {
	case !ok:
		return nil, nil
	case aggregate == nil:
		// Without a match the subquery's columns must come out NULL.
		if !hasPrimaryKey(filter.Input, groups.Keys) || !every(project.Exprs, func(e *expr.Expr) bool { return isNullWith(e, own) }) {
			return nil, nil
		}
		return &logical.Join{Kind: logical.LeftJoin, Right: filter.Input, On: expr.NewAnd(on...)}, outer.applyAll(project.Exprs)
	}
	// The join may aggregate groups that no row asks for, so that must neither fail nor take much memory.
	harmless := every(aggregate.Exprs(), func(e *expr.Expr) bool { return isColumn(e) && own[e.Index] })
	if len(aggregate.Keys) > 0 || !harmless || !every(aggregate.Aggregates, func(call expr.Aggregate) bool { return call.Mergeable() }) {
		return nil, nil
	}
	groups.Aggregates, groups.IDs = aggregate.Aggregates, append(groups.IDs, aggregate.IDs...)
	for i, call := range aggregate.Aggregates {
		if id := aggregate.IDs[i]; call.Name == "count" { // of no rows it is 0, and every other aggregate is NULL
			outer[id] = &expr.Expr{Op: expr.Coalesce, Type: call.Type, Args: []*expr.Expr{p.column(id), expr.NewConst(datum.NewInt(0), call.Type)}}
		}
	}
	return &logical.Join{Kind: logical.LeftJoin, Right: groups, On: expr.NewAnd(equalities...)}, outer.applyAll(project.Exprs)
}

// hasPrimaryKey reports whether a node is a table, and keys include all columns of its primary key.
func hasPrimaryKey(node logical.Node, keys []*expr.Expr) bool {
	scan, ok := node.(*logical.Scan)
	return ok && every(scan.Table.Primary().Columns(), func(slot int) bool {
		return slices.ContainsFunc(keys, func(key *expr.Expr) bool { return isColumn(key) && key.Index == scan.IDs[slot] })
	})
}
