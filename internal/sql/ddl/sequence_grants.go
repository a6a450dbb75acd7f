package ddl

import (
	"cmp"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
)

// GrantsSequences reports whether a statement is a GRANT or a REVOKE that names a sequence. As in PostgreSQL, one on
// tables may do so.
func GrantsSequences(tree *pg.Node, schema *catalog.Schema, options plan.Options) bool {
	s := tree.GetGrantStmt()
	return s.GetObjtype() == pg.ObjectType_OBJECT_SEQUENCE || s.GetObjtype() == pg.ObjectType_OBJECT_TABLE &&
		slices.ContainsFunc(s.Objects, func(name *pg.Node) bool { return isSequence(name, schema, options) })
}

func isSequence(name *pg.Node, schema *catalog.Schema, options plan.Options) bool {
	_, found := schema.Sequence(options.Find(schema, name.GetRangeVar()))
	return found
}

// newSequenceACL returns what is granted on a sequence that the user makes in a namespace.
func (c *Context) newSequenceACL(namespace catalog.TableID) *catalog.ACL {
	if c.Env.Version < wire.V7 {
		return nil
	}
	return c.Schema().NewSequenceACL(c.creator(), namespace)
}

// grantOnSequences runs a statement for which GrantsSequences holds.
func (c *Context) grantOnSequences(s *pg.GrantStmt) error {
	grantable := catalog.SequencePrivileges
	if s.Objtype == pg.ObjectType_OBJECT_TABLE {
		grantable |= catalog.AllPrivileges
		tables := proto.CloneOf(s) // other sessions share the statement's tree
		s = proto.CloneOf(s)
		tables.Objects = slices.DeleteFunc(tables.Objects, func(n *pg.Node) bool { return isSequence(n, c.Schema(), c.Options) })
		s.Objects = slices.DeleteFunc(s.Objects, func(n *pg.Node) bool { return !isSequence(n, c.Schema(), c.Options) })
		if err := c.grantOnTables(tables); err != nil {
			return err
		}
	}
	privileges, invalid := access.PrivilegesOf(s, grantable)
	grantees, unknown := c.User.FindRoles(c.Schema(), s.Grantees)
	sequences, err := c.grantedSequences(s)
	if err := cmp.Or(err, unknown, invalid); err != nil {
		return err
	}
	if c.Env.Version < wire.V7 {
		return access.CheckBeforeUpgrade(s, privileges)
	}
	for _, found := range sequences {
		if err := c.User.CheckOwns(c.Schema(), found.Record); err != nil {
			return err
		}
		owner := c.Schema().OwnerOf(found.Record).Ref()
		if !s.IsGrant && owner.ID != 0 && slices.Contains(grantees, owner) {
			return access.ErrRevokeFromOwner(found.Name)
		}
		// A table under a build refuses any change, so a script that grants again must make none.
		old := found.ACL()
		acl := old.With(grantees, privileges&catalog.SequencePrivileges, s.IsGrant)
		if acl.Everyone != old.Everyone || !maps.Equal(acl.Grants, old.Grants) {
			c.Edit.SetSequence(found, func(sequence *catalog.Sequence) { sequence.Granted = &acl })
		}
	}
	return nil
}

func (c *Context) grantOnTables(s *pg.GrantStmt) error {
	if len(s.Objects) == 0 {
		return nil
	}
	changes, err := access.Grant(s, c.User, c.Schema(), c.Options, c.Env.Version)
	for i := 0; err == nil && i < len(changes); i++ {
		err = c.Edit.ChangeRole(changes[i])
	}
	return err
}

func (c *Context) grantedSequences(s *pg.GrantStmt) (sequences []catalog.NamedSequence, _ error) {
	if s.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA {
		for _, name := range syntax.Names(s.Objects) {
			namespace, err := c.Options.Namespace(c.Schema(), name)
			if err != nil {
				return nil, err
			}
			isElsewhere := func(found catalog.NamedSequence) bool { return found.Record.Namespace != namespace.Inside() }
			sequences = append(sequences, slices.DeleteFunc(c.Schema().Sequences(), isElsewhere)...)
		}
		return sequences, nil
	}
	for _, name := range s.Objects {
		found, err := c.sequence(name.GetRangeVar())
		if err != nil {
			return nil, err
		}
		sequences = append(sequences, found)
	}
	return sequences, nil
}
