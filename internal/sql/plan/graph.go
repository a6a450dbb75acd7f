package plan

import (
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A joinGraph is a tree of joins, flattened into its members and the conditions between them.
// Inner joins can be done in any order. The other kinds can too, as long as each member that is
// joined by one comes after the members that its condition reads.
type joinGraph struct {
	*planner
	need       need
	members    []*member
	owners     map[int]*member // of the columns
	where      []*expr.Expr    // before they are placed
	conditions []*joinCondition
	last       []*expr.Expr // applied after all joins
	// distinctExists makes an EXISTS an inner join with the distinct keys of its subquery where
	// it can. Unlike a semi-join, that may go first.
	distinctExists bool
	couldDistinct  bool
	worstProbe     float64 // of the order that was chosen
}

// A member is an input of a joinGraph that is not flattened further.
type member struct {
	node logical.Node
	logical.Description
	kind   logical.JoinKind  // by which it joins the members before it
	on     []*expr.Expr      // unless that is an inner join
	after  []*member         // that must come before it
	exists *logical.Subquery // that it was made from, if any

	where      []*expr.Expr // the conditions that read no other member
	conditions []*joinCondition
	columns    []int // that are read above it

	plan    relation
	lateral []int // the columns of other members that it reads, which are parameters of its plan
	params  []int
	probes  map[string]*probe
}

// A joinCondition reads several members, or one that an outer join may extend with NULLs.
type joinCondition struct {
	*expr.Expr
	number      int
	members     []*member
	of          *member            // whose outer join or semi-join it belongs to; nil if it is like one in WHERE
	sides       [2][]*member       // if it is an equality that can be hashed, the members that each side reads
	arms        [][]*joinCondition // if it is an OR, the equalities in each of its arms
	selectivity float64
	commonest   bool // the rows of one side are taken to include the commonest key of the other
}

// join plans a tree of joins. It also takes a lone table whose conditions can become joins.
func (p *planner) join(node logical.Node, n need) relation {
	p.estimatesRows = true
	g, best := p.cheapestJoin(node, n)
	return p.hedge(node, n, g, best)
}

func (p *planner) cheapestJoin(node logical.Node, n need) (*joinGraph, relation) {
	g := &joinGraph{planner: p, need: n}
	best := g.solve(node)
	if g.couldDistinct && p.mayExplore() {
		distinct := &joinGraph{planner: p, need: n, distinctExists: true}
		if other := distinct.solve(node); other.price(n) < best.price(n) {
			return distinct, other
		}
	}
	return g, best
}

// mayExplore reports whether the planner may try another way to plan a subtree. Each try plans all
// that is nested in it again, so without a bound the work would be exponential in the depth.
func (p *planner) mayExplore() bool {
	const maxBuilds = 4096
	return p.builds < maxBuilds
}

func (g *joinGraph) solve(node logical.Node) relation {
	g.owners, g.where = map[int]*member{}, slices.Clone(g.need.where)
	g.flatten(node)
	g.where = slices.DeleteFunc(g.where, g.joinExists)
	g.place()
	g.planMembers()
	if g.err != nil {
		return g.members[0].plan
	}
	order := g.order()
	g.worstProbe = order.worstProbe()
	return g.filter(g.assemble(order), g.last)
}

// flatten adds the members of a tree. It goes from the top, so the conditions above a join are known when it is met.
func (g *joinGraph) flatten(node logical.Node) {
	switch node := node.(type) {
	case *logical.Filter:
		g.where = append(g.where, node.Condition.Conjuncts()...)
		g.flatten(node.Input)
	case *logical.Join:
		switch join := g.reduced(*node); join.Kind {
		case logical.InnerJoin:
			g.where = append(g.where, join.On.Conjuncts()...)
			g.flatten(join.Left)
			g.flatten(join.Right)
		case logical.LeftJoin:
			g.flatten(join.Left)
			g.add(join.Right, logical.LeftJoin, join.On.Conjuncts())
		default:
			g.add(node, logical.InnerJoin, nil)
		}
	default:
		g.add(node, logical.InnerJoin, nil)
	}
}

// reduced returns a join without the extension by NULLs that a condition above it would undo.
func (g *joinGraph) reduced(join logical.Join) logical.Join {
	dropsNulls := func(side logical.Node) bool {
		columns := logical.Describe(side).Defines
		g.fail(g.Env.Step((len(columns) + len(g.where)) * conditionWork))
		return slices.ContainsFunc(g.where, func(e *expr.Expr) bool { return rejectsNulls(e, columns) })
	}
	if join.Kind == logical.FullJoin {
		if dropsNulls(join.Left) {
			join.Kind = logical.LeftJoin
		} else if dropsNulls(join.Right) {
			join.Kind, join.Left, join.Right = logical.LeftJoin, join.Right, join.Left
		}
	}
	if join.Kind == logical.LeftJoin && dropsNulls(join.Right) {
		join.Kind = logical.InnerJoin
	}
	return join
}

// rejectsNulls reports whether a condition cannot be true while all the given columns are NULL.
func rejectsNulls(e *expr.Expr, columns map[int]bool) bool {
	rejects := func(arg *expr.Expr) bool { return rejectsNulls(arg, columns) }
	switch {
	case e.Op == expr.And:
		return slices.ContainsFunc(e.Args, rejects)
	case e.Op == expr.Or:
		return every(e.Args, rejects)
	case e.Op == expr.Not && e.Args[0].Op == expr.IsNull:
		return isNullWith(e.Args[0].Args[0], columns)
	case e.Op == expr.Any:
		return isNullWith(e.Args[0], columns)
	}
	return isNullWith(e, columns)
}

// isNullWith reports whether e is NULL whenever all the given columns are.
func isNullWith(e *expr.Expr, columns map[int]bool) bool {
	switch op := e.Op; {
	case op == expr.Column:
		return columns[e.Index]
	case op == expr.In:
		return isNullWith(e.Args[0], columns)
	case op.IsComparison(), op == expr.Not, op == expr.Cast, op == expr.Call && !e.Func.TakesNulls:
		return slices.ContainsFunc(e.Args, func(arg *expr.Expr) bool { return isNullWith(arg, columns) })
	}
	return false
}

func (g *joinGraph) add(node logical.Node, kind logical.JoinKind, on []*expr.Expr) {
	m := &member{node: node, Description: logical.Describe(node), kind: kind, on: on}
	for id := range m.Defines {
		g.owners[id] = m
	}
	g.members = append(g.members, m)
}

// existsIn returns the EXISTS that a condition is, or is the negation of, if it is correlated.
func (p *planner) existsIn(condition *expr.Expr) (exists *expr.Expr, negated bool) {
	if condition.Op == expr.Not {
		condition, negated = condition.Args[0], true
	}
	if condition.Op != expr.Subquery || !every(condition.Args, pushable) {
		return nil, false
	}
	if sub := p.subqueries[condition.Index]; sub.Kind != logical.Exists || sub.Volatile || len(sub.Free) == 0 {
		return nil, false
	}
	return condition, negated
}

// isJoinable reports whether a condition can become a semi-join or an anti-join: its subquery
// must be correlated in its WHERE alone, and with the rows that the condition is about.
func (p *planner) isJoinable(condition *expr.Expr) bool {
	exists, _ := p.existsIn(condition)
	if exists == nil || !slices.ContainsFunc(exists.Columns(), p.isLocal) {
		return false
	}
	filter, ok := p.subqueries[exists.Index].Node.(*logical.Filter)
	return ok && len(logical.Describe(filter.Input).Free) == 0
}

func (p *planner) isLocal(id int) bool {
	_, outer := p.outer[id]
	return !outer
}

// joinExists makes a member of a condition that is joinable, and reports whether it did.
func (g *joinGraph) joinExists(condition *expr.Expr) bool {
	const maxMembers = 64
	if len(g.members) >= maxMembers || !g.isJoinable(condition) {
		return false
	}
	exists, negated := g.existsIn(condition)
	if slices.ContainsFunc(g.members, func(m *member) bool { return m.exists == g.subqueries[exists.Index] }) {
		return false // a second copy of it would have the same IDs
	}
	sub := g.subqueries[exists.Index]
	filter := sub.Node.(*logical.Filter)
	on := substitutionOf(sub.Free, exists.Args).applyAll(filter.Condition.Conjuncts())
	defer func() { g.members[len(g.members)-1].exists = sub }()
	if negated {
		g.add(filter.Input, logical.AntiJoin, on)
		return true
	}
	keys, equalities, ok := g.distinctKeys(filter.Input, on)
	ok = ok && !slices.ContainsFunc(equalities, (*expr.Expr).MayFail) // one key may guard another
	g.couldDistinct = g.couldDistinct || ok
	if ok && g.distinctExists {
		g.add(keys, logical.InnerJoin, equalities)
	} else {
		g.add(filter.Input, logical.SemiJoin, on)
	}
	return true
}

// distinctKeys returns the distinct values that a subquery's rows are compared with, and those
// comparisons. It fails unless they are all equalities.
func (p *planner) distinctKeys(input logical.Node, on []*expr.Expr) (keys *logical.Aggregate, equalities []*expr.Expr, ok bool) {
	own := logical.Describe(input).Defines
	isOwn := func(e *expr.Expr) bool { return every(e.Columns(), func(id int) bool { return own[id] }) }
	isOther := func(e *expr.Expr) bool { return every(e.Columns(), func(id int) bool { return !own[id] }) }
	where, correlated := partition(on, isOwn)
	keys = &logical.Aggregate{Input: input}
	if len(where) > 0 {
		keys.Input = &logical.Filter{Input: input, Condition: expr.NewAnd(where...)}
	}
	for _, e := range correlated {
		if e.Op != expr.Equal {
			return nil, nil, false
		}
		inner, outer := e.Args[0], e.Args[1]
		if !isOwn(inner) {
			inner, outer = outer, inner
		}
		if !isOwn(inner) || !isOther(outer) {
			return nil, nil, false
		}
		id := p.binder.NewColumn("", "", inner.Type)
		keys.Keys, keys.IDs = append(keys.Keys, inner), append(keys.IDs, id)
		equalities = append(equalities, expr.NewCompare(expr.Equal, outer, p.column(id)))
	}
	return keys, equalities, len(equalities) > 0
}

// membersOf returns the members whose columns e reads.
func (g *joinGraph) membersOf(e *expr.Expr) (members []*member) {
	for _, id := range e.Columns() {
		if m := g.owners[id]; m != nil && !slices.Contains(members, m) {
			members = append(members, m)
		}
	}
	return members
}

// place decides where each condition is applied.
func (g *joinGraph) place() {
	for _, m := range g.members {
		if m.kind == logical.InnerJoin {
			g.where, m.on = append(g.where, m.on...), nil
		}
		for _, id := range m.Free {
			if other := g.owners[id]; other != nil {
				m.lateral, m.after = append(m.lateral, id), append(m.after, other)
			}
		}
		for _, e := range g.withGuardedKeys(m) {
			others := slices.DeleteFunc(g.membersOf(e), func(other *member) bool { return other == m })
			if len(others) == 0 && g.isMovable(e) {
				m.where = append(m.where, e)
			} else {
				m.after = append(m.after, others...)
				g.addCondition(e, append(others, m), m)
			}
		}
	}
	for _, e := range g.where {
		switch members := g.membersOf(e); {
		case !g.isMovable(e), len(members) == 1 && runsSubqueryPerRow(e):
			g.last = append(g.last, e)
		case len(members) == 0:
			g.members[0].where = append(g.members[0].where, e)
		case len(members) == 1 && members[0].kind == logical.InnerJoin:
			members[0].where = append(members[0].where, e)
		default:
			g.addCondition(e, members, nil)
		}
	}
}

// withGuardedKeys returns the conditions of a member's outer join or semi-join. A key is computed for every row of the
// other side. If it may fail, it is made NULL for the rows that the conditions on that side alone reject.
func (g *joinGraph) withGuardedKeys(m *member) []*expr.Expr {
	isOuter := func(e *expr.Expr) bool { return !slices.Contains(g.membersOf(e), m) }
	guards, _ := partition(m.on, func(e *expr.Expr) bool {
		return isOuter(e) && e.Volatility() != expr.Volatile && !runsSubqueryPerRow(e)
	})
	risky, safe := partition(guards, (*expr.Expr).MayFail)
	guards = append(safe, risky...)
	on, guarded := slices.Clone(m.on), 0
	for i, e := range on {
		if len(guards) == 0 || e.Op != expr.Equal || isOuter(e) || guarded == maxParts {
			continue
		}
		if side := slices.IndexFunc(e.Args, isOuter); side >= 0 && e.Args[side].MayFail() {
			key, args := e.Args[side], slices.Clone(e.Args)
			args[side] = &expr.Expr{Op: expr.Case, Type: key.Type}
			for _, guard := range guards {
				args[side].Args = append(args[side].Args, expr.NewCompare(expr.Distinct, guard, trueConst), expr.NewConst(datum.Null, key.Type))
			}
			args[side].Args = append(args[side].Args, key)
			on[i], guarded = expr.NewCompare(expr.Equal, args[0], args[1]), guarded+1
		}
	}
	return on
}

func (g *joinGraph) addCondition(e *expr.Expr, members []*member, of *member) {
	c := &joinCondition{Expr: e, number: len(g.conditions), members: members, of: of, sides: g.sidesOf(e)}
	if e.Op == expr.Or && len(e.Args) <= maxParts && e.Volatility() != expr.Volatile {
		c.arms = make([][]*joinCondition, len(e.Args))
		for i, arm := range e.Args {
			for _, part := range arm.Conjuncts() {
				// A key is computed for every row, so it must not be one that fails where the OR would not have come to it.
				if part.Op == expr.Equal && every(part.Args, isColumn) {
					c.arms[i] = append(c.arms[i], &joinCondition{Expr: part, sides: g.sidesOf(part)})
				}
			}
		}
	}
	g.conditions = append(g.conditions, c)
	for _, m := range members {
		m.conditions = append(m.conditions, c)
	}
}

func (g *joinGraph) sidesOf(e *expr.Expr) (sides [2][]*member) {
	if e.Op == expr.Equal && e.Volatility() != expr.Volatile {
		sides = [2][]*member{g.membersOf(e.Args[0]), g.membersOf(e.Args[1])}
	}
	return sides
}

// planMembers plans each member by itself.
func (g *joinGraph) planMembers() {
	g.need = g.need.reading(g.last...)
	read := slices.Clone(g.need.columns)
	for _, c := range g.conditions {
		read = append(read, c.Columns()...)
	}
	for _, m := range g.members {
		read = append(read, m.lateral...)
	}
	for _, id := range union(read, nil) {
		if m := g.owners[id]; m != nil {
			m.columns = append(m.columns, id)
		}
	}
	for _, m := range g.members {
		m.plan, m.params = g.withParams(m.lateral, func() relation { return g.buildMember(m, need{}) })
	}
	for _, c := range g.conditions {
		c.selectivity = g.selectivity(c.Expr)
		if len(c.sides[0]) == 1 && len(c.sides[1]) == 1 {
			left, right := c.sides[0][0].plan.Rows, c.sides[1][0].plan.Rows
			c.selectivity = g.equalShare(c.Args[0], c.Args[1], left, right)
			c.commonest = g.commonestKeys ||
				g.hasCommonestKey(c.sides[0][0], c.Args[0], c.Args[1]) || g.hasCommonestKey(c.sides[1][0], c.Args[1], c.Args[0])
			if c.commonest {
				c.selectivity += max(g.commonestShare(c.Args[0], right), g.commonestShare(c.Args[1], left))
			}
		}
	}
}

// buildMember plans a member with its own conditions, beside those of n.
func (g *joinGraph) buildMember(m *member, n need) relation {
	n.columns, n.where = m.columns, slices.Concat(m.where, n.where)
	if join, ok := m.node.(*logical.Join); ok && join.Kind == logical.FullJoin {
		return g.narrow(g.filtered(n, none, func(n need) relation { return g.fullJoin(join, n) }), m.columns)
	}
	return g.narrow(g.build(m.node, n), m.columns)
}

// fullJoin plans a join that keeps the rows of both sides.
func (p *planner) fullJoin(node *logical.Join, n need) relation {
	below := need{columns: n.columns}.reading(node.On)
	outer, inner := p.narrow(p.build(node.Left, below), below.columns), p.narrow(p.build(node.Right, below), below.columns)
	if outer.Rows < inner.Rows {
		outer, inner = inner, outer
	}
	reads := func(e *expr.Expr, r relation) bool {
		return slices.ContainsFunc(e.Columns(), func(id int) bool { _, ok := r.slots[id]; return ok })
	}
	join, pairs := &Join{Kind: logical.FullJoin, Inner: inner.node, AnyOrder: true}, outer.Rows*inner.Rows
	var rest []*expr.Expr
	var key JoinKey
	for _, e := range node.On.Conjuncts() {
		if e.Op != expr.Equal || e.Volatility() == expr.Volatile {
			rest = append(rest, e)
			continue
		}
		left, right := e.Args[0], e.Args[1]
		if reads(left, inner) {
			left, right = right, left
		}
		if reads(left, inner) || reads(right, outer) {
			rest = append(rest, e)
			continue
		}
		key = JoinKey{append(key.Outer, p.lower(left, outer.slots)), append(key.Inner, p.lower(right, inner.slots))}
		join.Keys = []JoinKey{key}
		pairs *= p.equalShare(left, right, outer.Rows, inner.Rows)
	}
	e := hashJoinEstimate(outer.Estimate, inner.Estimate, pairs)
	e.Rows = max(pairs*p.selectivityOfAll(rest), outer.Rows, inner.Rows)
	r := p.joined(join, outer, inner, e)
	join.Condition = p.lower(expr.NewAnd(rest...), r.slots)
	return r
}

// joined completes a Join, and returns its relation.
func (p *planner) joined(join *Join, outer, inner relation, e Estimate) relation {
	join.Outer, join.OuterWidth, join.InnerWidth = outer.node, outer.width, inner.width
	r := relation{slots: make(layout, len(outer.slots)+len(inner.slots)), width: outer.width + inner.width, Estimate: e}
	for id, slot := range outer.slots {
		r.slots[id] = slot
	}
	for id, slot := range inner.slots {
		r.slots[id] = outer.width + slot
	}
	p.fail(p.Env.Reserve(r.width * slotBytes))
	return r.with(join)
}

// slotBytes is what a plan keeps for a column that passes through a join.
const slotBytes = 128
