package logical

import (
	"slices"

	"ledgerline/internal/value/expr"
)

// current_setting is volatile only here. The rules that follow PostgreSQL's plans must take it for stable.

// IsUnsteady reports whether a tree has effects for another reason than that it reads a setting.
func IsUnsteady(node Node, subqueries []*Subquery) bool {
	switch node := node.(type) {
	case *Insert, *Modify:
		return true
	case *Function:
		if slices.ContainsFunc(node.Calls, func(call Call) bool { return call.Volatile }) {
			return true
		}
	}
	inputs, exprs, _ := node.parts()
	return slices.ContainsFunc(exprs, func(e *expr.Expr) bool { return IsUnsteadyExpr(e, subqueries) }) ||
		slices.ContainsFunc(inputs, func(input Node) bool { return IsUnsteady(input, subqueries) })
}

// IsUnsteadyExpr reports whether e is volatile for another reason than that it reads a setting.
func IsUnsteadyExpr(e *expr.Expr, subqueries []*Subquery) bool {
	return e.Contains(func(part *expr.Expr) bool {
		switch {
		case part.Op != expr.Call && part.Op != expr.Subquery || part.Func.Volatility != expr.Volatile:
			return false
		case part.Op == expr.Call:
			return !part.Func.ReadsSetting()
		}
		node := subqueries[part.Index].Node
		return Describe(node).Locks || IsUnsteady(node, subqueries)
	})
}
