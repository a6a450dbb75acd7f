package logical

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/expr"
)

// maxHeight bounds the operators on any path from a statement's root to a scan. The planner and the
// executor recurse along such a path, on a stack that no quota covers. The depth of the text does not
// bound it: each of a list of WITH queries can read the one before, and each can join hundreds of relations.
const maxHeight = 5000

var errTooDeep = pgerr.New(pgerr.StatementTooComplex, "stack depth limit exceeded")

// heights measures a statement's tree, through the WITH queries and the subqueries that it reads.
type heights struct {
	subqueries []*Subquery
	shared     map[Node]int // of the roots of those
}

func (h *heights) of(node Node) int {
	joins, below := h.split(node)
	return joins + below
}

// split returns the number of joins at the top of a tree, and the height of what they join. The
// planner may put any of those inputs below all of the joins.
func (h *heights) split(node Node) (joins, below int) {
	inputs, exprs, _ := node.parts()
	for _, e := range exprs {
		e.Contains(func(e *expr.Expr) bool {
			if e.Op == expr.Subquery {
				below = max(below, h.ofShared(h.subqueries[e.Index].Node))
			}
			return false
		})
	}
	switch node := node.(type) {
	case *Join:
		leftJoins, left := h.split(node.Left)
		rightJoins, right := h.split(node.Right)
		return leftJoins + rightJoins + 1, max(below, left, right)
	case *CTEScan:
		if node.CTE.Node != nil { // the previous rows of a Recursion have none
			below = h.ofShared(node.CTE.Node)
		}
	case *With:
		for _, cte := range node.CTEs {
			below = max(below, h.ofShared(cte.Node))
		}
		inputs = []Node{node.Input}
	}
	for _, input := range inputs {
		below = max(below, h.of(input))
	}
	return 0, below + 1
}

func (h *heights) ofShared(root Node) int {
	if h.shared == nil {
		h.shared = map[Node]int{}
	}
	if h.shared[root] == 0 {
		h.shared[root] = h.of(root)
	}
	return h.shared[root]
}
