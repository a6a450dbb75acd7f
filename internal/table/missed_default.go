package table

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func errMissedDefault(table *catalog.Table) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: a default of relation %q has changed since the transaction inserted into it", table.Name).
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
		if hasDefault(c) && (slot < len(was) && !hasDefault(&was[slot]) || slot >= len(was) && addedBare) {
			gained = append(gained, slot)
		}
	}
	return d.checkInserted(buffered, table, gained, func(_ int, value datum.Datum) bool { return value.IsNull() })
}

// checkReplacedDefaults fails if an inserted row may hold a default that another has replaced since, for the same reason.
func (d *derivation) checkReplacedDefaults(buffered *writeset.Table, table *codec.Table) error {
	now := d.schema.Published().TableByID(table.ID)
	check := func(then *catalog.Table) error {
		if then == nil || now == nil || then.Revision == now.Revision {
			return nil
		}
		var replaced []int
		for slot := range now.Columns {
			if was := defaultAt(then, now, slot); hasDefault(&was) && hasDefault(&now.Columns[slot]) && !sameDefault(&was, &now.Columns[slot]) {
				replaced = append(replaced, slot)
			}
		}
		return d.checkInserted(buffered, table, replaced, func(slot int, value datum.Datum) bool {
			was := defaultAt(then, now, slot).Default
			return was == nil || was.Op != expr.Const || isValue(was, table.Columns[slot].Type, value)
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

// defaultAt returns a column with the default that a row has got if it was inserted under an earlier definition.
func defaultAt(then, now *catalog.Table, slot int) catalog.Column {
	if slot < len(then.Columns) {
		return then.Columns[slot]
	}
	return catalog.Column{Default: now.Columns[slot].Missing}
}

// sameDefault compares two defaults. It passes over what a change of type or the rename of a sequence does to one.
func sameDefault(a, b *catalog.Column) bool {
	if draws(a) || draws(b) {
		return draws(a) && draws(b)
	}
	was, is := withoutCasts(a.Default), withoutCasts(b.Default)
	if was.Op == expr.Const && is.Op == expr.Const {
		return isValue(was, is.Type, is.Value)
	}
	return was.String() == is.String()
}

func draws(c *catalog.Column) bool {
	return c.Sequence != nil || c.Default.Contains(func(e *expr.Expr) bool { _, ok := e.Sequence(); return ok })
}

func withoutCasts(e *expr.Expr) *expr.Expr {
	for e.Op == expr.Cast && !e.Explicit {
		e = e.Args[0]
	}
	return e
}

func isValue(constant *expr.Expr, t datum.Type, value datum.Datum) bool {
	return constant.Value == value || !value.IsNull() && !constant.Value.IsNull() && datum.Format(constant.Type, constant.Value) == datum.Format(t, value)
}

// checkInserted fails if an inserted row has a value that has missed a default, in one of some columns.
func (d *derivation) checkInserted(buffered *writeset.Table, table *codec.Table, slots []int, missed func(slot int, value datum.Datum) bool) error {
	if len(slots) == 0 {
		return nil
	}
	row := make([]datum.Datum, len(table.Columns))
	for w := range d.buffer.Outcome(buffered) {
		if w.Row == nil || w.Base != nil {
			continue
		}
		if err := table.Decode(w.Row, row); err != nil {
			return err
		}
		if slices.ContainsFunc(slots, func(slot int) bool { return missed(slot, row[slot]) }) {
			return errMissedDefault(table.Table)
		}
	}
	return nil
}

// mayHaveMissedDefault stands in for catalog.Column.LaterDefault, which nobody sets during an upgrade.
// It takes one change to add a column with a volatile default, and a second to replace that.
func (u *usedDefinitions) mayHaveMissedDefault(rows *writeset.Table, now *catalog.Table) bool {
	then := u.firstWriteTo(rows).shared
	return u.wroteInUpgrade && then != nil && now.Revision > then.Revision+1
}

func hasDefault(c *catalog.Column) bool {
	return !c.Hidden && (c.Sequence != nil || c.Default != nil && (c.Default.Op != expr.Const || !c.Default.Value.IsNull()))
}
