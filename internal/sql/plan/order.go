package plan

import (
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// ordering reports whether entries in the order of keys, or in its reverse, are
// in the required order. The keys end with the primary key, so they leave no ties.
func ordering(t *catalog.Table, keys []catalog.Key, d requirement) (ordered, reverse bool) {
	var settled []*expr.Expr // among rows that tie so far, each has one value
	isSettled := func(e *expr.Expr) bool {
		c := allOf(constrainEach(e, d.where))
		return c != nil && c.shape == onePoint || isRowIndependent(e) || slices.ContainsFunc(settled, e.Equal)
	}
	for _, wanted := range d.order {
		for len(keys) > 0 && isSettled(keys[0].Expr) {
			keys = keys[1:]
		}
		if len(keys) == 0 || isSettled(wanted.Expr) {
			continue
		}
		key := keys[0]
		if len(settled) == 0 {
			reverse = key.Order.Desc != wanted.Order.Desc
		}
		if !key.Expr.Equal(wanted.Expr) || (key.Order.Desc != wanted.Order.Desc) != reverse {
			return false, false
		}
		if (key.Order.NullsFirst != wanted.Order.NullsFirst) != reverse && !neverNull(t, key, d.where) {
			return false, false
		}
		settled = append(settled, key.Expr)
	}
	return true, reverse
}

func neverNull(t *catalog.Table, key catalog.Key, where []*expr.Expr) bool {
	column, ok := key.Column()
	return ok && t.Columns[column].NotNull && !t.Columns[column].HadNulls || implies(where, isNotNull(key.Expr))
}

func isNotNull(e *expr.Expr) *expr.Expr { return expr.NewNot(expr.NewIsNull(e)) }
