package catalog

import (
	"maps"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
)

// This file has what the catalog knows of a table whose rows a transaction has stored before its commit: see Spilled.

// Spilled reports whether the commit of a private schema has that need for a table.
func (s *Schema) Spilled(id TableID) bool { return s.drafted[id]&Spilled != 0 }

// Spills returns the tables for which it has.
func (s *Schema) Spills() []TableID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.drafted)), func(id TableID) bool { return !s.Spilled(id) })
}

// HasOnlyOwnRows reports whether a private schema has made, emptied, refreshed or spilled a table.
func (s *Schema) HasOnlyOwnRows(id TableID) bool {
	old := s.Published().tables[id]
	return old == nil || s.drafted[id]&(Emptied|Spilled) != 0 || old.Materialized != nil && old.Primary().ID != s.tables[id].Primary().ID
}

// CheckSpills fails if writes have been given up since a table of a private schema began to spill.
func (s *Schema) CheckSpills() error {
	for _, id := range s.Spills() {
		if t := s.tables[id]; t != nil && s.Predates(t.Primary()) {
			return pgerr.New(pgerr.SerializationFailure, "relation %q may lack rows, because writes were given up while it was filled", t.Name)
		}
	}
	return nil
}

// BeforeSpill returns a definition for the time before a spilled table was made, in which it reads as empty. Its own
// indexes have some of the rows by then. It returns nil if the edit has not made such a table, or if that is temporary.
func (e *Edit) BeforeSpill(id TableID) *Table {
	t := e.next.tables[id]
	if t == nil || e.previous.tables[id] != nil || e.next.IsTemporary(t.Namespace) {
		return nil
	}
	empty := t.forReading(false)
	primary := *empty.Primary()
	primary.ID, primary.ReadableAt = base.IndexID(t.ID), e.next.nameFreeSince(t.FullName()) // no index has a table's id
	empty.Indexes = []*Index{&primary}
	return empty
}
