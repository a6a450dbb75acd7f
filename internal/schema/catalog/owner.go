package catalog

import (
	"slices"

	"ledgerline/internal/base/pgerr"
)

// An owner does two things. It may change its object, and it lends its privileges to a view or to code. Once its role
// has been dropped, the administrator takes over the first (Schema.OwnerOf), and nobody the second (Schema.ActingOwner).

// DroppedRole is how the catalogs, a dump and a backup name such an owner. It is no role of any schema, and ALTER ... OWNER TO
// takes its name, so that a copy of the object is as powerless as the original.
var DroppedRole = &Role{ID: 9999, Name: "pg_dropped_role"}

// ActingOwner returns the role with whose privileges a view or some code acts, or nil if that has been dropped.
func (s *Schema) ActingOwner(t *Table) *Role {
	if owner := s.OwnerOf(t); owner.ID == s.ownedWith(t).Owner {
		return owner
	}
	return nil
}

// ListedOwner returns the owner that a copy of an object must get. That is the administrator only where it lends nothing.
func (s *Schema) ListedOwner(t *Table) *Role {
	if record := s.ownedWith(t); s.ActingOwner(t) == nil && (record.Query() != nil || record.Routine != nil || len(record.RoutineUses()) > 0) {
		return DroppedRole
	}
	return s.OwnerOf(t)
}

// The grants on a table are in the roles' records, and its owner is in its own. So a GRANT and an OWNER TO change no
// common record, and neither would notice the other. The functions below put the two in an order.

// changesOwner reports whether a change takes an object from a role other than the administrator.
func (s *Schema) changesOwner(c Change) bool {
	old := s.tables[c.ID]
	return old != nil && c.New != nil && old.Owner != 0 && old.Owner != c.New.Owner
}

// checkOwners fails if a former owner has been granted something since OWNER TO ended its grants, or if a grantor owns
// its table neither before the changes nor after them.
func (s *Schema) checkOwners(after *Schema, changes []Change, roles []RoleChange) error {
	for _, c := range changes {
		if !s.changesOwner(c) {
			continue
		}
		former := s.OwnerOf(s.tables[c.ID])
		revokes := func(r RoleChange) bool {
			return r.Name == former.Name && r.Revoke != 0 && slices.Contains(r.Tables, c.ID)
		}
		if former.ID != 0 && former.Grants[c.ID] != 0 && !slices.ContainsFunc(roles, revokes) {
			return ErrConflict(c.New.Name)
		}
	}
	for _, change := range roles {
		if err := s.CheckGrantor(change); err != nil && after.CheckGrantor(change) != nil {
			return err
		}
	}
	return nil
}

// CheckGrantor returns an error if whoever has asked for a GRANT or a REVOKE has since lost one of its tables.
func (s *Schema) CheckGrantor(change RoleChange) error {
	if change.Grantor == nil {
		return nil
	}
	grantor := s.roles[change.Grantor.Name]
	for _, id := range change.Tables {
		if t := s.tables[id]; t != nil && (grantor == nil || grantor.ID != change.Grantor.ID || !s.Owns(grantor, t)) {
			return pgerr.New(pgerr.InsufficientPrivilege, "must be owner of table %s", t.Name)
		}
	}
	return nil
}
