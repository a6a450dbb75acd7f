package plan

import (
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// After a wait for a lock, PostgreSQL tests a changed row against the same rows of the other tables that it was joined with.
// That holds for the subqueries that it makes joins of too, whether or not our plan does:
//
//   - EXISTS, and op ANY (uncorrelated subquery), hold if a row that matched the old version matches the new one.
//     Of several such rows PostgreSQL tries only the first that its plan had found.
//   - NOT EXISTS was joined with no row, so it still holds.
//
// Any other subquery in an expression is evaluated afresh, at the snapshot. A LATERAL one that only filters
// and computes is part of the join: its conditions are tested again, and its columns computed again.

type recheck struct {
	condition *expr.Expr
	ids       []int // of the columns that are then computed
	values    []*expr.Expr
	nullable  map[int]bool // for a left join, the columns of its right side
	within    []recheck    // and the rechecks inside that
}

// rechecksOf returns the conditions of a FROM and its WHERE, in the order in which they apply, and a
// tree with the same rows that passes on all columns which they read.
func (p *planner) rechecksOf(node logical.Node) (logical.Node, []recheck) {
	switch node := node.(type) {
	case *logical.Extend:
		input, list := p.rechecksOf(node.Input)
		return &logical.Extend{Input: input, Exprs: node.Exprs, IDs: node.IDs}, list
	case *logical.Filter:
		input, list := p.rechecksOf(node.Input)
		return &logical.Filter{Input: input, Condition: node.Condition}, append(list, recheck{condition: node.Condition})
	case *logical.Join:
		return p.rechecksOfJoin(*node)
	case *logical.Values:
		if len(node.Rows) == 1 && p.isPlainLateral(node) {
			return node, []recheck{{ids: node.IDs, values: node.Rows[0]}}
		}
	case *logical.Project:
		if p.isPlainLateral(node) {
			return p.rechecksOfLateral(*node)
		}
	}
	return node, nil
}

// No locked table is on the nullable side of a join, so only what is lateral can change there.
func (p *planner) rechecksOfJoin(join logical.Join) (_ logical.Node, list []recheck) {
	if join.Kind == logical.FullJoin {
		return &join, nil
	}
	var within []recheck
	join.Left, list = p.rechecksOf(join.Left)
	if join.Kind == logical.InnerJoin {
		join.Right, within = p.rechecksOf(join.Right)
		return &join, append(append(list, within...), recheck{condition: join.On})
	}
	if p.isPlainLateral(join.Right) {
		join.Right, within = p.rechecksOf(join.Right)
		if !hasNoFrom(join.Right) { // a row that had no partner gets none
			matched := p.binder.NewColumn("", "", trueConst.Type)
			join.Right = &logical.Extend{Input: join.Right, Exprs: []*expr.Expr{trueConst}, IDs: []int{matched}}
			within = slices.Insert(within, 0, recheck{condition: p.column(matched)})
		}
	}
	return &join, append(list, recheck{condition: join.On, nullable: logical.Describe(join.Right).Defines, within: within})
}

func (p *planner) rechecksOfLateral(project logical.Project) (_ logical.Node, list []recheck) {
	project.Input, list = p.rechecksOf(project.Input)
	list = append(list, recheck{ids: project.IDs, values: project.Exprs})
	own := logical.Describe(project.Input).Defines
	for _, id := range readBy(list, need{columns: union(project.IDs, nil)}).columns {
		if own[id] && !slices.Contains(project.IDs, id) {
			project.IDs, project.Exprs = append(slices.Clip(project.IDs), id), append(slices.Clip(project.Exprs), p.column(id))
		}
	}
	return &project, list
}

// isPlainLateral reports whether a FROM item reads the others, and PostgreSQL would merge it into their join.
func (p *planner) isPlainLateral(node logical.Node) bool {
	d := logical.Describe(node)
	if project, ok := node.(*logical.Project); ok {
		node = project.Input
	}
	return !d.HasEffects && slices.ContainsFunc(d.Free, p.isLocal) && onlyFilters(node)
}

// onlyFilters reports whether there is no more than a WHERE between a select list and its FROM.
func onlyFilters(node logical.Node) bool {
	switch node := node.(type) {
	case *logical.Filter:
		return onlyFilters(node.Input)
	case *logical.Aggregate, *logical.Window, *logical.Distinct, *logical.Sort, *logical.Limit, *logical.Expand:
		return false
	}
	return true
}

func hasNoFrom(node logical.Node) bool {
	switch node := node.(type) {
	case *logical.Project:
		return hasNoFrom(node.Input)
	case *logical.Filter:
		return hasNoFrom(node.Input)
	}
	values, ok := node.(*logical.Values)
	return ok && len(values.Rows) == 1
}

// readBy adds the columns that some rechecks read to a need. They compute only the columns that it has.
func readBy(list []recheck, n need) need {
	for _, c := range slices.Backward(list) {
		for i, id := range c.ids {
			if n.has(id) {
				n = n.reading(c.values[i])
			}
		}
		n = readBy(c.within, n.reading(c.condition))
	}
	return n
}

// isSemiJoin reports whether PostgreSQL makes a semi-join or an anti-join of a condition.
func (p *planner) isSemiJoin(e *expr.Expr) bool {
	if p.isJoinable(e) {
		return true
	}
	return e.Op == expr.Subquery && p.subqueries[e.Index].Kind == logical.Any && len(p.subqueries[e.Index].Free) == 0 &&
		e.Volatility() != expr.Volatile && slices.ContainsFunc(e.Columns(), p.isLocal)
}

// lowerRecheck returns a Recheck for the rows of r.
func (p *planner) lowerRecheck(c recheck, r relation) (lowered Recheck) {
	for i, id := range c.ids {
		if slot, ok := r.slots[id]; ok {
			lowered.Computes = append(lowered.Computes, logical.Assignment{Slot: slot, Value: p.lower(c.values[i], r.slots)})
		}
	}
	if c.nullable != nil {
		lowered.Condition, lowered.Outer = p.lower(c.condition, r.slots), true
		for _, inner := range c.within {
			lowered.Within = append(lowered.Within, p.lowerRecheck(inner, r))
		}
		for id := range c.nullable {
			if slot, ok := r.slots[id]; ok {
				lowered.Nullable = append(lowered.Nullable, slot)
			}
		}
		return lowered
	}
	var conjuncts []*expr.Expr
	for _, e := range c.condition.Conjuncts() {
		switch {
		case !p.isSemiJoin(e):
			conjuncts = append(conjuncts, p.lower(e, r.slots))
		case e.Op != expr.Not:
			conjuncts = append(conjuncts, p.forBothVersions(e, r))
		}
	}
	lowered.Condition = expr.NewAnd(conjuncts...)
	return lowered
}

// forBothVersions returns a subquery like e, of which one row must match both versions of the outer row.
func (p *planner) forBothVersions(e *expr.Expr, r relation) *expr.Expr {
	sub, width := *p.subqueries[e.Index], len(e.Args)
	if sub.Kind == logical.Exists {
		filter, old := sub.Node.(*logical.Filter), substitution{}
		sub.Free = slices.Clone(sub.Free)
		for _, id := range sub.Free[:width] {
			column := p.binder.Columns[id]
			old[id] = p.column(p.binder.NewColumn(column.Relation, column.Name, column.Type))
			sub.Free = append(sub.Free, old[id].Index)
		}
		sub.Node = &logical.Filter{Input: filter.Input, Condition: expr.NewAnd(filter.Condition, old.apply(filter.Condition))}
	} else {
		sub.Test, sub.Equality = expr.NewAnd(shifted(sub.Test, width, width), shifted(sub.Test, 0, width)), false
	}
	both := &expr.Expr{Op: expr.Subquery, Type: datum.Bool.Type(), Index: len(p.subqueries), Func: e.Func, Args: p.lowerAll(e.Args, r.slots)}
	for _, arg := range both.Args[:width] {
		both.Args = append(both.Args, shifted(arg, 0, r.width))
	}
	p.subqueries, p.plan.Subplans = append(p.subqueries, &sub), append(p.plan.Subplans, nil)
	p.subplan(both.Index)
	return both
}

// shifted moves the slots that a lowered expression reads, from a first one on.
func shifted(e *expr.Expr, first, by int) *expr.Expr {
	return e.Rewrite(func(part *expr.Expr) *expr.Expr {
		if part.Op == expr.Column && part.Index >= first {
			return expr.NewColumn(part.Index+by, part.Type)
		}
		return nil
	})
}
