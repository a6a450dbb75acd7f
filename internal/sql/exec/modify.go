package exec

import (
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/table"
	"ledgerline/internal/table/pushdown"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A modifier is the operator of an UPDATE or a DELETE.
type modifier struct {
	*scanner
	node    *plan.Modify
	updated []datum.Datum
	done    bool
}

func (x *Execution) modify(node *plan.Modify) (operator, error) {
	s, err := x.newScanner(node.Scan, 0)
	return &modifier{scanner: s, node: node}, err
}

func (m *modifier) next() ([]datum.Datum, error) {
	if m.done {
		return nil, nil
	}
	if m.updated == nil {
		if row, err := m.pushDown(); m.done || err != nil {
			return row, err
		}
		m.request.Certain = everything.certain
		if err := m.start(m.node.Scan, m.node.Condition); err != nil {
			return nil, err
		}
		m.updated = make([]datum.Datum, len(m.node.Scan.Table.Columns))
	}
	for {
		m.rows.LockAtMost(everything.certain)
		old, err := m.nextRow()
		if err != nil {
			return nil, err
		}
		m.done = old == nil
		if m.done {
			return nil, m.x.finishWrites()
		}
		if row, err := m.x.write(m.node.Scan.Table, old, m.node.Set, old.Values, m.updated); row != nil || err != nil {
			return row, err
		}
	}
}

// write updates a row or, with no assignments, deletes it. It returns the row that RETURNING
// reads, or nil if it left the row alone.
func (x *Execution) write(t *catalog.Table, old *table.Row, set []logical.Assignment, input, dst []datum.Datum) ([]datum.Datum, error) {
	if len(set) > 0 {
		return x.update(t, old, set, input, dst)
	}
	if ok, err := x.Statement.Replace(table.Change{Table: t, Event: catalog.OnDelete, Old: old.Values}, old.Ref, 0); !ok || err != nil {
		return nil, err
	}
	x.Tally.Add(t, querystats.Deleted, 1)
	return old.Values, nil
}

// pushDown tries to run the whole statement at the row's shard, and otherwise on top of
// the row's commits in flight. It sets done if either ran.
func (m *modifier) pushDown() (_ []datum.Datum, err error) {
	// EXPLAIN ANALYZE counts the scan's rows, and like CheckRow it can still fail after a pushed-down update has committed.
	if !m.node.ByKey || m.x.CheckRow != nil || m.x.Statement.IsBatch() || m.x.shared != nil && m.x.shared.counts != nil || len(m.request.Ranges) != 1 {
		return nil, nil
	}
	env := &m.x.Env
	request := table.PushedUpdate{
		Table: m.request.Table, Key: m.request.Ranges[0].Equal, Filter: m.request.Filter,
		Set: make([]pushdown.Assignment, len(m.node.Set)), Returning: m.x.returns,
	}
	for i, set := range m.node.Set {
		if m.x.mayWriteInSubquery(set.Value) {
			return nil, nil
		}
		request.Set[i].Slot = set.Slot
		if request.Set[i].Value, err = set.Value.Fold(env); err != nil {
			return nil, err
		}
	}
	for _, check := range request.Table.Checks {
		folded, err := check.Expr.Revised(m.x.Statement.Schema().Revision()).Fold(env)
		if err != nil || folded.Volatility() == expr.Volatile || folded.NeedsSession() {
			return nil, err
		}
		request.Checks = append(request.Checks, folded)
	}
	result, done, err := m.x.Statement.PushUpdate(env.Context, &request)
	if !done && err == nil {
		result, done, err = m.x.Statement.UpdateEarly(env.Context, &request)
	}
	m.done = done
	if !result.Matched || !done || err != nil {
		return nil, err
	}
	m.x.noteDefaults(request.Table, m.node.Set)
	m.x.Tally.Add(request.Table, querystats.IndexRows, 1)
	m.x.Tally.Add(request.Table, querystats.Updated, 1)
	if result.Values == nil {
		return []datum.Datum{}, nil
	}
	return result.Values, nil
}

// update replaces old by a row made in dst, whose assignments read input. It
// returns nil if the statement had written that row already.
func (x *Execution) update(t *catalog.Table, old *table.Row, set []logical.Assignment, input, dst []datum.Datum) (_ []datum.Datum, err error) {
	copy(dst, old.Values)
	x.Env.Release(x.assigned)
	mark, width := x.Env.Held(), 0
	for _, assignment := range set {
		width = max(width, assignment.Slot+1)
		if dst[assignment.Slot], err = assignment.Value.Eval(&x.Env, input); err != nil {
			return nil, err
		}
	}
	x.assigned = x.Env.Held() - mark
	change := table.Change{Table: t, Event: catalog.OnUpdate, Old: old.Values, New: dst}
	for i := 0; i < len(set) && len(t.Triggers) > 0; i++ {
		change.Assigned = append(change.Assigned, set[i].Slot)
	}
	if ok, err := x.Statement.Replace(change, old.Ref, width); !ok || err != nil {
		return nil, err
	}
	x.noteDefaults(t, set)
	x.Tally.Add(t, querystats.Updated, 1)
	return dst, nil
}

// noteDefaults follows the update of a row.
func (x *Execution) noteDefaults(t *catalog.Table, set []logical.Assignment) {
	for _, assignment := range set {
		if assignment.IsDefault {
			x.Statement.NoteDefault(t, assignment.Slot)
		}
	}
}

func (x *Execution) finishWrites() error {
	if x.shared != nil && x.shared.severalWrites {
		return nil
	}
	return x.Statement.Finish(x.Env.Context)
}
