package catalog

import (
	"slices"

	"ledgerline/internal/value/expr"
)

// This file has what a transcript (package transcript) needs of the catalog.

// An Excerpt is all that it takes to read and to name a table's rows: some scopes and enums, and last the table.
type Excerpt []*Table

// Excerpt returns that of a definition of one of the schema's tables. It leaves out whether the table is unlogged.
func (s *Schema) Excerpt(t *Table) Excerpt {
	bare := t.forReading(true)
	bare.ForeignKeys, bare.Unlogged = nil, false
	needed := []*Table{s.DatabaseOf(t.Namespace), s.Scope(t.Namespace)}
	for _, id := range bare.Enums() {
		if enum := s.tables[id]; enum != nil {
			needed = append(needed, s.Scope(enum.Namespace), enum)
		}
	}
	return append(slices.DeleteFunc(needed, func(t *Table) bool { return t == nil }), bare)
}

// Table returns the definition that the excerpt is of.
func (e Excerpt) Table() *Table { return e[len(e)-1] }

// Schema returns one that has the excerpt's objects, for reading only.
func (e Excerpt) Schema() *Schema {
	s := Empty()
	for _, t := range e {
		s.put(t)
	}
	return s
}

// IsSentLike reports whether the change feed would send a stored row alike under two definitions of a table.
func (t *Table) IsSentLike(other *Table) bool {
	return t.FullName() == other.FullName() && t.FullIdentity == other.FullIdentity &&
		t.Primary().ID == other.Primary().ID && t.Primary().Constraint == other.Primary().Constraint &&
		slices.EqualFunc(t.Columns, other.Columns, func(a, b Column) bool {
			return a.Name == b.Name && a.Type.OID() == b.Type.OID() && a.Type.Typmod() == b.Type.Typmod()
		})
}

// GainsVolatileDefault reports whether a rewrite has added a column whose values a subscriber cannot compute.
func (t *Table) GainsVolatileDefault(old *Table) bool {
	return slices.ContainsFunc(t.Columns[min(len(old.Columns), len(t.Columns)):], func(c Column) bool {
		return !c.Hidden && (c.Filled || c.Sequence != nil || c.Default != nil && c.Default.Volatility() == expr.Volatile)
	})
}

// Children returns the tables that refer to one.
func (s *Schema) Children(parent TableID) (children []TableID) {
	for _, r := range s.ReferencesTo(parent) {
		children = append(children, r.Child.ID)
	}
	return children
}
