package access

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
)

// This file translates the statements about a role's memberships and defaults.

// FindRole finds the role that a statement of the user names.
func (u User) FindRole(schema *catalog.Schema, name string) (catalog.RoleRef, error) {
	role := schema.Role(name)
	if name == u.Name {
		role = u.Role(schema)
	}
	if role == nil {
		return catalog.RoleRef{}, pgnames.Role.Missing(name, pgerr.New(pgerr.UndefinedObject, "role %q does not exist", name))
	}
	return role.Ref(), nil
}

// FindRoles is FindRole for a list.
func (u User) FindRoles(schema *catalog.Schema, specs []*pg.Node) (roles []catalog.RoleRef, _ error) {
	for _, spec := range specs {
		role, err := u.FindRole(schema, RoleName(spec.GetRoleSpec(), u))
		if err != nil {
			return nil, err
		}
		roles = append(roles, role)
	}
	return roles, nil
}

// GrantRole translates GRANT and REVOKE of roles.
func GrantRole(statement *pg.GrantRoleStmt, user User, schema *catalog.Schema) (changes []catalog.RoleChange, _ error) {
	if len(statement.Opt) > 0 {
		return nil, pgerr.Unsupported("an option of a membership")
	}
	members, err := user.FindRoles(schema, statement.GranteeRoles)
	for _, item := range statement.GrantedRoles {
		group, missing := user.FindRole(schema, item.GetAccessPriv().PrivName)
		err = cmp.Or(err, missing)
		for _, member := range members {
			change := catalog.RoleChange{Name: member.Name, ID: member.ID, Leave: &group}
			if statement.IsGrant {
				change.Join, change.Leave = &group, nil
			}
			changes = append(changes, change)
		}
	}
	return changes, err
}

// InRoles translates the IN ROLE of a CREATE ROLE.
func InRoles(statement *pg.CreateRoleStmt, user User, schema *catalog.Schema) (changes []catalog.RoleChange, _ error) {
	at := slices.IndexFunc(statement.Options, func(n *pg.Node) bool { return n.GetDefElem().Defname == "addroleto" })
	if at < 0 {
		return nil, nil
	}
	groups, err := user.FindRoles(schema, statement.Options[at].GetDefElem().Arg.GetList().Items)
	for _, group := range groups {
		changes = append(changes, catalog.RoleChange{Name: statement.Role, Join: &group})
	}
	return changes, err
}

// AlterSetting translates ALTER ROLE SET and ALTER DATABASE SET. The role may be nil, and the database empty.
func AlterSetting(spec *pg.RoleSpec, database string, set catalog.SettingChange, user User, schema *catalog.Schema) (change catalog.RoleChange, err error) {
	own, role := user.Role(schema), catalog.RoleRef{Name: catalog.Everyone}
	if spec != nil {
		if role, err = user.FindRole(schema, RoleName(spec, user)); err != nil {
			return change, err
		}
	}
	allowed := own.Superuser || role == own.Ref()
	if database != "" {
		t, err := plan.FindDatabase(schema, database)
		if err != nil {
			return change, err
		}
		set.Database, allowed = t.ID, allowed || spec == nil && schema.Owns(own, t)
	}
	if !allowed {
		return change, denied("permission denied: only a superuser may change the settings of another role or another's database")
	}
	return catalog.RoleChange{Name: role.Name, ID: role.ID, Set: &set}, nil
}

// AlterDefaults translates ALTER DEFAULT PRIVILEGES.
func AlterDefaults(statement *pg.AlterDefaultPrivilegesStmt, user User, schema *catalog.Schema, options plan.Options, version wire.Version) (changes []catalog.RoleChange, _ error) {
	creators, scopes, err := defaultsOf(statement, user, schema, options)
	grantees, missing := user.FindRoles(schema, statement.Action.Grantees)
	if err := cmp.Or(err, missing); err != nil {
		return nil, err
	}
	grantable, sequences := catalog.AllPrivileges, statement.Action.Objtype == pg.ObjectType_OBJECT_SEQUENCE
	if sequences {
		grantable = catalog.SequencePrivileges
	} else if statement.Action.Objtype != pg.ObjectType_OBJECT_TABLE {
		return nil, checkAlwaysHeld(statement.Action)
	}
	privileges, err := PrivilegesOf(statement.Action, grantable)
	if sequences && version < wire.V7 {
		return nil, cmp.Or(err, CheckBeforeUpgrade(statement.Action, privileges))
	}
	for _, creator := range creators {
		if own := user.Role(schema); !own.Superuser && !schema.IsMember(own, creator.ID) {
			return nil, denied("must be member of role %q", creator.Name)
		}
		for _, scope := range scopes {
			change := &catalog.DefaultChange{Scope: scope.ID, Grantees: grantees, Privileges: privileges, Grant: statement.Action.IsGrant, Sequences: sequences}
			changes = append(changes, catalog.RoleChange{Name: creator.Name, ID: creator.ID, Default: change})
		}
	}
	return changes, err
}

// defaultsOf reads FOR ROLE and IN SCHEMA.
func defaultsOf(statement *pg.AlterDefaultPrivilegesStmt, user User, schema *catalog.Schema, options plan.Options) ([]catalog.RoleRef, []*catalog.Table, error) {
	database, err := plan.FindDatabase(schema, options.Path.DatabaseName())
	creators, scopes := []catalog.RoleRef{user.Role(schema).Ref()}, []*catalog.Table{database}
	for i := 0; i < len(statement.Options) && err == nil; i++ {
		option := statement.Options[i].GetDefElem()
		items := option.Arg.GetList().Items
		if option.Defname == "roles" {
			creators, err = user.FindRoles(schema, items)
			continue
		}
		scopes = nil
		for _, name := range syntax.Names(items) {
			namespace, missing := options.Namespace(schema, name)
			scopes, err = append(scopes, namespace), cmp.Or(err, missing)
		}
	}
	return creators, scopes, err
}
