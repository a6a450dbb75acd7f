package pgcatalog

import (
	"maps"
	"slices"
	"strings"

	"ledgerline/internal/schema/catalog"
)

// This file describes the memberships, settings and default privileges of roles.

// addGrantees lets a user know the names of those to whom it has granted something. Its dump would otherwise lack the grants.
func (s *snapshot) addGrantees(own *catalog.Role) {
	acls := []catalog.ACL{}
	for _, t := range append(s.namespaces(), s.schema.Members(catalog.Cluster)...) {
		if s.schema.Owns(own, t) {
			acls = append(acls, t.Scope.ACL)
		}
	}
	for _, role := range s.roles {
		acls = slices.AppendSeq(slices.AppendSeq(acls, maps.Values(role.Defaults)), maps.Values(role.SequenceDefaults))
	}
	for _, found := range s.local.Sequences() {
		if acl := found.ACL(); len(acl.Grants) > 0 && s.schema.Owns(own, found.Record) {
			acls = append(acls, acl)
		}
	}
	for _, role := range s.schema.Roles() {
		granted := slices.ContainsFunc(acls, func(acl catalog.ACL) bool { return acl.Grants[role.ID] != 0 })
		for id := range role.Grants {
			granted = granted || s.local.ObjectByID(id) != nil && s.schema.Owns(own, s.local.ObjectByID(id))
		}
		if granted && role.ID != 0 {
			s.owners[role.ID] = role
		}
	}
}

// granteesOf returns the roles whose privileges on a relation the user may know of, with PUBLIC last.
func (s *snapshot) granteesOf(t *catalog.Table) []*catalog.Role {
	roles := slices.Clip(s.roles)
	if own := s.user.Role(s.schema); !own.Superuser && s.schema.Owns(own, t) {
		roles = slices.DeleteFunc(s.schema.Roles(), func(role *catalog.Role) bool { return role.ID == 0 })
	}
	return append(roles, s.schema.Role(catalog.Everyone))
}

func (s *snapshot) fillMembers(w *writer) {
	add := w.columns("roleid member grantor")
	for _, role := range s.roles {
		for _, group := range s.schema.Groups(role) {
			add(group.ID, roleOID(role), AdministratorOID)
		}
	}
}

// configOf returns a role's settings in one database, or those for all if that is 0.
func configOf(role *catalog.Role, database catalog.TableID) (items []string) {
	for _, setting := range role.Settings {
		if setting.Database == database {
			items = append(items, setting.Name+"="+setting.Value)
		}
	}
	return items
}

func (s *snapshot) fillRoleSettings(w *writer) {
	add := w.columns("setdatabase setrole setconfig")
	for _, database := range append(s.schema.Members(catalog.Cluster), new(catalog.Table)) {
		for _, role := range append(slices.Clip(s.roles), s.schema.Role(catalog.Everyone)) {
			if items := configOf(role, database.ID); items != nil {
				add(uint32(database.ID), choose(role.Name == catalog.Everyone, 0, roleOID(role)), items)
			}
		}
	}
}

// fillDefaultACLs follows PostgreSQL, where the entry for a whole database has the creator's own privileges too.
func (s *snapshot) fillDefaultACLs(w *writer) {
	const firstOID = 14 << 27 // below those of deriveOID
	add := w.columns("oid defaclrole defaclnamespace defaclobjtype defaclacl")
	addAll := func(role *catalog.Role, kind string, defaults map[catalog.TableID]catalog.ACL) {
		for _, id := range slices.Sorted(maps.Keys(defaults)) {
			switch items := s.aclItems(defaults[id], roleOID(role)); {
			case items == nil:
			case s.scope(uint32(id), false) != nil:
				add(firstOID+w.count, roleOID(role), uint32(id), kind, items)
			case s.schema.ObjectByID(id) == s.schema.Database(s.path.Database):
				add(firstOID+w.count, roleOID(role), 0, kind, append(s.defaultACL(strings.ToLower(kind), roleOID(role)), items...))
			}
		}
	}
	for _, role := range s.roles {
		addAll(role, "r", role.Defaults)
		addAll(role, "S", role.SequenceDefaults)
	}
}
