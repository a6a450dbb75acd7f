package plan

import (
	"cmp"
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
	"ledgerline/internal/value/inverted"
)

// A WhatIf has Build plan with other indexes than the schema has. Such a plan must not run.
type WhatIf struct {
	// Tables stand in for those of the schema, from which they differ only in their secondary indexes.
	Tables map[catalog.TableID]*catalog.Table
	// Reads, unless it is nil, is told of each read that has a choice of index: the columns of its conditions and order, and how many rows meet those.
	Reads func(t *catalog.Table, columns []int, rows float64)
	// Suggest, unless it is nil, is given the keys of each index that might serve a read which the planner considers.
	// Those include the probes of joins, in orders that it then rejects.
	Suggest func(*catalog.Table, []catalog.Key)
}

// Cost returns the estimated cost of a whole plan that was built with a WhatIf.
func (p *Plan) Cost() float64 {
	cost := p.Root.Estimated().Cost
	for _, sub := range p.Subplans {
		switch {
		case sub == nil:
		case sub.Of.Kind == logical.Exists:
			cost += sub.Root.Estimated().costOf(1 / sub.Root.Estimated().Rows)
		default: // one that runs for each row is in Root's cost too, where this adds little
			cost += sub.Root.Estimated().Cost
		}
	}
	return cost
}

// suggest tells a WhatIf of a requirement, and offers it indexes for that.
func (p *planner) suggest(t *catalog.Table, d requirement) {
	if p.WhatIf == nil {
		return
	}
	f := p.profileOf(t)
	if p.WhatIf.Reads != nil {
		rows := 0.0
		if f.Table != nil {
			rows = f.Rows * p.share(f, d.where, false)
		}
		p.WhatIf.Reads(t, logical.ColumnsOf(d.exprs()), rows)
	}
	if p.WhatIf.Suggest == nil || f.Table == nil || f.Rows < minRows {
		return
	}
	p.suggestOrdered(t, f, d)
	for _, condition := range d.where[:min(len(d.where), maxEstimated)] {
		for i := 0; condition.Op == expr.Or && i < min(len(condition.Args), maxEstimated); i++ {
			p.suggestOrdered(t, f, requirement{where: condition.Args[i].Conjuncts()})
		}
		if keys := invertedKeys(nil, condition); keys != nil {
			p.WhatIf.Suggest(t, keys)
		}
	}
}

// invertedKeys appends the keys of an inverted index that would serve a condition. That takes one for each arm of an OR.
// An equality is left to an ordered index, which costs writes far less.
func invertedKeys(keys []catalog.Key, condition *expr.Expr) []catalog.Key {
	if condition.Op == expr.And || condition.Op == expr.Or {
		for _, arm := range condition.Args[:min(len(condition.Args), maxEstimated)] {
			keys = invertedKeys(keys, arm)
		}
		return keys
	}
	var possible Search
	for _, side := range condition.Args[:min(len(condition.Args), 2)] {
		for _, value := range append([]*expr.Expr{side}, side.Args...) { // a similarity has the key as its argument
			value = withSameTokens(value)
			for _, class := range inverted.ClassesOf(value.Type) {
				if class != inverted.Whole && dependsOnRowAlone(value) {
					possible.keys = append(possible.keys, searchKey{Key: inverted.Key{Class: class}, value: value})
				}
			}
		}
	}
	t, ok := possible.termOf(condition)
	if !ok || t.op == inverted.Equals || slices.ContainsFunc(keys, func(key catalog.Key) bool { return key.Expr.Equal(t.key.value) }) {
		return keys
	}
	return append(keys, catalog.Key{Expr: t.key.value, Tokens: t.key.Class})
}

// suggestOrdered offers the keys that a requirement fixes, the most selective first, and then its order or one of its ranges.
func (p *planner) suggestOrdered(t *catalog.Table, f *profile, d requirement) {
	const most = 3 // of the fixed keys, of the ranges, and of the keys of the order
	var fixed, order []catalog.Key
	var tails [][]catalog.Key
	subjects, _ := subjectsOf(d.where)
	share := func(s subject) float64 { return p.share(f, s.conditions, true) }
	slices.SortStableFunc(subjects, func(a, b subject) int { return cmp.Compare(share(a), share(b)) })
	for _, s := range subjects {
		switch shape := s.constraint.shape; {
		case !canBeKey(f, s.Expr):
		case shape <= points && len(fixed) < most:
			fixed = append(fixed, catalog.Key{Expr: s.Expr})
		case shape > points && len(tails) < most:
			tails = append(tails, []catalog.Key{{Expr: s.Expr}})
		}
	}
	for _, key := range d.order {
		if !slices.ContainsFunc(fixed, func(k catalog.Key) bool { return k.Expr.Equal(key.Expr) }) {
			order = append(order, catalog.Key{Expr: key.Expr, Order: key.Order})
		}
	}
	if len(order) > 0 && len(order) <= most && every(order, func(key catalog.Key) bool { return canBeKey(f, key.Expr) }) {
		for i, reverse := 0, order[0].Order.Desc; reverse && i < len(order); i++ { // so that one index serves both directions
			order[i].Order = datum.Order{Desc: !order[i].Order.Desc, NullsFirst: !order[i].Order.NullsFirst}
		}
		tails = append(tails, order)
	}
	for n := range len(fixed) + 1 {
		if n > 0 {
			p.WhatIf.Suggest(t, fixed[:n])
		}
		for _, tail := range tails {
			p.WhatIf.Suggest(t, slices.Concat(fixed[:n], tail))
		}
	}
}

// canBeKey reports whether an ordered index on an expression is allowed, and the expression fails on no row of the sample.
func canBeKey(f *profile, e *expr.Expr) bool {
	return dependsOnRowAlone(e) && f.Distribution(e) != nil
}

func dependsOnRowAlone(e *expr.Expr) bool {
	return e.Volatility() == expr.Immutable && e.Contains(isColumn) &&
		!e.Contains(func(part *expr.Expr) bool { return part.Op == expr.Param || !isBuiltIn(part) })
}
