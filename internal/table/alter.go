package table

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has what ALTER TABLE does to rows: to those that other transactions buffered before
// it, to those of its own transaction, and to the stored ones.

// bringUpToDate makes a table's buffered rows fit its definition at the commit. It gives them the
// volatile defaults that they lack, and enforces the constraints that their statements did not know.
func (d *derivation) bringUpToDate(buffered *bufferedTable, table *codec.Table) error {
	altered := table.Revision != buffered.Revision
	if !altered && table.Target == nil || d.schema.Drafts(table.ID) {
		return nil
	}
	env, format := d.buffer.env, table
	d.setTime(env)
	if table.Target != nil {
		format = table.Target
	}
	row, old := make([]datum.Datum, len(format.Columns)), make([]datum.Datum, len(format.Columns))
	for w := range d.buffer.outcome(buffered) {
		if w.row == nil {
			continue
		}
		if format != table { // whose Target no longer says how to fill a column that it converts
			if err := d.fill(env, table, w, row[:len(table.Columns)]); err != nil {
				return err
			}
		}
		if err := d.fill(env, format, w, row); err != nil {
			return err
		}
		if !altered {
			continue
		}
		if err := d.db.checkWrite(env, table, w, row, old); err != nil {
			return err
		}
		env.Reset()
	}
	return nil
}

// checkWrite enforces NOT NULL and CHECK on a write, whose row has been decoded. old is scratch space.
func (db *DB) checkWrite(env *expr.Env, table *codec.Table, w *write, row, old []datum.Datum) error {
	if w.base == nil || table.Decode(w.base, old) != nil {
		old = nil
	}
	return table.CheckRow(env, db.clusterVersion(), row, old)
}

// checkFits is for a row that is newer than a statement's snapshot. The statement holds no lease, so a column may
// have been widened or lost its NOT NULL meanwhile. Its plan and its client rely on the definition that it began with.
func checkFits(table *codec.Table, stored []byte) error {
	row := make([]datum.Datum, len(table.Columns))
	if err := table.Decode(stored, row); err != nil {
		return err
	}
	for slot, value := range row {
		if column := &table.Columns[slot]; column.NotNull && value.IsNull() || !column.Hidden && !column.Type.Holds(value) {
			return pgerr.New(pgerr.SerializationFailure, "column %q of relation %q was altered while the statement was running", column.Name, table.Name)
		}
	}
	return nil
}

// setTime prepares an Env for the constraints and defaults that the transaction's statements did not know.
func (t *Txn) setTime(env *expr.Env) {
	env.Zone, env.StatementTime = cmp.Or(t.zone, time.UTC), time.Now()
	env.TransactionTime = env.StatementTime
}

// fillOwnRows comes before a statement. It gives buffered rows the volatile defaults of the columns that others have added
// since they were written. The statement would read NULL there, and an update would store that.
func (t *Txn) fillOwnRows(ctx context.Context, schema *catalog.Schema) error {
	for _, buffered := range t.buffer.tables {
		table := schema.TableByID(buffered.ID)
		if table == nil || !lacksDefaults(table, buffered.columns) || table.Primary().ID != buffered.Primary.ID || schema.Drafts(table.ID) {
			continue
		}
		env, format, row := t.newRowEnv(ctx), t.db.compile(table), make([]datum.Datum, len(table.Columns))
		var err error
		for i := 0; i < t.buffer.writes.len && err == nil; i++ { // every version, since a savepoint may bring an earlier one back
			if w := t.buffer.writes.at(i); w.table == buffered && w.row != nil {
				env.Reset()
				err = t.fill(env, format, w, row)
			}
		}
		env.Memory.Close()
		if err != nil {
			return err
		}
		buffered.columns, buffered.overlays = len(table.Columns), nil
	}
	return nil
}

// newRowEnv returns an Env for bringing buffered rows up to date outside a commit. The caller must close its Memory.
func (t *Txn) newRowEnv(ctx context.Context) *expr.Env {
	env := &expr.Env{Meter: expr.Meter{Context: ctx, Memory: t.db.work.Account(commitAllowance)}}
	t.setTime(env)
	return env
}

// fill decodes a buffered row. If that lacks columns with volatile defaults, it gives it values for them.
func (t *Txn) fill(env *expr.Env, table *codec.Table, w *write, row []datum.Datum) error {
	stored := codec.RemainderOf(w.row, len(table.Columns), 0)
	if err := table.Decode(w.row, row); err != nil || !lacksDefaults(table.Table, stored.Columns) {
		return err
	}
	if err := t.db.setDefaults(env, table.Table, stored.Columns, row); err != nil {
		return err
	}
	filled, err := table.AppendRow(nil, row)
	if err != nil {
		return err
	}
	filled = stored.AppendTo(filled, len(table.Columns))
	if err := t.buffer.charge(writeCopies * len(filled)); err != nil {
		return err
	}
	if !w.superseded {
		t.buffer.payload += len(filled) - len(w.row)
	}
	w.row = filled
	return nil
}

// lacksDefaults reports whether a row with that many columns lacks one with a volatile default.
func lacksDefaults(table *catalog.Table, stored int) bool {
	return slices.ContainsFunc(table.Columns[min(stored, len(table.Columns)):], func(c catalog.Column) bool { return c.Filled })
}

// setDefaults evaluates the volatile defaults of the columns from a slot on.
func (db *DB) setDefaults(env *expr.Env, table *catalog.Table, first int, row []datum.Datum) (err error) {
	for slot := first; slot < len(table.Columns) && err == nil; slot++ {
		switch column := &table.Columns[slot]; {
		case column.Filled && column.Sequence != nil:
			var n int64
			if n, err = db.sequences.Next(env.Context, column.Sequence); err == nil {
				next := expr.NewConst(datum.NewInt(n), datum.Int8.Type())
				row[slot], err = (&expr.Expr{Op: expr.Cast, Type: column.Type, Args: []*expr.Expr{next}}).Eval(env, nil)
			}
		case column.Filled && column.Default != nil:
			row[slot], err = db.evalDefault(env, column.Default)
		}
	}
	return err
}

// evalDefault lets a default draw from a sequence in a job, which has no session.
func (db *DB) evalDefault(env *expr.Env, value *expr.Expr) (datum.Datum, error) {
	if env.Session == nil {
		env.Session = jobSession{db}
		defer func() { env.Session = nil }()
	}
	return value.Eval(env, nil)
}

type jobSession struct{ db *DB }

// NextValue implements expr.Sequences.
func (s jobSession) NextValue(env *expr.Env, name string) (int64, error) {
	hold, err := s.db.leases.Hold(env.Context)
	if err != nil {
		return 0, err
	}
	hold.Release()
	found, ok := hold.Schema.Sequence(expr.UnquoteIdentifier(name))
	if !ok {
		return 0, pgerr.New(pgerr.UndefinedTable, "sequence %s does not exist", name)
	}
	s.db.sequences.Observe(hold.Schema)
	return s.db.sequences.Next(env.Context, found.Sequence)
}

// Alter does an Alteration's work on the transaction's own rows, which must be all that the table
// has. The statement's schema has its Target already.
func (s *Statement) Alter(ctx context.Context, old *catalog.Table, a *catalog.Alteration) error {
	b, altered := &s.txn.buffer, old.Clone()
	altered.Alteration = a
	source, target := codec.NewTable(altered), s.txn.db.compile(a.Target)
	buffered := b.find(source)
	if buffered == nil {
		return nil
	}
	stored, row := make([]datum.Datum, len(target.Columns)), make([]datum.Datum, len(target.Columns))
	for _, w := range slices.Collect(b.outcome(buffered)) {
		if w.row == nil {
			continue
		}
		mark, next := b.env.Held(), *w
		err := cmp.Or(s.timeSlice.Step(ctx), s.txn.db.decodeFilled(b.env, source.Target, w.row, stored))
		if err == nil {
			err = a.Convert(b.env, row, stored)
		}
		if err == nil {
			err = a.Target.Enforce(b.env, a.Asserts, row)
		}
		switch {
		case err != nil:
			return catalog.OfExistingRow(pgerr.From(err))
		case a.Rewrites(old):
			err = s.Insert(a.Target, row)
		case a.Fills(old):
			if _, next.row, err = b.encode(target, row, txn.Entry{}, len(row)); err == nil {
				err = b.add(next, b.last(buffered, next.key))
			}
		}
		if err != nil {
			return err
		}
		b.env.ReleaseTo(mark)
	}
	return s.checkNewIndexes(old, target)
}

// decodeFilled decodes a row, and evaluates the volatile defaults that it lacks.
func (db *DB) decodeFilled(env *expr.Env, table *codec.Table, stored []byte, row []datum.Datum) error {
	if err := table.Decode(stored, row); err != nil {
		return err
	}
	return db.setDefaults(env, table.Table, codec.RemainderOf(stored, 0, 0).Columns, row)
}

// checkNewIndexes fails if an index that a table did not have before cannot hold the transaction's rows.
func (s *Statement) checkNewIndexes(old *catalog.Table, table *codec.Table) error {
	b := &s.txn.buffer
	for _, index := range table.Secondary {
		if old.Index(index.ID) != nil || b.find(table) == nil {
			continue
		}
		entries, err := b.appendEntries(nil, b.find(table), index, nil, nil, b.writes.len)
		if err != nil {
			return err
		}
		for i := 1; i < len(entries) && index.Unique; i++ {
			value, _, hasNull, err := index.Split(entries[i].Key)
			if err != nil {
				return err
			}
			if !hasNull && bytes.HasPrefix(entries[i-1].Key, value) {
				failure, d := index.Duplicate(entries[i].Key), index.Describe(entries[i].Key)
				failure.Message = fmt.Sprintf("could not create unique index %q", index.Name)
				return failure.WithDetail("Key (%s)=(%s) is duplicated.", d.Columns, d.Values)
			}
		}
	}
	return nil
}

// mergeSharedKeys leaves one write for each key among an index's writes from a position on. A table
// that gets a new primary key has indexes in which one row can take over the entry of another.
func (d *derivation) mergeSharedKeys(start int) {
	merged, at := d.batch.Writes[:start], map[string]int{}
	for _, w := range d.batch.Writes[start:] {
		i, seen := at[string(w.Bytes)]
		switch {
		case !seen:
			at[string(w.Bytes)], merged = len(merged), append(merged, w)
		case w.Op == txn.Put:
			merged[i] = w
			fallthrough
		default:
			merged[i].Replaces = merged[i].Op == txn.Put
		}
	}
	d.batch.Writes = merged
}
