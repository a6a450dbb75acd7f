// Package catalog describes tables and indexes, and keeps the description in
// etcd. Start with state.go.
//
// Invariants:
//
//   - The catalog has one version number, which every change raises by one.
//   - A Schema, and everything reached from it, is immutable. A table that a
//     version leaves alone is shared with the version before.
//   - Tables, indexes and sequences draw their ids from one counter, and an id
//     is never used again. So a slow writer or an old job can touch only the
//     object that it meant, whatever has happened to the name.
//
// Which version a node may use is package lease's business, and when the next
// one may be published is package change's.
package catalog

import (
	"cmp"
	"maps"
	"slices"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
)

const (
	firstVersion = 1
	firstID      = 16384 // as in PostgreSQL, so that ids can serve as OIDs
)

// A Schema is one version of the catalog.
type Schema struct {
	Version uint64

	nextID   uint32
	lastDrop clock.Timestamp // above every snapshot that has seen a table since dropped
	tables   map[TableID]*Table
	byName   map[string]*Table // under its own name and those of its indexes
	byIndex  map[store.IndexID]*Table
}

// Empty returns the schema of a new cluster.
func Empty() *Schema {
	return &Schema{
		Version: firstVersion,
		nextID:  firstID,
		tables:  map[TableID]*Table{},
		byName:  map[string]*Table{},
		byIndex: map[store.IndexID]*Table{},
	}
}

// Table returns the table of that name, or nil.
func (s *Schema) Table(name string) *Table {
	if t := s.byName[name]; t != nil && t.Name == name {
		return t
	}
	return nil
}

// TableByID returns the table with that id, or nil.
func (s *Schema) TableByID(id TableID) *Table { return s.tables[id] }

// Index returns the index of that name, whatever its state, and its table; or
// two nils.
func (s *Schema) Index(name string) (*Table, *Index) {
	if t := s.byName[name]; t != nil {
		for _, ix := range t.Indexes {
			if ix.Name == name {
				return t, ix
			}
		}
	}
	return nil, nil
}

// IndexByID returns the index with that id and its table, or two nils.
func (s *Schema) IndexByID(id store.IndexID) (*Table, *Index) {
	if t := s.byIndex[id]; t != nil {
		return t, t.Index(id)
	}
	return nil, nil
}

// Has reports whether a table or an index has that name.
func (s *Schema) Has(name string) bool { return s.byName[name] != nil }

// Tables returns every table, by id.
func (s *Schema) Tables() []*Table {
	return slices.SortedFunc(maps.Values(s.tables), func(a, b *Table) int { return cmp.Compare(a.ID, b.ID) })
}

// successor returns a copy of s as the next version. It may be changed until it
// is shown to anyone.
func (s *Schema) successor() *Schema {
	return &Schema{
		Version:  s.Version + 1,
		nextID:   s.nextID,
		lastDrop: s.lastDrop,
		tables:   maps.Clone(s.tables),
		byName:   maps.Clone(s.byName),
		byIndex:  maps.Clone(s.byIndex),
	}
}

func (s *Schema) put(t *Table) {
	s.remove(t.ID)
	s.tables[t.ID], s.byName[t.Name] = t, t
	for _, ix := range t.Indexes {
		s.byName[ix.Name], s.byIndex[ix.ID] = t, t
	}
}

func (s *Schema) remove(id TableID) {
	t := s.tables[id]
	if t == nil {
		return
	}
	// Tables are loaded in no useful order, so a name that has passed to
	// another table may be that table's already.
	release := func(name string) {
		if s.byName[name] == t {
			delete(s.byName, name)
		}
	}
	delete(s.tables, id)
	release(t.Name)
	for _, ix := range t.Indexes {
		release(ix.Name)
		delete(s.byIndex, ix.ID)
	}
}
