// Package catalog is the versioned schema: the definitions of tables and indexes,
// each index with its state in F1's online schema change, stored in etcd. Start
// with state.go.
//
// Invariants:
//
//   - The catalog has one version number, which every change raises by one.
//   - A Schema, and everything reached from it, is immutable. A table that a
//     version leaves alone is shared with the version before.
//   - Tables, indexes and sequences draw their ids from one space, and an id
//     is never used again. So a slow writer or an old job can touch only the
//     object that it meant, whatever has happened to the name.
//
// Package lease decides which version a node may use, and package change when the next
// one may be published.
package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

const (
	firstVersion = 1
	firstID      = 16384 // as in PostgreSQL, so that ids can serve as OIDs
)

// A Schema is one version of the catalog.
type Schema struct {
	Version uint64
	// Edition is 0, unless this is a transaction's private schema (private.go). It then tells it
	// from the node's other schemas of the same Version.
	Edition uint64

	nextID   uint32
	drops    map[Name]base.Timestamp // by table name: a time above every snapshot that saw the dropped table
	lastDrop base.Timestamp          // the same, for all the names that drops has forgotten
	tables   map[TableID]*Table
	byName   map[Name]*Table // under its own name and those of its indexes
	byIndex  map[base.IndexID]*Table
	children map[TableID][]TableID // the tables whose foreign keys refer to each, in order
	roles    map[string]*Role
	sizes    map[TableID]int // of each table's value in etcd

	enums   map[uint32]*datum.EnumType // by id
	setvals uint64                     // see Edit.Setval
	losses  uint64                     // see loss.go

	routines map[string][]TableID // the overloads of each name, in order

	revision wire.Version // see invalid.go
	founded  wire.Version // 0 if that was before wire.V7: see extension.go
	flaws    sync.Map     // what Invalid has found

	reservations []Reservation

	published   *Schema              // the one that a private schema is based on
	drafted     map[TableID]Needs    // the objects in which a private schema may differ from it
	roleChanges []RoleChange         // and what makes its roles differ
	stagings    map[TableID]*Staging // never changed in place
	skipped     map[TableID]*Staging // likewise: see Edit.Skip
}

// IsFirst reports whether no version has been published.
func (s *Schema) IsFirst() bool { return s.Version == firstVersion }

// Empty returns the schema of a new cluster.
func Empty() *Schema {
	s := &Schema{
		Version:  firstVersion,
		nextID:   firstID,
		revision: wire.Newest,
		founded:  wire.Newest,
		drops:    map[Name]base.Timestamp{},
		tables:   map[TableID]*Table{},
		byName:   map[Name]*Table{},
		byIndex:  map[base.IndexID]*Table{},
		sizes:    map[TableID]int{},
		children: map[TableID][]TableID{},
		roles:    builtInRoles(),
		enums:    map[uint32]*datum.EnumType{},
		routines: map[string][]TableID{},
	}
	s.putBuiltInScopes()
	return s
}

// Table returns the table of that name, or nil.
func (s *Schema) Table(name Name) *Table {
	if t := s.Object(name); t != nil && t.IsTable() {
		return t
	}
	return nil
}

// Object returns the table or other object of that name, or nil.
func (s *Schema) Object(name Name) *Table {
	if t := s.byName[name]; t != nil && t.Name == name.Local {
		return t
	}
	return nil
}

// TableByID returns the table with that id, or nil.
func (s *Schema) TableByID(id TableID) *Table { return s.tables[id] }

// ObjectByID is TableByID, for an id that may be another object's.
func (s *Schema) ObjectByID(id TableID) *Table { return s.tables[id] }

// Index returns the index of that name, whatever its state, and its table; or
// two nils.
func (s *Schema) Index(name Name) (*Table, *Index) {
	if t := s.byName[name]; t != nil {
		for _, ix := range t.Indexes {
			if ix.Name == name.Local && !ix.Hidden {
				return t, ix
			}
		}
	}
	return nil, nil
}

// IndexByID returns the index with that id and its table, or two nils.
func (s *Schema) IndexByID(id base.IndexID) (*Table, *Index) {
	if t := s.byIndex[id]; t != nil {
		return t, t.Index(id)
	}
	return nil, nil
}

// Has reports whether a table or an index has that name.
func (s *Schema) Has(name Name) bool { return s.byName[name] != nil }

// Tables returns every table, by id.
func (s *Schema) Tables() []*Table {
	return slices.DeleteFunc(s.Objects(), func(t *Table) bool { return !t.IsTable() })
}

// UnpublishedIndex returns one of the indexes that are being built, or nil.
func (s *Schema) UnpublishedIndex() *Index {
	for _, t := range s.Tables() {
		if i := slices.IndexFunc(t.Indexes, func(ix *Index) bool { return !ix.Published }); i >= 0 {
			return t.Indexes[i]
		}
	}
	return nil
}

// Objects returns every table and other object, by id. It leaves out databases and namespaces.
func (s *Schema) Objects() []*Table { return s.records(func(t *Table) bool { return t.Scope == nil }) }

func (s *Schema) records(wanted func(*Table) bool) (some []*Table) {
	for _, t := range s.tables {
		if wanted(t) {
			some = append(some, t)
		}
	}
	slices.SortFunc(some, func(a, b *Table) int { return cmp.Compare(a.ID, b.ID) })
	return some
}

// successor returns a copy of s as the next version. It may be changed until it
// is shown to anyone.
func (s *Schema) successor() *Schema {
	return &Schema{
		Version:  s.Version + 1,
		nextID:   s.nextID,
		drops:    maps.Clone(s.drops),
		lastDrop: s.lastDrop,
		tables:   maps.Clone(s.tables),
		byName:   maps.Clone(s.byName),
		byIndex:  maps.Clone(s.byIndex),
		sizes:    maps.Clone(s.sizes),
		children: maps.Clone(s.children),
		roles:    maps.Clone(s.roles),
		enums:    maps.Clone(s.enums),
		routines: maps.Clone(s.routines),
		setvals:  s.setvals,
		losses:   s.losses,
		revision: s.revision,
		founded:  s.founded,

		reservations: s.reservations,
	}
}

func (s *Schema) put(t *Table) {
	s.remove(t.ID)
	t = s.withEnums(t)
	s.tables[t.ID] = t
	s.link(t)
	s.listRoutine(t, true)
	if t.Enum != nil {
		s.putEnum(t)
	} else if t.Scope != nil {
		s.respellEnums(t)
	}
	for _, name := range t.Names() {
		s.byName[name] = t
	}
	for _, ix := range t.Indexes {
		s.byIndex[ix.ID] = t
	}
}

func (s *Schema) remove(id TableID) {
	t := s.tables[id]
	if t == nil {
		return
	}
	// Tables are loaded in no useful order, so a name that has passed to
	// another table may be that table's already.
	for _, name := range t.Names() {
		if s.byName[name] == t {
			delete(s.byName, name)
		}
	}
	s.unlink(t)
	s.listRoutine(t, false)
	delete(s.tables, id)
	delete(s.sizes, id)
	delete(s.enums, uint32(id))
	for _, ix := range t.Indexes {
		delete(s.byIndex, ix.ID)
	}
}

// Dropped reports whether an id, which a node has seen as that of an index, no longer names one. One from a later version is not dropped,
// unless a transaction made it: those ids come in no order.
func (s *Schema) Dropped(id base.IndexID) bool {
	return s.byIndex[id] == nil && (uint32(id) < s.nextID || id >= firstPrivateID)
}
