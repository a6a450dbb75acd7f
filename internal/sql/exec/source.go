package exec

import (
	"slices"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/plan"
)

func (x *Execution) values(node *plan.Values) operatorFunc {
	lists, row := node.Rows, make([]datum.Datum, len(node.Rows[0]))
	return func() ([]datum.Datum, error) {
		if len(lists) == 0 {
			return nil, nil
		}
		list := lists[0]
		lists = lists[1:]
		return row, x.evalAll(row, list, nil)
	}
}

// listed yields rows that are already in memory.
func listed(rows [][]datum.Datum) operatorFunc {
	return func() (row []datum.Datum, _ error) {
		if len(rows) > 0 {
			row, rows = rows[0], rows[1:]
		}
		return row, nil
	}
}

func (x *Execution) call(node *plan.Call) operator {
	return deferred(func() (operator, error) {
		args := make([]datum.Datum, len(node.Args))
		if err := x.evalAll(args, node.Args, nil); err != nil || slices.ContainsFunc(args, datum.Datum.IsNull) {
			return listed(nil), err
		}
		rows, err := node.Source.Rows(&x.Env, args)
		return listed(rows), err
	})
}

func (x *Execution) feed(node *plan.Feed) operatorFunc {
	row := make([]datum.Datum, node.Width)
	return func() ([]datum.Datum, error) {
		if ok, err := x.Feed(row); !ok || err != nil {
			return nil, err
		}
		return row, x.tick()
	}
}

func (x *Execution) series(node *plan.Series) (operator, error) {
	args := make([]datum.Datum, 3)
	err := x.evalAll(args, []*expr.Expr{node.Start, node.Step, node.Stop}, nil)
	if err != nil || slices.ContainsFunc(args, datum.Datum.IsNull) {
		return listed(nil), err
	}
	// args[0] is the next item, and NULL once that would overflow.
	row, stop := make([]datum.Datum, 1), args[2]
	zero, err := datum.ParseText(node.Step.Type.Base(), "0", nil)
	if err != nil {
		return nil, err
	}
	direction := datum.Compare(args[1], zero)
	if direction == 0 {
		return nil, pgerr.New(pgerr.InvalidParameterValue, "step size cannot equal zero")
	}
	return operatorFunc(func() ([]datum.Datum, error) {
		if row[0] = args[0]; row[0].IsNull() || datum.Compare(row[0], stop)*direction > 0 {
			return nil, nil
		}
		if args[0], err = node.Advance.Eval(&x.Env, args); err != nil {
			args[0] = datum.Null
		}
		return row, x.tick()
	}), nil
}
