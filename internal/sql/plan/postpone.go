package plan

import (
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/expr"
)

// PostgreSQL merges a view or a subquery that only filters and computes into the query that reads it. Its columns are then
// computed where they are used, and do not fail on a row that a join drops or a CASE passes over. We do so with those that may fail,
// and with those that read a setting which the statement may change.

// A postponer takes such columns out of a FROM clause. The subqueries pass on what they are computed from instead.
type postponer struct {
	*planner
	definitions substitution // of the columns that have been taken out
	tooLarge    bool
}

// A setting says what is around a FROM item.
type setting struct {
	nullable bool           // an outer join may put NULLs in its place
	readers  []logical.Node // the items that may be lateral to it
	locked   bool           // its rows are checked again after a wait for a lock
}

// postponed returns a FROM clause without those columns, and their definitions, which it must be possible to put into some readers.
func (p *planner) postponed(from logical.Node, readers []*expr.Expr) (logical.Node, substitution) {
	x := postponer{planner: p}
	if node := x.from(from, setting{}); len(x.definitions) > 0 && !x.tooLarge && every(readers, x.definitions.fits) {
		return node, x.definitions
	}
	return from, nil
}

// mergeIntoProject makes a projection compute the postponed columns of its input.
func (p *planner) mergeIntoProject(node *logical.Project) *logical.Project {
	if scan, _ := tableOf(node.Input); scan != nil {
		return node
	}
	if merged, known := p.merged[node]; known { // every query around it asks
		return merged
	}
	merged := node
	if input, definitions := p.postponed(node.Input, node.Exprs); definitions != nil {
		merged = &logical.Project{Input: input, Exprs: definitions.applyAll(node.Exprs), IDs: node.IDs}
	}
	if p.merged == nil {
		p.merged = map[*logical.Project]*logical.Project{}
	}
	p.merged[node] = merged
	return merged
}

// joinThenCompute plans a join for a reader that is no projection, and so needs the postponed columns from it.
func (p *planner) joinThenCompute(node *logical.Join, n need) relation {
	input, definitions := p.postponed(node, n.where)
	if definitions == nil {
		return p.join(node, n)
	}
	own := logical.Describe(node).Defines
	ids, _ := partition(n.reading(n.where...).reading(logical.SortExprs(n.order)...).columns, func(id int) bool { return own[id] })
	return p.project(&logical.Project{Input: input, Exprs: definitions.applyAll(p.columns(ids)), IDs: ids}, n)
}

// from returns the node itself if it has nothing to postpone.
func (x *postponer) from(node logical.Node, s setting) logical.Node {
	switch node := node.(type) {
	case *logical.Filter:
		if input := x.from(node.Input, s); input != node.Input {
			return &logical.Filter{Input: input, Condition: x.apply(node.Condition)}
		}
	case *logical.Sort:
		if input := x.from(node.Input, s); input != node.Input {
			sort := &logical.Sort{Input: input, Keys: slices.Clone(node.Keys)}
			for i, key := range node.Keys {
				sort.Keys[i].Expr = x.apply(key.Expr)
			}
			return sort
		}
	case *logical.Window:
		if input := x.from(node.Input, s); input != node.Input {
			window := *node
			window.Input = input
			window.Rewrite(x.apply)
			return &window
		}
	case *logical.Join:
		left := x.from(node.Left, setting{s.nullable || node.Kind == logical.FullJoin, append(s.readers, node.Right), s.locked})
		right := x.from(node.Right, setting{s.nullable || node.Kind != logical.InnerJoin, s.readers, s.locked})
		if left != node.Left || right != node.Right {
			return &logical.Join{Kind: node.Kind, Left: left, Right: right, On: x.apply(node.On)}
		}
	case *logical.Lock:
		if input := x.from(node.Input, setting{locked: true}); input != node.Input {
			return &logical.Lock{Input: input, Targets: node.Targets}
		}
	case *logical.Modify:
		if input := x.from(node.Input, setting{locked: true}); input != node.Input {
			modify := &logical.Modify{Input: input, Target: node.Target, Set: slices.Clone(node.Set)}
			for i, assignment := range node.Set {
				modify.Set[i].Value = x.apply(assignment.Value)
			}
			return modify
		}
	case *logical.CTEScan:
		if _, isPlain := node.CTE.Node.(*logical.Project); isPlain && node.CTE.Inline {
			inlined := &logical.Project{Input: node.CTE.Node, Exprs: x.columns(node.CTE.IDs), IDs: node.IDs}
			if project := x.selectList(inlined, s); project != inlined {
				return project
			}
		}
	case *logical.Project:
		if node.OfFrom {
			return x.selectList(node, s)
		}
	}
	return node
}

func (x *postponer) apply(e *expr.Expr) *expr.Expr {
	x.tooLarge = x.tooLarge || !x.definitions.fits(e)
	if x.tooLarge {
		return e
	}
	return x.definitions.apply(e)
}

func (x *postponer) selectList(node *logical.Project, s setting) *logical.Project {
	x.fail(x.Env.Step(len(node.Exprs) * conditionWork))
	if x.err != nil || s.locked && len(logical.Describe(node).Free) > 0 { // a lateral one has rules of its own: see recheck
		return node
	}
	merged, rest, passed := x.mergeIntoProject(node), &logical.Project{}, substitution{}
	if !slices.ContainsFunc(merged.Exprs, (*expr.Expr).MayFail) && !slices.ContainsFunc(merged.Exprs, x.followsSetting) {
		return node
	}
	own, lateral, movesAny := logical.Describe(merged.Input).Defines, []int(nil), false
	for _, reader := range s.readers {
		lateral = append(lateral, logical.Describe(reader).Free...)
	}
	for i, e := range merged.Exprs {
		id := merged.IDs[i]
		canMove := !slices.Contains(lateral, id) && (!s.nullable || passesNulls(e, own))
		follows := canMove && (!s.nullable || readsAny(e, own)) && x.followsSetting(e) && !slices.ContainsFunc(merged.Exprs, x.isUnsteady)
		if !follows && (!canMove || !e.MayFail() || !readsAny(e, own) || !runsOnShards(e) && !x.movesCostly(id, e)) {
			rest.IDs, rest.Exprs = append(rest.IDs, id), append(rest.Exprs, e)
			continue
		}
		if !follows {
			e = x.leavingSubqueries(e, own, rest)
		}
		for _, source := range e.Columns() {
			if own[source] && passed[source] == nil {
				column := x.binder.Columns[source]
				passed[source] = x.column(x.binder.NewColumn(column.Relation, column.Name, column.Type))
				rest.IDs, rest.Exprs = append(rest.IDs, passed[source].Index), append(rest.Exprs, x.column(source))
			}
		}
		if x.definitions == nil {
			x.definitions = substitution{}
		}
		x.definitions[id], movesAny = passed.apply(e), true
	}
	if !movesAny {
		return node
	}
	rest.Input = merged.Input
	return rest
}

// followsSetting reports whether a column reads a setting that the statement may change before it uses the column.
func (x *postponer) followsSetting(e *expr.Expr) bool {
	return x.setsSettings && e.Contains(func(part *expr.Expr) bool {
		if part.Op == expr.Subquery {
			return x.subqueries[part.Index].HasEffects && !logical.IsUnsteady(x.subqueries[part.Index].Node, x.subqueries)
		}
		return part.Op == expr.Call && part.Func.ReadsSetting()
	})
}

// isUnsteady recognizes a column for which PostgreSQL does not merge its subquery.
func (x *postponer) isUnsteady(e *expr.Expr) bool { return logical.IsUnsteadyExpr(e, x.subqueries) }

// movesCostly judges a column that only the gateway can compute. No condition can sink through that, so it stays beneath any that tests it.
func (x *postponer) movesCostly(id int, e *expr.Expr) bool {
	mustStay := func(part *expr.Expr) bool {
		return part.Op == expr.Subquery && (x.subqueries[part.Index].Volatile || x.subqueries[part.Index].Changes)
	}
	if !x.isMovable(e) || e.Contains(mustStay) || x.isTested(id) {
		return false
	}
	return e.Rewrite(func(part *expr.Expr) *expr.Expr {
		if x.isBetterLeft(part) {
			return expr.NewColumn(0, part.Type)
		}
		return nil
	}).MayFail()
}

// isTested reports whether a condition of the statement depends on a column.
func (p *planner) isTested(id int) bool {
	if p.tested == nil {
		p.tested = logical.TestedColumns(p.root, p.subqueries)
	}
	return p.tested[id]
}

// isBetterLeft recognizes a correlated subquery that cannot fail, or that its own select list can make a join.
func (p *planner) isBetterLeft(e *expr.Expr) bool {
	if e.Op != expr.Subquery || len(e.Args) == 0 || !every(e.Args, isColumn) {
		return false
	}
	if sub := p.subqueries[e.Index]; !logical.MayFail(sub.Node) && (sub.Kind != logical.Scalar || logical.HasOneRowAtMost(sub.Node)) {
		return true
	}
	join, _ := p.scalarJoin(e)
	return join != nil
}

// leavingSubqueries makes such subqueries columns of rest, unless a CASE in e might spare them.
func (x *postponer) leavingSubqueries(e *expr.Expr, own map[int]bool, rest *logical.Project) *expr.Expr {
	var left []*expr.Expr
	logical.WalkUnconditional(e, func(part *expr.Expr) {
		if x.isBetterLeft(part) && readsAny(part, own) {
			left = append(left, part)
		}
	})
	return e.Rewrite(func(part *expr.Expr) *expr.Expr {
		if !slices.Contains(left, part) {
			return nil
		}
		id := x.binder.NewColumn("", part.Func.Name, part.Type)
		rest.IDs, rest.Exprs = append(rest.IDs, id), append(rest.Exprs, part)
		return x.column(id)
	})
}

// passesNulls reports whether e reads only the given columns, and is NULL without computing anything if they all are.
func passesNulls(e *expr.Expr, columns map[int]bool) bool {
	if isColumn(e) {
		return columns[e.Index]
	}
	isStrict := e.Op.IsComparison() || e.Op == expr.Not || e.Op == expr.Cast || e.Op == expr.Call && !e.Func.TakesNulls
	return isStrict && every(e.Args, func(arg *expr.Expr) bool { return !arg.Contains(isColumn) || passesNulls(arg, columns) })
}
