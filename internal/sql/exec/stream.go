package exec

import (
	"math"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/plan"
)

// keeping yields the rows of input that keep accepts.
func keeping(input operator, keep func(row []datum.Datum) (bool, error)) operatorFunc {
	return func() ([]datum.Datum, error) {
		for {
			row, err := input.next()
			if row == nil || err != nil {
				return nil, err
			}
			if ok, err := keep(row); ok || err != nil {
				return row, err
			}
		}
	}
}

func (x *Execution) filter(node *plan.Filter) (operator, error) {
	input, err := x.open(node.Input, 0)
	return keeping(input, func(row []datum.Datum) (bool, error) { return node.Condition.Holds(&x.Env, row) }), err
}

func (x *Execution) project(node *plan.Project, limit int64) (operator, error) {
	input, err := x.open(node.Input, limit)
	out := make([]datum.Datum, len(node.Exprs))
	return operatorFunc(func() ([]datum.Datum, error) {
		row, err := input.next()
		if row == nil || err != nil {
			return nil, err
		}
		return out, x.evalAll(out, node.Exprs, row)
	}), err
}

// mapEntryBytes is what a map takes for an entry, beside the bytes of its key.
const mapEntryBytes = 64

func (x *Execution) distinct(node *plan.Distinct) (operator, error) {
	input, err := x.open(node.Input, 0)
	seen, values := map[string]struct{}{}, make([]datum.Datum, len(node.Keys))
	var key []byte
	return keeping(input, func(row []datum.Datum) (bool, error) {
		if err := x.evalAll(values, node.Keys, row); err != nil {
			return false, err
		}
		key = appendKeys(key[:0], values)
		if _, ok := seen[string(key)]; ok {
			return false, nil
		}
		seen[string(key)] = struct{}{}
		return true, x.memory.grow(len(key)+mapEntryBytes, "DISTINCT")
	}), err
}

// appendKeys appends bytes that are the same for lists of equal values.
func appendKeys(dst []byte, values []datum.Datum) []byte {
	for _, value := range values {
		dst = datum.AppendKey(dst, value, datum.Order{})
	}
	return dst
}

func (x *Execution) limit(node *plan.Limit) (operator, error) {
	offset, err := x.rowCount(node.Offset, 0, pgerr.InvalidRowCountInOffset, "OFFSET")
	if err != nil {
		return nil, err
	}
	count, err := x.rowCount(node.Count, math.MaxInt64, pgerr.InvalidRowCountInLimit, "LIMIT")
	if err != nil {
		return nil, err
	}
	var needed int64
	if count < math.MaxInt32 && offset < math.MaxInt32 {
		needed = count + offset
	}
	input, err := x.open(node.Input, needed)
	return operatorFunc(func() ([]datum.Datum, error) {
		if count == 0 {
			return nil, nil
		}
		for count--; offset > 0; offset-- {
			if row, err := input.next(); row == nil || err != nil {
				return nil, err
			}
		}
		return input.next()
	}), err
}

// rowCount evaluates a LIMIT or an OFFSET. NULL is the same as none.
func (x *Execution) rowCount(e *expr.Expr, none int64, code pgerr.Code, clause string) (int64, error) {
	if e == nil {
		return none, nil
	}
	value, err := e.Eval(&x.Env, nil)
	switch {
	case err != nil || value.IsNull():
		return none, err
	case value.Int() < 0:
		return 0, pgerr.New(code, "%s must not be negative", clause)
	}
	return value.Int(), nil
}
