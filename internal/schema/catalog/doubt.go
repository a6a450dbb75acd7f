package catalog

import (
	"slices"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Before wire.V6, ALTER TABLE could spoil an index, and the catalog does not say whether it has. So an index of that time is
// in doubt if its table has ever been altered, and its definition is one that a spoiled index would have. The migration
// builds it again. Until then no statement relies on the part that may be wrong.

// MarkSound is for an index that gets a new id. A new table has no need of marks until it is altered.
func (s *Schema) MarkSound(table TableID, ix *Index) {
	ix.Sound = !ix.Primary && s.Revision() >= wire.V6 && s.Published().tables[table] != nil
}

// keepSound marks the indexes of a Clone that were beyond doubt in its old definition, so that the new one raises none.
func (s *Schema) keepSound(old, t *Table) {
	for _, ix := range old.Indexes {
		if !ix.Sound && !ix.ForTarget && t.Index(ix.ID) != nil && !s.Doubts(old, ix) && !s.Unproven(old, ix) {
			t.ChangeIndex(ix.ID, func(ix *Index) { s.MarkSound(t.ID, ix) })
		}
	}
}

// Doubts reports whether the migration is to rebuild an index of t. That waits until the new one can be marked as sound.
func (s *Schema) Doubts(t *Table, ix *Index) bool {
	return s.Revision() >= wire.V6 && (len(t.MayLack(ix)) > 0 || s.mayHaveStrays(t, ix))
}

// Unproven reports whether the migration is to compare an index with t. What has spoiled such a one may have left the
// catalog: a check can be dropped, and each rewrite forgets the conversions of the last. That is rare, so it stays in use.
func (s *Schema) Unproven(t *Table, ix *Index) bool {
	return s.Revision() >= wire.V6 && t.mayHaveSpoiled(ix) && (ix.Constraint || t.Rewritten != nil)
}

func (t *Table) mayHaveSpoiled(ix *Index) bool {
	return t != nil && t.Revision > 0 && !ix.Sound && !ix.Primary && !ix.ForTarget
}

// MayLack returns the columns that an index's entries may not give back: those that may have had a modifier, which made their keys exact.
func (t *Table) MayLack(ix *Index) []int {
	if !t.mayHaveSpoiled(ix) || ix.Inverted() {
		return nil
	}
	return slices.DeleteFunc(t.StoredIn(ix), func(slot int) bool {
		kind := t.Columns[slot].Type.Kind
		return kind != datum.Numeric && kind != datum.Char || slices.Contains(ix.Include, slot)
	})
}

// mayHaveStrays reports whether an index may have an entry that no row derives, or lack one.
func (s *Schema) mayHaveStrays(t *Table, ix *Index) bool {
	if !t.mayHaveSpoiled(ix) {
		return false
	}
	mayBeWidened := func(e *expr.Expr) bool {
		return e.Op == expr.Cast && e.Type.Kind == datum.OID && e.Args[0].Type.Kind == datum.Int8
	}
	mayHaveVaried := func(c Conversion) bool {
		return slices.Contains(ix.Columns(), c.Slot) && (c.Value.ParsesTime() || c.Value.IsApproximate())
	}
	if ix.anyExpression(func(e *expr.Expr) bool { return e.Contains(mayBeWidened) }) || t.Rewritten != nil && slices.ContainsFunc(t.Rewritten.Conversions, mayHaveVaried) {
		return true
	}
	// A check on the time is common, and has spoiled an index only in a narrow race. So that index is
	// not taken out of use for as long as an upgrade lasts, but only once it can be rebuilt.
	return s.Unproven(t, ix) && slices.ContainsFunc(t.Checks, func(check Check) bool { return check.Expr.Volatility() != expr.Immutable })
}
