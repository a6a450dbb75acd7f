package catalog

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// This file says which of a transaction's changes others must not miss. The rule is that of compare.go.

// Redefines reports whether a private schema has a change that others could miss while they see its transaction's rows.
// That is any harmful one, to a role or to an object that others can name. A table that is dropped, or only has its
// rows replaced, is offline until then, and so hides its own change.
func (s *Schema) Redefines() bool {
	for id := range s.drafted {
		old, t := s.published.tables[id], s.tables[id]
		switch {
		case old == nil, !s.Drafts(id), s.published.IsTemporary(old.Namespace), old.Scope != nil && s.published.IsTemporary(id):
		case old.IsTable() && t == nil:
		case old.IsTable() && s.HasOnlyOwnRows(id) && old.ActsLike(t.withRowsOf(old)):
		case !old.ActsLike(t):
			return true
		}
	}
	return len(s.roleChanges) > 0
}

// withRowsOf returns t as if it had not been emptied, filled or refreshed since an earlier definition.
func (t *Table) withRowsOf(old *Table) *Table {
	kept, primary := t.Clone(), *t.Primary()
	primary.ID, primary.Origin = old.Primary().ID, old.Primary().Origin
	kept.Indexes[0], kept.Rewritten, kept.Unpopulated = &primary, old.Rewritten, old.Unpopulated
	return kept
}

// RedefinesWritesTo reports whether a private schema changes what others' writes to a table do: by a harmful change to
// the table, or by the loss of a foreign key that refers to it.
func (s *Schema) RedefinesWritesTo(id TableID) bool {
	if !s.OthersCanWrite(id) {
		return false
	}
	return s.Drafts(id) && !s.published.tables[id].ActsLike(s.tables[id]) ||
		slices.ContainsFunc(s.published.ReferencesTo(id), func(r Reference) bool {
			child := s.tables[r.Child.ID]
			return !r.Pending && (child == nil || child.ForeignKey(r.ID) == nil)
		})
}

// noteRedefinition records in a table's next definition which of its parts differ harmfully from old. An open
// transaction, and a statement that may overlook its rows, find each other by that (table/sweep.go).
func (e *Edit) noteRedefinition(old, t *Table, needs Needs, now base.Timestamp) {
	if e.next.Revision() < wire.V8 || t.Materialized != nil || e.next.IsTemporary(t.Namespace) {
		return
	}
	was := *old
	was.Expiry = t.Expiry                                // PostgreSQL waits for no writer to set a table's option
	if was.ActsLike(t) || needs&(Emptied|Spilled) != 0 { // no open transaction can follow those
		return
	}
	t.RedefinedIn, t.RedefinedAt = e.next.Version, now
	for slot := range t.Columns {
		c := &t.Columns[slot]
		if slot >= len(old.Columns) || c.Name != old.Columns[slot].Name {
			c.NamedIn, c.RedefinedIn = t.RedefinedIn, t.RedefinedIn
		} else if !(&Table{Columns: old.Columns[slot : slot+1]}).ActsLike(&Table{Columns: t.Columns[slot : slot+1]}) {
			c.RedefinedIn = t.RedefinedIn
		}
	}
}
