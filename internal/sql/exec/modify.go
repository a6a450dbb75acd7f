package exec

import (
	"slices"
	"strings"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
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
		if row, err := m.rewrite(); m.done || err != nil {
			return row, err
		}
		if err := m.start(m.node.Scan); err != nil {
			return nil, err
		}
		m.updated = make([]datum.Datum, len(m.node.Scan.Table.Columns))
	}
	for {
		old, err := m.nextRow()
		if err != nil {
			return nil, err
		}
		if m.done = old == nil; m.done {
			return nil, m.x.finishWrites()
		}
		if row, err := m.write(old); row != nil || err != nil {
			return row, err
		}
	}
}

// write returns the row that RETURNING reads, or nil if it left the row alone.
func (m *modifier) write(old *table.Row) ([]datum.Datum, error) {
	t := m.node.Scan.Table
	ok, err := m.node.Condition.Holds(&m.x.Env, old.Values)
	if !ok || err != nil {
		return nil, err
	}
	if len(m.node.Set) > 0 {
		return m.x.update(t, old, m.node.Set, old.Values, m.updated)
	}
	if ok, err := m.x.Statement.Delete(t, old.Ref); !ok || err != nil {
		return nil, err
	}
	return old.Values, nil
}

// rewrite tries to hand the whole statement to the row's shard, and sets done if it did.
func (m *modifier) rewrite() (_ []datum.Datum, err error) {
	if !m.node.ByKey || !m.x.Autocommit || m.x.LockTimeout != 0 || len(m.request.Ranges) != 1 {
		return nil, nil
	}
	env := &m.x.Env
	request := table.Rewrite{
		Table: m.request.Table, Key: m.request.Ranges[0].Equal, Filter: m.request.Filter,
		Set: make([]table.Assignment, len(m.node.Set)), Returning: m.x.returns,
	}
	for i, set := range m.node.Set {
		request.Set[i].Slot = set.Slot
		if request.Set[i].Value, err = set.Value.Fold(env); err != nil {
			return nil, err
		}
	}
	for _, check := range request.Table.Checks {
		folded, err := check.Expr.Fold(env)
		if err != nil || folded.Volatility() == expr.Volatile {
			return nil, err
		}
		request.Checks = append(request.Checks, folded)
	}
	result, done, err := m.x.Statement.Rewrite(env.Context, &request)
	if !done && err == nil {
		result, done, err = m.x.Statement.RewriteInTurn(env.Context, &request)
	}
	if m.done = done; !result.Matched || !done || err != nil {
		return nil, err
	}
	if result.Values == nil {
		return []datum.Datum{}, nil
	}
	return result.Values, nil
}

// update replaces old by a row made in dst, whose assignments read input. It
// returns nil if the statement had written that row already.
func (x *Execution) update(t *catalog.Table, old *table.Row, set []plan.Assignment, input, dst []datum.Datum) (_ []datum.Datum, err error) {
	copy(dst, old.Values)
	for _, assignment := range set {
		if dst[assignment.Slot], err = assignment.Value.Eval(&x.Env, input); err != nil {
			return nil, err
		}
	}
	if err := x.checkRow(t, dst); err != nil {
		return nil, err
	}
	if ok, err := x.Statement.Update(t, old.Ref, dst); !ok || err != nil {
		return nil, err
	}
	return dst, nil
}

func (x *Execution) finishWrites() error {
	ctx, cancel := x.locking()
	defer cancel()
	return x.Statement.Finish(ctx)
}

// checkRow enforces NOT NULL and CHECK.
func (x *Execution) checkRow(t *catalog.Table, row []datum.Datum) error {
	for slot := range t.Columns {
		if column := &t.Columns[slot]; column.NotNull && row[slot].IsNull() {
			err := violation(t, row, pgerr.NotNullViolation, "null value in column %q of relation %q violates not-null constraint", column.Name, t.Name)
			err.Column = column.Name
			return err
		}
	}
	for _, check := range t.Checks {
		verdict, err := check.Expr.Eval(&x.Env, row)
		if err != nil {
			return err
		}
		if !verdict.IsNull() && !verdict.Bool() {
			err := violation(t, row, pgerr.CheckViolation, "new row for relation %q violates check constraint %q", t.Name, check.Name)
			err.Constraint = check.Name
			return err
		}
	}
	return nil
}

func violation(t *catalog.Table, row []datum.Datum, code pgerr.Code, format string, args ...any) *pgerr.Error {
	const maxShown = 64 // characters of each value
	var shown []string
	for _, column := range plan.TableRelation(t).Columns {
		text := []rune(datum.Format(column.Type, row[column.Slot]))
		if len(text) > maxShown {
			text = slices.Concat(text[:maxShown], []rune("..."))
		}
		shown = append(shown, string(text))
	}
	err := pgerr.New(code, format, args...).WithDetail("Failing row contains (%s).", strings.Join(shown, ", "))
	err.Table = t.Name
	return err
}
