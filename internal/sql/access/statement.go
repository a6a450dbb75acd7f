package access

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access/password"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
)

// RoleName returns the name of the role that a statement of the user refers to.
func RoleName(spec *pg.RoleSpec, user User) string {
	switch spec.Roletype {
	case pg.RoleSpecType_ROLESPEC_CSTRING:
		return spec.Rolename
	case pg.RoleSpecType_ROLESPEC_PUBLIC:
		return catalog.Everyone
	}
	return user.Name
}

// CreateRole translates CREATE ROLE and CREATE USER.
func CreateRole(statement *pg.CreateRoleStmt) (catalog.RoleChange, error) {
	change := catalog.RoleChange{Name: statement.Role, Create: true, Login: new(statement.StmtType == pg.RoleStmtType_ROLESTMT_USER)}
	if strings.HasPrefix(change.Name, "pg_") {
		return change, pgerr.New(pgerr.ReservedName, "role name %q is reserved", change.Name)
	}
	return withOptions(change, statement.Options)
}

// AlterRole translates ALTER ROLE and ALTER USER. A change to the user's own role carries its ID. By
// the time that the job runs, the name may be that of a new role, whose password is not this user's to set.
func AlterRole(statement *pg.AlterRoleStmt, user User) (catalog.RoleChange, error) {
	change := catalog.RoleChange{Name: RoleName(statement.Role, user)}
	if change.Name == user.Name {
		change.ID = user.ID
	}
	return withOptions(change, statement.Options)
}

// fixedAttributes are those of PostgreSQL's roles that have one value here.
var fixedAttributes = map[string]bool{"inherit": true, "createrole": false, "bypassrls": false}

func withOptions(change catalog.RoleChange, options []*pg.Node) (catalog.RoleChange, error) {
	seen := map[string]bool{}
	for _, item := range options {
		option := item.GetDefElem()
		if seen[option.Defname] {
			return change, pgerr.New(pgerr.SyntaxError, "conflicting or redundant options")
		}
		seen[option.Defname] = true
		on := option.Arg.GetBoolean().GetBoolval()
		switch option.Defname {
		case "superuser":
			change.Superuser = &on
		case "addroleto": // see InRoles
		case "createdb":
			change.CreateDB = &on
		case "isreplication":
			change.Replication = &on
		case "canlogin":
			change.Login = &on
		case "password":
			verifier, err := password.Verifier(option.Arg.GetString_().GetSval())
			if err != nil {
				return change, err
			}
			change.Verifier = &verifier
		default:
			if value, fixed := fixedAttributes[option.Defname]; !fixed || value != on {
				return change, pgerr.Unsupported("the role option %s", strings.ToUpper(option.Defname))
			}
		}
	}
	return change, nil
}

// Grant translates GRANT and REVOKE into a change for each grantee.
func Grant(statement *pg.GrantStmt, user User, schema *catalog.Schema, options plan.Options, version wire.Version) (changes []catalog.RoleChange, err error) {
	if statement.GrantOption {
		return nil, pgerr.Unsupported("GRANT OPTION")
	}
	var change catalog.RoleChange
	if role := user.Role(schema); !role.Superuser && version >= wire.V8 {
		change.Grantor = new(role.Ref())
	}
	privileges := catalog.AllPrivileges
	if statement.Objtype == pg.ObjectType_OBJECT_TABLE {
		if privileges, err = PrivilegesOf(statement, catalog.AllPrivileges); err == nil {
			change.Tables, err = tablesOf(statement, user, schema, options)
		}
	} else {
		err = checkAlwaysHeld(statement)
	}
	if statement.IsGrant {
		change.Grant = privileges
	} else {
		change.Revoke = privileges
	}
	for _, grantee := range statement.Grantees {
		change.Name = RoleName(grantee.GetRoleSpec(), user)
		changes = append(changes, change)
		if err == nil && !statement.IsGrant {
			err = checkNotOwner(change, schema)
		}
	}
	return changes, err
}

// checkNotOwner refuses a REVOKE that would take nothing away, since an owner has every privilege.
func checkNotOwner(change catalog.RoleChange, schema *catalog.Schema) error {
	role := schema.Role(change.Name)
	for _, id := range change.Tables {
		if t := schema.ObjectByID(id); role != nil && role.ID != 0 && t.Owner == role.ID {
			return ErrRevokeFromOwner(t.Name)
		}
	}
	return nil
}

// ErrRevokeFromOwner is that refusal.
func ErrRevokeFromOwner(object string) error {
	return pgerr.Unsupported("REVOKE from the owner of %q", object).WithHint("Give it another owner, and grant the role what it needs.")
}

// checkAlwaysHeld accepts a GRANT of USAGE on types, which every user has. Scripts written for PostgreSQL have one.
func checkAlwaysHeld(statement *pg.GrantStmt) error {
	isOther := func(n *pg.Node) bool { return n.GetAccessPriv().PrivName != "usage" }
	if statement.Objtype == pg.ObjectType_OBJECT_TYPE && statement.IsGrant && len(statement.Privileges) > 0 && !slices.ContainsFunc(statement.Privileges, isOther) {
		return nil
	}
	return pgerr.Unsupported("this privilege on a %s", strings.ToLower(strings.TrimPrefix(statement.Objtype.String(), "OBJECT_"))).
		WithHint("Privileges are granted on tables, sequences, functions, schemas and databases, and by default only on the first two.")
}

// CheckBeforeUpgrade is for a statement about sequences below wire.V7, where they have no privileges. It accepts the
// GRANT that format 6 accepted, which then keeps nothing.
func CheckBeforeUpgrade(statement *pg.GrantStmt, privileges catalog.Privileges) error {
	if statement.IsGrant && privileges&^catalog.DrawPrivileges == 0 {
		return nil
	}
	return pgerr.Unsupported("this privilege on a sequence before every node has been upgraded").WithHint("Finish the upgrade.")
}

// PrivilegesOf returns those that a GRANT or a REVOKE lists, of all that there are on its objects.
func PrivilegesOf(statement *pg.GrantStmt, grantable catalog.Privileges) (all catalog.Privileges, err error) {
	if statement.GrantOption {
		return 0, pgerr.Unsupported("GRANT OPTION")
	}
	for _, item := range statement.Privileges {
		privilege := item.GetAccessPriv()
		one := catalog.PrivilegeNames[privilege.PrivName]
		if privilege.PrivName == "temp" {
			one = catalog.Temporary
		}
		switch name := strings.ToUpper(privilege.PrivName); {
		case len(privilege.Cols) > 0:
			return 0, pgerr.Unsupported("a privilege on a column")
		case one == 0:
			return 0, pgerr.Unsupported("the privilege %s", name)
		case one&grantable == 0:
			return 0, pgerr.New(pgerr.InvalidGrantOperation, "invalid privilege type %s for this kind of object", name)
		}
		all |= one
	}
	return cmp.Or(all, grantable), nil
}

func tablesOf(statement *pg.GrantStmt, user User, schema *catalog.Schema, options plan.Options) (ids []catalog.TableID, err error) {
	if statement.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA {
		for _, name := range syntax.Names(statement.Objects) {
			namespace, missing := options.Namespace(schema, name)
			if missing != nil {
				return nil, missing
			}
			for _, t := range schema.Members(namespace.Inside()) {
				if t.IsTable() || t.View != nil {
					ids, err = append(ids, t.ID), cmp.Or(err, user.CheckOwns(schema, t))
				}
			}
		}
		return ids, err
	}
	for _, item := range statement.Objects {
		t, err := options.Table(schema, item.GetRangeVar())
		if view := schema.Object(options.Find(schema, item.GetRangeVar())); pgerr.Is(err, pgerr.WrongObjectType) && view != nil && view.View != nil {
			t, err = view, nil
		}
		if err == nil {
			err = user.CheckOwns(schema, t)
		}
		if err != nil {
			return nil, err
		}
		ids = append(ids, t.ID)
	}
	return ids, nil
}
