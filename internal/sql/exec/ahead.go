package exec

import (
	"cmp"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A batch of a lookAhead has firstAhead rows if nobody knows how many will be wanted, and grows to maxAhead.
const firstAhead, maxAhead = 8, 256

// A probe is a plan that runs for each row of an operator's input, with some of the row's values as parameters.
type probe struct {
	node     plan.Node
	bindings []plan.Binding
	want     demand
}

// A lookAhead passes its input's rows on unchanged. It takes them in batches, and
// has the first reads of their probes made together: see table.Prefetch.
type lookAhead struct {
	x        *Execution
	input    operator
	probes   []probe // none once it has proved useless
	size     int     // of the next batch
	prefetch *table.Prefetch

	batch            *cursor // nil before the first row
	taken, rehearsed int     // of its rows
	ended            bool    // input has, with failure
	failure          error   // which counts only once the rows before it have been taken
}

// lookAhead returns input itself, unless some of the probes can be rehearsed.
func (x *Execution) lookAhead(input operator, want demand, probes ...probe) operator {
	var simple []probe
	for _, p := range probes {
		if beginsWithShortRead(p.node) {
			simple = append(simple, p)
		}
	}
	if top := x.top(); len(simple) == 0 || top.MaySuspend || top.plan.HasEffects || top.plan.Writes != "" || len(top.plan.Routines) > 0 {
		return input
	}
	a := &lookAhead{x: x, input: input, probes: simple, size: int(min(cmp.Or(want.rows, want.certain, firstAhead), maxAhead))}
	x.own(a)
	return a
}

// beginsWithShortRead reports whether a plan does nothing before it reads a part of one index.
func beginsWithShortRead(node plan.Node) bool {
	switch node := node.(type) {
	case *plan.Scan:
		return !node.Locks && !node.IsFull()
	case *plan.Filter:
		return beginsWithShortRead(node.Input)
	case *plan.Project:
		return beginsWithShortRead(node.Input)
	case *plan.Sort:
		return beginsWithShortRead(node.Input)
	case *plan.Limit:
		return beginsWithShortRead(node.Input)
	case *plan.Aggregate:
		return beginsWithShortRead(node.Input)
	}
	return false
}

// subqueryProbes returns the correlated subqueries of some expressions.
func (x *Execution) subqueryProbes(exprs ...*expr.Expr) (probes []probe) {
	subplans := x.top().plan.Subplans
	for i := 0; i < len(exprs) && len(subplans) > 0; i++ {
		exprs[i].Walk(func(e *expr.Expr) bool {
			if e.Op == expr.Subquery && len(subplans[e.Index].Params) > 0 {
				s := subplans[e.Index]
				p := probe{node: s.Root, want: demandOf(s)}
				for i, param := range s.Params {
					p.bindings = append(p.bindings, plan.Binding{Param: param, Value: e.Args[len(e.Args)-len(s.Params)+i]})
				}
				probes = append(probes, p)
			}
			return true
		})
	}
	return probes
}

func (a *lookAhead) close() { a.prefetch.Close() }

func (a *lookAhead) next() ([]datum.Datum, error) {
	for a.batch == nil || a.taken == a.batch.buffer.count {
		if a.ended {
			return nil, a.failure
		}
		if len(a.probes) == 0 {
			return a.input.next()
		}
		if err := a.readBatch(); err != nil {
			return nil, err
		}
	}
	if a.taken == a.rehearsed && a.batch.buffer.count-a.taken > 1 && len(a.probes) > 0 {
		if err := a.rehearse(); err != nil {
			return nil, err
		}
	}
	a.taken++
	return a.batch.at(a.taken - 1)
}

func (a *lookAhead) readBatch() error {
	if a.batch != nil {
		a.batch.buffer.close()
		a.batch.reset()
	}
	a.taken, a.rehearsed = 0, 0
	for rows, bytes := 0, 0; rows < a.size && bytes < allowance; rows++ {
		row, err := a.input.next()
		if row == nil || err != nil {
			a.ended, a.failure = true, err
			break
		}
		if a.batch == nil {
			a.batch = a.x.newRowBuffer(len(row)).newCursor()
		}
		if err := a.batch.buffer.add(row); err != nil {
			return err
		}
		bytes += sizeOf(row)
	}
	a.size = min(4*a.size, maxAhead)
	return nil
}

// rehearse prefetches for as many of the batch's next rows as it can.
func (a *lookAhead) rehearse() error {
	x := a.x
	a.prefetch.Close()
	a.prefetch = x.Statement.NewPrefetch()
	// A parent of their own keeps the runs out of the statement's counts.
	stage := &Execution{Env: x.Env, Statement: x.Statement, Workspace: x.Workspace, Shards: x.Shards, plan: x.top().plan, rehearses: true}
	r := new(run)
	for room := a.prefetch != nil; room && a.rehearsed < a.batch.buffer.count; a.rehearsed++ {
		row, err := a.batch.at(a.rehearsed)
		if err != nil {
			return err
		}
		for _, p := range a.probes {
			room = a.prefetch.Rehearse(func() {
				defer x.Env.ReleaseTo(x.Env.Held())
				if x.bind(p.bindings, row) == nil {
					_ = r.each(stage, p.node, p.want, func([]datum.Datum) (bool, error) { return false, nil }) // the real run meets any error again
				}
			})
		}
	}
	if a.prefetch == nil || !a.prefetch.Fetch(x.Env.Context) {
		a.probes = nil
	}
	return nil
}

// bind sets some parameters from a row.
func (x *Execution) bind(bindings []plan.Binding, row []datum.Datum) (err error) {
	for _, binding := range bindings {
		if x.Env.Params[binding.Param], err = binding.Value.Eval(&x.Env, row); err != nil {
			break
		}
	}
	return err
}
