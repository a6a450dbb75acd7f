package access

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
)

// This file has what DDL needs of the relations that it names, which it locks before it is applied. The rest is
// checked by package ddl: CREATE where an object is made, and the ownership of types, schemas and databases.

type definition struct {
	owned      []*pg.RangeVar
	referred   []*pg.RangeVar // by its foreign keys
	replaced   *pg.RangeVar
	namespaces []string // that it drops, with the tables in them
	cascades   bool     // it also truncates the tables that refer to its own
}

// define notes what a statement needs. It reports false if that is for superusers only.
func (n *Needs) define(statement *pg.Node) bool {
	syntax.Each(statement, func(call *pg.FuncCall) { n.lookUp(call.Funcname) }) // a stored call is not looked up again
	syntax.Each(statement, n.lookUpType)
	switch s := statement.Node.(type) {
	case *pg.Node_CreateSchemaStmt, *pg.Node_CreatedbStmt, *pg.Node_DropdbStmt, *pg.Node_CreateSeqStmt, *pg.Node_CreateEnumStmt,
		*pg.Node_AlterEnumStmt, *pg.Node_CreateExtensionStmt, *pg.Node_AlterFunctionStmt, *pg.Node_CompositeTypeStmt:
	case *pg.Node_CreateFunctionStmt: // its callers are not checked for the functions in its defaults
		n.walk(statement, catalog.Select)
	case *pg.Node_CreateTrigStmt:
		n.own(s.CreateTrigStmt.Relation)
		n.lookUp(s.CreateTrigStmt.Funcname)
	case *pg.Node_AlterRoleSetStmt, *pg.Node_AlterDatabaseSetStmt, *pg.Node_AlterDefaultPrivilegesStmt: // see membership.go
	case *pg.Node_GrantStmt:
		return slices.Contains(ownedKinds, s.GrantStmt.Objtype)
	case *pg.Node_AlterOwnerStmt:
		return slices.Contains(ownedKinds, s.AlterOwnerStmt.ObjectType)
	case *pg.Node_CreateStmt:
		n.refer(statement)
	case *pg.Node_AlterTableStmt:
		n.own(s.AlterTableStmt.Relation)
		n.refer(statement)
	case *pg.Node_CreateTableAsStmt:
		n.walk(s.CreateTableAsStmt.Query, catalog.Select)
	case *pg.Node_ViewStmt:
		n.walk(s.ViewStmt.Query, catalog.Select)
		if s.ViewStmt.Replace {
			n.replaced = s.ViewStmt.View
		}
	case *pg.Node_IndexStmt:
		n.own(s.IndexStmt.Relation)
	case *pg.Node_ReindexStmt:
		n.own(s.ReindexStmt.Relation)
	case *pg.Node_RefreshMatViewStmt:
		n.own(s.RefreshMatViewStmt.Relation)
	case *pg.Node_AlterSeqStmt:
		n.own(s.AlterSeqStmt.Sequence)
	case *pg.Node_RenameStmt:
		n.own(s.RenameStmt.Relation)
		return slices.Contains(ownedKinds, s.RenameStmt.RenameType)
	case *pg.Node_AlterObjectSchemaStmt:
		n.own(s.AlterObjectSchemaStmt.Relation)
		return slices.Contains(ownedKinds, s.AlterObjectSchemaStmt.ObjectType)
	case *pg.Node_CommentStmt:
		return n.ownNamed(s.CommentStmt.Objtype, s.CommentStmt.Object)
	case *pg.Node_DropStmt:
		return n.ownNamed(s.DropStmt.RemoveType, s.DropStmt.Objects...)
	case *pg.Node_VacuumStmt:
		syntax.Each(statement, n.own)
		return len(n.owned) > 0
	default:
		return false
	}
	return true
}

// ownedKinds are the kinds of object whose ownership is checked, here or in package ddl.
var ownedKinds = []pg.ObjectType{
	pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_MATVIEW, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_SEQUENCE,
	pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_TABCONSTRAINT, pg.ObjectType_OBJECT_TRIGGER,
	pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE, pg.ObjectType_OBJECT_ROUTINE,
	pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_SCHEMA, pg.ObjectType_OBJECT_DATABASE, pg.ObjectType_OBJECT_EXTENSION,
}

func (n *Needs) own(name *pg.RangeVar) { n.owned = append(n.owned, name) }

func (n *Needs) ownNamed(kind pg.ObjectType, objects ...*pg.Node) bool {
	if !slices.Contains(ownedKinds, kind) {
		return false
	}
	for _, object := range objects {
		parts := object.GetList().GetItems()
		switch kind {
		case pg.ObjectType_OBJECT_SCHEMA:
			n.namespaces = append(n.namespaces, object.GetString_().GetSval())
		case pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_TABCONSTRAINT, pg.ObjectType_OBJECT_TRIGGER:
			parts = parts[:len(parts)-1]
		}
		if len(parts) > 0 {
			n.own(bind.RelationName(parts))
		}
	}
	return true
}

// refer notes the other tables of a definition. All the privileges on a table together stand for REFERENCES.
func (n *Needs) refer(statement *pg.Node) {
	syntax.Each(statement, func(like *pg.TableLikeClause) { n.walk(like, catalog.Select) })
	syntax.Each(statement, func(c *pg.Constraint) {
		if c.Pktable != nil {
			n.referred = append(n.referred, c.Pktable)
		}
	})
}

// checkOwned lets a name pass that nothing has. The statement then fails, or has IF EXISTS, or is making that table.
func (n *Needs) checkOwned(user User, schema *catalog.Schema, options plan.Options) (err error) {
	if n.replaced != nil {
		err = user.CheckOwns(schema, schema.Holder(options.First(schema, n.replaced)))
	}
	for _, name := range n.owned {
		err = cmp.Or(err, user.CheckOwns(schema, schema.Holder(options.Find(schema, name))))
	}
	for _, name := range n.namespaces {
		err = cmp.Or(err, user.CheckOwns(schema, schema.Namespace(options.Path, name)))
	}
	for _, name := range n.referred {
		if t := schema.Object(options.Find(schema, name)); t != nil {
			err = cmp.Or(err, user.CheckReach(schema, t, Right{All: catalog.AllPrivileges}))
		}
	}
	if n.cascades {
		return cmp.Or(err, n.checkChildren(user, schema, options))
	}
	return err
}

func (n *Needs) truncate(s *pg.TruncateStmt) {
	n.cascades = s.Behavior == pg.DropBehavior_DROP_CASCADE
	if s.RestartSeqs {
		syntax.Each(s, n.own)
	}
}

func (n *Needs) checkChildren(user User, schema *catalog.Schema, options plan.Options) error {
	var tables []*catalog.Table
	for _, use := range n.relations {
		if t := schema.Table(options.Find(schema, use.name)); t != nil {
			tables = append(tables, t)
		}
	}
	for i := 0; i < len(tables); i++ {
		if err := user.CheckHas(schema, tables[i], Right{All: catalog.Truncate}); err != nil {
			return err
		}
		for _, r := range schema.Dependents(tables[i].ID) {
			if child := schema.TableByID(r.Child.ID); !slices.Contains(tables, child) {
				tables = append(tables, child)
			}
		}
	}
	return nil
}
