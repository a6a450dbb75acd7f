package exec

import (
	"cmp"

	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A run is the execution of a part of a plan that may be stopped early or started again: a
// subquery, a probe of a join, a CTE. It has an Execution of its own, so closing it frees all
// that its operators held, and none of them needs to know how to close or to start again.
type run struct {
	x         Execution
	ctes      map[*logical.CTE]*cte // that it defines for its plan; may be nil
	probeKeys int                   // see Execution
}

// newRun returns a run that is closed with x.
func (x *Execution) newRun() *run {
	r := new(run)
	x.own(r)
	return r
}

// start closes the run, and opens a node in it.
func (r *run) start(parent *Execution, node plan.Node, want demand) (err error) {
	r.close()
	if err := parent.checkpoint(); err != nil {
		return err
	}
	r.x = Execution{
		Env: parent.Env, Statement: parent.Statement, Workspace: parent.Workspace, Shards: parent.Shards, Tally: parent.Tally,
		parent: parent, shared: parent.share(), ctes: r.ctes, probeKeys: cmp.Or(r.probeKeys, parent.probeKeys),
	}
	r.x.Env.Meter = expr.Meter{Context: parent.Env.Context, Memory: parent.Workspace.memory.Account(nestedAllowance)}
	r.x.Env.Subqueries = &r.x
	r.x.root, err = r.x.open(node, want)
	return err
}

func (r *run) next() ([]datum.Datum, error) {
	r.x.Env.Context, r.x.Env.Zone = r.x.parent.Env.Context, r.x.parent.Env.Zone
	row, err := r.x.root.next()
	r.x.parent.Env.Zone = r.x.Env.Zone // which set_config may have changed
	return row, err
}

func (r *run) close() { r.x.Close() }

// each calls visit with the run's rows, until it returns false. Then it closes the run.
func (r *run) each(parent *Execution, node plan.Node, want demand, visit func(row []datum.Datum) (more bool, err error)) error {
	defer r.close()
	err := r.start(parent, node, want)
	for more := true; more && err == nil; {
		var row []datum.Datum
		row, err = r.next()
		if row == nil || err != nil {
			break
		}
		more, err = visit(row)
	}
	return err
}

// shared is the state that all runs of a statement have in common.
type shared struct {
	plan          *plan.Plan
	counts        map[plan.Node]*actual             // for EXPLAIN ANALYZE
	report        *report                           // likewise
	virtual       map[*logical.Source]*virtualTable // the virtual tables that have been read
	tallies       map[*plan.Scan]*tally
	severalWrites bool // a With finishes the writes, when all are done
}

// share returns the shared state. A plain statement never needs any.
func (x *Execution) share() *shared {
	if x.shared == nil {
		x.shared = &shared{plan: x.plan}
	}
	return x.shared
}

// A cte has the rows of a common table expression, as far as they have been computed.
type cte struct {
	rows    *rowBuffer
	root    plan.Node // nil once all rows are there
	run     *run
	started bool
	failure error // that has ended its rows. A scan may put one off, and ask again.
}

// fetch computes one more row, and reports whether there was one.
func (c *cte) fetch() (bool, error) {
	if c.root == nil {
		return false, c.failure
	}
	if !c.started {
		c.started = true
		if err := c.run.start(c.rows.x, c.root, demand{}); err != nil {
			c.root, c.failure = nil, err
			return false, err
		}
	}
	row, err := c.run.next()
	if row == nil || err != nil {
		c.root, c.failure = nil, err
		c.run.close()
		return false, err
	}
	return true, c.rows.add(row)
}

func (x *Execution) with(node *plan.With, want demand) (operator, error) {
	if x.ctes == nil {
		x.ctes = map[*logical.CTE]*cte{}
	}
	var writers []*cte
	for _, definition := range node.CTEs {
		c := &cte{rows: x.newRowBuffer(len(definition.Of.Columns)), root: definition.Root, run: x.newRun()}
		x.ctes[definition.Of] = c
		if definition.Of.Writes {
			writers, x.share().severalWrites = append(writers, c), true
		}
	}
	input, err := x.open(node.Input, want)
	return operatorFunc(func() ([]datum.Datum, error) {
		row, err := input.next()
		if row != nil || err != nil || len(writers) == 0 {
			return row, err
		}
		// As in PostgreSQL, writes whose rows were not all read are completed after the main query.
		for len(writers) > 0 && err == nil {
			var more bool
			more, err = writers[len(writers)-1].fetch()
			if !more {
				writers = writers[:len(writers)-1]
			}
		}
		if err != nil {
			return nil, err
		}
		x.shared.severalWrites = false
		return nil, x.finishWrites()
	}), err
}

func (x *Execution) cteScan(node *plan.CTEScan) operatorFunc {
	owner := x
	for owner.ctes[node.Of] == nil {
		owner = owner.parent
	}
	c, position := owner.ctes[node.Of], 0
	cursor := c.rows.newCursor()
	return func() ([]datum.Datum, error) {
		if position == c.rows.count {
			if more, err := c.fetch(); !more || err != nil {
				return nil, err
			}
		}
		position++
		return cursor.at(position - 1)
	}
}

// recursion yields each row as it is computed, so a LIMIT above it ends a recursion that has no end.
func (x *Execution) recursion(node *plan.Recursion) (operator, error) {
	width, seen := len(node.Previous.Columns), keySet{x: x, what: "a recursive UNION"}
	previous, current, r := &cte{rows: x.newRowBuffer(width)}, x.newRowBuffer(width), x.newRun()
	err := r.start(x, node.Start, demand{})
	r.ctes = map[*logical.CTE]*cte{node.Previous: previous}
	return operatorFunc(func() ([]datum.Datum, error) {
		for {
			row, err := r.next()
			if err != nil || row == nil && current.count == 0 {
				return nil, err
			}
			isNew := row != nil
			switch {
			case row == nil:
				previous.rows, current = current, previous.rows
				current.close()
				err = r.start(x, node.Step, demand{})
			case node.Distinct:
				isNew, err = seen.add(row[:width])
			}
			if err != nil {
				return nil, err
			}
			if isNew {
				return row[:width], current.add(row)
			}
		}
	}), err
}

func (x *Execution) append(node *plan.Append, want demand) (operator, error) {
	r, left := x.newRun(), node.Parts[1:]
	return operatorFunc(func() ([]datum.Datum, error) {
		for {
			row, err := r.next()
			switch {
			case err != nil:
				return nil, err
			case row != nil:
				return row[:node.Width], nil
			case len(left) == 0:
				return nil, nil
			}
			if err := r.start(x, left[0], want); err != nil {
				return nil, err
			}
			left = left[1:]
		}
	}), r.start(x, node.Parts[0], want)
}
