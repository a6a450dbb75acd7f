package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/expr"
)

// This file orders the members of a joinGraph, and picks a method for each join. The search is
// greedy: from each of a few first members, it keeps adding the member that is cheapest to add.

// LookupBatch is the most outer rows that a lookup join probes for at once.
const LookupBatch = 1024

// A joinOrder is a left-deep tree of joins, as far as it has been chosen.
type joinOrder struct {
	first  *member
	start  relation // the plan of first
	steps  []joinStep
	joined map[*member]bool
	Estimate

	fraction float64 // of the rows that will be read
	ordered  bool    // the order of start is the one that is needed, so it must be kept
}

// A joinStep joins one more member.
type joinStep struct {
	member  *member
	keys    []joinKey
	either  []joinKey        // if there are no keys, one from each arm of an OR among the others
	others  []*joinCondition // that decide which rows match
	filters []*joinCondition // on the result of an outer join
	probe   *probe           // nil for a hash join
	swapped bool             // the hash table holds the rows so far, and not the member's
	Estimate
}

// A joinKey is an equality between the rows so far and a member.
type joinKey struct {
	*joinCondition
	outer, inner *expr.Expr
}

// A probe is a plan for the rows of a member that may match some outer rows.
type probe struct {
	relation
	params  []int
	values  []*expr.Expr // of the parameters
	batched bool
	perRun  float64 // the cost of a run, apart from that of
	perKey  float64 // each outer row
	once    float64 // and of the commonest key, if the planner expects that
	common  *CommonKeys
}

// order returns the cheapest order that it finds.
func (g *joinGraph) order() *joinOrder {
	firsts := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return m.kind != logical.InnerJoin || len(m.after) > 0 })
	slices.SortStableFunc(firsts, func(a, b *member) int { return cmp.Compare(a.plan.Rows, b.plan.Rows) })
	const maxPairs = 512 // a search from one member takes quadratic time
	tries := min(len(firsts), max(1, maxPairs/(len(g.members)*len(g.members))))
	var best *joinOrder
	consider := func(o *joinOrder) {
		g.complete(o)
		if best == nil || g.priceOf(o) < g.priceOf(best) {
			best = o
		}
	}
	for _, m := range firsts[:tries] {
		consider(&joinOrder{first: m, start: m.plan, fraction: 1})
	}
	// The plans above read all their rows. If only a few are wanted, a plan that streams may be better.
	fraction := 1.0
	if g.need.limit > 0 {
		fraction = min(1, g.need.limit/(best.Rows*g.selectivityOfAll(g.last)))
	}
	sorters := g.membersOf(expr.NewAnd(logical.SortExprs(g.need.order)...))
	for i, m := range firsts {
		streams := len(g.need.order) == 0 && fraction < 1 && i < tries
		if !streams && (len(sorters) != 1 || sorters[0] != m) || m.Volatile || !g.mayExplore() {
			continue
		}
		n := need{order: g.need.order}
		if fraction < 1 {
			n.limit = max(1, fraction*m.plan.Rows)
		}
		if start := g.guessingLimit(func() relation { return g.buildMember(m, n) }); streams || start.sorted {
			consider(&joinOrder{first: m, start: start, fraction: fraction, ordered: !streams})
		}
	}
	return best
}

func (g *joinGraph) priceOf(o *joinOrder) float64 {
	n := g.need
	n.limit /= g.selectivityOfAll(g.last)
	return relation{sorted: o.ordered, Estimate: o.Estimate}.price(n)
}

// complete adds all the other members to an order.
func (g *joinGraph) complete(o *joinOrder) {
	o.joined, o.Estimate = map[*member]bool{o.first: true}, o.start.Estimate
	for len(o.joined) < len(g.members) && g.err == nil {
		var best joinStep
		bestScore, bestConnected := 0.0, false
		for _, m := range g.members {
			if o.joined[m] || !every(m.after, func(other *member) bool { return o.joined[other] }) {
				continue
			}
			g.fail(g.Env.Step((1 + len(m.conditions)) * conditionWork))
			step := g.step(o, m)
			// A cross product comes last, since nothing can make up for it. The rows that a step yields
			// count beside its cost, because every later step pays for them.
			connected := len(step.keys)+len(step.others)+len(m.lateral) > 0 || m.plan.Rows <= 1
			score := step.costOf(o.fraction) + o.fraction*step.Rows*laterCost
			if best.member == nil || connected && !bestConnected || connected == bestConnected && score < bestScore {
				best, bestScore, bestConnected = step, score, connected
			}
		}
		o.steps, o.Estimate, o.joined[best.member] = append(o.steps, best), best.Estimate, true
	}
}

// laterCost is a guess at what the rest of a plan spends on a row.
const laterCost = lookupCost

// step returns the cheapest way to join a member next.
func (g *joinGraph) step(o *joinOrder, m *member) joinStep {
	s := o.conditionsFor(m)
	pairs := o.Rows * m.plan.Rows // that are compared
	for i, key := range s.keys {
		// Several keys are seldom independent, and taking them to be would leave too few rows.
		pairs *= math.Pow(key.selectivity, 1/float64(int(1)<<min(i, 8)))
	}
	rows := s.rowsFrom(o.Rows, pairs)
	if len(s.either) > 0 {
		share := 0.0
		for _, key := range s.either {
			share += g.equalShare(key.outer, key.inner, o.Rows, m.plan.Rows)
		}
		pairs *= min(share, 1)
	}
	if len(m.lateral) > 0 {
		s.probe = &probe{relation: m.plan, params: m.params, values: g.columns(m.lateral), perKey: m.plan.Cost}
		s.Estimate = s.probe.estimate(o.Estimate, o.Rows*m.plan.Rows)
		s.Rows = rows
		return s
	}
	s.Estimate = hashJoinEstimate(o.Estimate, m.plan.Estimate, pairs)
	isCheaper := func(e Estimate) bool { return e.costOf(o.fraction) < s.costOf(o.fraction) }
	maySwap := !o.ordered && (m.kind == logical.InnerJoin || m.kind == logical.LeftJoin && len(s.either) == 0)
	if e := hashJoinEstimate(m.plan.Estimate, o.Estimate, pairs); maySwap && isCheaper(e) {
		s.Estimate, s.swapped = e, true
	}
	var probes []*probe
	switch {
	case !m.Arbitrary:
		probes = []*probe{g.batchedProbe(&s), g.rowProbe(&s)}
	case o.Rows < LookupBatch: // it may be read only once
		probes = []*probe{g.batchedProbe(&s)}
	}
	for _, probe := range probes {
		if probe != nil && isCheaper(probe.estimate(o.Estimate, o.Rows*probe.Rows)) {
			s.Estimate, s.swapped, s.probe = probe.estimate(o.Estimate, o.Rows*probe.Rows), false, probe
		}
	}
	s.Rows = rows
	return s
}

// conditionsFor returns a step with the conditions that can be applied once a member is joined.
func (o *joinOrder) conditionsFor(m *member) joinStep {
	s := joinStep{member: m}
	for _, c := range m.conditions {
		key, isKey := o.keyOf(c, m)
		switch {
		case !every(c.members, func(other *member) bool { return other == m || o.joined[other] }):
		case c.of == nil && m.kind != logical.InnerJoin:
			s.filters = append(s.filters, c)
		case isKey:
			s.keys = append(s.keys, key)
		default:
			s.others = append(s.others, c)
		}
	}
	for i := 0; i < len(s.others) && len(s.keys)+len(s.either) == 0; i++ {
		s.either = o.keysOfArms(s.others[i], m)
	}
	slices.SortStableFunc(s.keys, func(a, b joinKey) int { return cmp.Compare(a.selectivity, b.selectivity) })
	return s
}

// keyOf reports whether a condition is an equality between the rows so far and a member.
func (o *joinOrder) keyOf(c *joinCondition, m *member) (joinKey, bool) {
	for side, outer := range c.sides {
		inner := c.sides[1-side]
		if len(outer) > 0 && len(inner) == 1 && inner[0] == m && every(outer, func(other *member) bool { return o.joined[other] }) {
			return joinKey{c, c.Args[side], c.Args[1-side]}, true
		}
	}
	return joinKey{}, false
}

// keysOfArms returns a key from each arm of an OR, or none if some arm has none.
func (o *joinOrder) keysOfArms(c *joinCondition, m *member) (keys []joinKey) {
	for i, arm := range c.arms {
		for _, equality := range arm {
			if key, ok := o.keyOf(equality, m); ok && len(keys) == i {
				keys = append(keys, key)
			}
		}
	}
	if len(keys) < len(c.arms) {
		return nil
	}
	return keys
}

// rowsFrom estimates the rows of a step, given the outer rows and the pairs that agree in their keys.
func (s *joinStep) rowsFrom(outer, pairs float64) float64 {
	rows := pairs
	for _, c := range s.others {
		rows *= c.selectivity
	}
	switch s.member.kind {
	case logical.LeftJoin:
		rows = max(rows, outer)
	case logical.SemiJoin:
		rows = min(rows, outer)
	case logical.AntiJoin:
		rows = max(outer-rows, outer*unknownShare)
	}
	for _, c := range s.filters {
		rows *= c.selectivity
	}
	return min(max(rows, 1), maxEstimate)
}

func hashJoinEstimate(outer, inner Estimate, pairs float64) Estimate {
	build := inner.Cost + inner.Rows*hashCost
	return Estimate{Startup: outer.Startup + build, Cost: outer.Cost + build + (outer.Rows+pairs)*rowCost}
}

func (p *probe) estimate(outer Estimate, pairs float64) Estimate {
	runs := outer.Rows
	if p.batched {
		runs = math.Ceil(outer.Rows / LookupBatch)
	}
	return Estimate{
		Startup: outer.Startup + p.once + p.perRun + p.perKey,
		Cost:    outer.Cost + p.once + runs*p.perRun + outer.Rows*p.perKey + (outer.Rows+pairs)*rowCost,
	}
}

// probeFor returns the probe of a member under a name, and builds it the first time. It may be nil.
func (g *joinGraph) probeFor(m *member, name string, build func() *probe) *probe {
	found, ok := m.probes[name]
	if ok || m.Volatile || !g.mayExplore() {
		return found
	}
	if m.probes == nil {
		m.probes = map[string]*probe{}
	}
	m.probes[name] = build()
	return m.probes[name]
}

// batchedProbe plans a member with the conditions key = ANY (the keys of a batch of outer rows).
// They are pushed down like any others, so they reach an index through views, unions and groupings too.
func (g *joinGraph) batchedProbe(s *joinStep) *probe {
	keys := slices.DeleteFunc(slices.Clone(s.keys), func(key joinKey) bool {
		return key.outer.Type.Array || !pushable(key.inner) || !pushable(key.outer)
	})
	if len(keys) == 0 {
		return nil
	}
	name := "batched"
	for _, key := range keys {
		name += fmt.Sprint(" ", key.number)
	}
	return g.probeFor(s.member, name, func() *probe {
		defer func(was bool) { g.commonestKeys = was }(g.commonestKeys)
		g.commonestKeys = g.commonestKeys || slices.ContainsFunc(keys, func(key joinKey) bool { return key.commonest })
		p, n, group := &probe{batched: true}, need{}, len(g.plan.InnerParams)+1
		for _, key := range keys {
			array, param := key.outer.Type.ArrayOf(), g.newParam("batch of "+g.describeKey(key.outer))
			p.params, p.values = append(p.params, param), append(p.values, key.outer)
			n.where = append(n.where, expr.ParallelAny(key.inner, expr.NewParam(param, array), group))
		}
		p.relation = g.buildMember(s.member, n)
		// It was estimated for one key. What it reads for that one it reads for each, unless that is all there is.
		p.perRun = min(p.Cost, callCost)
		if p.Cost >= s.member.plan.Cost {
			p.perRun = p.Cost
		}
		p.perKey = p.Cost - p.perRun + rowCost
		for i := 0; i < len(keys) && p.Cost < s.member.plan.Cost; i++ {
			g.noteSkew(p, i, keys[i].inner)
		}
		return p
	})
}

func (g *joinGraph) describeKey(e *expr.Expr) string {
	if isColumn(e) {
		return g.columnName(e.Index)
	}
	return "keys"
}

// rowProbe plans a member with all the conditions of a step, for one outer row. That suits
// conditions other than equalities, and joins that need only the first match.
func (g *joinGraph) rowProbe(s *joinStep) *probe {
	m := s.member
	firstOnly := m.kind == logical.SemiJoin || m.kind == logical.AntiJoin
	conditions := slices.Clone(s.others)
	if len(conditions) == 0 && !firstOnly {
		return nil
	}
	for _, key := range s.keys {
		conditions = append(conditions, key.joinCondition)
	}
	name, n := "row", need{}
	for _, c := range conditions {
		if c.Volatility() == expr.Volatile {
			return nil
		}
		name, n.where = name+fmt.Sprint(" ", c.number), append(n.where, c.Expr)
	}
	if firstOnly {
		n.limit = 1
	}
	return g.probeFor(m, name, func() *probe {
		outer := slices.DeleteFunc(logical.ColumnsOf(n.where), func(id int) bool { return g.owners[id] == nil || g.owners[id] == m })
		p := &probe{values: g.columns(outer)}
		p.relation, p.params = g.withParams(outer, func() relation { return g.buildMember(m, n) })
		p.perKey = p.price(n)
		if firstOnly {
			p.Rows = 1
		}
		return p
	})
}

// assemble makes the nodes of an order.
func (g *joinGraph) assemble(o *joinOrder) relation {
	// A column is carried along until the last step that reads it.
	lastRead := map[int]int{}
	for i, s := range o.steps {
		for _, c := range slices.Concat(s.others, s.filters) {
			noteRead(lastRead, c.Columns(), i)
		}
		for _, key := range s.keys {
			noteRead(lastRead, key.Columns(), i)
		}
		noteRead(lastRead, s.member.lateral, i)
	}
	noteRead(lastRead, g.need.columns, len(o.steps))
	r := o.start
	for i, s := range o.steps {
		var carried []int
		for id := range r.slots {
			if last, ok := lastRead[id]; ok && last >= i {
				carried = append(carried, id)
			}
		}
		r = g.assembleStep(g.cut(r, union(carried, nil)), s, o.ordered)
	}
	r.sorted = o.ordered
	return r
}

func noteRead(lastRead map[int]int, ids []int, step int) {
	for _, id := range ids {
		lastRead[id] = step
	}
}

func (g *joinGraph) assembleStep(outer relation, s joinStep, ordered bool) relation {
	join, inner := &Join{Kind: s.member.kind, AnyOrder: !ordered}, s.member.plan
	if s.swapped {
		outer, inner = inner, outer
		if join.Kind == logical.LeftJoin {
			join.Kind = logical.RightJoin
		}
	}
	if len(s.member.lateral) == 0 {
		join.Inner = inner.node
	}
	if s.probe != nil {
		join.Probe, join.Batched, join.Bindings = s.probe.node, s.probe.batched, g.bindings(s.probe.params, s.probe.values, outer.slots)
		join.Common, join.Once = s.probe.common, s.member.Arbitrary
		join.OuterLocks = g.plan.Writes != "" && mayLock(outer.node)
	}
	for i, key := range slices.Concat(s.keys, s.either) {
		if s.swapped {
			key.outer, key.inner = key.inner, key.outer
		}
		if i == 0 || len(s.either) > 0 {
			join.Keys = append(join.Keys, JoinKey{})
		}
		last := &join.Keys[len(join.Keys)-1]
		last.Outer, last.Inner = append(last.Outer, g.lower(key.outer, outer.slots)), append(last.Inner, g.lower(key.inner, inner.slots))
	}
	r := g.joined(join, outer, inner, s.Estimate)
	join.Condition = g.lower(expr.NewAnd(exprsOf(s.others)...), r.slots)
	filtered := g.filter(r, exprsOf(s.filters))
	filtered.Estimate = s.Estimate
	return filtered.with(filtered.node)
}

func exprsOf(conditions []*joinCondition) (exprs []*expr.Expr) {
	for _, c := range conditions {
		exprs = append(exprs, c.Expr)
	}
	return exprs
}
