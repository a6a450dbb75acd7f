package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
)

// Users and their privileges are part of the catalog. So a change to them reaches the nodes as any
// other version does: once its job has ended, no node can serve a statement under the old rules.

const (
	// Administrator is the superuser that every cluster has. It cannot be dropped or demoted.
	Administrator = "ledgerline"
	// Everyone is the role PUBLIC. It cannot log in, and every user has its privileges.
	Everyone = "public"

	maxRoles = 1000
	// maxGrants bounds the pairs of a role and a table on which it has privileges.
	maxGrants = 200_000
)

// Privileges are what a role may do with an object.
type Privileges uint16

// The privileges. They are stored, so their values are fixed.
const (
	Select Privileges = 1 << iota
	Insert
	Update
	Delete
	Truncate
	Usage  // of a namespace or a sequence
	Create // in a namespace or a database
	Connect
	Temporary

	AllPrivileges = Select | Insert | Update | Delete | Truncate // on a relation
)

// PrivilegeNames gives each privilege its name in GRANT.
var PrivilegeNames = map[string]Privileges{
	"select": Select, "insert": Insert, "update": Update, "delete": Delete, "truncate": Truncate,
	"usage": Usage, "create": Create, "connect": Connect, "temporary": Temporary,
}

// A Role is a user, if it may log in.
type Role struct {
	ID        uint32 // tells it from an earlier role of the same name; 0 for the two built-in roles
	Name      string
	Superuser bool                   `json:",omitempty"`
	Login     bool                   `json:",omitempty"`
	CreateDB  bool                   `json:",omitzero"`  // since wire.V6
	Verifier  string                 `json:",omitempty"` // of its password, if it has one, in PostgreSQL's SCRAM form
	Grants    map[TableID]Privileges `json:",omitempty"` // may name tables that have since been dropped

	// These are set only since wire.V6.
	MemberOf []RoleRef       `json:",omitempty"`
	Settings []Setting       `json:",omitempty"`
	Defaults map[TableID]ACL `json:",omitempty"` // for the tables that it makes, by the id of a database or a namespace

	SequenceDefaults map[TableID]ACL `json:",omitempty"` // likewise, since wire.V7
	Replication      bool            `json:",omitzero"`  // since wire.V7
}

// CheckReplication returns an error unless a role may use replication slots.
func (r *Role) CheckReplication() error {
	if r.Superuser || r.Replication {
		return nil
	}
	return pgerr.New(pgerr.InsufficientPrivilege, "must be superuser or replication role to use replication slots")
}

// builtInRoles exist before anything has been stored for them.
func builtInRoles() map[string]*Role {
	return map[string]*Role{Administrator: {Name: Administrator, Superuser: true, Login: true}, Everyone: {Name: Everyone}}
}

// Role returns the role of that name, or nil.
func (s *Schema) Role(name string) *Role { return s.roles[name] }

// Roles returns every role by name, Everyone included.
func (s *Schema) Roles() (roles []*Role) {
	for _, name := range slices.Sorted(maps.Keys(s.roles)) {
		roles = append(roles, s.roles[name])
	}
	return roles
}

// OwnerOf returns the role that owns an object.
func (s *Schema) OwnerOf(t *Table) *Role {
	t = s.ownedWith(t)
	if t.Owner != 0 {
		for _, role := range s.roles {
			if role.ID == t.Owner {
				return role
			}
		}
	}
	return s.roles[Administrator]
}

// ownedWith returns the record that says who owns t.
func (s *Schema) ownedWith(t *Table) *Table {
	switch {
	case t.Scope != nil && t.Scope.OfDatabaseOwner:
		return cmp.Or(s.Scope(t.Namespace), t)
	case t.Sequence != nil && t.Sequence.OwnedBy != nil:
		return cmp.Or(s.tables[t.Sequence.OwnedBy.Table], t)
	}
	return t
}

// Owns reports whether a role may change and drop an object.
func (s *Schema) Owns(role *Role, t *Table) bool {
	temporary := t.Scope != nil && t.Scope.Node != 0 // only its own session can name that
	return role.Superuser || temporary || s.IsMember(role, s.ownedWith(t).Owner)
}

// Grantable returns the privileges that there are on an object.
func (t *Table) Grantable() Privileges {
	switch {
	case t == nil || t.Scope == nil:
		return AllPrivileges
	case t.IsDatabase():
		return Create | Connect | Temporary
	}
	return Usage | Create
}

// Privileges returns what a role may do with an object.
func (s *Schema) Privileges(role *Role, id TableID) Privileges {
	t := s.tables[id]
	if role.Superuser || t != nil && s.Owns(role, t) {
		return t.Grantable()
	}
	var acl ACL
	if t != nil && t.Scope != nil {
		acl = t.Scope.ACL
	}
	held := acl.Everyone | s.roles[Everyone].Grants[id]
	for group := range s.WithGroups(role) {
		held |= acl.Grants[group.ID] | group.Grants[id]
	}
	return held
}

// A RoleChange is one statement's effect on one role. Nil fields are left as they are.
type RoleChange struct {
	Name             string
	ID               uint32     `json:",omitempty"` // if it is set, a later role of the same name is not meant
	Create, Drop     bool       `json:",omitempty"`
	CreateDB         *bool      `json:",omitempty"` // since wire.V6
	Superuser, Login *bool      `json:",omitempty"`
	Verifier         *string    `json:",omitempty"`
	Tables           []TableID  `json:",omitempty"`
	Grant, Revoke    Privileges `json:",omitempty"` // on those tables

	// These are set only since wire.V6.
	Join, Leave *RoleRef       `json:",omitempty"`
	Set         *SettingChange `json:",omitempty"`
	Default     *DefaultChange `json:",omitempty"`

	Replication *bool `json:",omitempty"` // since wire.V7

	Grantor *RoleRef `json:",omitempty"` // who must still own the Tables, unless a superuser has asked; since wire.V8
}

// ChangeRole makes a change, or returns why it cannot and leaves the edit as it is.
func (e *Edit) ChangeRole(change RoleChange) error {
	s := e.next
	if err := s.checkRoleChange(change); err != nil {
		return err
	}
	if change.Drop {
		delete(s.roles, change.Name)
	} else {
		role, err := s.changedRole(change)
		if err != nil {
			return err
		}
		if change.Create {
			if change.ID == 0 { // a transaction's change is made again later, and other objects may have the id by then
				change.ID = e.NewID()
			}
			role.ID = change.ID
		}
		s.roles[change.Name] = role
	}
	if s.IsPrivate() {
		s.roleChanges = append(slices.Clip(s.roleChanges), change)
	}
	if !slices.Contains(e.roles, change.Name) {
		e.roles = append(e.roles, change.Name)
	}
	return nil
}

// RoleChanges returns what a private schema's transaction has done to roles, in order.
func (s *Schema) RoleChanges() []RoleChange { return s.roleChanges }

// AllRoles is the name that a transaction reserves if it changes any role. No object can have it.
var AllRoles = InPublic("\x00roles")

// CheckRolesIn returns 40001 if a later version has changed what a private schema changes: a role's attributes, or its
// privileges on the same table. Made again on top of that, the changes would undo it, and could keep a demoted user a superuser.
func (s *Schema) CheckRolesIn(published *Schema) error {
	for _, change := range s.roleChanges {
		was, is := s.published.roles[change.Name], published.roles[change.Name]
		if was == nil || is == nil { // making the change again fails, if that matters
			continue
		}
		setsAttributes := change.Grant|change.Revoke == 0
		if was.ID != is.ID || setsAttributes && (was.Superuser != is.Superuser || was.Login != is.Login || was.CreateDB != is.CreateDB || was.Replication != is.Replication || was.Verifier != is.Verifier) ||
			slices.ContainsFunc(change.Tables, func(id TableID) bool { return was.Grants[id] != is.Grants[id] }) {
			return ErrConflict(change.Name)
		}
	}
	return nil
}

// changeRoles makes the changes in a schema that nobody has seen yet.
func (s *Schema) changeRoles(changes []RoleChange) error {
	edit := Edit{next: s}
	for _, change := range changes {
		if err := edit.ChangeRole(change); err != nil {
			return err
		}
	}
	return nil
}

func (s *Schema) checkRoleChange(change RoleChange) error {
	exists := s.roles[change.Name] != nil
	demotes := change.Drop || change.Superuser != nil && !*change.Superuser || change.Login != nil && !*change.Login
	switch {
	case change.Name == Everyone && change.Grant|change.Revoke == 0 && change.Set == nil:
		return pgerr.New(pgerr.ReservedName, "role name %q is reserved", change.Name)
	case change.Create && exists:
		return pgerr.New(pgerr.DuplicateObject, "role %q already exists", change.Name)
	case change.Create && len(s.roles) >= maxRoles:
		return pgerr.New(pgerr.ProgramLimitExceeded, "a cluster can have at most %d roles", maxRoles)
	case !change.Create && !exists, exists && change.ID != 0 && change.ID != s.roles[change.Name].ID:
		return pgnames.Role.Missing(change.Name, pgerr.New(pgerr.UndefinedObject, "role %q does not exist", change.Name))
	case change.Name == Administrator && demotes:
		return pgerr.New(pgerr.InsufficientPrivilege, "role %q must remain a superuser that can log in", Administrator)
	}
	return nil
}

func (s *Schema) changedRole(change RoleChange) (*Role, error) {
	role := Role{Name: change.Name}
	if !change.Create {
		role = *s.roles[change.Name]
	}
	setIfGiven(&role.Superuser, change.Superuser)
	setIfGiven(&role.CreateDB, change.CreateDB)
	setIfGiven(&role.Replication, change.Replication)
	setIfGiven(&role.Login, change.Login)
	setIfGiven(&role.Verifier, change.Verifier)

	grants := map[TableID]Privileges{}
	maps.Copy(grants, role.Grants)
	for _, table := range change.Tables {
		grants[table] = (grants[table] | change.Grant) &^ change.Revoke
	}
	maps.DeleteFunc(grants, func(table TableID, held Privileges) bool { return held == 0 || s.tables[table] == nil })
	total := len(grants) - len(role.Grants)
	for _, other := range s.roles {
		total += len(other.Grants)
	}
	if change.Grant != 0 && total > maxGrants {
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "all roles together can have privileges on at most %d tables", maxGrants)
	}
	role.Grants = grants
	if change.Set != nil || change.Default != nil {
		return &role, s.changeDefaults(&role, change.Set, change.Default)
	}
	return &role, s.changeMembership(&role, change.Join, change.Leave)
}

func setIfGiven[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// String returns privileges as GRANT lists them.
func (p Privileges) String() string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(PrivilegeNames)), func(name string) bool { return p&PrivilegeNames[name] == 0 })
	return strings.ToUpper(strings.Join(names, ", "))
}
