package plan

import (
	"maps"
	"math"
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A need is what the planner asks of a logical node. Its expressions name columns by ID.
type need struct {
	columns []int          // that are read further up; it may list some that the node lacks
	where   []*expr.Expr   // conditions that the plan must apply
	order   []expr.SortKey // that would save a sort; the plan may ignore it
	limit   float64        // how many rows will be taken, in that order; 0 for all
}

// reading returns n, with the columns of some expressions added.
func (n need) reading(exprs ...*expr.Expr) need {
	n.columns = union(n.columns, logical.ColumnsOf(exprs))
	return n
}

func union(a, b []int) []int {
	both := slices.Concat(a, b)
	slices.Sort(both)
	return slices.Compact(both)
}

func (n need) has(id int) bool {
	_, found := slices.BinarySearch(n.columns, id)
	return found
}

// A layout says in which slot of a row each column is.
type layout map[int]int

// layoutOf returns the layout of a row that has the given columns in order.
func layoutOf(ids []int) layout {
	slots := make(layout, len(ids))
	for slot, id := range ids {
		slots[id] = slot
	}
	return slots
}

// A relation is the plan of a logical node.
type relation struct {
	node   Node
	slots  layout
	width  int
	sorted bool // it has the order of the need that it was built for
	Estimate
}

// newRelation returns the relation of a node whose rows have the given columns.
func newRelation(node Node, ids []int, e Estimate) relation {
	return relation{slots: layoutOf(ids), width: len(ids), Estimate: e}.with(node)
}

// with returns r with a new top node, to which it gives its estimate.
func (r relation) with(node Node) relation {
	r.Rows = min(max(r.Rows, 1), maxEstimate)
	r.Startup, r.Cost = min(r.Startup, maxEstimate), min(r.Cost, maxEstimate)
	r.node, *node.Estimated() = node, r.Estimate
	return r
}

// maxEstimate keeps the products of a large join finite.
const maxEstimate = 1e100

// costOf returns the cost of so large a part of the rows.
func (e Estimate) costOf(fraction float64) float64 {
	return e.Startup + (e.Cost-e.Startup)*min(fraction, 1)
}

// price returns what it costs to meet a need from r, with a sort if that is missing.
func (r relation) price(n need) float64 {
	switch {
	case len(n.order) > 0 && !r.sorted:
		return r.Cost + r.Rows*sortCost
	case n.limit > 0:
		return r.costOf(n.limit / r.Rows)
	}
	return r.Cost
}

// lower rewrites an expression to read a row with the given layout. A column that the row lacks
// belongs to an outer query or to an outer row of a join, and becomes a parameter.
func (p *planner) lower(e *expr.Expr, slots layout) *expr.Expr {
	return e.Rewrite(func(part *expr.Expr) *expr.Expr {
		if part.Op == expr.Subquery {
			p.subplan(part.Index)
		}
		if part.Op != expr.Column {
			return nil
		}
		if slot, ok := slots[part.Index]; ok {
			if slot == part.Index {
				return part
			}
			return expr.NewColumn(slot, part.Type)
		}
		param, ok := p.outer[part.Index]
		if !ok {
			p.fail(errMisplacedColumn)
		}
		return expr.NewParam(param, part.Type)
	})
}

func (p *planner) lowerAll(exprs []*expr.Expr, slots layout) []*expr.Expr {
	lowered := make([]*expr.Expr, len(exprs))
	for i, e := range exprs {
		lowered[i] = p.lower(e, slots)
	}
	return lowered
}

func (p *planner) lowerOrder(keys []expr.SortKey, slots layout) []expr.SortKey {
	keys = slices.Clone(keys)
	for i := range keys {
		keys[i].Expr = p.lower(keys[i].Expr, slots)
	}
	return keys
}

// newParam returns the number of a new parameter, which an operator will set. EXPLAIN shows it by name.
func (p *planner) newParam(name string) int {
	p.plan.InnerParams = append(p.plan.InnerParams, name)
	return len(p.binder.Params) + len(p.plan.InnerParams) - 1
}

func (p *planner) columnName(id int) string {
	column := p.binder.Columns[id]
	if column.Relation == "" {
		return expr.QuoteIdentifier(column.Name)
	}
	return expr.QuoteIdentifier(column.Relation) + "." + expr.QuoteIdentifier(column.Name)
}

// withParams builds a plan in which some columns are parameters. It returns the parameter of each.
func (p *planner) withParams(ids []int, build func() relation) (relation, []int) {
	outer, params := p.outer, make([]int, len(ids))
	p.outer = make(map[int]int, len(outer)+len(ids))
	maps.Copy(p.outer, outer)
	for i, id := range ids {
		params[i] = p.newParam(p.columnName(id))
		p.outer[id] = params[i]
	}
	r := build()
	p.outer = outer
	return r, params
}

// subplan plans a subquery the first time that it is met.
func (p *planner) subplan(index int) *Subplan {
	if p.plan.Subplans[index] == nil {
		sub := p.subqueries[index]
		defer func(guessed int) { p.guessedLimits = guessed }(p.guessedLimits)
		p.guessedLimits = 0
		n := need{columns: union(sub.IDs, nil)}
		if sub.Kind == logical.Exists {
			n.limit = 1
		}
		r, params := p.withParams(sub.Free, func() relation { return p.arrange(p.build(sub.Node, n), sub.IDs) })
		p.plan.Subplans[index] = &Subplan{sub, r.node, params}
	}
	return p.plan.Subplans[index]
}

// perRow returns what it costs to evaluate some lowered expressions for one row.
func (p *planner) perRow(exprs ...*expr.Expr) float64 {
	cost := rowCost
	for _, e := range exprs {
		e.Walk(func(part *expr.Expr) bool {
			if part.Op == expr.Subquery && len(p.subqueries[part.Index].Free) > 0 && part.Contains(isColumn) {
				cost += p.subplan(part.Index).Root.Estimated().Cost
			}
			return true
		})
	}
	return cost
}

func (p *planner) column(id int) *expr.Expr { return expr.NewColumn(id, p.binder.Columns[id].Type) }

// arrange returns a relation whose rows begin with the given columns.
func (p *planner) arrange(r relation, ids []int) relation {
	for slot, id := range ids {
		if at, ok := r.slots[id]; !ok || at != slot {
			return p.cut(r, ids)
		}
	}
	return r
}

// cut returns a relation whose rows have just the given columns.
func (p *planner) cut(r relation, ids []int) relation {
	project, unchanged := &Project{Input: r.node, Exprs: make([]*expr.Expr, len(ids))}, len(ids) == r.width
	for slot, id := range ids {
		project.Exprs[slot] = p.lower(p.column(id), r.slots)
		unchanged = unchanged && project.Exprs[slot].Op == expr.Column && project.Exprs[slot].Index == slot
	}
	r.slots, r.width = layoutOf(ids), len(ids)
	if unchanged {
		return r
	}
	return r.with(project)
}

// narrow drops the columns that are not listed, before rows are copied or stored.
func (p *planner) narrow(r relation, columns []int) relation {
	return p.cut(r, slices.DeleteFunc(slices.Clone(columns), func(id int) bool {
		_, ok := r.slots[id]
		return !ok
	}))
}

// filter applies conditions at the gateway.
func (p *planner) filter(r relation, conditions []*expr.Expr) relation {
	if len(conditions) == 0 {
		return r
	}
	// Subqueries go last, so that they run for fewer rows.
	cheap, costly := partition(conditions, func(e *expr.Expr) bool { return !logical.HasSubquery(e) })
	condition := p.lower(expr.NewAnd(slices.Concat(cheap, costly)...), r.slots)
	r.Cost += r.Rows * p.perRow(condition)
	r.Rows *= p.selectivityOfAll(conditions)
	return r.with(&Filter{Input: r.node, Condition: condition})
}

// filtered builds a node that can apply only some conditions itself, and applies the others above it.
func (p *planner) filtered(n need, takes func(*expr.Expr) bool, build func(need) relation) relation {
	var kept []*expr.Expr
	n.where, kept = partition(n.where, takes)
	if len(kept) == 0 {
		return build(n)
	}
	n = n.reading(kept...)
	n.limit = min(n.limit/p.selectivityOfAll(kept), math.MaxInt64)
	return p.filter(p.guessingLimit(func() relation { return build(n) }), kept)
}

// guessingLimit builds the input of an operator that drops rows. Any limit on it rests on a guess of how many.
func (p *planner) guessingLimit(build func() relation) relation {
	p.guessedLimits++
	defer func() { p.guessedLimits-- }()
	return build()
}

func none(*expr.Expr) bool { return false }

func partition[T any](items []T, holds func(T) bool) (yes, no []T) {
	for _, item := range items {
		if holds(item) {
			yes = append(yes, item)
		} else {
			no = append(no, item)
		}
	}
	return yes, no
}

// A substitution replaces columns by the expressions that define them.
type substitution map[int]*expr.Expr

func substitutionOf(ids []int, exprs []*expr.Expr) substitution {
	s := make(substitution, len(exprs))
	for i, e := range exprs {
		s[ids[i]] = e
	}
	return s
}

func (s substitution) apply(e *expr.Expr) *expr.Expr {
	return e.Rewrite(func(part *expr.Expr) *expr.Expr {
		if part.Op != expr.Column {
			return nil
		}
		return s[part.Index]
	})
}

func (s substitution) applyAll(exprs []*expr.Expr) []*expr.Expr {
	applied := make([]*expr.Expr, len(exprs))
	for i, e := range exprs {
		applied[i] = s.apply(e)
	}
	return applied
}

func (s substitution) applyToOrder(order []expr.SortKey) []expr.SortKey {
	order = slices.Clone(order)
	for i, key := range order {
		order[i].Expr = s.apply(key.Expr)
	}
	return order
}

// allows reports whether e may be rewritten. The definitions that it reads must be safe to
// compute twice, and the result must be small: through nested queries it could double each time.
func (s substitution) allows(e *expr.Expr) bool { return s.allowsIf(e, pushable) }

// fits is allows for definitions that may be repeated, whatever they cost.
func (s substitution) fits(e *expr.Expr) bool {
	return s.allowsIf(e, func(*expr.Expr) bool { return true })
}

func (s substitution) allowsIf(e *expr.Expr, mayRepeat func(*expr.Expr) bool) bool {
	const maxSize = 16 << 10
	growth := 0
	unsafe := e.Contains(func(part *expr.Expr) bool {
		definition := s[part.Index]
		if part.Op != expr.Column || definition == nil || definition.Op == expr.Column {
			return false
		}
		growth += definition.Size()
		return growth > maxSize || !mayRepeat(definition)
	})
	return !unsafe && (growth == 0 || growth+e.Size() <= maxSize)
}

func isPrefix(wanted, order []expr.SortKey) bool {
	return len(wanted) <= len(order) && slices.EqualFunc(wanted, order[:len(wanted)], func(a, b expr.SortKey) bool {
		return a.Order == b.Order && a.Expr.Equal(b.Expr)
	})
}

var one = expr.NewConst(datum.NewInt(1), datum.Int8.Type())
