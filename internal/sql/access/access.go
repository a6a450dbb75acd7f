// Package access decides whether a user may run a statement.
//
// It works from the parse tree, and not from the plan. So it runs before the planner can say
// anything about a table in an error, and no rewrite or cached plan can hide a table from it.
// Only a superuser's views, and a portal that reads on, are checked by their plans (reach.go).
// It fails closed: a kind of statement, a system view or a system function that nobody has listed
// as open to all users is for superusers only.
//
// The price is that it sometimes asks for more than PostgreSQL does. A WITH query that has the
// name of a table needs the privileges of that table. And an UPDATE or DELETE that names any
// column, of whichever table, needs SELECT on its target.
package access

import (
	"cmp"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
)

// A User is who a session runs as.
type User struct {
	Name string
	// ID is that of the role that logged in. A later role of the same name is another user.
	ID uint32
	// Unverified says that the node asks for no passwords, so the name is only the client's claim.
	// A name that is no role's then stands for the administrator.
	Unverified bool
}

// nobody is the role of a user that has been dropped.
var nobody = new(catalog.Role)

// Role returns the user's role under a schema.
func (u User) Role(schema *catalog.Schema) *catalog.Role {
	role := schema.Role(u.Name)
	switch {
	case role == nil && u.Unverified:
		return schema.Role(catalog.Administrator)
	case role == nil, role.ID != u.ID && !u.Unverified:
		return nobody
	}
	return role
}

// CheckExists returns an error if the user's role has been dropped.
func (u User) CheckExists(schema *catalog.Schema) error {
	if u.Role(schema) == nobody {
		return denied("role %q has been dropped", u.Name)
	}
	return nil
}

// Privileges returns what the user may do with a table.
func (u User) Privileges(schema *catalog.Schema, t *catalog.Table) catalog.Privileges {
	role := u.Role(schema)
	if role == nobody || t == nil && !role.Superuser {
		return 0
	}
	if t == nil {
		return catalog.AllPrivileges
	}
	return schema.Privileges(role, t.ID)
}

// Rules say which system views and functions are open to all users. Their keys are from bind.SystemName.
type Rules struct {
	views      map[string]bool // true if it is open
	restricted map[string]bool // true for a function that is not open
}

// NewRules returns the rules for the given system views and functions, of which only those in open
// are for all users.
func NewRules(views, functions, open []string) Rules {
	r := Rules{views: map[string]bool{}, restricted: map[string]bool{}}
	for _, name := range views {
		r.views[name] = slices.Contains(open, name)
	}
	for _, name := range functions {
		r.restricted[name] = !slices.Contains(open, name)
	}
	return r
}

// Check returns an error unless the user meets the needs of a statement. The caller has found that
// the user is not a superuser.
func (r Rules) Check(needs *Needs, user User, schema *catalog.Schema, options plan.Options) error {
	if err := user.CheckExists(schema); err != nil {
		return err
	}
	if needs.superuser && (needs.ownPassword == nil || !needs.ownPassword.is(user)) {
		return denied("permission denied: only a superuser may run this statement")
	}
	if err := r.checkFunctions(needs.functions); err != nil {
		return err
	}
	for _, name := range needs.searched {
		if namespace := schema.Namespace(options.Path, name); namespace != nil {
			if err := user.CheckScope(schema, namespace, catalog.Usage); err != nil {
				return err
			}
		}
	}
	for _, use := range needs.relations {
		if err := r.checkRelation(use, needs, user, schema, options); err != nil {
			return err
		}
	}
	return needs.checkOwned(user, schema, options)
}

func (r Rules) checkRelation(use relationUse, needs *Needs, user User, schema *catalog.Schema, options plan.Options) error {
	name, found := use.name, options.Find(schema, use.name)
	open, isView := r.views[bind.SystemName(name.Schemaname, name.Relname)]
	sequence, isSequence := schema.Sequence(found)
	switch {
	case isView && !open:
		return denied("permission denied for view %s", name.Relname)
	case isView && name.Schemaname != "":
		return nil
	case isSequence && !isView:
		return user.CheckSequence(schema, sequence, catalog.Select)
	case schema.Has(found):
		t := schema.Object(found)
		if t == nil { // an index
			return denied("permission denied for table %s", name.Relname)
		}
		if needs.anyOne { // a lock on a view is one on its tables too
			return cmp.Or(user.CheckReach(schema, t, Right{OneOf: use.privileges}), r.checkView(t, schema, use.privileges))
		}
		check := user.CheckReach
		if needs.isStored {
			check = user.CheckHas
		}
		return cmp.Or(check(schema, t, Right{All: use.privileges}), r.checkView(t, schema, catalog.Select))
	case isView, name.Schemaname == "" && use.privileges&^catalog.Update == catalog.Select && slices.Contains(needs.withQueries, name.Relname):
		return nil
	}
	return bind.At(bind.MissingRelation(name.Schemaname, name.Relname), name.Location)
}

func (r Rules) checkFunctions(names []string) error {
	for _, name := range names {
		if r.restricted[name] {
			return denied("permission denied for function %s", name)
		}
	}
	return nil
}

func denied(format string, args ...any) error {
	return pgerr.New(pgerr.InsufficientPrivilege, format, args...)
}

// Redact removes the values of a row from a constraint's error, unless the user could read them
// anyway. Otherwise a user that may only update a table could have it print any row.
// The error does not say which namespace its table is in, so that must hold of all the database's tables of that name.
func (u User) Redact(err *pgerr.Error, schema *catalog.Schema, path catalog.Path) *pgerr.Error {
	const constraintClass = "23"
	if !strings.HasPrefix(string(err.Code), constraintClass) {
		return err
	}
	tables := schema.Namesakes(path, err.Table)
	if len(tables) > 0 && !slices.ContainsFunc(tables, func(t *catalog.Table) bool { return u.Privileges(schema, t)&catalog.Select == 0 }) {
		return err
	}
	return err.WithDetail("")
}
