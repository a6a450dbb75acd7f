package pgcatalog

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"sync"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/plan"
)

// These OIDs are PostgreSQL's own, and some clients have them built in.
const (
	AdministratorOID = 10
	databaseOwnerOID = 6171 // the role pg_database_owner

	catalogNamespace     = 11
	informationNamespace = 13000

	firstInitializedOID = 12000 // those below belong to catalog tables, and not to views

	typeClass       = 1247
	relationClass   = 1259
	defaultClass    = 2604
	constraintClass = 2606
	namespaceClass  = 2615
	databaseClass   = 1262
	rewriteClass    = 2618

	heapMethod  = 2
	btreeMethod = 403

	defaultCollation = 100
	cCollation       = 950
)

// builtInNamespaces leaves out the schema ledgerline. Tools take any schema that they do not know for a user's, and would dump it or empty it.
var builtInNamespaces = map[string]uint32{"pg_catalog": catalogNamespace, "information_schema": informationNamespace}

// The values of pg_class.relkind.
const (
	tableKind        = "r"
	indexKind        = "i"
	sequenceKind     = "S"
	viewKind         = "v"
	materializedKind = "m"
)

// A relation is a row of pg_class.
type relation struct {
	oid, namespace, owner uint32
	name, kind, comment   string
	columns               []catalog.Column // a column's attnum is its position, counted from 1

	table    *catalog.Table // the relation itself, or the table that its index or sequence belongs to; nil if it is built in
	index    *catalog.Index
	sequence *catalog.NamedSequence
	column   int // the attnum of the column that owns the sequence, or 0

	constraints []*constraint
	hasIndexes  bool
}

type qualifiedName struct {
	namespace uint32
	name      string
}

// A viewpoint is all that the contents of the catalogs depend on.
type viewpoint struct {
	schema *catalog.Schema
	user   access.User
	path   catalog.Path
	system *plan.System

	dumping bool // see dump.go
}

// A snapshot has the objects that can be seen from a viewpoint. Only its cache of rows ever changes.
type snapshot struct {
	viewpoint
	local       *catalog.Schema          // the part of the schema that is in the session's database
	roles       []*catalog.Role          // without PUBLIC
	owners      map[uint32]*catalog.Role // of the visible objects, by Table.Owner; and the grantees of the user's own
	relations   []*relation
	byOID       map[uint32]*relation
	byName      map[qualifiedName]*relation
	constraints map[uint32]*constraint
	types       []*sqlType
	typesByOID  map[uint32]*sqlType
	derived     map[string]uint32 // see deriveOID
	taken       map[uint32]bool   // the values of derived

	triggers      []trigger
	triggersByOID map[uint32]trigger

	rows sync.Map // *table → []row
}

func newSnapshot(from viewpoint, builtIn []*relation) *snapshot {
	s := &snapshot{
		viewpoint: from, byOID: map[uint32]*relation{}, byName: map[qualifiedName]*relation{}, constraints: map[uint32]*constraint{},
		owners: map[uint32]*catalog.Role{}, typesByOID: map[uint32]*sqlType{}, derived: map[string]uint32{}, taken: map[uint32]bool{},
	}
	s.local = s.schema.Only(s.schema.Database(s.path.Database)).Lasting(s.path.Temporary)
	own := s.user.Role(s.schema)
	s.roles = slices.DeleteFunc(s.schema.Roles(), func(role *catalog.Role) bool {
		return role.Name == catalog.Everyone || !own.Superuser && !s.schema.IsMember(own, role.ID)
	})
	for _, t := range builtInTypes() {
		s.addType(t)
	}
	for _, r := range builtIn {
		s.add(r)
	}
	for _, t := range s.local.Tables() {
		if s.user.Privileges(s.schema, t) != 0 {
			s.addTable(t)
		}
	}
	s.addObjects()
	s.addMissingEnums()
	s.addRoutines()
	if s.dumping {
		s.addStandIns()
	}
	for _, t := range append(s.namespaces(), s.schema.Members(catalog.Cluster)...) {
		s.ownerOf(t)
	}
	for _, t := range s.local.Routines() {
		if s.schema.ActingOwner(t) == nil {
			s.ownerOf(t)
		}
	}
	if !own.Superuser {
		s.addGrantees(own)
	}
	return s
}

func (s *snapshot) add(r *relation) *relation {
	s.relations = append(s.relations, r)
	s.byOID[r.oid], s.byName[qualifiedName{r.namespace, r.name}] = r, r
	return r
}

func (s *snapshot) addType(t *sqlType) {
	s.types, s.typesByOID[t.oid] = append(s.types, t), t
}

// addOwned adds a relation that is, or belongs to, a record of the schema.
func (s *snapshot) addOwned(t *catalog.Table, r relation) *relation {
	r.table, r.namespace, r.owner = t, namespaceOf(t.Namespace), s.ownerOf(t)
	return s.add(&r)
}

func (s *snapshot) addTable(t *catalog.Table) {
	r := s.addOwned(t, relation{oid: uint32(t.ID), name: t.Name, kind: choose(t.Materialized == nil, tableKind, materializedKind), comment: t.Comment, columns: t.Columns})
	if t.Materialized != nil {
		s.deriveOID(ruleKey(r))
	}
	for _, index := range t.Indexes {
		// The primary index of a table without a key is on the hidden row id.
		if index.State.Reads() && (index.Constraint || !index.Primary) {
			s.addOwned(t, relation{oid: uint32(index.ID), name: index.Name, kind: indexKind, comment: index.Comment, columns: indexColumns(t, index), index: index})
			r.hasIndexes = true
		}
	}
	for i, column := range t.Columns {
		if column.Hidden {
			continue
		}
		if hasDefault(column) {
			s.deriveOID(defaultKey(r, i))
		}
	}
	s.addConstraints(r)
}

// deriveOID gives an OID to an object that has no id in the schema. It is a hash of a key that names the object, in a
// range that no id reaches, and below 2^31 for the clients that keep OIDs in signed integers.
func (s *snapshot) deriveOID(key string) uint32 {
	const first, count = 15 << 27, 1 << 27
	hash := fnv.New32a()
	hash.Write([]byte(key))
	n := hash.Sum32()
	for s.taken[first+n%count] {
		n++
	}
	oid := first + n%count
	s.derived[key], s.taken[oid] = oid, true
	return oid
}

func defaultKey(r *relation, position int) string { return fmt.Sprint("default ", r.oid, position) }

func (s *snapshot) nameOf(r *relation) string { return s.qualify(r.namespace, r.name) }

func roleOID(role *catalog.Role) uint32 { return cmp.Or(role.ID, AdministratorOID) }

func (s *snapshot) ownerOf(t *catalog.Table) uint32 {
	owner := s.owners[t.Owner]
	if owner == nil || t.Owner == catalog.DroppedRole.ID {
		owner = s.schema.ListedOwner(t)
		if owner.ID == t.Owner || owner == catalog.DroppedRole { // what stands for a dropped role depends on the object
			s.owners[owner.ID] = owner
		}
	}
	return roleOID(owner)
}

// roleName returns "" if the user may not know the name. That of a visible object's owner is no secret.
func (s *snapshot) roleName(oid uint32) string {
	if oid == databaseOwnerOID {
		return "pg_database_owner"
	}
	if role := cmp.Or(s.roleByOID(oid), s.owners[oid]); role != nil && roleOID(role) == oid {
		return role.Name
	}
	return ""
}

// role returns nil if the user may not know of the role. Everybody knows of the administrator.
func (s *snapshot) role(matches func(*catalog.Role) bool) *catalog.Role {
	if i := slices.IndexFunc(s.roles, matches); i >= 0 {
		return s.roles[i]
	}
	if administrator := s.schema.Role(catalog.Administrator); matches(administrator) {
		return administrator
	}
	return nil
}

func (s *snapshot) roleByOID(oid uint32) *catalog.Role {
	return s.role(func(role *catalog.Role) bool { return roleOID(role) == oid })
}

func (s *snapshot) roleNamed(name string) *catalog.Role {
	return s.role(func(role *catalog.Role) bool { return role.Name == name })
}
