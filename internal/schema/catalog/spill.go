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

// spillUnder returns what a spill would have made of a table's definition in a later version. It returns nil unless the
// spill is all that a private schema has done to the table, and the later definition has the same indexes and acts alike.
func (s *Schema) spillUnder(later *Schema, id TableID) *Table {
	was, is, spilled := s.published.tables[id], later.tables[id], s.tables[id]
	sameID := func(a, b *Index) bool { return a.ID == b.ID && a.State == b.State }
	if !s.Spilled(id) || was == nil || spilled == nil || !was.ActsLike(is) || is.Alteration != nil ||
		len(was.Indexes) != len(spilled.Indexes) || !slices.EqualFunc(was.Indexes, is.Indexes, sameID) || !sameDefinition(was.storedLike(spilled), spilled) {
		return nil
	}
	return is.storedLike(spilled)
}

// storedLike returns a definition with what a spill has changed in another, whose indexes correspond to those of t.
func (t *Table) storedLike(spilled *Table) *Table {
	c := t.Clone()
	c.Rewritten = spilled.Rewritten
	for i, old := range t.Indexes {
		ix, from := *old, spilled.Indexes[i]
		ix.ID, ix.State, ix.Published, ix.ReadableAt = from.ID, from.State, from.Published, from.ReadableAt
		ix.Losses, ix.Origin, ix.KeepsDuplicates, ix.Sound = from.Losses, from.Origin, from.KeepsDuplicates, from.Sound
		ix.Precursors = from.Precursors
		c.Indexes[i] = &ix
	}
	return c
}

// A Precursor is a primary index that a transaction has replaced only because it spilled. The client ran no DDL, so an
// older snapshot must still be able to read the table. The index lasts for as long as such a snapshot may.
type Precursor struct {
	ID base.IndexID
	// It has the table's rows at these times and between them. Until is before the transaction's commit point.
	From, Until base.Timestamp
}

// maxPrecursors bounds those of one index.
const maxPrecursors = 8

// WithPrecursor returns a change in which a table that has only spilled keeps the index that it has in s. until has passed.
func (c Change) WithPrecursor(s *Schema, until base.Timestamp) Change {
	old := s.tables[c.ID]
	if c.Needs&(Spilled|Emptied) != Spilled || old == nil || c.New == nil || old.Materialized != nil {
		return c
	}
	was, t := old.Primary(), c.New.Clone()
	t.Rewritten = old.Rewritten
	t.ChangeIndex(t.Primary().ID, func(ix *Index) { ix.ID, ix.Origin = was.ID, was.Origin })
	if old.ActsLike(t) {
		kept := was.Precursors[max(len(was.Precursors)+1-maxPrecursors, 0):]
		c.New = c.New.Clone()
		c.New.ChangeIndex(c.New.Primary().ID, func(ix *Index) {
			ix.Precursors = append(slices.Clip(kept), Precursor{was.ID, was.ReadableAt, until})
		})
	}
	return c
}

// forgetPrecursors comes before a Clone replaces an old definition. Their rows need not fit one that acts otherwise.
func (t *Table) forgetPrecursors(old *Table, needs Needs) {
	if t.IsTable() && len(t.Primary().Precursors) > 0 && needs&Spilled == 0 && !t.ActsLike(old) {
		t.ChangeIndex(t.Primary().ID, func(ix *Index) { ix.Precursors = nil })
	}
}

// Continues reports whether a table has the primary index of an earlier definition, or has lost that only to spills.
func (t *Table) Continues(earlier *Table) bool {
	isIt := func(p Precursor) bool { return p.ID == earlier.Primary().ID }
	return t.Primary().ID == earlier.Primary().ID || slices.ContainsFunc(t.Primary().Precursors, isIt)
}

// PrecursorAt returns the one that has a table's rows at a snapshot, or nil.
func (t *Table) PrecursorAt(snapshot base.Timestamp) *Precursor {
	all := t.Primary().Precursors
	if i := slices.IndexFunc(all, func(p Precursor) bool { return p.From <= snapshot && snapshot <= p.Until }); i >= 0 {
		return &all[i]
	}
	return nil
}

// Reading returns a definition with which to read a Precursor.
func (t *Table) Reading(p *Precursor) *Table {
	former, primary := t.Clone(), *t.Primary()
	primary.ID, primary.ReadableAt, primary.Precursors = p.ID, p.From, nil
	former.Indexes = []*Index{&primary}
	return former
}
