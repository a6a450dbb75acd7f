package plan

import (
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// firstRanks returns the part of a window's input that is enough for a condition such as row_number() <= 10, or nil.
// The rows up to a number are the first so many, and those up to a rank are the same with their ties. The condition
// is still applied. The window must be one partition, and only rank its rows, since a rank depends on no later row.
func (p *planner) firstRanks(w *logical.Window, conditions []*expr.Expr) *logical.Limit {
	ranks := func(call logical.WindowCall) bool {
		return !call.IsAggregate && slices.Contains([]string{"row_number", "rank", "dense_rank"}, call.Name)
	}
	order := logical.SortExprs(w.Order)
	if len(w.Partition) > 0 || len(order) == 0 || !every(w.Calls, ranks) || !every(order, p.isMovable) {
		return nil
	}
	for _, condition := range conditions {
		rank, most := upperBound(condition)
		at := slices.IndexFunc(w.Calls, func(call logical.WindowCall) bool { return rank != nil && call.ID == rank.Index })
		if at < 0 || w.Calls[at].Name == "dense_rank" {
			continue
		}
		p.guardCount(most)
		count := expr.NewCall(expr.Builtins("greatest")[0], most, one) // a LIMIT fails if it is negative, and is none if it is NULL
		count.Type = datum.Int8.Type()
		limit := &logical.Limit{Input: &logical.Sort{Input: w.Input, Keys: w.Order}, Count: count}
		if w.Calls[at].Name == "rank" {
			limit.Ties = order
		}
		return limit
	}
	return nil
}

// upperBound returns a column, and an integer that it cannot exceed if a condition holds. That integer is known before any row.
func upperBound(e *expr.Expr) (column, most *expr.Expr) {
	switch {
	case e.Op == expr.Less, e.Op == expr.LessEqual, e.Op == expr.Equal && isColumn(e.Args[0]):
		column, most = e.Args[0], e.Args[1]
	case e.Op == expr.Greater, e.Op == expr.GreaterEqual, e.Op == expr.Equal:
		column, most = e.Args[1], e.Args[0]
	default:
		return nil, nil
	}
	if !isColumn(column) || !most.Type.IsInteger() || !isRowIndependent(most) || logical.HasSubquery(most) || most.MayFail() {
		return nil, nil
	}
	return column, most
}
