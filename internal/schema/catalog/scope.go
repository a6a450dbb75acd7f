package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"ledgerline/internal/base"
)

// Databases and SQL's schemas are records like any other, so they are made, changed and leased in the same way.
// Since a Schema here is a version of the catalog, the code calls SQL's schemas namespaces, as PostgreSQL's does.
//
// Each record names the scope that holds it: a table its namespace, a namespace its database, and a database the
// cluster. It does so by id, so renaming a scope changes one record.

// A Scope is the definition of a database or of a namespace.
type Scope struct {
	ACL
	// OfDatabaseOwner says that whoever owns its database owns the namespace.
	OfDatabaseOwner bool `json:",omitzero"`
	// Node is set if the namespace has the temporary tables of a session there.
	Node base.NodeID `json:",omitzero"`
	// Extensions are those of a database, by name: see Schema.HasExtension. They are set only since wire.V7.
	Extensions map[string]Installation `json:",omitzero"`
}

// An ACL says who has been granted what.
type ACL struct {
	Everyone Privileges            `json:",omitzero"`  // those of the role PUBLIC
	Grants   map[uint32]Privileges `json:",omitempty"` // by the id of a role, which may since have been dropped
}

// With returns a after a GRANT or a REVOKE.
func (a ACL) With(roles []RoleRef, privileges Privileges, grant bool) ACL {
	changed := func(held Privileges) Privileges {
		if grant {
			return held | privileges
		}
		return held &^ privileges
	}
	grants := map[uint32]Privileges{}
	maps.Copy(grants, a.Grants)
	for _, role := range roles {
		if role.Name == Everyone {
			a.Everyone = changed(a.Everyone)
		} else if role.ID != 0 { // the administrator has them all
			grants[role.ID] = changed(grants[role.ID])
		}
	}
	maps.DeleteFunc(grants, func(_ uint32, held Privileges) bool { return held == 0 })
	return ACL{a.Everyone, grants}
}

// Grantees yields the roles of an ACL that still exist, by name.
func (s *Schema) Grantees(a ACL) iter.Seq2[*Role, Privileges] {
	return func(yield func(*Role, Privileges) bool) {
		for _, role := range s.Roles() {
			held := a.Grants[role.ID]
			if role.Name == Everyone {
				held = a.Everyone
			}
			if held != 0 && !yield(role, held) {
				return
			}
		}
	}
}

// The scopes that every cluster begins with. The ids serve as OIDs.
const (
	// Public is the Namespace of all that earlier releases have stored. Its own record has the id PublicRecord.
	Public       TableID = 0
	PublicRecord TableID = 2200
	MainDatabase TableID = firstID - 1
	Cluster      TableID = 1262
	// Nowhere holds nothing.
	Nowhere TableID = 1

	MainDatabaseName = "ledgerline"
	// MaintenanceDatabase is where PostgreSQL's tools connect to make or list the others. It stands for the main one.
	MaintenanceDatabase = "postgres"
	PublicName          = "public"
)

// IsReservedDatabase reports whether one of PostgreSQL's own has a name. No record can have it.
func IsReservedDatabase(name string) bool {
	return name == MaintenanceDatabase || name == "template0" || name == "template1"
}

// NewDatabase returns the record of a database, without an id.
func NewDatabase(name string) *Table {
	return &Table{Namespace: Cluster, Name: name, Scope: &Scope{ACL: ACL{Everyone: Connect}}}
}

// NewPublic returns the record of the namespace that a database begins with, without an id.
func NewPublic(database TableID) *Table {
	return &Table{Namespace: database, Name: PublicName, Comment: "standard public schema", Scope: &Scope{ACL: ACL{Everyone: Usage}, OfDatabaseOwner: true}}
}

const builtInScopes = 2

// putBuiltInScopes adds the records that exist before anything has been stored for them.
func (s *Schema) putBuiltInScopes() {
	database, public := NewDatabase(MainDatabaseName), NewPublic(MainDatabase)
	database.ID, public.ID = MainDatabase, PublicRecord
	s.put(database)
	s.put(public)
}

// IsDatabase reports whether t is the record of a database.
func (t *Table) IsDatabase() bool { return t.Namespace == Cluster }

// Inside returns the Namespace of the records that a scope holds.
func (t *Table) Inside() TableID {
	if t.ID == PublicRecord {
		return Public
	}
	return t.ID
}

// ChangeScope returns a copy of a scope's record, with a change.
func (t *Table) ChangeScope(change func(*Scope)) *Table {
	t = t.Clone()
	t.Scope = new(*t.Scope)
	change(t.Scope)
	return t
}

// Scope returns the record of the database or the namespace that is some record's Namespace. That
// can be nil while a large transaction's DDL is installed.
func (s *Schema) Scope(id TableID) *Table { return s.tables[cmp.Or(id, PublicRecord)] }

// Database returns the one of that name, or nil. The empty name stands for the main one.
func (s *Schema) Database(name string) *Table {
	return s.byName[Name{Cluster, cmp.Or(name, MainDatabaseName)}]
}

// DatabaseOf returns the one that holds a namespace, or nil.
func (s *Schema) DatabaseOf(namespace TableID) *Table {
	if scope := s.Scope(namespace); scope != nil {
		return s.Scope(scope.Namespace)
	}
	return nil
}

// Members returns the records that a scope holds itself, by id.
func (s *Schema) Members(scope TableID) []*Table {
	return s.records(func(t *Table) bool { return t.Namespace == scope })
}

// Only returns s without the namespaces and objects of all databases but one, which may be nil. The result is only for describing that one.
func (s *Schema) Only(database *Table) *Schema {
	return s.without(func(t *Table) bool {
		return !t.IsDatabase() && (database == nil || t.Namespace != database.ID && s.DatabaseOf(t.Namespace) != database)
	})
}

// IsTemporary reports whether a namespace is one session's own.
func (s *Schema) IsTemporary(namespace TableID) bool {
	t := s.Scope(namespace)
	return t != nil && t.Scope.Node != 0
}

// Temporaries returns those namespaces.
func (s *Schema) Temporaries() []*Table {
	return s.records(func(t *Table) bool { return t.Scope != nil && t.Scope.Node != 0 })
}

// Lasting is like Only, and leaves out all temporary namespaces but the one of some name, which may be empty.
func (s *Schema) Lasting(but string) *Schema {
	omitted := func(id TableID) bool { return s.IsTemporary(id) && s.ScopeName(id) != but }
	return s.without(func(t *Table) bool { return omitted(t.Namespace) || t.Scope != nil && omitted(t.ID) })
}

func (s *Schema) without(omitted func(*Table) bool) *Schema {
	others := s.records(omitted)
	if len(others) == 0 {
		return s
	}
	part := s.successor()
	part.Version = s.Version
	for _, t := range others {
		part.remove(t.ID)
	}
	return part
}

// A change to an object does not touch its namespace, or all DDL there would conflict. These two functions
// keep an object from being made in a scope that another transaction drops.

// checkScopes fails if one of some records is outside any scope, or was a scope and has left something behind.
func (s *Schema) checkScopes(ids []TableID) error {
	changed := map[TableID]bool{}
	for _, id := range ids {
		changed[id] = true
	}
	for _, t := range s.records(func(t *Table) bool { return !t.IsDatabase() && s.Scope(t.Namespace) == nil }) {
		if changed[t.ID] || changed[cmp.Or(t.Namespace, PublicRecord)] {
			return ErrConflict(t.Name)
		}
	}
	return nil
}

// takesNameIn reports whether r takes a name in a scope that another reservation is changing.
func (r Reservation) takesNameIn(other Reservation) bool {
	return slices.ContainsFunc(r.Names, func(name Name) bool {
		_, changing := other.Needs[cmp.Or(name.Namespace, PublicRecord)]
		return changing
	})
}
