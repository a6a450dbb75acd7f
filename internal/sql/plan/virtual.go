package plan

import (
	"slices"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// withKeys has a read of a virtual table look its rows up by the equalities among some conditions.
// Clients query the catalogs with a correlated subquery for each column or index, and a scan for each
// would take quadratic time. The caller still applies the conditions. A costly column is computed only if it is read.
func (p *planner) withKeys(node *logical.Function, where []*expr.Expr, read need) *logical.Function {
	call := node.Calls[0]
	if call.Table == nil {
		return node
	}
	if cheaper := call.Table.WithoutLast; cheaper != nil && !read.has(node.IDs[len(call.Columns)-1]) {
		call.Table = cheaper
	}
	isOwn := func(id int) bool { return slices.Contains(node.IDs, id) }
	for _, condition := range where {
		for side := 0; condition.Op == expr.Equal && side < 2; side++ {
			column, value := condition.Args[side], condition.Args[1-side]
			if isColumn(column) && isOwn(column.Index) && equalMeansIdentical(column.Type) &&
				!slices.ContainsFunc(value.Columns(), isOwn) && value.Volatility() != expr.Volatile {
				call.Keys, call.Args = append(call.Keys, slices.Index(node.IDs, column.Index)), append(call.Args, value)
			}
		}
	}
	keyed := *node
	keyed.Calls = []logical.Call{call}
	return &keyed
}

func equalMeansIdentical(t datum.Type) bool {
	return t.IsInteger() || t.Is(datum.OID) || t.Is(datum.Name) || t.Is(datum.Text)
}
