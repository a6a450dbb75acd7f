package table

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

func errMissedDefault(table *catalog.Table) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: a default of relation %q has changed since the transaction wrote to it", table.Name).
		WithHint("The transaction might succeed if retried.")
}

// checkNewDefaults fails if an inserted row has NULL in a column that has got a default since. Whoever has
// set that may go on to backfill the NULLs, and rely on it for all later commits.
func (d *derivation) checkNewDefaults(buffered *writeset.Table, table *codec.Table) error {
	first := slices.IndexFunc(d.used.meanings.list, func(m catalog.Meaning) bool { return m.Relation.ID == table.ID })
	if first < 0 || d.used.meanings.list[first].Relation.Revision == table.Revision || d.schema.Drafts(table.ID) {
		return nil
	}
	was := d.used.meanings.list[first].Relation.Columns
	var gained []int
	for slot := range table.Columns {
		c := &table.Columns[slot]
		addedBare := !c.Filled && (c.Missing == nil || c.Missing.Value.IsNull())
		if c.GivesValue() && (slot < len(was) && !was[slot].GivesValue() || slot >= len(was) && addedBare) {
			gained = append(gained, slot)
		}
	}
	return d.checkInserted(buffered, table, gained, errMissedDefault, func(_ int, value datum.Datum) bool { return value.IsNull() })
}

// checkReplacedDefaults fails if an inserted row may hold a default that another has replaced since, for the same reason.
// That includes the lack of a default, and the new one may be gone again.
func (d *derivation) checkReplacedDefaults(buffered *writeset.Table, table *codec.Table) error {
	now := d.schema.Published().TableByID(table.ID)
	check := func(then *catalog.Table) error {
		if then == nil || now == nil || then.Revision == now.Revision {
			return nil
		}
		var replaced []int
		former := map[int]*catalog.Column{}
		for slot := range now.Columns {
			if hasReplacedDefault(now, slot, then) {
				replaced, former[slot] = append(replaced, slot), now.ConvertedUnder(d.eval.env, slot, then)
			}
		}
		return d.checkInserted(buffered, table, replaced, errMissedDefault, func(slot int, value datum.Datum) bool {
			return former[slot] == nil || former[slot].MayDefaultTo(table.Columns[slot].Type, value)
		})
	}
	err := check(d.used.firstWriteTo(buffered).shared)
	for _, later := range d.used.laterWrites {
		if later.rows == buffered && err == nil {
			err = check(later.shared)
		}
	}
	return err
}

// hasReplacedDefault reports whether a column has got a new default since an earlier definition, even if that is gone again.
func hasReplacedDefault(now *catalog.Table, slot int, then *catalog.Table) bool {
	return now.Columns[slot].DefaultAt > then.Revision || now.HasNewDefault(slot, then)
}

// checkMovedColumns fails if an inserted row has a value in a column that may have been moved: since the first write, one
// transaction has added a column and another has dropped this one. An update needs no such check, since the copy waits for its lock.
func (d *derivation) checkMovedColumns(buffered *writeset.Table, table *codec.Table) error {
	then, now := d.used.firstWriteTo(buffered).shared, d.schema.Published().TableByID(table.ID)
	mayBeCopy := func(c catalog.Column) bool { return !c.Hidden && !c.Filled }
	if then == nil || now == nil || now.Revision < then.Revision+2 || !slices.ContainsFunc(now.Columns[len(then.Columns):], mayBeCopy) {
		return nil
	}
	var dropped []int
	for slot := range then.Columns {
		if !then.Columns[slot].Hidden && now.Columns[slot].Dropped {
			dropped = append(dropped, slot)
		}
	}
	return d.checkInserted(buffered, table, dropped, errLostMeaning, func(_ int, value datum.Datum) bool { return !value.IsNull() })
}

// checkInserted fails if an inserted row has a value that has missed a change, in one of some columns.
func (d *derivation) checkInserted(buffered *writeset.Table, table *codec.Table, slots []int, failure func(*catalog.Table) error, missed func(slot int, value datum.Datum) bool) error {
	if len(slots) == 0 {
		return nil
	}
	row := make([]datum.Datum, len(table.Columns))
	for w := range d.buffer.Outcome(buffered) {
		if w.Row == nil || w.Base != nil && !d.buffer.IsNewRow(w) {
			continue
		}
		if err := table.Decode(w.Row, row); err != nil {
			return err
		}
		if slices.ContainsFunc(slots, func(slot int) bool { return missed(slot, row[slot]) }) {
			return failure(table.Table)
		}
	}
	return nil
}
