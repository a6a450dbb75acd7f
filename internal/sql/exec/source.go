package exec

import (
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A valueLister is the operator of a plan.Values.
type valueLister struct {
	x     *Execution
	lists [][]*expr.Expr // those that are left
	row   []datum.Datum
	held  int // bytes reserved for row
}

func (x *Execution) values(node *plan.Values) operator {
	return &valueLister{x: x, lists: node.Lists, row: make([]datum.Datum, len(node.Lists[0]))}
}

func (v *valueLister) next() ([]datum.Datum, error) {
	if len(v.lists) == 0 {
		return nil, nil
	}
	list := v.lists[0]
	v.lists = v.lists[1:]
	return v.row, v.x.Env.EvalRow(v.row, list, nil, &v.held)
}

// fromRows yields rows that are already in memory.
func fromRows(rows [][]datum.Datum) operatorFunc {
	return func() (row []datum.Datum, _ error) {
		if len(rows) > 0 {
			row, rows = rows[0], rows[1:]
		}
		return row, nil
	}
}

func (x *Execution) function(node *plan.Function) (operator, error) {
	width, iterators := 0, make([]logical.Iterator, len(node.Calls))
	for i := range node.Calls {
		var err error
		if iterators[i], err = x.call(&node.Calls[i]); err != nil {
			return nil, err
		}
		width += len(node.Calls[i].Columns)
	}
	row, number := make([]datum.Datum, width, width+1), int64(0)
	return operatorFunc(func() ([]datum.Datum, error) {
		clear(row)
		rest, found := row, false
		for i, next := range iterators {
			if next != nil {
				ok, err := next(rest[:len(node.Calls[i].Columns)])
				if err != nil {
					return nil, err
				}
				if !ok {
					iterators[i] = nil
					clear(rest[:len(node.Calls[i].Columns)])
				}
				found = found || ok
			}
			rest = rest[len(node.Calls[i].Columns):]
		}
		number++
		switch {
		case !found:
			return nil, nil
		case node.Ordinality:
			return append(row, datum.NewInt(number)), x.checkpoint()
		}
		return row, x.checkpoint()
	}), nil
}

// call starts a function, or a read of a virtual table.
func (x *Execution) call(call *logical.Call) (logical.Iterator, error) {
	args := make([]datum.Datum, len(call.Args))
	if err := x.Env.EvalRow(args, call.Args, nil, new(int)); err != nil {
		return nil, err
	}
	if call.Table == nil {
		return call.Open(&x.Env, args)
	}
	table, err := x.virtualTable(call.Table)
	if err != nil {
		return nil, err
	}
	if !table.kept {
		return x.streamVirtual(call, args), nil
	}
	rows, err := table.find(&x.Env, call, args)
	return logical.Iterate(rows), err
}

func (x *Execution) feed(node *plan.Feed) operatorFunc {
	row := make([]datum.Datum, node.Width)
	return func() ([]datum.Datum, error) {
		if ok, err := x.Feed(row); !ok || err != nil {
			return nil, err
		}
		return row, x.checkpoint()
	}
}
