package catalog

import (
	"slices"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A generated column is stored like any other, so reads, indexes and constraints know nothing of it. Every stored row
// has its expression's value:
//
//   - Each write computes it, after the BEFORE triggers and before the checks.
//   - A table gains one only by a rewrite, whose Conversion is the expression. A fill would not do: it skips a row that has
//     the column, and a node that is one version behind keeps that value while it changes an input.
//   - It is dropped only Offline, or such a node would read values that the others no longer maintain.
//   - Neither it nor an input changes its type, and it never becomes an ordinary column.
//
// It is in no primary key. So COPY, the change feed and backups can leave it out, and whoever loads the rows computes it again.

// Generate gives a new row its generated values. old is the row that it replaces, or nil.
func (t *Table) Generate(env *expr.Env, row, old []datum.Datum) (err error) {
	for slot := range t.Columns {
		value := t.Columns[slot].Generated
		if value == nil {
			continue
		}
		if old != nil && !value.Contains(func(e *expr.Expr) bool { return e.Op == expr.Column && row[e.Index] != old[e.Index] }) {
			row[slot] = old[slot]
			continue
		}
		mark := env.Held()
		if row[slot], err = value.Eval(env, row); err != nil {
			return err
		}
		env.ReleaseTo(mark)
	}
	return nil
}

// GeneratedFrom returns the generated columns that read a column.
func (t *Table) GeneratedFrom(input int) (slots []int) {
	for slot := range t.Columns {
		if value := t.Columns[slot].Generated; value != nil && slices.Contains(value.Columns(), input) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// WithGenerated adds to the columns that an update assigns those that may change with them. A BEFORE trigger can change any input.
func (t *Table) WithGenerated(assigned []int) []int {
	mayChangeAny := func(trigger Trigger) bool { return trigger.Before && trigger.EachRow && trigger.Events&OnUpdate != 0 }
	isAssigned := func(slot int) bool { return slices.Contains(assigned, slot) }
	for slot := range t.Columns {
		if value := t.Columns[slot].Generated; value != nil && !isAssigned(slot) &&
			(slices.ContainsFunc(value.Columns(), isAssigned) || slices.ContainsFunc(t.Triggers, mayChangeAny)) {
			assigned = append(slices.Clip(assigned), slot)
		}
	}
	return assigned
}

// IsCopied reports whether COPY and the change feed have a column.
func (c *Column) IsCopied() bool { return !c.Hidden && c.Generated == nil }
