package catalog

import (
	"iter"
	"slices"

	"ledgerline/internal/base/pgerr"
)

// A RoleRef names a role. It means no later one of that name.
type RoleRef struct {
	ID   uint32
	Name string
}

// Ref returns a reference to r.
func (r *Role) Ref() RoleRef { return RoleRef{r.ID, r.Name} }

// Groups returns the roles that have been granted to one.
func (s *Schema) Groups(role *Role) (groups []*Role) {
	for _, ref := range role.MemberOf {
		if group := s.roles[ref.Name]; group != nil && group.ID == ref.ID {
			groups = append(groups, group)
		}
	}
	return groups
}

// WithGroups yields a role, and each that it is a member of, directly or not.
func (s *Schema) WithGroups(role *Role) iter.Seq[*Role] {
	return func(yield func(*Role) bool) {
		if !yield(role) {
			return
		}
		for all, i := s.Groups(role), 0; i < len(all) && yield(all[i]); i++ {
			all = append(all, slices.DeleteFunc(s.Groups(all[i]), func(group *Role) bool { return slices.Contains(all, group) })...)
		}
	}
}

// IsMember reports whether a role has the rights of the one with an id. Those do not include being a superuser.
func (s *Schema) IsMember(role *Role, id uint32) bool {
	for group := range s.WithGroups(role) {
		if id != 0 && group.ID == id {
			return true
		}
	}
	return false
}

// changeMembership also forgets the groups that have been dropped.
func (s *Schema) changeMembership(role *Role, join, leave *RoleRef) error {
	groups := s.Groups(role)
	if join != nil {
		group := s.roles[join.Name]
		switch {
		case group == nil || group.ID != join.ID:
			return pgerr.New(pgerr.UndefinedObject, "role %q does not exist", join.Name)
		case group.ID == 0:
			return pgerr.Unsupported("membership in role %q", group.Name)
		case s.IsMember(group, role.ID):
			return pgerr.New(pgerr.InvalidGrantOperation, "role %q is a member of role %q", group.Name, role.Name)
		case !slices.Contains(groups, group):
			groups = append(groups, group)
		}
	}
	role.MemberOf = nil
	for _, group := range groups {
		if leave == nil || group.Ref() != *leave {
			role.MemberOf = append(role.MemberOf, group.Ref())
		}
	}
	return nil
}
