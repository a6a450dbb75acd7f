package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file describes namespaces and databases, and says how the session must spell a name.

// namespaceOf returns the OID of a record's Namespace.
func namespaceOf(id catalog.TableID) uint32 { return uint32(cmp.Or(id, catalog.PublicRecord)) }

func keyOf(name catalog.Name) qualifiedName {
	return qualifiedName{namespaceOf(name.Namespace), name.Local}
}

// namespaces returns those of the session's database.
func (s *snapshot) namespaces() []*catalog.Table {
	if database := s.schema.Database(s.path.Database); database != nil {
		return s.local.Members(database.ID)
	}
	return nil
}

// scope returns a database, or a namespace of the session's, or nil.
func (s *snapshot) scope(oid uint32, database bool) *catalog.Table {
	if t := s.local.ObjectByID(catalog.TableID(oid)); t != nil && t.Scope != nil && t.IsDatabase() == database {
		return t
	}
	return nil
}

// namespaceOID returns 0 if there is no such schema.
func (s *snapshot) namespaceOID(name string) uint32 {
	if t := s.schema.Namespace(s.path, name); t != nil {
		return uint32(t.ID)
	}
	return builtInNamespaces[name]
}

// namespaceName returns "" if there is no such schema.
func (s *snapshot) namespaceName(oid uint32) string {
	if t := s.scope(oid, false); t != nil {
		return t.Name
	}
	for name, builtIn := range builtInNamespaces {
		if builtIn == oid {
			return name
		}
	}
	return ""
}

// isVisible reports whether an object can be named without its schema.
func (s *snapshot) isVisible(namespace uint32, name string) bool {
	return namespace == catalogNamespace ||
		s.byName[qualifiedName{catalogNamespace, name}] == nil && namespaceOf(s.schema.Find(s.path, "", "", name).Namespace) == namespace
}

// qualify returns the name of an object as the session must write it.
func (s *snapshot) qualify(namespace uint32, name string) string {
	if s.isVisible(namespace, name) {
		return expr.QuoteIdentifier(name)
	}
	return expr.QuoteIdentifier(s.namespaceName(namespace)) + "." + expr.QuoteIdentifier(name)
}

func (s *snapshot) spell(name catalog.Name) string {
	return s.qualify(namespaceOf(name.Namespace), name.Local)
}

// searchPath is current_schemas(false).
func (s *snapshot) searchPath() []string {
	names := []string{}
	for t := range s.schema.Listed(s.path) {
		if !slices.Contains(names, t.Name) {
			names = append(names, t.Name)
		}
	}
	return names
}

// qualifier returns what must go before the name of an extension's object.
func (s *snapshot) qualifier() string {
	return choose(slices.Contains(s.searchPath(), catalog.PublicName), "", "public.")
}

func (s *snapshot) fillDatabase(w *writer) {
	add := w.columns("oid datname datdba datacl")
	for _, t := range s.schema.Members(catalog.Cluster) {
		owner := s.ownerOf(t)
		add(uint32(t.ID), t.Name, owner, choose(t.Scope.Everyone == catalog.Connect && len(t.Scope.Grants) == 0, nil, s.scopeACL(t, owner)))
	}
}

func (s *snapshot) fillSharedDescriptions(w *writer) {
	for _, t := range s.schema.Members(catalog.Cluster) {
		if t.Comment != "" {
			w.columns("objoid classoid description")(uint32(t.ID), databaseClass, t.Comment)
		}
	}
}

func (s *snapshot) fillNamespaces(w *writer) {
	add := w.columns("oid nspname nspowner nspacl")
	add(catalogNamespace, "pg_catalog", AdministratorOID, nil)
	for _, t := range s.namespaces() {
		owner := choose(t.Scope.OfDatabaseOwner, databaseOwnerOID, s.ownerOf(t))
		add(uint32(t.ID), t.Name, owner, choose(t.Scope.Everyone == 0 && len(t.Scope.Grants) == 0 && !t.Scope.OfDatabaseOwner, nil, s.scopeACL(t, owner)))
	}
	add(informationNamespace, "information_schema", AdministratorOID, nil)
}

func (s *snapshot) scopeACL(t *catalog.Table, owner uint32) []string {
	return append([]string{aclItem(s.roleName(owner), lettersOf(t.Grantable()), s.roleName(owner))}, s.aclItems(t.Scope.ACL, owner)...)
}

// aclItems leaves out the owner, and the roles that the user may not know of.
func (s *snapshot) aclItems(acl catalog.ACL, owner uint32) (items []string) {
	for role, held := range s.schema.Grantees(acl) {
		if isPublic := role.Name == catalog.Everyone; isPublic || role.ID != owner && s.roleName(role.ID) != "" {
			items = append(items, aclItem(choose(isPublic, "", role.Name), lettersOf(held), s.roleName(owner)))
		}
	}
	return items
}

// database returns the one that an argument names. For an OID that none has, it returns nil and no error.
func (c call) database(i int) (*catalog.Table, error) {
	if c.Type(i).IsString() {
		return plan.FindDatabase(c.schema, c.text(i))
	}
	return c.scope(c.oid(i), true), nil
}

func (c call) holds(role *catalog.Role, t *catalog.Table, privilege string) bool {
	return c.schema.Privileges(role, t.ID)&catalog.PrivilegeNames[strings.ToLower(choose(privilege == "TEMP", "TEMPORARY", privilege))] != 0
}

func onDatabase(c call, role *catalog.Role, first int, privilege string) (any, error) {
	t, err := c.database(first)
	if t == nil {
		return nil, err
	}
	return c.holds(role, t, privilege), nil
}

func onNamespace(c call, role *catalog.Role, first int, privilege string) (any, error) {
	var t *catalog.Table
	if c.Type(first).IsString() {
		t = c.schema.Namespace(c.path, c.text(first))
	} else {
		t = c.scope(c.oid(first), false)
	}
	if t == nil {
		return onObject(datum.RegNamespace, "USAGE")(c, role, first, privilege)
	}
	return c.holds(role, t, privilege), nil
}

// temporary returns the OID of the session's own namespace, or 0.
func (s *snapshot) temporary() uint32 { return s.namespaceOID(catalog.TemporaryName) }

// persistence returns relpersistence.
func (s *snapshot) persistence(r *relation) string {
	return choose(r.namespace == s.temporary(), "t", choose(r.table != nil && r.table.Unlogged, "u", "p"))
}
