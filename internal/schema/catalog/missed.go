package catalog

import (
	"cmp"
	"slices"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Whoever sets a default or a trigger may backfill the rows, and rely on it for all later commits. DDL waits for no
// open writer, so that one's commit must learn what it has missed, also if that is gone again.

// noteWhatWritersMiss records that in a definition which has its Revision, and is about to replace old.
func (t *Table) noteWhatWritersMiss(old *Table) {
	for slot := range t.Columns {
		if t.HasNewDefault(slot, old) {
			t.Columns[slot].DefaultAt = t.Revision
		}
	}
	t.Triggers = slices.Clone(t.Triggers)
	for i := range t.Triggers {
		if trigger := &t.Triggers[i]; !trigger.Disabled && !old.fires(trigger) {
			trigger.EnabledAt = t.Revision
		}
	}
	for i := range old.Triggers {
		if was := &old.Triggers[i]; !was.Disabled && !slices.ContainsFunc(t.Triggers, func(is Trigger) bool { return is.ID == was.ID && !is.Disabled && is.EnabledAt == was.EnabledAt }) {
			t.CopiedAt = max(t.CopiedAt, was.EnabledAt)
		}
	}
}

func (t *Table) fires(trigger *Trigger) bool {
	return slices.ContainsFunc(t.Triggers, func(own Trigger) bool { return own.ID == trigger.ID && !own.Disabled })
}

// ColumnUnder returns a column with the default that a row has there if it was inserted under an earlier definition.
func (t *Table) ColumnUnder(slot int, earlier *Table) *Column {
	if slot < len(earlier.Columns) {
		return &earlier.Columns[slot]
	}
	return &Column{Default: t.Columns[slot].Missing}
}

// HasNewDefault reports whether a column has another default than that. It passes over what a change of type or the rename of a sequence does to one.
func (t *Table) HasNewDefault(slot int, earlier *Table) bool {
	was, is := t.ColumnUnder(slot, earlier), &t.Columns[slot]
	added := slot >= len(earlier.Columns)
	switch {
	case !is.GivesValue(), added && (is.Filled || is.Missing == nil):
		return false
	case !was.GivesValue():
		return true
	case added && (is.Default == nil || is.Default.Op != expr.Const): // Missing may be its value, as that of now()
		return false
	case was.draws() || is.draws():
		return was.draws() != is.draws()
	}
	before, after := withoutCasts(was.Default), withoutCasts(is.Default)
	if before.Op == expr.Const && after.Op == expr.Const {
		written := cmp.Or(is.Written, after)
		return !isValue(before, after.Type, after.Value) && !isValue(cmp.Or(was.Written, before), written.Type, written.Value)
	}
	return before.String() != after.String()
}

// GivesValue reports whether a column has a default other than NULL.
func (c *Column) GivesValue() bool {
	return !c.Hidden && (c.Sequence != nil || c.Default != nil && (c.Default.Op != expr.Const || !c.Default.Value.IsNull()))
}

// MayDefaultTo reports whether a value of some type may have come from a column's default.
func (c *Column) MayDefaultTo(t datum.Type, value datum.Datum) bool {
	if !c.GivesValue() {
		return value.IsNull()
	}
	return c.Default == nil || c.Default.Op != expr.Const || isValue(c.Default, t, value)
}

// ConvertedUnder is ColumnUnder for a row that has since followed the table's rewrites, which have converted a constant default's value too.
// It returns nil if there is no telling what that has become.
func (t *Table) ConvertedUnder(env *expr.Env, slot int, earlier *Table) *Column {
	was := t.ColumnUnder(slot, earlier)
	if t.Rewritten == nil || t.Primary().ID == earlier.Primary().ID || slot >= len(earlier.Columns) || was.Default == nil || was.Default.Op != expr.Const {
		return was
	}
	if t.Rewritten.From != earlier.Primary().ID {
		return nil
	}
	for _, c := range t.Rewritten.Conversions {
		if c.Slot != slot {
			continue
		}
		if slices.ContainsFunc(c.Value.Columns(), func(read int) bool { return read != slot }) {
			return nil
		}
		row := make([]datum.Datum, len(t.Columns))
		row[slot] = was.Default.Value
		value, err := c.eval(env, row)
		if err != nil {
			return nil
		}
		return &Column{Default: &expr.Expr{Op: expr.Const, Type: c.Value.Type, Value: value}}
	}
	return was
}

func (c *Column) draws() bool {
	return c.Sequence != nil || c.Default.Contains(func(e *expr.Expr) bool { _, ok := DrawsFrom(e); return ok })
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
