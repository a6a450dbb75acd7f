// Package exec is the gateway's Volcano-style executor. Each node of a plan becomes
// an operator, from which its parent pulls rows one at a time. So results stream,
// and a portal can be suspended between any two rows.
//
// Invariants:
//
//   - A row, and the strings in it, are valid until the operator's next call.
//   - What an operator keeps, and the values that expressions compute, are charged
//     to the statement's account in the node's Workspace. Sorts, joins, windows, CTEs,
//     groupings and DISTINCT spill to disk; the rest fail with 53200.
//   - An operator is opened once. What has to run again, such as a correlated subquery,
//     runs in an Execution of its own, which is closed and opened anew (nested.go).
package exec

import (
	"context"
	"fmt"
	"math"
	"slices"

	"ledgerline/internal/resource/admission"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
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
	Env       expr.Env // its Context is set by each call
	Statement *table.Statement
	Workspace *Workspace
	Tally     *querystats.Tally                            // may be nil
	Shards    int                                          // of the cluster
	Feed      func(row []datum.Datum) (ok bool, err error) // fills in the next row of a COPY FROM
	// CheckRow, unless it is nil, is given each row of Drain, before anything has committed.
	CheckRow func(row []datum.Datum) error
	// MaySuspend says that the client may stop after any row, so that no row is locked before it is asked for.
	MaySuspend bool
	// IsCursor says that other statements may run, and change the zone, between any two rows.
	IsCursor bool

	root        operator
	returns     bool          // the write has a RETURNING clause
	assigned    int           // bytes reserved for the values of the last row updated
	columns     []plan.Column // that the client is sent
	drainedText int           // bytes that Drain has reserved for printing any of its rows
	drained     bool
	owned       []closer
	timeSlice   admission.TimeSlice

	plan       *plan.Plan
	parent     *Execution // of a run
	shared     *shared    // see share
	ctes       map[*logical.CTE]*cte
	subqueries map[int]*subquery
	rehearses  bool        // its runs only show a lookAhead what to read
	probeKeys  int         // if it is one of many runs for outer rows, how many keys this one is for
	hedged     *hedgedJoin // if it runs that operator's first plan

	firstScanner scanner // storage for the first scanner, which saves an allocation
}

// A closer holds memory, files or scans until its Execution is closed.
type closer interface{ close() }

func (x *Execution) own(c closer) { x.owned = append(x.owned, c) }

// Start prepares to run p. Unless MaySuspend is set, it may already run the subqueries that scans depend on.
func (x *Execution) Start(ctx context.Context, p *plan.Plan) (err error) {
	x.Env.Context, x.Env.Memory = ctx, x.Workspace.Account()
	x.Statement.EvaluateIn(&x.Env)
	if err := x.Env.Reserve(p.Bytes); err != nil {
		return err
	}
	for i := range p.Uses {
		if err := x.Statement.Use(p.Uses[i].StoredID(), p.Uses[i].Via == nil, p.Writes != ""); err != nil {
			return err
		}
	}
	x.returns, x.columns = p.Columns != nil || p.Copy != nil, p.Columns
	if p.Copy != nil && !p.Copy.In {
		x.columns = p.Copy.Columns
	}
	x.plan, x.Env.Subqueries = p, x
	if len(p.InnerParams) > 0 {
		x.Env.Params = append(slices.Clip(x.Env.Params[:len(p.Parameters)]), make([]datum.Datum, len(p.InnerParams))...)
	}
	if x.MaySuspend { // the session's settings may change before the first row is asked for
		x.root = deferred(func() (operator, error) { return x.open(p.Root, everything) })
		return nil
	}
	x.root, err = x.open(p.Root, everything)
	return x.Statement.ConfirmFailure(ctx, err)
}

// IsBlindWrite reports whether a plan is likely to write without reading at its snapshot. It can
// then start while its transaction has commit dependencies: see table.ErrDependent.
func IsBlindWrite(p *plan.Plan) bool {
	switch root := p.Root.(type) {
	case *plan.Modify:
		return root.ByKey && len(root.Set) > 0
	case *plan.Insert:
		_, values := root.Input.(*plan.Values)
		return values && root.Conflict == nil && len(p.Subplans) == 0
	}
	return false
}

// Next returns the next row, or nil at the end.
func (x *Execution) Next(ctx context.Context) ([]datum.Datum, error) {
	if x.drained { // its transaction may have committed, so there is nothing left to confirm
		return x.root.next()
	}
	x.Env.Context = ctx
	x.Statement.EvaluateIn(&x.Env)
	row, err := x.root.next()
	if x.parent == nil && err != nil {
		err = x.Statement.ConfirmFailure(ctx, err)
	} else if x.parent == nil && row == nil {
		err = x.Statement.ConfirmLocks(ctx)
	}
	return row, err
}

// Deliver passes a row to send, which prints it.
func (x *Execution) Deliver(row []datum.Datum, send func([]datum.Datum) error) error {
	defer x.Env.ReleaseTo(x.Env.Held())
	if err := x.reserveArrayText(row); err != nil {
		return err
	}
	return send(row)
}

// reserveArrayText charges the printing of a row's arrays, whose text can be
// thousands of times as long as they are. It reuses what Drain has reserved.
func (x *Execution) reserveArrayText(row []datum.Datum) error {
	bytes := -x.drainedText
	for i := range x.columns {
		if t := x.columns[i].Type; t.Array {
			bytes += datum.MaxTextBytes(t, row[i])
		}
	}
	if bytes <= 0 {
		return nil
	}
	return x.Env.Reserve(bytes)
}

// Drain runs to the end and counts the rows. Next then returns them from memory.
// That lets a write finish, and commit, before any row is sent to the client.
func (x *Execution) Drain(ctx context.Context) (count int64, err error) {
	width := len(x.columns)
	var kept []byte
	for ; ; count++ {
		row, err := x.Next(ctx)
		if err != nil {
			return 0, err
		}
		if row == nil {
			break
		}
		held := x.Env.Held()
		if err := x.reserveArrayText(row); err != nil { // after the commit it would be too late to refuse
			return 0, err
		}
		if x.CheckRow != nil {
			if err := x.CheckRow(row); err != nil {
				return 0, err
			}
		}
		x.drainedText += x.Env.Held() - held
		before := cap(kept)
		kept = datum.AppendValues(kept, row[:width])
		if count == 0 {
			continue // the first row is not charged: a pushed-down update has committed, so it must not fail now
		}
		if err := x.Env.Memory.Grow(cap(kept)-before, "RETURNING"); err != nil {
			return 0, err
		}
	}
	x.root, x.drained = replay(kept, count, width), true
	if x.shared != nil && x.shared.report != nil { // it is printed again, since its times are to include the commit
		x.root = deferred(x.shared.report.print)
	}
	return count, nil
}

func replay(rows []byte, count int64, width int) operatorFunc {
	row := make([]datum.Datum, width)
	return func() (_ []datum.Datum, err error) {
		if count == 0 {
			return nil, nil
		}
		count--
		rows, err = datum.DecodeValues(rows, row)
		return row, err
	}
}

// Close frees what the execution holds, and makes it a zero value again.
func (x *Execution) Close() {
	if x.Statement == nil {
		return // it was never started, or is closed already
	}
	x.firstScanner.close()
	for _, c := range x.owned {
		c.close()
	}
	x.Env.Memory.Close()
	*x = Execution{}
}

// A demand says how many rows will be taken from an operator. With the zero value, any number may be.
type demand struct {
	rows   int64 // 0 if it is not known
	atMost bool  // no more will be taken, so a sort may drop the others; otherwise rows only sizes batches
	// certain is how many will be taken for sure, if there are that many. Only those may be locked ahead.
	certain int64
	top     int64 // if not 0, the rows go to a sort that keeps only so many
}

// everything is the demand of an operator that reads its input to the end.
var everything = demand{certain: math.MaxInt64}

// expected returns the demand on the input of an operator that may drop rows, or make several of one.
func (d demand) expected() demand {
	if d.certain == everything.certain {
		return demand{rows: d.rows, certain: d.certain}
	}
	return demand{rows: d.rows}
}

// lockable returns how many rows may be locked at once, when some of a demand's have been taken.
func (x *Execution) lockable(want demand, taken int64) int64 { return max(x.certain(want)-taken, 1) }

// certain returns how many of a demand's rows will be taken for sure.
func (x *Execution) certain(want demand) int64 {
	if x.top().MaySuspend {
		return 0
	}
	return want.certain
}

// top returns the execution of the whole statement.
func (x *Execution) top() *Execution {
	for x.parent != nil {
		x = x.parent
	}
	return x
}

// open makes the operator for a node.
func (x *Execution) open(node plan.Node, want demand) (operator, error) {
	if x.shared != nil && x.shared.counts != nil {
		return x.openMeasured(node, want)
	}
	return x.operatorFor(node, want)
}

func (x *Execution) operatorFor(node plan.Node, want demand) (operator, error) {
	switch node := node.(type) {
	case *plan.Scan:
		return x.scan(node, want)
	case *plan.Values:
		return x.values(node), nil
	case *plan.Function:
		return deferred(func() (operator, error) { return x.function(node) }), nil
	case *plan.Feed:
		return x.feed(node), nil
	case *plan.Filter:
		return x.filter(node, want)
	case *plan.Project:
		return x.project(node, want)
	case *plan.Join:
		return x.join(node, want)
	case *plan.Hedge:
		return x.hedge(node, want)
	case *plan.Aggregate:
		return x.bySegment(node.Input, node.Presorted, want.expected(), x.newGrouper(node).group), nil
	case *plan.Window:
		return deferred(func() (operator, error) { return x.window(node) }), nil
	case *plan.Distinct:
		return x.distinct(node, want)
	case *plan.Sort:
		return x.sort(node, want), nil
	case *plan.Limit:
		return x.limit(node, want)
	case *plan.Append:
		return x.append(node, want)
	case *plan.With:
		return x.with(node, want)
	case *plan.CTEScan:
		return x.cteScan(node), nil
	case *plan.Recursion:
		return x.recursion(node)
	case *plan.Lock:
		return x.lock(node, want)
	case *plan.Insert:
		return x.insert(node)
	case *plan.Modify:
		return x.modify(node)
	case *plan.ModifyJoined:
		return x.modifyJoined(node)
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
	input, err := x.open(node, everything)
	if err != nil {
		return err
	}
	return drain(input, visit)
}

// drain calls visit with every remaining row of an operator.
func drain(input operator, visit func(row []datum.Datum) error) (err error) {
	for err == nil {
		var row []datum.Datum
		row, err = input.next()
		if row == nil || err != nil {
			break
		}
		err = visit(row)
	}
	return err
}

// checkpoint is called for each row that the gateway produces without reading a table.
// It notices cancellation, and makes a long statement yield the CPU on a busy node.
func (x *Execution) checkpoint() error { return x.timeSlice.Step(x.Env.Context) }
