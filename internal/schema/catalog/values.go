package catalog

import (
	"slices"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// HasOtherValues reports whether an ALTER TABLE that waits for no reader may have changed the values that t had under an earlier
// definition, otherwise than assigning them to its columns would. Either may be nil.
func (t *Table) HasOtherValues(earlier *Table) bool {
	if t == earlier || t == nil || earlier == nil {
		return false
	}
	isZoned := func(c *Column) bool { return c.Type.Elem().Is(datum.TimestampTZ) }
	for slot := range min(len(t.Columns), len(earlier.Columns)) {
		if c := &t.Columns[slot]; !c.Hidden && isZoned(c) != isZoned(&earlier.Columns[slot]) { // that cast depends on the session
			return true
		}
	}
	if t.Rewritten == nil || t.Primary().ID == earlier.Primary().ID {
		return false
	}
	changes := func(c Conversion) bool { return t.Columns[c.Slot].Generated == nil && c.computes() }
	return t.Rewritten.From != earlier.Primary().ID || slices.ContainsFunc(t.Rewritten.Conversions, changes)
}

// computes reports whether a conversion does more than one cast of its column.
func (c Conversion) computes() bool {
	value := c.Value
	for value.Op == expr.Cast && value.Type.Base() == c.Value.Type.Base() {
		value = value.Args[0]
	}
	return value.Op != expr.Column || value.Index != c.Slot
}
