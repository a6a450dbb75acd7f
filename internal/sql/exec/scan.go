package exec

import (
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
)

// A scanner is the operator of a plan.Scan. It has room for all that a read by key needs.
type scanner struct {
	x       *Execution
	request table.Scan
	rows    table.Rows
	ranges  [1]table.Range
	key     [2]datum.Datum
}

// newScanner turns a node into a request, with this execution's parameters.
func (x *Execution) newScanner(node *plan.Scan, limit int64) (s *scanner, err error) {
	if s = &x.firstScanner; s.x != nil {
		s = new(scanner)
	}
	s.x, s.request = x, table.Scan{
		Table: node.Table, Index: node.Index, Columns: node.Columns,
		Ordered: node.Ordered, Reverse: node.Reverse, Whole: node.Whole, Limit: limit,
	}
	if s.request.Ranges, err = node.AppendRanges(s.ranges[:0], s.key[:0], &x.Env); err != nil {
		return nil, err
	}
	if s.request.Filter, err = node.Filter.Fold(&x.Env); err != nil {
		return nil, err
	}
	if filter := s.request.Filter; filter != nil && filter.Op == expr.Const {
		if s.request.Filter = nil; !filter.Value.Bool() {
			s.request.Ranges = nil
		}
	}
	return s, nil
}

func (x *Execution) scan(node *plan.Scan, limit int64) (operator, error) {
	s, err := x.newScanner(node, limit)
	if err != nil {
		return nil, err
	}
	return s, s.start(node)
}

func (s *scanner) start(node *plan.Scan) (err error) {
	if node.Locks {
		if s.request.Lock, err = s.x.lockingOf(node); err != nil {
			return err
		}
	}
	return s.rows.Open(s.x.Statement, &s.request)
}

func (x *Execution) lockingOf(node *plan.Scan) (*table.Locking, error) {
	recheck, err := node.Where.Fold(&x.Env)
	return &table.Locking{Wait: node.Wait, Recheck: recheck}, err
}

func (s *scanner) nextRow() (*table.Row, error) {
	if s.request.Lock == nil {
		return s.rows.Next(s.x.Env.Context)
	}
	ctx, cancel := s.x.locking()
	defer cancel()
	return s.rows.Next(ctx)
}

func (s *scanner) next() ([]datum.Datum, error) {
	row, err := s.nextRow()
	if row == nil || err != nil {
		return nil, err
	}
	return row.Values, nil
}

// lock finds each row again by its primary key. That way nothing but values has
// to survive a sort, and no row is locked before it is wanted.
func (x *Execution) lock(node *plan.Lock) (operator, error) {
	input, err := x.open(node.Input, 0)
	if err != nil {
		return nil, err
	}
	locking, err := x.lockingOf(node.Scan)
	primary := node.Scan.Table.Primary()
	return operatorFunc(func() ([]datum.Datum, error) {
		for {
			row, err := input.next()
			if row == nil || err != nil {
				return nil, err
			}
			var key table.Range
			for _, part := range primary.Keys {
				key.Equal = append(key.Equal, row[part.Expr.Index])
			}
			s := &scanner{x: x, request: table.Scan{
				Table: node.Scan.Table, Index: primary, Ranges: []table.Range{key},
				Filter: locking.Recheck, Lock: locking, // a row locked by key is not read first, so only filtered
			}}
			if err := s.rows.Open(x.Statement, &s.request); err != nil {
				return nil, err
			}
			if row, err = s.next(); row != nil || err != nil {
				return row, err
			}
		}
	}), err
}
