package catalog

import (
	"slices"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Outlives reports whether the entries that t has stored under the id of one of the Target's indexes are just those
// that the Target would derive. It is the only judge of that. When in doubt it says no, and the index is built again.
func (a *Alteration) Outlives(t *Table, ix *Index) bool {
	old := t.Index(ix.ID)
	switch {
	case old == nil || a.Rekeys(t):
		return false
	case ix.Primary:
		return len(a.Conversions) == 0
	}
	sameKey := func(was, is Key) bool {
		return was.Order == is.Order && was.Tokens == is.Tokens && a.KeepsResults(was.Expr, is.Expr)
	}
	stored := a.Target.StoredIn(ix)
	return slices.EqualFunc(old.Keys, ix.Keys, sameKey) && a.KeepsResults(old.Predicate, ix.Predicate) &&
		slices.Equal(t.StoredIn(old), stored) && !slices.ContainsFunc(stored, a.Converts)
}

// StoredIn returns, in order, the columns in the value of an entry of one of t's secondary indexes.
func (t *Table) StoredIn(ix *Index) []int { return ix.StoredBeside(t.Primary()) }

// StoredBeside is StoredIn for an index whose keys end in those of the given primary index.
func (ix *Index) StoredBeside(primary *Index) []int {
	stored, keys := slices.Clone(ix.Include), primary.Keys
	if !ix.Inverted() {
		keys = slices.Concat(ix.Keys, keys)
	}
	for _, key := range keys {
		if slot, plain := key.Column(); plain && !key.Expr.Type.KeyIsExact() { // 1.0 and 1.00 have the same key
			stored = append(stored, slot)
		}
	}
	slices.Sort(stored)
	return slices.Compact(stored)
}

// KeepsResults reports whether an expression of the Target is sure to give each row the value, or
// the error, that one of the old definition gave it. Both may be nil.
func (a *Alteration) KeepsResults(was, is *expr.Expr) bool {
	switch {
	case was == nil || is == nil:
		return was == is
	case was.Op != is.Op || was.Func != is.Func || was.Compare != is.Compare || was.Explicit != is.Explicit || was.Value != is.Value || was.Index != is.Index:
		return false
	case is.Op == expr.Column:
		return !a.Converts(is.Index)
	case is.Op == expr.Cast && (!was.Type.Same(is.Type) || was.IsFormerCast() != is.IsFormerCast()):
		return false
	}
	return slices.EqualFunc(was.Args, is.Args, func(old, arg *expr.Expr) bool { return a.KeepsResults(old, arg) && treatsAlike(is, old.Type, arg.Type) })
}

// treatsAlike reports whether an operator does the same with a stored value, whichever of two types its operand has.
func treatsAlike(e *expr.Expr, x, y datum.Type) bool {
	isText := func(t datum.Type) bool { return t.Is(datum.Text) || t.Is(datum.Varchar) }
	x, y = x.Elem(), y.Elem()
	switch {
	case e.Op != expr.Cast && e.Op != expr.Call, x.Base().Same(y.Base()): // only those two look at a type
		return true
	case e.Op == expr.Call && e.Func.Volatility != expr.Immutable: // such as pg_typeof
		return false
	case x.IsInteger() && y.IsInteger(): // but only a short one has an oid if it is negative
		to := e.Type.Elem()
		return e.Op == expr.Call || to.IsInteger() || to.IsString() || to.Is(datum.Numeric) || to.Is(datum.Float4) || to.Is(datum.Float8)
	}
	return isText(x) && isText(y)
}
