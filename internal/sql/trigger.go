package sql

import (
	"context"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/plpgsql"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A firing has the triggers of one attempt at a statement. It implements table.Triggers.
//
// Triggers run at the gateway, inside the statement's transaction, so an attempt that is undone takes their writes
// with it. AFTER triggers wait in a queue. They fire among the foreign keys' actions, and the rest once the statement has
// checked its constraints.
type firing struct {
	session    *Session
	env        *expr.Env // the statement's
	statements []firedStatement
	ended      bool // the statement's own AFTER triggers are in the queue
	queue      []afterEvent
	fired      int // so many of the queue
}

// A firedStatement is a table and an event whose BEFORE triggers have fired.
type firedStatement struct {
	table.Change
	first, end int // where the queue has its AFTER triggers
}

// An afterEvent is a call of an AFTER trigger, unless its trigger has been set to nil.
type afterEvent struct {
	table     *catalog.Table
	trigger   *catalog.Trigger
	event     catalog.Events
	isPartial bool
	position  int    // see table.Change
	rows      []byte // the old one and then the new one, where a row trigger has such
}

// afterEventBytes is what an afterEvent takes in a queue that grows, without its rows.
const afterEventBytes = 112

// begin fires the BEFORE triggers of a plan's statement.
func (f *firing) begin(planned *plan.Plan) (err error) {
	for _, use := range planned.Uses {
		for i, writes := range []bool{use.Access&logical.Inserts != 0, use.Access&logical.Deletes != 0, len(use.Assigns) > 0} {
			if writes && use.Table != nil && err == nil {
				err = f.BeforeStatement(table.Change{Table: use.Table, Event: catalog.OnInsert << i, Assigned: use.Assigns})
			}
		}
	}
	return err
}

// each visits the triggers of one kind that a change fires, in the order of their names.
func (f *firing) each(c table.Change, before, eachRow bool, visit func(*catalog.Trigger) (more bool, _ error)) (more bool, err error) {
	more = true
	for i := 0; i < len(c.Table.Triggers) && more && err == nil; i++ {
		trigger := &c.Table.Triggers[i]
		if trigger.Before != before || trigger.EachRow != eachRow || !trigger.FiresOn(c.Event, c.Assigned) {
			continue
		}
		var holds bool
		holds, err = f.holds(trigger, c)
		if holds {
			more, err = visit(trigger)
		}
	}
	return more, err
}

func (f *firing) holds(trigger *catalog.Trigger, c table.Change) (bool, error) {
	if ddl.IsIdle(trigger, c.Table, c.Assigned) {
		return false, nil
	} else if trigger.When == nil {
		return true, nil
	}
	schema, err := f.session.planner.schema(f.env.Context)
	if err != nil {
		return false, err
	}
	defer f.session.enterDatabaseOf(schema, c.Table)()
	defer f.session.enterRoutines(f.env)()
	restore, err := f.session.enterCodeOf(schema, c.Table, c.IsAction && trigger.Before)
	if err != nil {
		return false, err
	}
	defer restore()
	if s := f.session; s.block.statement != nil { // the condition is a part of the statement, and sees what that does
		seen := &view{statement: s.block.statement}
		if c.IsAction { // which is a statement of its own, after the parent's change
			seen = &view{writes: c.ActionStart, release: func() {}}
			defer func() { seen.release() }()
		}
		defer func(outer *view) { s.calls.view = outer }(s.calls.view)
		s.calls.view = seen
	}
	return plpgsql.Holds(routineHost{f.session}, trigger.When, rowArguments(c))
}

func (f *firing) find(c table.Change) int {
	return slices.IndexFunc(f.statements, func(known firedStatement) bool { return known.Table.ID == c.Table.ID && known.Event == c.Event })
}

func (f *firing) BeforeStatement(c table.Change) error {
	if f.find(c) >= 0 {
		return nil
	}
	f.statements = append(f.statements, firedStatement{Change: c})
	_, err := f.each(c, true, false, func(trigger *catalog.Trigger) (bool, error) { return true, f.fire(trigger, c, func([]datum.Datum) {}) })
	return err
}

// AfterStatement queues a statement's triggers. As in PostgreSQL, they replace those of an earlier action on the same table.
func (f *firing) AfterStatement(c table.Change) error {
	fired := &f.statements[f.find(c)]
	for i := fired.first; i < fired.end; i++ {
		f.queue[i].trigger = nil
	}
	fired.first = len(f.queue)
	_, err := f.each(c, false, false, func(trigger *catalog.Trigger) (bool, error) {
		f.queue = append(f.queue, afterEvent{table: c.Table, trigger: trigger, event: c.Event, position: c.Position})
		return true, f.env.Memory.Grow(afterEventBytes, "the calls of AFTER triggers")
	})
	fired.end = len(f.queue)
	return err
}

// endStatement calls AfterStatement for the statement's own writes, which end before its first action.
func (f *firing) endStatement(writes int) (err error) {
	if f.ended {
		return nil
	}
	f.ended = true
	// PostgreSQL ends the update of an upsert before its insert.
	if len(f.statements) > 1 && f.statements[0].Event == catalog.OnInsert && f.statements[0].Table == f.statements[1].Table {
		slices.Reverse(f.statements[:2])
	}
	for i := 0; i < len(f.statements) && err == nil; i++ {
		f.statements[i].Position = writes
		err = f.AfterStatement(f.statements[i].Change)
	}
	return err
}

func (f *firing) BeforeRow(c table.Change) (bool, error) {
	return f.each(c, true, true, func(trigger *catalog.Trigger) (proceed bool, _ error) {
		for slot := range c.New {
			if c.Table.Columns[slot].Generated != nil && trigger.BuiltIn == nil { // as in PostgreSQL, where those in C see the old value
				c.New[slot] = datum.Null
			}
		}
		err := f.fire(trigger, c, func(row []datum.Datum) {
			proceed = row != nil
			for slot := 0; slot < len(c.New) && proceed; slot++ {
				if !c.Table.Columns[slot].Hidden {
					c.New[slot], row = row[0], row[1:]
				}
			}
		})
		return proceed, err
	})
}

func (f *firing) AfterRow(c table.Change) error {
	var rows []byte
	_, err := f.each(c, false, true, func(trigger *catalog.Trigger) (bool, error) {
		bytes := afterEventBytes
		if rows == nil {
			rows = datum.AppendValues(datum.AppendValues(nil, c.Old), c.New)
			bytes += cap(rows)
		}
		f.queue = append(f.queue, afterEvent{c.Table, trigger, c.Event, c.IsPartial, c.Position, rows})
		err := f.env.Memory.Grow(bytes, "the rows of AFTER triggers")
		if err != nil && f.session.block.txn.IsSpilling() { // so it is no passing shortage
			err = pgerr.New(pgerr.ProgramLimitExceeded, "statement is too large: trigger %q must keep each row that it inserts into %q", trigger.Name, c.Table.Name).
				WithHint("Disable the trigger for the load, or insert fewer rows at a time.")
		}
		return true, err
	})
	return err
}

func (f *firing) AreWaiting(writes int) (bool, error) {
	err := f.endStatement(writes)
	return f.fired < len(f.queue), err
}

// actionName is how PostgreSQL names the triggers that are its foreign keys' actions. A row's triggers fire in the order of their names.
const actionName = "RI_ConstraintTrigger_a"

func (f *firing) BeforeAction(position int) error {
	return f.fireWhile(func(e afterEvent) bool {
		return e.position < position || e.position == position && (!e.trigger.EachRow || e.trigger.Name < actionName)
	})
}

// finish fires the AFTER triggers that are left.
func (f *firing) finish() error {
	if err := f.endStatement(0); err != nil {
		return err
	}
	return f.fireWhile(func(afterEvent) bool { return true })
}

// fireWhile fires the first AFTER triggers of the queue.
func (f *firing) fireWhile(isDue func(afterEvent) bool) (err error) {
	for ; f.fired < len(f.queue) && err == nil; f.fired++ {
		e := f.queue[f.fired]
		if e.trigger == nil {
			continue
		} else if !isDue(e) {
			break
		}
		c := table.Change{Table: e.table, Event: e.event, IsPartial: e.isPartial}
		for _, side := range []struct {
			row   *[]datum.Datum
			lacks catalog.Events
		}{{&c.Old, catalog.OnInsert}, {&c.New, catalog.OnDelete}} {
			if e.trigger.EachRow && e.event != side.lacks && err == nil {
				*side.row = make([]datum.Datum, len(e.table.Columns))
				e.rows, err = datum.DecodeValues(e.rows, *side.row)
			}
		}
		if err == nil {
			err = f.fire(e.trigger, c, func([]datum.Datum) {})
		}
	}
	return err
}

// rowArguments returns NEW and OLD.
func rowArguments(c table.Change) []plpgsql.Argument {
	t, rows := plpgsql.Type{IsRow: true, Fields: bind.FieldsOfTable(c.Table)}, [2][]datum.Datum{}
	for slot, column := range c.Table.Columns {
		if column.Hidden {
			continue
		}
		for i, whole := range [2][]datum.Datum{c.New, c.Old} {
			if whole != nil {
				rows[i] = append(rows[i], whole[slot])
			}
		}
	}
	return []plpgsql.Argument{{Name: "new", Type: t, Value: plpgsql.Value{Type: t, Row: rows[0]}}, {Name: "old", Type: t, Value: plpgsql.Value{Type: t, Row: rows[1]}}}
}

func (f *firing) function(trigger *catalog.Trigger) (*catalog.Schema, *catalog.Table, error) {
	if trigger.BuiltIn == nil {
		return f.session.routine(f.env.Context, trigger.Function)
	}
	schema, err := f.session.planner.schema(f.env.Context)
	return schema, &catalog.Table{Routine: trigger.BuiltIn}, err
}

// fire calls a trigger's function, and passes on the row that it returns, which owns its memory.
func (f *firing) fire(trigger *catalog.Trigger, c table.Change, returned func([]datum.Datum)) error {
	s := f.session
	if err := s.calls.batch.checkSettings(s); err != nil {
		return err
	}
	schema, function, err := f.function(trigger)
	if err != nil {
		return err
	}
	restore, err := f.session.enterCodeOf(schema, c.Table, c.IsAction && trigger.Before)
	if err != nil {
		return err
	}
	defer restore()
	args := rowArguments(c)
	add := func(name string, t datum.Type, value datum.Datum) {
		args = append(args, plpgsql.Argument{Name: name, Type: plpgsql.Type{Scalar: t}, Value: plpgsql.Value{Type: plpgsql.Type{Scalar: t}, Datum: value}})
	}
	for _, name := range [][2]string{{"tg_name", trigger.Name}, {"tg_table_name", c.Table.Name}, {"tg_relname", c.Table.Name}, {"tg_table_schema", schema.ScopeName(c.Table.Namespace)}} {
		add(name[0], datum.Name.Type(), datum.NewText(name[1]))
	}
	for _, text := range [][2]string{{"tg_when", trigger.Timing()}, {"tg_level", trigger.Level()}, {"tg_op", c.Event.Names()[0]}} {
		add(text[0], datum.Text.Type(), datum.NewText(text[1]))
	}
	add("tg_relid", datum.OID.Type(), datum.NewInt(int64(c.Table.ID)))
	add("tg_nargs", datum.Int4.Type(), datum.NewInt(int64(len(trigger.Args))))
	add("tg_argv", datum.Text.ArrayType().AsZeroBasedArray(), textArray(trigger.Args))
	s.calls.triggers++
	defer func() { s.calls.triggers-- }()
	txn := s.block.transaction(false)
	before := txn.Savepoint()
	err = s.invoke(f.env, schema, function, plpgsql.Call{Arguments: args, Result: args[0].Type, Emit: func(row []datum.Datum) error {
		returned(row)
		return nil
	}})
	if err == nil && c.IsPartial && txn.Savepoint() != before && plpgsql.UsesWholeRow(function.Routine.Body) {
		return errChangedDuringCall(c.Table) // it may have stored a copy that lacks the new columns
	}
	return err
}

func textArray(texts []string) datum.Datum {
	if len(texts) == 0 {
		return datum.Null
	}
	elements := make([]datum.Datum, len(texts))
	for i, text := range texts {
		elements[i] = datum.NewText(text)
	}
	return datum.NewArray(elements)
}

// drain runs a started write to its end, with its triggers.
func (s *Session) drain(ctx context.Context, p *Portal) (count int64, err error) {
	if needs := &p.target.plan.needs; !needs.runsRoutines || !needs.usesRows {
		return p.run.Drain(ctx)
	}
	f, txn := &firing{session: s, env: &p.run.Env}, s.block.txn
	txn.SetTriggers(f)
	defer txn.SetTriggers(nil)
	defer s.calls.used.fill(p.choice.Plan)()
	if err = f.begin(p.choice.Plan); err == nil {
		count, err = p.run.Drain(ctx)
	}
	if err == nil {
		txn.SetTriggers(nil) // it has written and checked its rows
		err = f.finish()
	}
	return count, err
}

// truncate runs TRUNCATE, with its triggers. alone says that it is its whole transaction.
func (s *Session) truncate(ctx context.Context, p *Portal, alone bool) (command string, err error) {
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return "", err
	}
	if len(s.firingOnTruncate(p, schema)) > 0 {
		if schema, err = s.lockForTriggers(ctx, p); err != nil {
			return "", err
		}
	}
	f := &firing{session: s, env: s.ddlEnv(ctx)}
	defer f.env.Memory.Close()
	for _, t := range s.firingOnTruncate(p, schema) {
		if err := f.BeforeStatement(table.Change{Table: t, Event: catalog.OnTruncate}); err != nil {
			return "", err
		}
	}
	if command, err = s.runLockedDDL(ctx, p, alone && len(f.statements) == 0); err != nil {
		return "", err
	}
	return command, f.finish()
}

// firingOnTruncate returns the tables of a TRUNCATE that have a trigger for it.
func (s *Session) firingOnTruncate(p *Portal, schema *catalog.Schema) (tables []*catalog.Table) {
	for _, l := range ddl.Locks(p.target.query.tree, schema, s.settings.Planner) {
		if t := schema.ObjectByID(l.Table); slices.ContainsFunc(t.Triggers, func(t catalog.Trigger) bool { return t.FiresOn(catalog.OnTruncate, nil) }) {
			tables = append(tables, t)
		}
	}
	return tables
}
