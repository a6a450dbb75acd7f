package table

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has what ALTER TABLE does to rows: to those that other transactions buffered before
// it, to those of its own transaction, and to the stored ones.

// bringUpToDate makes a table's buffered rows fit its definition at the commit. It gives them the
// volatile defaults that they lack, and enforces the constraints that their statements did not know.
func (d *derivation) bringUpToDate(buffered *writeset.Table, table *codec.Table) error {
	if err := cmp.Or(d.checkNewDefaults(buffered, table), d.checkReplacedDefaults(buffered, table), d.checkAssignedDefaults(buffered, table), d.checkMovedColumns(buffered, table)); err != nil {
		return err
	}
	if first := d.used.firstWriteTo(buffered).shared; first != nil && first.Revision < table.CopiedAt { // buffered has forgotten that if it has followed a rewrite
		return catalog.ErrConflict(table.Name)
	}
	altered := table.Revision != buffered.Revision
	if !altered && table.Target == nil || d.schema.Drafts(table.ID) {
		return nil
	}
	env, format := d.eval.env, table
	d.eval.setTime(env)
	defer d.db.sequences.GiveBack(&d.eval.draws)
	if table.Target != nil {
		format = table.Target
	}
	row, old := make([]datum.Datum, len(format.Columns)), make([]datum.Datum, len(format.Columns))
	unmet := d.withoutMetChecks(buffered, table)
	for w := range d.buffer.Outcome(buffered) {
		if w.Row == nil {
			continue
		}
		if format != table { // whose Target no longer says how to fill a column that it converts
			if err := d.fill(env, table, w, row[:len(table.Columns)]); err != nil {
				return err
			}
		}
		if err := d.fill(env, format, w, row); err != nil && !d.objectToDefault(table, err) {
			return err
		}
		if !altered {
			continue
		}
		if err := d.db.checkWrite(env, unmet, w, row, old); err != nil {
			return err
		}
		env.Reset()
	}
	return nil
}

// withoutMetChecks returns a table without those of its checks that every buffered row has met in its statement, and
// that could say otherwise now, since the time or the session has moved on.
func (t *Txn) withoutMetChecks(buffered *writeset.Table, table *codec.Table) *codec.Table {
	isMet := func(check catalog.Check) bool {
		return check.Expr.Volatility() != expr.Immutable && hasCheck(buffered.Table.Table, check.Expr) && !slices.ContainsFunc(t.eval.lapsed, check.Expr.Equal)
	}
	if !slices.ContainsFunc(table.Checks, isMet) {
		return table
	}
	unmet := *table
	unmet.Table = table.Clone()
	unmet.Checks = slices.DeleteFunc(unmet.Checks, isMet)
	return &unmet
}

// noteLapsedChecks comes before a statement. A check that it lacks may be added again before the commit, and its rows have not met that.
func (t *Txn) noteLapsedChecks(schema *catalog.Schema) {
	for _, buffered := range t.buffer.Tables() {
		table := schema.TableByID(buffered.ID)
		if table == nil || table == buffered.Table.Table {
			continue
		}
		for _, check := range buffered.Checks {
			if !hasCheck(table, check.Expr) && !slices.Contains(t.eval.lapsed, check.Expr) {
				t.eval.lapsed = append(t.eval.lapsed, check.Expr)
			}
		}
	}
}

func hasCheck(table *catalog.Table, condition *expr.Expr) bool {
	return slices.ContainsFunc(table.Checks, func(check catalog.Check) bool { return check.Expr.Equal(condition) })
}

// checkWrite enforces NOT NULL and CHECK on a write, whose row has been decoded. old is scratch space.
func (db *DB) checkWrite(env *expr.Env, table *codec.Table, w *writeset.Write, row, old []datum.Datum) error {
	if w.Base == nil || table.Decode(w.Base, old) != nil {
		old = nil
	}
	return table.CheckUpdate(env, db.leases.Latest().Revision(), row, old)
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

// fillOwnRows comes before a statement. It gives buffered rows the volatile defaults of the columns that others have added
// since they were written. The statement would read NULL there, and an update would store that.
func (t *Txn) fillOwnRows(ctx context.Context, schema *catalog.Schema) error {
	for _, buffered := range t.buffer.Tables() {
		table := schema.TableByID(buffered.ID)
		if table == nil || !table.LacksDefaults(buffered.FilledColumns()) || table.Primary().ID != buffered.Primary.ID || schema.Drafts(table.ID) {
			continue
		}
		env, format, row := t.newRowEnv(ctx), t.db.compile(table), make([]datum.Datum, len(table.Columns))
		var err error
		for i := 0; i < t.buffer.Len() && err == nil; i++ { // every version, since a savepoint may bring an earlier one back
			if w := t.buffer.At(i); w.Table == buffered && w.Row != nil {
				env.Reset()
				err = t.fill(env, format, w, row)
			}
		}
		env.Memory.Close()
		t.db.sequences.GiveBack(&t.eval.draws)
		if err != nil {
			return err
		}
		buffered.NoteFilled(len(table.Columns))
	}
	return nil
}

// newRowEnv returns an Env for bringing buffered rows up to date outside a commit. The caller must close its Memory.
func (t *Txn) newRowEnv(ctx context.Context) *expr.Env {
	env := &expr.Env{Meter: expr.Meter{Context: ctx, Memory: t.db.work.Account(commitAllowance)}}
	t.eval.setTime(env)
	return env
}

// fill decodes a buffered row. If that lacks columns with volatile defaults, it gives it values for them.
func (t *Txn) fill(env *expr.Env, table *codec.Table, w *writeset.Write, row []datum.Datum) error {
	stored := codec.RemainderOf(w.Row, len(table.Columns), 0)
	if err := table.Decode(w.Row, row); err != nil || !table.LacksDefaults(stored.Columns) {
		return err
	}
	if w.Base == nil && table.CannotFill(stored.Columns) {
		return errMissedDefault(table.Table)
	}
	if err := t.db.setDefaults(env, &t.eval.draws, table.Table, stored.Columns, row); err != nil {
		return err
	}
	filled, err := table.AppendRow(nil, row)
	if err != nil {
		return err
	}
	return t.buffer.Fill(w, stored.AppendTo(filled, len(table.Columns)))
}

// setDefaults evaluates the volatile defaults of the columns from a slot on.
func (db *DB) setDefaults(env *expr.Env, draws *catalog.Draws, table *catalog.Table, first int, row []datum.Datum) (err error) {
	for slot := first; slot < len(table.Columns) && err == nil; slot++ {
		switch column := &table.Columns[slot]; {
		case column.Filled && column.Sequence != nil:
			var n int64
			if column.Hidden {
				n, err = db.sequences.Next(env.Context, column.Sequence)
			} else {
				n, err = db.sequences.Draw(env.Context, draws, column.Sequence)
			}
			if err == nil {
				next := expr.NewConst(datum.NewInt(n), datum.Int8.Type())
				row[slot], err = (&expr.Expr{Op: expr.Cast, Type: column.Type, Args: []*expr.Expr{next}}).Eval(env, nil)
			}
		case column.Filled && column.Default != nil:
			row[slot], err = db.evalDefault(env, draws, column.Default)
		}
	}
	return err
}

// evalDefault lets a default draw from a sequence in a job, which has no session.
func (db *DB) evalDefault(env *expr.Env, draws *catalog.Draws, value *expr.Expr) (datum.Datum, error) {
	if env.Session == nil {
		env.Session = jobSession{db, draws}
		defer func() { env.Session = nil }()
	}
	return value.Eval(env, nil)
}

type jobSession struct {
	db    *DB
	draws *catalog.Draws
}

// NextValue implements expr.Sequences.
func (s jobSession) NextValue(env *expr.Env, name string) (int64, error) {
	hold, err := s.db.leases.Hold(env.Context)
	if err != nil {
		return 0, err
	}
	hold.Release()
	found, ok := hold.Schema.Sequence(catalog.StoredName(name))
	if !ok {
		return 0, pgerr.New(pgerr.UndefinedTable, "sequence %s does not exist", name)
	}
	s.db.sequences.Observe(hold.Schema)
	return s.db.sequences.Draw(env.Context, s.draws, found.Sequence)
}

// Alter does an Alteration's work on the transaction's own rows. If the table has stored ones too, AlterStored
// must come first. The statement's schema has the Target already.
func (s *Statement) Alter(ctx context.Context, old *catalog.Table, a *catalog.Alteration) error {
	b, source, target := &s.txn.buffer, compileAltered(old, a), s.txn.db.compile(a.Target)
	if a.Rewrites(old) {
		s.txn.noteRewrite(old, a)
	}
	buffered := b.Find(source)
	if buffered == nil {
		return nil
	}
	if a.Rewrites(old) {
		defer s.txn.noteCopies(b.Len())
	}
	stored, row := make([]datum.Datum, len(target.Columns)), make([]datum.Datum, len(target.Columns))
	for _, w := range slices.Collect(b.Outcome(buffered)) {
		if w.Row == nil {
			continue
		}
		mark, next := s.env().Held(), *w
		err := s.convert(ctx, source, w.Row, stored, row)
		switch {
		case err != nil:
		case a.Rewrites(old):
			err = s.Insert(a.Target, row)
		case a.Fills(old):
			if _, next.Row, err = b.Encode(s.env(), target, row, txn.Entry{}, len(row)); err == nil {
				err = b.Add(next, b.Last(buffered, next.Key))
			}
		}
		if err != nil {
			return err
		}
		s.env().ReleaseTo(mark)
	}
	return s.checkNewIndexes(old, target)
}

func compileAltered(old *catalog.Table, a *catalog.Alteration) *codec.Table {
	return codec.NewTable(a.Begin(old))
}

// convert sets row to what a table's Alteration makes of an encoded row, and fails if that violates a new constraint. scratch is as wide as row.
func (s *Statement) convert(ctx context.Context, source *codec.Table, encoded []byte, scratch, row []datum.Datum) error {
	a, env := source.Alteration, s.env()
	err := cmp.Or(s.timeSlice.Step(ctx), s.txn.db.decodeFilled(env, source.Target, encoded, scratch))
	if err == nil {
		err = a.Convert(env, row, scratch)
	}
	if err == nil {
		err = a.Target.Enforce(env, a.Asserts, row)
	}
	if err != nil {
		return catalog.OfExistingRow(pgerr.From(err))
	}
	return nil
}

// decodeFilled decodes a row, and evaluates the volatile defaults that it lacks.
func (db *DB) decodeFilled(env *expr.Env, table *codec.Table, stored []byte, row []datum.Datum) error {
	if err := table.Decode(stored, row); err != nil {
		return err
	}
	return db.setDefaults(env, nil, table.Table, codec.RemainderOf(stored, 0, 0).Columns, row)
}

// checkNewIndexes fails if an index that a table did not have before cannot hold the transaction's rows.
func (s *Statement) checkNewIndexes(old *catalog.Table, table *codec.Table) error {
	b := &s.txn.buffer
	for _, index := range table.Secondary {
		if old.Index(index.ID) != nil || b.Find(table) == nil {
			continue
		}
		entries, err := b.AppendEntries(s.env(), nil, b.Find(table), index, nil, nil, b.Len())
		if err != nil {
			return err
		}
		for i := 1; i < len(entries) && index.Unique; i++ {
			value, _, exempt, err := index.Split(entries[i].Key)
			if err != nil {
				return err
			}
			if !exempt && bytes.HasPrefix(entries[i-1].Key, value) {
				return ofExistingRows(index.Duplicate(entries[i].Key))
			}
		}
	}
	return nil
}

// ofExistingRows rewords a unique index's refusal, for rows that were there before the index.
func ofExistingRows(err error) error {
	if !pgerr.Is(err, pgerr.UniqueViolation) {
		return err
	}
	failure := *pgerr.From(err)
	failure.Message = fmt.Sprintf("could not create unique index %q", failure.Constraint)
	if key, found := strings.CutSuffix(failure.Detail, " already exists."); found {
		failure.Detail = key + " is duplicated."
	}
	return &failure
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
