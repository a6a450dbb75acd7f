package access

import (
	"strings"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
)

// This file decides whether a user may reach an object, for every path to one. There are two rules.
//
//   - Whoever names an object needs USAGE of its schema, besides a right to the object: User.CheckReach.
//   - What a view names is reached by the view's present owner, whoever reads the view: checkOwnerReaches. A superuser that
//     reads a user's view gains nothing for it, and the view of a dropped role reads nothing. As in PostgreSQL, the owner
//     needs no USAGE, since the view's names were looked up when it was made.
//
// CONNECT is a right of the session's user alone, and so package sql asks for it.

// A Right is what a user needs of an object. The zero value asks for nothing.
type Right struct {
	All   catalog.Privileges // every one of these
	OneOf catalog.Privileges
	Owns  bool
}

// CheckReach returns an error unless the user may name an object, and has a right to it.
func (u User) CheckReach(schema *catalog.Schema, t *catalog.Table, right Right) error {
	if t.Scope == nil {
		if err := u.CheckScope(schema, schema.Scope(t.Namespace), catalog.Usage); err != nil {
			return err
		}
	}
	return u.CheckHas(schema, t, right)
}

// CheckHas is CheckReach for an object that the user does not name.
func (u User) CheckHas(schema *catalog.Schema, t *catalog.Table, right Right) error {
	if right.Owns && !schema.Owns(u.Role(schema), t) {
		return denied("must be owner of %s %s", strings.ToLower(t.Keyword()), t.Name)
	}
	if held := u.Privileges(schema, t); held&right.All != right.All || right.OneOf != 0 && held&right.OneOf == 0 {
		if t.Scope != nil {
			return denied("permission denied for %s %s", strings.ToLower(t.Keyword()), t.Name)
		}
		return denied("permission denied for table %s", t.Name)
	}
	return nil
}

// CheckOwns returns an error unless the user may change an object, or that is nil.
func (u User) CheckOwns(schema *catalog.Schema, t *catalog.Table) error {
	if t == nil || u.Role(schema).Superuser {
		return nil
	}
	return u.CheckReach(schema, t, Right{Owns: true})
}

// CheckScope returns an error unless the user has a privilege on a namespace or a database.
func (u User) CheckScope(schema *catalog.Schema, scope *catalog.Table, privilege catalog.Privileges) error {
	if scope == nil {
		return denied("permission denied for a schema that is being made or dropped")
	}
	return u.CheckHas(schema, scope, Right{OneOf: privilege})
}

// CheckConnect returns an error unless a database exists, and the user may work in it.
func (u User) CheckConnect(schema *catalog.Schema, name string) error {
	database, err := plan.FindDatabase(schema, name)
	if err != nil {
		return err
	}
	return u.CheckScope(schema, database, catalog.Connect)
}

// CheckSequence returns an error unless the user has one of some privileges on a sequence.
func (u User) CheckSequence(schema *catalog.Schema, sequence catalog.NamedSequence, oneOf catalog.Privileges) error {
	if role := u.Role(schema); role == nobody || schema.PrivilegesOn(role, sequence)&oneOf == 0 {
		return denied("permission denied for sequence %s", sequence.Name)
	}
	return u.CheckReach(schema, sequence.Record, Right{})
}

// KeepWritersOut is the right to a lock that makes the writers of a table wait.
var KeepWritersOut = Right{OneOf: catalog.Update | catalog.Delete | catalog.Truncate}

// ownerOf returns the user as which a view reads.
func ownerOf(schema *catalog.Schema, view *catalog.Table) User {
	owner := schema.ActingOwner(view)
	if owner == nil {
		owner = catalog.DroppedRole // whose name no role has
	}
	return User{Name: owner.Name, ID: owner.ID}
}

// checkOwnerReaches returns an error unless a view's owner has one of some privileges on a relation of the view.
func checkOwnerReaches(schema *catalog.Schema, view *catalog.Table, relation catalog.TableID, oneOf catalog.Privileges) error {
	if t := schema.ObjectByID(relation); t != nil && view.Owner != 0 {
		return ownerOf(schema, view).CheckHas(schema, t, Right{OneOf: oneOf})
	}
	return nil
}

// checkView checks a view, if t is one, before it is planned. As in PostgreSQL, it calls functions with the rights of its reader.
func (r Rules) checkView(t *catalog.Table, schema *catalog.Schema, oneOf catalog.Privileges) error {
	for _, view := range schema.ViewsExpanded(t) {
		if err := r.checkFunctions(view.View.Functions); err != nil {
			return err
		}
		for _, binding := range view.View.Relations {
			if err := checkOwnerReaches(schema, view, binding.ID, oneOf); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckViews returns an error unless the owners of a plan's views may read what those do. It is for every user's
// statement, a superuser's too. Only a plan knows the system views that a view reads.
func (r Rules) CheckViews(uses []logical.Use, schema *catalog.Schema) error {
	for i := range uses {
		use := &uses[i]
		if use.Via == nil || use.Name == nil {
			continue
		}
		view := schema.ObjectByID(use.Via.ID)
		if view == nil || view.Owner == 0 {
			continue
		}
		if open, isListed := r.views[bind.SystemName(use.Name.Schemaname, use.Name.Relname)]; use.System && isListed && !open &&
			!ownerOf(schema, view).Role(schema).Superuser {
			return denied("permission denied for view %s", use.Name.Relname)
		}
		if err := checkOwnerReaches(schema, view, idOf(use), catalog.Select); err != nil {
			return err
		}
	}
	return nil
}

// CheckStillReads returns an error unless the user may go on with a query that it has begun under an earlier schema. It goes
// by ids, since the query's names may have come to mean other objects.
func (r Rules) CheckStillReads(uses []logical.Use, user User, schema *catalog.Schema) error {
	for i := 0; i < len(uses) && !user.Role(schema).Superuser; i++ {
		if t := schema.ObjectByID(idOf(&uses[i])); t != nil && uses[i].Via == nil {
			right := Right{All: catalog.Select}
			if uses[i].Access&logical.Updates != 0 {
				right.All |= catalog.Update
			}
			if err := user.CheckReach(schema, t, right); err != nil {
				return err
			}
		}
	}
	return r.CheckViews(uses, schema)
}

// idOf returns 0 unless a use is of a table or of a stored view.
func idOf(use *logical.Use) catalog.TableID {
	switch {
	case use.Table != nil:
		return use.Table.ID
	case use.View != nil:
		return use.View.ID
	}
	return 0
}

// CheckSnapshot returns an error if a statement uses a relation at a snapshot from before the user was
// allowed to. Anybody can make up a snapshot, and would see rows that were deleted before the GRANT,
// or learn their keys from the conflicts of a write. login is the session's user.
func (u User) CheckSnapshot(needs *Needs, login User, schema *catalog.Schema, options plan.Options, readers *catalog.Readers, snapshot base.Timestamp) error {
	for _, use := range needs.relations {
		t := schema.Object(options.Find(schema, use.name))
		if t == nil {
			continue
		}
		since := readers.Since(u.Role(schema), t.ID, use.privileges&u.Privileges(schema, t))
		if database := schema.DatabaseOf(t.Namespace); database != nil {
			since = max(since, readers.Since(login.Role(schema), database.ID, catalog.Connect))
		}
		if snapshot < since {
			return pgerr.New(pgerr.SnapshotTooOld, "snapshot too old").
				WithDetail("This node does not know that role %q could use %q as of %d.", u.Name, t.Name, snapshot)
		}
	}
	return nil
}
