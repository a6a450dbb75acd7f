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
// A LATERAL UNION ALL runs again. The other set operations keep their values.

type recheck struct {
	condition *expr.Expr
	afresh    bool  // none of its subqueries counts as a join
	ids       []int // of the columns that are then computed
	values    []*expr.Expr
	nullable  map[int]bool   // for a left join, the columns of its right side
	within    []recheck      // and the rechecks inside that, followed by its condition
	union     *logical.Union // that runs again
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
	case *logical.Union:
		if p.runsAgain(node) {
			return node, []recheck{{union: node}}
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
		if !p.keepsNoRow(join.Right) { // a row that had no partner gets none
			matched := p.binder.NewColumn("", "", trueConst.Type)
			join.Right = &logical.Extend{Input: join.Right, Exprs: []*expr.Expr{trueConst}, IDs: []int{matched}}
			within = slices.Insert(within, 0, recheck{condition: p.column(matched)})
		}
	}
	within = append(within, recheck{condition: join.On, afresh: true})
	return &join, append(list, recheck{nullable: logical.Describe(join.Right).Defines, within: within})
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
	if d.HasEffects && logical.IsUnsteady(node, p.subqueries) || !slices.ContainsFunc(d.Free, p.isLocal) {
		return false
	}
	if project, ok := node.(*logical.Project); ok {
		return project.OfFrom && !p.hasBuriedCondition(project.Input, d.Defines, false)
	}
	return onlyFilters(node)
}

// hasBuriedCondition reports whether a LATERAL subquery with some columns of its own reads the other FROM items
// in a condition that is at or beneath an outer join or a semi-join. PostgreSQL cannot merge such a one.
func (p *planner) hasBuriedCondition(node logical.Node, own map[int]bool, beneath bool) bool {
	isLateral := func(id int) bool { return !own[id] && p.isLocal(id) }
	switch node := node.(type) {
	case *logical.Filter:
		beneath = beneath || slices.ContainsFunc(node.Condition.Conjuncts(), func(e *expr.Expr) bool {
			return p.isSemiJoin(e) && readsAny(e, own)
		})
		return beneath && slices.ContainsFunc(node.Condition.Columns(), isLateral) || p.hasBuriedCondition(node.Input, own, beneath)
	case *logical.Join:
		beneath = beneath || node.Kind != logical.InnerJoin
		return beneath && slices.ContainsFunc(node.On.Columns(), isLateral) ||
			p.hasBuriedCondition(node.Left, own, beneath) || p.hasBuriedCondition(node.Right, own, beneath)
	}
	return false
}

// onlyFilters reports whether a node, beneath its conditions, neither groups, sorts, limits nor repeats rows.
func onlyFilters(node logical.Node) bool {
	switch node := node.(type) {
	case *logical.Filter:
		return onlyFilters(node.Input)
	case *logical.Aggregate, *logical.Window, *logical.Distinct, *logical.Sort, *logical.Limit, *logical.Expand:
		return false
	}
	return true
}

func (p *planner) runsAgain(node *logical.Union) bool {
	return p.isPlainLateral(node) && !logical.Describe(node).Locks
}

// keepsNoRow reports whether the recheck of a LATERAL subquery needs no row from the first time.
func (p *planner) keepsNoRow(node logical.Node) bool {
	switch node := node.(type) {
	case *logical.Project:
		return p.keepsNoRow(node.Input)
	case *logical.Filter:
		return p.keepsNoRow(node.Input)
	case *logical.Union:
		return p.runsAgain(node)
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
		if c.union != nil {
			n.columns = union(n.columns, logical.Describe(c.union).Free)
		}
		n = readBy(c.within, n.reading(c.condition))
	}
	return n
}

// isSemiJoin reports whether PostgreSQL makes a semi-join or an anti-join of a condition.
func (p *planner) isSemiJoin(e *expr.Expr) bool {
	negated := e.Op == expr.Not
	if negated {
		e = e.Args[0]
	}
	if e.Op != expr.Subquery || !slices.ContainsFunc(e.Columns(), p.isLocal) || logical.IsUnsteadyExpr(e, p.subqueries) {
		return false
	}
	sub := p.subqueries[e.Index]
	if sub.Kind == logical.Any {
		return !negated && len(sub.Free) == 0
	}
	filter, ok := sub.Node.(*logical.Filter)
	return ok && sub.Kind == logical.Exists && every(e.Args, pushable) && len(logical.Describe(filter.Input).Free) == 0
}

// lowerRechecks returns Rechecks for the rows of r, which must meet some later conditions too. A query that runs again
// is given those that concern it, as it was the first time: they narrow its scans, and may guard its columns.
func (p *planner) lowerRechecks(list []recheck, r relation, later []*expr.Expr) []Recheck {
	lowered := make([]Recheck, len(list))
	for i, c := range slices.Backward(list) {
		lowered[i] = p.lowerRecheck(c, r)
		var own []*expr.Expr
		switch {
		case c.union != nil:
			own, later = partition(later, func(e *expr.Expr) bool { return overlap(e.Columns(), c.union.IDs) })
			lowered[i].Rerun = p.rerun(c.union, own, r)
		case c.nullable != nil:
			own, later = partition(later, func(e *expr.Expr) bool { return readsAny(e, c.nullable) })
			own, _ = partition(own, func(e *expr.Expr) bool { return rejectsNulls(e, c.nullable) })
			lowered[i].Within = p.lowerRechecks(c.within, r, own)
		case c.ids != nil:
			definitions := substitutionOf(c.ids, c.values)
			later, _ = partition(later, definitions.allows)
			later = definitions.applyAll(later)
		}
		for _, e := range c.condition.Conjuncts() {
			if p.sinks(e) {
				later = append(later, e)
			}
		}
	}
	return lowered
}

func readsAny(e *expr.Expr, columns map[int]bool) bool {
	return slices.ContainsFunc(e.Columns(), func(id int) bool { return columns[id] })
}

func (p *planner) lowerRecheck(c recheck, r relation) (lowered Recheck) {
	for i, id := range c.ids {
		if slot, ok := r.slots[id]; ok {
			lowered.Computes = append(lowered.Computes, logical.Assignment{Slot: slot, Value: p.lower(c.values[i], r.slots)})
		}
	}
	if c.nullable != nil {
		lowered.Outer = true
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
		case c.afresh || !p.isSemiJoin(e):
			conjuncts = append(conjuncts, p.lower(e, r.slots))
		case e.Op != expr.Not:
			conjuncts = append(conjuncts, p.forBothVersions(e, r))
		}
	}
	lowered.Condition = expr.NewAnd(conjuncts...)
	return lowered
}

func (p *planner) rerun(node *logical.Union, where []*expr.Expr, r relation) *Rerun {
	var ids, slots []int
	for _, id := range node.IDs {
		if slot, ok := r.slots[id]; ok {
			ids, slots = append(ids, id), append(slots, slot)
		}
	}
	query := &logical.Filter{Input: node, Condition: expr.NewAnd(where...)}
	free, _ := partition(logical.Describe(query).Free, p.isLocal)
	again, params := p.withParams(free, func() relation { return p.result(logical.Result{Node: query, IDs: ids}) })
	p.noteIndexes(again.node)
	return &Rerun{Root: again.node, Bindings: p.bindings(params, p.columns(free), r.slots), Slots: slots}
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
