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
// Any other subquery is evaluated afresh, at the snapshot.

type recheck struct {
	condition *expr.Expr
	nullable  map[int]bool // for a left join, the columns of its right side
}

// rechecksOf appends the conditions of a FROM and its WHERE, in the order in which they apply.
// No locked table is on the nullable side of a join, so the conditions inside that side cannot change.
func rechecksOf(list []recheck, node logical.Node) []recheck {
	switch node := node.(type) {
	case *logical.Extend:
		return rechecksOf(list, node.Input)
	case *logical.Filter:
		return append(rechecksOf(list, node.Input), recheck{condition: node.Condition})
	case *logical.Join:
		switch node.Kind {
		case logical.InnerJoin:
			return append(rechecksOf(rechecksOf(list, node.Left), node.Right), recheck{condition: node.On})
		case logical.LeftJoin:
			return append(rechecksOf(list, node.Left), recheck{node.On, logical.Describe(node.Right).Defines})
		}
	}
	return list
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
func (p *planner) lowerRecheck(c recheck, r relation) Recheck {
	if c.nullable != nil {
		lowered := Recheck{Condition: p.lower(c.condition, r.slots), Outer: true}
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
	return Recheck{Condition: expr.NewAnd(conjuncts...)}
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
