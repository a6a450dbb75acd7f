package logical

import (
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// TakesAnyRows reports whether two runs of a tree could choose different rows, by a LIMIT, a DISTINCT ON or a window
// whose order leaves ties. A part that reads an outer row does not count, since it is a new query for each.
func TakesAnyRows(node Node) bool {
	var hasTies bool
	switch n := node.(type) {
	case *Limit:
		skips := n.Offset != nil && (n.Offset.Op != expr.Const || n.Offset.Value.Int() != 0)
		hasTies = (skips || n.Count != nil && len(n.Ties) == 0) && leavesTies(n.Input, nil, true)
	case *Distinct:
		hasTies = leavesTies(n.Input, n.Keys, true)
	case *Window:
		hasTies = !every(n.Calls, n.treatsPeersAlike) && leavesTies(n.Input, slices.Concat(n.Partition, SortExprs(n.Order)), false)
	}
	inputs, _, _ := node.parts()
	return hasTies && len(Describe(node).Free) == 0 || slices.ContainsFunc(inputs, TakesAnyRows)
}

func (w *Window) treatsPeersAlike(call WindowCall) bool {
	return call.IsAggregate && w.Frame.Unit != Rows || slices.Contains([]string{"rank", "dense_rank", "percent_rank", "cume_dist"}, call.Name)
}

// leavesTies reports whether a node may yield different rows that agree in some keys and, if addsOrder, in those of its sort.
func leavesTies(node Node, keys []*expr.Expr, addsOrder bool) bool {
	keys = slices.Clone(keys)
	isKeyColumn := func(id int) bool {
		return slices.ContainsFunc(keys, func(key *expr.Expr) bool { return key.Op == expr.Column && key.Index == id })
	}
	for {
		switch n := node.(type) {
		case *Sort:
			if addsOrder {
				keys, addsOrder = append(keys, SortExprs(n.Keys)...), false
			}
		case *Project:
			for i, key := range keys {
				if at := slices.Index(n.IDs, key.Index); at >= 0 && key.Op == expr.Column {
					keys[i] = n.Exprs[at]
				}
			}
			if every(n.Exprs, func(e *expr.Expr) bool { return slices.ContainsFunc(keys, e.Equal) || every(e.Columns(), isKeyColumn) }) {
				return false
			}
		case *Filter:
			for _, term := range n.Condition.Conjuncts() {
				if term.Op == expr.Equal && term.Args[1].Op == expr.Const {
					keys = append(keys, term.Args[0])
				}
			}
		case *Extend, *Distinct, *Lock, *Window: // each yields a row of its input at most once
		case *Aggregate:
			return !every(n.IDs[:len(n.Keys)], isKeyColumn)
		case *Scan:
			return !slices.ContainsFunc(n.Table.Indexes, func(index *catalog.Index) bool {
				return (index.Primary || index.Unique) && index.State.Reads() && index.Predicate == nil && every(index.Keys, func(key catalog.Key) bool {
					slot, isPlain := key.Column()
					return isPlain && n.Table.Columns[slot].NotNull && isKeyColumn(n.IDs[slot])
				})
			})
		case *Values, *Function: // whose rows always come in one order
			return false
		default:
			return true
		}
		inputs, _, _ := node.parts()
		node = inputs[0]
	}
}
