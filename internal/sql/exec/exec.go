// Package exec runs plans. Each node of a plan becomes an operator, from which
// its parent pulls rows one at a time, so results stream and a portal can be
// suspended between any two rows. Nothing runs between calls.
//
//   - A row, and the strings in it, are good until the operator's next call.
//   - What an operator keeps is charged to the node's Workspace. Sorts and
//     most groupings spill to disk; the rest fail with 53200.
package exec

import (
	"context"
	"fmt"
	"time"

	"ledgerline/internal/admission"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
)

// An operator returns its next row, or nil at the end. A row without columns is empty, not nil.
type operator interface {
	next() ([]datum.Datum, error)
}

// operatorFunc is an operator whose state lives in a closure.
type operatorFunc func() ([]datum.Datum, error)

func (f operatorFunc) next() ([]datum.Datum, error) { return f() }

// An Execution is one run of a plan. Set the exported fields, Start it, and Close it.
type Execution struct {
	Env         expr.Env // its Context is set by each call
	Statement   *table.Statement
	Workspace   *Workspace
	Shards      int // of the cluster
	Autocommit  bool
	LockTimeout time.Duration
	Feed        func(row []datum.Datum) (ok bool, err error) // fills in the next row of a COPY FROM

	root    operator
	returns bool // somebody looks at the rows of a write
	memory  account
	sorters []*sorter
	counts  map[plan.Node]*int64 // of rows, for EXPLAIN ANALYZE
	stint   admission.Stint

	firstScanner scanner // most plans have no other
}

// Start prepares to run p. It reads and writes nothing yet.
func (x *Execution) Start(ctx context.Context, p *plan.Plan) (err error) {
	x.Env.Context, x.memory.workspace = ctx, x.Workspace
	x.returns = p.Columns != nil || p.Copy != nil
	x.root, err = x.open(p.Root, 0)
	return err
}

// Next returns the next row, or nil at the end.
func (x *Execution) Next(ctx context.Context) ([]datum.Datum, error) {
	x.Env.Context = ctx
	return x.root.next()
}

// Drain runs to the end and counts the rows. Next then returns them, cut to the
// given width. That lets a write finish, and commit, before any row is shown.
func (x *Execution) Drain(ctx context.Context, width int) (count int64, err error) {
	var kept []byte
	for ; ; count++ {
		row, err := x.Next(ctx)
		if err != nil {
			return 0, err
		}
		if row == nil {
			break
		}
		before := cap(kept)
		kept = datum.AppendValues(kept, row[:width])
		if count == 0 {
			continue // the first row is free: if it is from a write in one call, it is too late to refuse
		}
		if err := x.memory.grow(cap(kept)-before, "RETURNING"); err != nil {
			return 0, err
		}
	}
	if width > 0 {
		x.root = replay(kept, width)
	}
	return count, nil
}

func replay(rows []byte, width int) operatorFunc {
	row := make([]datum.Datum, width)
	return func() (_ []datum.Datum, err error) {
		if len(rows) == 0 {
			return nil, nil
		}
		rows, err = datum.DecodeValues(rows, row)
		return row, err
	}
}

// Close frees what the execution holds, and makes it a zero value again.
func (x *Execution) Close() {
	if x.Statement == nil {
		return // it is one already
	}
	for _, s := range x.sorters {
		s.close()
	}
	x.memory.close()
	*x = Execution{}
}

// open makes the operator for a node. If limit is not 0, no more rows than that will be taken from it.
func (x *Execution) open(node plan.Node, limit int64) (operator, error) {
	op, err := x.operatorFor(node, limit)
	if err != nil || x.counts == nil {
		return op, err
	}
	count := new(int64)
	x.counts[node] = count
	return operatorFunc(func() ([]datum.Datum, error) {
		row, err := op.next()
		if row != nil {
			*count++
		}
		return row, err
	}), nil
}

func (x *Execution) operatorFor(node plan.Node, limit int64) (operator, error) {
	switch node := node.(type) {
	case *plan.Scan:
		return x.scan(node, limit)
	case *plan.Values:
		return x.values(node), nil
	case *plan.Series:
		return x.series(node)
	case *plan.Call:
		return x.call(node), nil
	case *plan.Feed:
		return x.feed(node), nil
	case *plan.Filter:
		return x.filter(node)
	case *plan.Project:
		return x.project(node, limit)
	case *plan.Aggregate:
		return deferred(func() (operator, error) { return x.aggregate(node) }), nil
	case *plan.Distinct:
		return x.distinct(node)
	case *plan.Sort:
		return deferred(func() (operator, error) { return x.sort(node, limit) }), nil
	case *plan.Lock:
		return x.lock(node)
	case *plan.Limit:
		return x.limit(node)
	case *plan.Insert:
		return x.insert(node)
	case *plan.Modify:
		return x.modify(node)
	case *plan.Explain:
		return deferred(func() (operator, error) { return x.explain(node) }), nil
	}
	return nil, fmt.Errorf("no operator for %T", node)
}

// deferred puts off an operator that does its work up front, until a row is wanted.
func deferred(start func() (operator, error)) operatorFunc {
	var started operator
	return func() (_ []datum.Datum, err error) {
		if started == nil {
			if started, err = start(); err != nil {
				return nil, err
			}
		}
		return started.next()
	}
}

// each calls visit with every row of a node.
func (x *Execution) each(node plan.Node, visit func(row []datum.Datum) error) error {
	input, err := x.open(node, 0)
	for err == nil {
		var row []datum.Datum
		if row, err = input.next(); row == nil || err != nil {
			break
		}
		err = visit(row)
	}
	return err
}

// tick is called for each row that is made, not read from a table. It notices a
// cancellation soon enough, and has a long statement give way on a crowded node.
func (x *Execution) tick() error { return x.stint.Step(x.Env.Context) }

// evalAll evaluates exprs into the start of dst.
func (x *Execution) evalAll(dst []datum.Datum, exprs []*expr.Expr, row []datum.Datum) (err error) {
	for i, e := range exprs {
		if dst[i], err = e.Eval(&x.Env, row); err != nil {
			return err
		}
	}
	return nil
}

var errLockTimeout = pgerr.New(pgerr.LockNotAvailable, "canceling statement due to lock timeout")

// locking returns the context for a call that may wait for locks.
func (x *Execution) locking() (context.Context, context.CancelFunc) {
	if x.LockTimeout == 0 {
		return x.Env.Context, func() {}
	}
	return context.WithTimeoutCause(x.Env.Context, x.LockTimeout, errLockTimeout)
}
