package plan

import (
	"bytes"
	"math"
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/stats"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A lookup join is priced for average keys, since the planner cannot know which keys its outer rows will have.
// One common key can make it cost a thousand times as much. To plan for that would keep most joins from using an index.
// So the plan lists the common keys with their costs, and the join looks at each batch before it probes. If the batch
// would cost more than a plan that was made for the commonest key, the executor turns to that plan.

// CommonKeys has what a probe costs for the values of one binding that are far more common than the average.
type CommonKeys struct {
	Binding int
	Costs   map[string]float64 // by the value's key
}

// skewOf returns the distribution of a join key if some of its values are far more common than the average.
func (p *planner) skewOf(key *expr.Expr) *stats.Distribution {
	from, ok := p.originOf(key)
	if !ok || p.profileOf(from.table).Table == nil {
		return nil
	}
	d := p.profileOf(from.table).Distribution(expr.NewColumn(from.slot, from.table.Columns[from.slot].Type))
	if len(d.Common) == 0 {
		return nil
	}
	return d
}

// noteSkew completes a batched probe whose inner key may be skewed.
func (p *planner) noteSkew(probe *probe, binding int, inner *expr.Expr) {
	d := p.skewOf(inner)
	perKey := rangeCostOf(probe.node, probe.params[binding])
	if d == nil || perKey == 0 || probe.common != nil {
		return
	}
	if p.commonestKeys { // it was estimated for that key, but only one of its keys is that common
		usual := d.Average() / d.Common[0].Share
		probe.once, probe.perKey, probe.Rows = perKey, probe.perKey-perKey*(1-usual), probe.Rows*usual
		perKey *= usual
	}
	probe.common = &CommonKeys{binding, map[string]float64{}}
	for _, common := range d.Common {
		probe.common.Costs[string(datum.AppendKey(nil, common.Value, datum.Order{}))] = perKey * common.Share / d.Average()
	}
}

// rangeCostOf returns what a plan spends on the entries and rows in the ranges that a parameter selects.
func rangeCostOf(node Node, param int) (cost float64) {
	if scan, ok := node.(*Scan); ok {
		if expr.NewAnd(scan.Conditions...).Contains(func(e *expr.Expr) bool { return e.Op == expr.Param && e.Index == param }) {
			return scan.rangeCost
		}
		return 0
	}
	for _, input := range node.Inputs() {
		cost += rangeCostOf(input, param)
	}
	return cost
}

// commonestShare returns the share of all pairs that match if the rows of one side include the commonest key of the other.
func (p *planner) commonestShare(key *expr.Expr, otherRows float64) float64 {
	if d := p.skewOf(key); d != nil {
		return d.Common[0].Share / otherRows
	}
	return 0
}

// hasCommonestKey reports whether the sample of a member's table shows that its rows include the commonest value of another's key.
// That is certain to be seen only in a small table. It matters only if the member has few of its table's rows: over all keys, the average is right.
func (g *joinGraph) hasCommonestKey(m *member, own, other *expr.Expr) bool {
	scan, where := tableOf(m.node)
	d := g.skewOf(other)
	if scan == nil || d == nil || !isColumn(own) || len(m.lateral) > 0 || g.profileOf(scan.Table).Table == nil {
		return false
	}
	const few = 0.25
	f, slots := g.profileOf(scan.Table), layoutOf(scan.IDs)
	where = slices.Concat(where, m.where)
	if m.plan.Rows > few*f.Rows || len(where) > maxEstimated || !every(where, func(e *expr.Expr) bool { return !logical.HasSubquery(e) }) {
		return false
	}
	where = g.lowerAll(where, slots)
	if !every(where, func(e *expr.Expr) bool { return g.matching(f, e) != nil }) {
		return false
	}
	commonest := datum.AppendKey(nil, d.Common[0].Value, datum.Order{})
	for row, matches := range g.matchingAll(f, where) {
		if matches && bytes.Equal(datum.AppendKey(nil, f.Sample[row].Values[slots[own.Index]], datum.Order{}), commonest) {
			return true
		}
	}
	return false
}

func isBatch(condition *expr.Expr) bool { return condition.Op == expr.Any && condition.Index != 0 }

// worstProbe returns what the commonest key would add to the cost of an order.
func (o *joinOrder) worstProbe() (worst float64) {
	for _, s := range o.steps {
		if s.probe != nil && s.probe.common != nil {
			for _, cost := range s.probe.common.Costs {
				worst = max(worst, cost)
			}
		}
	}
	return worst
}

// hedge gives the plan of a join a fallback, if a common key could make it cost far more than another.
func (p *planner) hedge(node logical.Node, n need, g *joinGraph, best relation) relation {
	const negligible = 5 * callCost
	if g.worstProbe < negligible || p.commonestKeys || !p.mayExplore() || logical.Describe(node).Volatile ||
		slices.ContainsFunc(n.where, func(e *expr.Expr) bool { return e.Volatility() == expr.Volatile }) {
		return best
	}
	p.commonestKeys = true
	_, safe := p.cheapestJoin(node, n)
	p.commonestKeys = false
	// The fallback's price holds for the commonest key. With a rarer key, a LIMIT is reached later in proportion.
	// The two costs then cross at their geometric mean, unless the fallback has read everything by then.
	whole := safe.price(need{order: n.order})
	const clearly = 1.5
	threshold := max(clearly*min(whole, math.Sqrt(safe.price(n)*g.worstProbe)), best.price(n))
	if p.err != nil || threshold >= g.worstProbe {
		return best
	}
	best, safe = p.narrow(best, n.columns), p.narrow(safe, n.columns)
	if best.sorted && !safe.sorted {
		safe = p.sort(safe, n.order)
	} else if safe.sorted && !best.sorted {
		best = p.sort(best, n.order)
	}
	return best.with(&Hedge{Input: best.node, Fallback: safe.node, Width: best.width, Threshold: threshold, Repeatable: g.isRepeatable()})
}

// isRepeatable reports whether every plan of the graph yields the same rows. With a LIMIT in a member, or a sum of floats, it may not.
func (g *joinGraph) isRepeatable() bool {
	return len(g.subqueries) == 0 && every(g.members, func(m *member) bool {
		scan, _ := tableOf(m.node)
		return scan != nil
	})
}
