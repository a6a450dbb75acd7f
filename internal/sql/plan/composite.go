package plan

import (
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/expr"
)

// This file reads a table in ways that no single path offers: through several indexes, or in an order that an index only begins.

// maxParts bounds the scans, or the keys of a join, that one condition or grouping is turned into.
const maxParts = 8

// appended yields the rows of some plans of one node in turn, with the given columns.
func (p *planner) appended(parts []relation, columns []int) relation {
	if len(parts) == 1 {
		return parts[0]
	}
	ids, _ := partition(columns, func(id int) bool { _, ok := parts[0].slots[id]; return ok })
	all, total := &Append{Width: len(ids)}, Estimate{Startup: parts[0].Startup}
	for _, part := range parts {
		all.Parts, total.Rows, total.Cost = append(all.Parts, p.arrange(part, ids).node), total.Rows+part.Rows, total.Cost+part.Cost
	}
	return newRelation(all, ids, total)
}

// scanByArms reads the rows of each arm of an OR by a path of its own, if that is cheaper than the best path for all.
// An arm leaves out the rows that meet an earlier one, so none comes twice, and nothing has to be remembered.
func (p *planner) scanByArms(node *logical.Scan, n need, best path) (relation, bool) {
	const maxTries = 3
	if best.single || !every(n.where, func(e *expr.Expr) bool { return e.Volatility() != expr.Volatile }) {
		return relation{}, false
	}
	defer func(estimates bool) { p.estimatesRows = estimates }(p.estimatesRows)
	p.estimatesRows = true // an arm with only one path, as a search has, would otherwise be priced by a guess
	n, tries := n.reading(logical.SortExprs(n.order)...), 0
	for i, or := range n.where {
		if or.Op != expr.Or || len(or.Args) > maxParts || !pushable(or) || len(or.Columns()) < 2 || tries == maxTries || !p.mayExplore() {
			continue
		}
		tries, p.builds = tries+1, p.builds+len(or.Args)
		others, cost := slices.Delete(slices.Clone(n.where), i, i+1), 0.0
		var parts []relation
		for _, arm := range or.Args {
			r, path, kept := p.scanPath(node, need{columns: n.columns, where: slices.Concat(others, arm.Conjuncts())}, false)
			searches := path.scan.Search != nil && best.scan.Search == nil // otherwise one search does for all the arms
			if path.scan.IsFull() && path.scan.Index.Predicate == nil && !searches {
				break
			}
			cost += path.expected
			if len(n.order) > 0 {
				cost += path.Rows * sortCost
			}
			parts, others = append(parts, p.filter(r, kept)), append(others, expr.NewCompare(expr.Distinct, arm, trueConst))
		}
		if len(parts) == len(or.Args) && cost < best.expected {
			return p.appended(parts, n.columns), true
		}
	}
	return relation{}, false
}

// scanSortingTies reads the first few rows of an order through an index that gives only the start of that order, and sorts the rows that tie in it.
func (p *planner) scanSortingTies(node *logical.Scan, n need, best path) (relation, bool) {
	if best.sorted || best.single || n.limit == 0 || !every(logical.SortExprs(n.order), pushable) {
		return relation{}, false
	}
	slots, order := layoutOf(node.IDs), n.order
	n = n.reading(logical.SortExprs(order)...)
	for presorted := min(len(order)-1, maxParts); presorted > 0 && p.mayExplore(); presorted-- {
		last := p.lower(order[presorted-1].Expr, slots)
		if !slices.ContainsFunc(node.Table.Indexes, func(ix *catalog.Index) bool { return overlap(ix.Columns(), last.Columns()) }) {
			continue
		}
		p.builds++
		start := n
		start.order, start.limit = order[:presorted], n.limit+p.mostTies(node.Table, p.lowerOrder(order[:presorted], slots))
		var found path
		r := p.guessingLimit(func() (r relation) {
			var kept []*expr.Expr
			r, found, kept = p.scanPath(node, start, false)
			return p.narrow(p.filter(r, kept), n.columns)
		})
		if found.scan.Ordered && found.expected+start.limit*sortCost < best.expected {
			r.Startup = r.costOf((start.limit - n.limit) / r.Rows)
			r.Cost += r.Rows * sortCost
			return r.with(&Sort{Input: r.node, Keys: p.lowerOrder(order, r.slots), Presorted: presorted}), true
		}
	}
	return relation{}, false
}

// mostTies estimates how many of a table's rows share the commonest value of some keys.
func (p *planner) mostTies(t *catalog.Table, keys []expr.SortKey) float64 {
	f := p.profileOf(t)
	if f.Table == nil {
		return tableRows * selectivity[onePoint]
	}
	share := 1.0
	for _, key := range keys {
		if key.Expr.Volatility() != expr.Immutable || key.Expr.Contains(func(e *expr.Expr) bool { return e.Op == expr.Param || !isBuiltIn(e) }) {
			continue
		}
		if d := f.Distribution(key.Expr); d != nil {
			most := max(d.Average(), d.Nulls)
			if len(d.Common) > 0 {
				most = max(most, d.Common[0].Share)
			}
			share = min(share, most)
		}
	}
	return f.Rows * share
}
