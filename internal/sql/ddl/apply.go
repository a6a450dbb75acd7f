package ddl

import (
	"cmp"
	"errors"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/expr"
)

// A Context is what one DDL statement works with.
type Context struct {
	Edit    *catalog.Edit // of the transaction's private schema
	Env     *expr.Env
	Options plan.Options
	User    access.User
	Notice  func(*pgerr.Error)

	System    *plan.System       // for a view's query
	Sequences *catalog.Sequences // for ALTER SEQUENCE, which has to know the last value

	// Alteration is set by a statement that has to visit a table's rows. The caller must do that,
	// and only then put its Target in the schema.
	Alteration *catalog.Alteration
	// Fill is an INSERT that the caller must run, under the new schema, to finish the statement.
	Fill *pg.Node

	writtenKeys []writtenKey
	altered     []catalog.TableID            // the tables whose columns or constraints the statement may have changed
	named       map[catalog.TableID][]string // see namedByViews; as it was before the statement
}

// Apply makes a statement's changes to the private schema, and returns its command tag. After an
// error the caller must discard the edit.
func (c *Context) Apply(tree *pg.Node) (command string, err error) {
	can, cascade := removes(tree)
	rename := tree.GetRenameStmt()
	if can || rename != nil {
		if c.named, err = c.namedByViews(); err != nil {
			return "", err
		}
	}
	command, err = c.dispatch(tree)
	if can && err == nil {
		err = c.dropDependents(cascade)
	} else if rename != nil && err == nil {
		err = c.renameInViews(rename.Newname)
	}
	return command, err
}

func (c *Context) dispatch(tree *pg.Node) (command string, err error) {
	switch statement := tree.Node.(type) {
	case *pg.Node_ViewStmt:
		return "CREATE VIEW", c.createView(statement.ViewStmt)
	case *pg.Node_SelectStmt:
		return c.selectInto(tree)
	case *pg.Node_CreateTableAsStmt:
		return c.createTableAs(statement.CreateTableAsStmt)
	case *pg.Node_RefreshMatViewStmt:
		return "REFRESH MATERIALIZED VIEW", c.refresh(statement.RefreshMatViewStmt)
	case *pg.Node_CreateSeqStmt:
		return "CREATE SEQUENCE", c.createSequence(statement.CreateSeqStmt)
	case *pg.Node_AlterSeqStmt:
		return "ALTER SEQUENCE", c.alterSequence(statement.AlterSeqStmt)
	case *pg.Node_CreateEnumStmt:
		return "CREATE TYPE", c.createEnum(statement.CreateEnumStmt)
	case *pg.Node_AlterEnumStmt:
		return "ALTER TYPE", c.alterEnum(statement.AlterEnumStmt)
	case *pg.Node_CreateStmt:
		return "CREATE TABLE", c.createTable(statement.CreateStmt)
	case *pg.Node_IndexStmt:
		return "CREATE INDEX", c.createIndex(statement.IndexStmt)
	case *pg.Node_DropStmt:
		return c.drop(statement.DropStmt)
	case *pg.Node_TruncateStmt:
		return "TRUNCATE TABLE", c.truncate(statement.TruncateStmt)
	case *pg.Node_CommentStmt:
		return "COMMENT", c.comment(statement.CommentStmt)
	case *pg.Node_AlterOwnerStmt:
		return "ALTER " + kindOf(statement.AlterOwnerStmt.ObjectType), c.alterOwner(statement.AlterOwnerStmt)
	case *pg.Node_CreateExtensionStmt:
		return "CREATE EXTENSION", c.createExtension(statement.CreateExtensionStmt)
	case *pg.Node_CreateSchemaStmt:
		return "CREATE SCHEMA", c.createSchema(statement.CreateSchemaStmt)
	case *pg.Node_RenameStmt:
		return c.rename(statement.RenameStmt)
	case *pg.Node_AlterTableStmt:
		if s := statement.AlterTableStmt; onlyChangesOwner(s) {
			return "ALTER " + kindOf(s.Objtype), c.skipIf(s.MissingOk, pgerr.UndefinedTable, c.alterRelationOwner(s))
		}
		switch statement.AlterTableStmt.Objtype {
		case pg.ObjectType_OBJECT_TABLE:
			return "ALTER TABLE", c.alterTable(statement.AlterTableStmt)
		case pg.ObjectType_OBJECT_INDEX:
			return "ALTER INDEX", c.alterIndex(statement.AlterTableStmt)
		}
	}
	return "", plan.Unsupported(tree)
}

// Schema returns the private schema, with the statement's edits so far.
func (c *Context) Schema() *catalog.Schema { return c.Edit.Schema() }

// skipIf turns an error into a notice, if the statement has IF EXISTS or IF NOT EXISTS and the error has the given code.
func (c *Context) skipIf(conditional bool, code pgerr.Code, err error) error {
	if !conditional || !pgerr.Is(err, code) {
		return err
	}
	c.Notice(pgerr.New(code, "%v, skipping", err))
	return nil
}

// RelationName returns the name that a list of identifiers spells.
func RelationName(list *pg.Node) *pg.RangeVar { return bind.RelationName(list.GetList().Items) }

// index finds an index by name.
func (c *Context) index(name *pg.RangeVar) (*catalog.Table, *catalog.Index, error) {
	t, ix := c.Schema().Index(name.Relname)
	switch {
	case !c.Options.Public(name), !c.Schema().Has(name.Relname):
		return nil, nil, pgerr.New(pgerr.UndefinedObject, "index %q does not exist", name.Relname)
	case ix == nil:
		return nil, nil, pgerr.New(pgerr.WrongObjectType, "%q is not an index", name.Relname)
	}
	return t, ix, nil
}

func (c *Context) createTable(s *pg.CreateStmt) error {
	if !c.Options.Public(s.Relation) {
		return ErrNotPublic
	}
	if err := c.Schema().CheckFree(s.Relation.Relname); err != nil {
		return c.skipIf(s.IfNotExists, pgerr.DuplicateTable, err)
	}
	t, primaryKey, err := c.Table(s)
	if err != nil {
		return err
	}
	if err := t.Complete(primaryKey); err != nil {
		return err
	}
	if err := c.Schema().CheckFree(t.Names()...); err != nil {
		return err
	}
	t = c.Edit.AddTable(t).Clone()
	if err := cmp.Or(c.bindForeignKeys(t), t.NameConstraints()); err != nil {
		return err
	}
	c.Edit.Put(t)
	return nil
}

// ErrNeedsJob says that a statement cannot run in its transaction.
var ErrNeedsJob = errors.New("ddl: the statement needs a job of its own")

// ErrNotPublic refuses an object in another schema.
var ErrNotPublic = pgerr.New(pgerr.InvalidSchemaName, `tables can be created only in the schema "public"`)
