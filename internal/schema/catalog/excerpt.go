package catalog

import (
	"maps"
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
	return s.withNames(bare)
}

// withNames is Excerpt, but leaves the table as it is.
func (s *Schema) withNames(t *Table) Excerpt {
	needed := []*Table{s.DatabaseOf(t.Namespace), s.Scope(t.Namespace)}
	for _, id := range t.Enums() {
		if enum := s.tables[id]; enum != nil {
			needed = append(needed, s.Scope(enum.Namespace), enum)
		}
	}
	return append(slices.DeleteFunc(needed, func(t *Table) bool { return t == nil }), t)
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

// StoredIn returns the excerpt with another primary index.
func (e Excerpt) StoredIn(primary *Index) Excerpt {
	t := e.Table().Clone()
	t.Indexes = []*Index{primary}
	return append(slices.Clone(e[:len(e)-1]), t)
}

// IsSentLike reports whether the change feed would send a row alike under a later excerpt of the same table.
func (e Excerpt) IsSentLike(later Excerpt) bool {
	was, is := e.Table(), later.Table()
	sameColumn := func(a, b Column) bool {
		return a.Name == b.Name && a.Type.OID() == b.Type.OID() && a.Type.Typmod() == b.Type.Typmod()
	}
	isRenamed := func(old *Table) bool {
		return slices.ContainsFunc(later, func(t *Table) bool {
			return t.ID == old.ID && (t.FullName() != old.FullName() || old.Enum != nil && printsOtherwise(old, t))
		})
	}
	return was.FullIdentity == is.FullIdentity && was.Primary().Constraint == is.Primary().Constraint &&
		slices.EqualFunc(was.Columns, is.Columns, sameColumn) && !slices.ContainsFunc(e, isRenamed)
}

// SendsLike reports whether a table of s has the stored rows that it had in an earlier schema, and the change feed would send them alike.
func (s *Schema) SendsLike(is *Table, earlier *Schema, was *Table) bool {
	return is.Primary().ID == was.Primary().ID && earlier.withNames(was).IsSentLike(s.withNames(is))
}

// Replaced returns the published tables to which a private schema gives another primary index.
func (s *Schema) Replaced() []TableID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.drafted)), func(id TableID) bool {
		was, is := s.published.tables[id], s.tables[id]
		return was == nil || is == nil || !was.IsTable() || was.Primary().ID == is.Primary().ID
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
