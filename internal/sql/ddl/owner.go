package ddl

import (
	"cmp"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
)

// owner returns the id of the role that OWNER TO names.
func (c *Context) owner(spec *pg.RoleSpec) (uint32, error) {
	role := c.User.Role(c.Schema())
	if name := access.RoleName(spec, c.User); name == catalog.DroppedRole.Name {
		role = catalog.DroppedRole
	} else if name != c.User.Name {
		role = c.Schema().Role(name)
		if role == nil || name == catalog.Everyone {
			return 0, pgnames.Role.Missing(name, pgerr.New(pgerr.UndefinedObject, "role %q does not exist", name))
		}
	}
	if own := c.User.Role(c.Schema()); !own.Superuser && !c.Schema().IsMember(own, role.ID) {
		return 0, pgerr.New(pgerr.InsufficientPrivilege, "must be member of role %q", role.Name)
	}
	return role.ID, nil
}

// transfer gives an object, of any kind, an owner. t is a copy that the caller will put. As in PostgreSQL, the former
// owner loses what it has been granted too, wherever that is kept, and also on the sequences that go with a table.
func (c *Context) transfer(t *catalog.Table, owner uint32) error {
	former := c.Schema().OwnerOf(t)
	t.Owner = owner
	if former.ID == 0 || former.ID == owner {
		return nil
	}
	revoked := func(acl catalog.ACL) catalog.ACL {
		return acl.With([]catalog.RoleRef{former.Ref()}, math.MaxUint16, false)
	}
	isGranted := func(s *catalog.Sequence) bool {
		return s != nil && s.Granted != nil && s.Granted.Grants[former.ID] != 0
	}
	revoke := func(s *catalog.Sequence) { s.Granted = new(revoked(*s.Granted)) }
	switch {
	case t.Scope != nil:
		t.Scope = new(*t.Scope)
		t.Scope.ACL = revoked(t.Scope.ACL)
	case t.Routine != nil:
		t.Routine = new(*t.Routine)
		t.Routine.Executors = slices.DeleteFunc(slices.Clone(t.Routine.Executors), func(id uint32) bool { return id == former.ID })
	case isGranted(t.Sequence):
		t.Sequence = new(*t.Sequence)
		revoke(t.Sequence)
	case t.IsTable():
		for slot := range t.Columns {
			if column := &t.Columns[slot]; isGranted(column.Sequence) {
				column.Sequence = new(*column.Sequence)
				revoke(column.Sequence)
			}
		}
		for _, found := range c.Schema().Sequences() {
			if !found.InColumn() && found.Owner != nil && found.Owner.ID == t.ID && isGranted(found.Sequence) {
				c.Edit.SetSequence(found, revoke)
			}
		}
	}
	if former.Grants[t.ID] == 0 {
		return nil
	}
	return c.Edit.ChangeRole(catalog.RoleChange{Name: former.Name, ID: former.ID, Tables: []catalog.TableID{t.ID}, Revoke: catalog.AllPrivileges})
}

// onlyChangesOwner reports whether an ALTER of a relation is a lone OWNER TO, which takes a view or a sequence too.
func onlyChangesOwner(s *pg.AlterTableStmt) bool {
	return len(s.Cmds) == 1 && s.Cmds[0].GetAlterTableCmd().Subtype == pg.AlterTableType_AT_ChangeOwner && s.Objtype != pg.ObjectType_OBJECT_INDEX
}

// alterRelationOwner takes ALTER TABLE for any kind of relation, as PostgreSQL does.
func (c *Context) alterRelationOwner(s *pg.AlterTableStmt) error {
	owner, err := c.owner(s.Cmds[0].GetAlterTableCmd().Newowner)
	if err != nil {
		return err
	}
	found, err := c.sequence(s.Relation)
	switch {
	case err != nil && s.Objtype == pg.ObjectType_OBJECT_SEQUENCE:
		return err
	case err != nil || s.Objtype == pg.ObjectType_OBJECT_VIEW:
		return c.changeRelation(s.Relation, func(t *catalog.Table) error {
			if err := c.transfer(t, owner); err != nil || s.Objtype == pg.ObjectType_OBJECT_TABLE {
				return err
			}
			return checkKind(t, s.Objtype)
		})
	case found.Owner == nil:
		t := found.Record.Clone()
		if err := c.transfer(t, owner); err != nil {
			return err
		}
		c.Edit.Put(t)
	case found.Owner.Owner != owner && c.Schema().OwnerOf(found.Owner).ID != owner:
		return pgerr.New(pgerr.FeatureNotSupported, "cannot change owner of sequence %q", found.Name).
			WithDetail("Sequence %q is linked to table %q.", found.Name, found.Owner.Name)
	}
	return nil
}

// alterOwner runs OWNER TO on what is not a relation.
func (c *Context) alterOwner(s *pg.AlterOwnerStmt) error {
	if s.ObjectType == pg.ObjectType_OBJECT_SCHEMA && s.Newowner.Rolename == "pg_database_owner" {
		return c.transferScope(s, 0, true)
	}
	owner, err := c.owner(s.Newowner)
	if err != nil {
		return err
	}
	switch s.ObjectType {
	case pg.ObjectType_OBJECT_TYPE:
		return c.changeEnum(s.Object.GetList().Items, func(t *catalog.Table) { t.Owner = owner })
	case pg.ObjectType_OBJECT_SCHEMA, pg.ObjectType_OBJECT_DATABASE:
		return c.transferScope(s, owner, false)
	}
	return pgerr.Unsupported("ALTER %s ... OWNER TO", kindOf(s.ObjectType))
}

func (c *Context) transferScope(s *pg.AlterOwnerStmt, owner uint32, ofDatabaseOwner bool) (err error) {
	missing := c.describeScope(s.ObjectType, s.Object, func(t *catalog.Table) {
		if !ofDatabaseOwner || !t.Scope.OfDatabaseOwner {
			err = c.transfer(t, owner)
		}
		t.Scope.OfDatabaseOwner = ofDatabaseOwner
	})
	return cmp.Or(missing, err)
}

// checkNotFromOwner refuses a REVOKE on a scope or a routine that would seem to shut its owner out, who keeps every privilege.
func (c *Context) checkNotFromOwner(s *pg.GrantStmt, grantees []catalog.RoleRef, t *catalog.Table, name string) error {
	if owner := c.Schema().OwnerOf(t); !s.IsGrant && owner.ID == t.Owner && !owner.Superuser && slices.Contains(grantees, owner.Ref()) {
		return access.ErrRevokeFromOwner(name)
	}
	return nil
}
