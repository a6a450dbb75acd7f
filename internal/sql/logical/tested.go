package logical

import (
	"slices"

	"ledgerline/internal/value/expr"
)

// This file has what the planner asks before it moves a costly column out of a view.

// WalkUnconditional visits the parts of e that are not in a branch of a CASE or a coalesce.
func WalkUnconditional(e *expr.Expr, visit func(*expr.Expr)) {
	if e == nil {
		return
	}
	visit(e)
	args := e.Args
	if e.Op == expr.Case || e.Op == expr.Switch || e.Op == expr.Coalesce {
		args = args[:1]
	}
	for _, arg := range args {
		WalkUnconditional(arg, visit)
	}
}

// TestedColumns returns those that a statement's conditions read, and those from which these are computed.
// A branch of a CASE counts only if the condition could be the key of a join or of a lookup.
func TestedColumns(root Node, subqueries []*Subquery) map[int]bool {
	t := tested{columns: map[int]bool{}, inBranches: mayJoin(root)}
	t.add(root)
	t.inBranches = true                         // a subquery is joined with its caller
	for i := len(subqueries) - 1; i >= 0; i-- { // the outer ones first
		t.add(subqueries[i].Node)
	}
	return t.columns
}

// mayJoin reports whether a tree has a join, or a condition with a subquery, which can become one.
func mayJoin(node Node) bool {
	inputs, _, _ := node.parts()
	switch node := node.(type) {
	case *Join:
		return true
	case *Filter:
		if node.Condition.Contains(func(e *expr.Expr) bool { return e.Op == expr.Subquery }) {
			return true
		}
	case *With:
		if slices.ContainsFunc(node.CTEs, func(cte *CTE) bool { return mayJoin(cte.Node) }) {
			return true
		}
	}
	return slices.ContainsFunc(inputs, mayJoin)
}

type tested struct {
	columns    map[int]bool
	inBranches bool
}

func (t tested) add(node Node) {
	inputs, _, _ := node.parts()
	switch node := node.(type) {
	case *Filter:
		t.reads(node.Condition)
	case *Join:
		t.reads(node.On)
		inputs = []Node{node.Right, node.Left} // the right side may be lateral
	case *Project:
		t.computes(node.IDs, node.Exprs)
	case *Extend:
		t.computes(node.IDs, node.Exprs)
	case *Aggregate:
		t.computes(node.IDs, node.Keys)
	case *Union:
		for _, input := range node.Inputs {
			t.renames(node.IDs, input.IDs)
		}
	case *CTEScan:
		if node.CTE.Inline {
			t.renames(node.IDs, node.CTE.IDs)
		}
	case *With:
		t.add(node.Input)
		for i := len(node.CTEs) - 1; i >= 0; i-- {
			t.add(node.CTEs[i].Node)
		}
		return
	}
	for _, input := range inputs {
		t.add(input)
	}
}

func (t tested) reads(e *expr.Expr) {
	if t.inBranches && e != nil {
		for _, id := range e.Columns() {
			t.columns[id] = true
		}
		return
	}
	WalkUnconditional(e, func(part *expr.Expr) {
		if part.Op == expr.Column {
			t.columns[part.Index] = true
		}
	})
}

func (t tested) computes(ids []int, exprs []*expr.Expr) {
	for i, e := range exprs {
		if t.columns[ids[i]] {
			t.reads(e)
		}
	}
}

func (t tested) renames(ids, sources []int) {
	for i, id := range ids {
		if t.columns[id] {
			t.columns[sources[i]] = true
		}
	}
}

// HasOneRowAtMost recognizes a query that aggregates all its rows, or has LIMIT 1.
func HasOneRowAtMost(node Node) bool {
	switch node := node.(type) {
	case *Project:
		return HasOneRowAtMost(node.Input)
	case *Filter:
		return HasOneRowAtMost(node.Input)
	case *Aggregate:
		return len(node.Keys) == 0
	case *Limit:
		return node.Count != nil && node.Count.Op == expr.Const && node.Count.Value.Int() == 1 && node.Ties == nil
	}
	return false
}
