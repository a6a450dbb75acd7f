package ddl

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Context is what one DDL statement works with.
type Context struct {
	Edit    *catalog.Edit // of the transaction's private schema
	Env     *expr.Env
	Options plan.Options
	User    access.User
	Notice  func(*pgerr.Error)
	Text    string // of the statement, with the comments that its tree lacks

	System    *plan.System       // for a view's query
	Sequences *catalog.Sequences // for ALTER SEQUENCE, which has to know the last value
	// The query of a CREATE TABLE AS may use parameters, or a routine's variables.
	Parameters []datum.Type
	Variables  *bind.Variables
	// SettingValue checks the SET clause of a routine, and returns its value.
	SettingValue func(*pg.VariableSetStmt) (string, error)

	// Alteration is set by a statement that has to visit a table's rows. The caller must do that,
	// and only then put its Target in the schema.
	Alteration *catalog.Alteration
	// Fill is an INSERT that the caller must run, under the new schema, to finish the statement.
	Fill *pg.Node
	// Truncated has the tables that the statement has emptied, as they were before.
	Truncated []*catalog.Table

	// Temporary returns the name that the session's temporary namespace has or is to have, and its node.
	Temporary func() (string, base.NodeID, error)
	// DropAtCommit is set to a new table that the caller must pass to Drop before its transaction commits.
	DropAtCommit catalog.TableID

	before      *catalog.Schema // the statement
	redefined   catalog.TableID // the view or the routine that the statement replaces
	writtenKeys []writtenKey
	altered     []catalog.TableID                  // the tables whose columns or constraints the statement may have changed
	named       map[catalog.TableID][]catalog.Name // see namedByViews; as it was before the statement
}

// Apply makes a statement's changes to the private schema, and returns its command tag. After an
// error the caller must discard the edit.
func (c *Context) Apply(tree *pg.Node) (command string, err error) {
	can, cascade := removes(tree)
	renames := tree.GetRenameStmt() != nil || tree.GetAlterObjectSchemaStmt() != nil
	c.before = c.Edit.Previous()
	if can || renames {
		if c.named, err = c.namedByViews(); err != nil {
			return "", err
		}
	}
	checkExtensions := c.guardExtensions(tree)
	command, err = c.dispatch(tree)
	if err == nil {
		err = checkExtensions()
	}
	if err == nil && c.Options.Path.Temporary != "" {
		err = c.checkLifetimes()
	}
	if a := c.Alteration; a != nil && err == nil {
		c.Edit.Rely(a, c.Schema().TableByID(a.Target.ID))
	}
	if can && err == nil {
		err = c.dropDependents(cascade)
	} else if renames && err == nil {
		err = cmp.Or(c.checkStoredCalls(), c.renameInViews(c.before, tree.GetRenameStmt().GetNewname()), c.renameInTriggers())
	}
	if err == nil {
		err = c.checkMeanings(can || renames)
	}
	return command, err
}

func (c *Context) dispatch(tree *pg.Node) (command string, err error) {
	if command, err := c.dispatchRoutine(tree); command != "" {
		return command, err
	}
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
	case *pg.Node_CompositeTypeStmt:
		return "CREATE TYPE", c.createComposite(statement.CompositeTypeStmt)
	case *pg.Node_AlterEnumStmt:
		return "ALTER TYPE", c.alterEnum(statement.AlterEnumStmt)
	case *pg.Node_CreateStmt:
		return "CREATE TABLE", c.createTable(statement.CreateStmt)
	case *pg.Node_IndexStmt:
		return "CREATE INDEX", c.createIndex(statement.IndexStmt)
	case *pg.Node_ReindexStmt:
		return "REINDEX", c.reindex(statement.ReindexStmt)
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
	case *pg.Node_CreatedbStmt:
		return "CREATE DATABASE", c.createDatabase(statement.CreatedbStmt)
	case *pg.Node_DropdbStmt:
		return "DROP DATABASE", c.skipIf(statement.DropdbStmt.MissingOk, pgerr.InvalidCatalogName, c.dropDatabase(statement.DropdbStmt.Dbname))
	case *pg.Node_GrantStmt:
		grant := c.grantOnScopes
		if GrantsSequences(tree, c.Schema(), c.Options) {
			grant = c.grantOnSequences
		}
		return map[bool]string{true: "GRANT", false: "REVOKE"}[statement.GrantStmt.IsGrant], grant(statement.GrantStmt)
	case *pg.Node_AlterObjectSchemaStmt:
		s := statement.AlterObjectSchemaStmt
		return "ALTER " + kindOf(s.ObjectType), c.skipIf(s.MissingOk, pgerr.UndefinedTable, c.setSchema(s))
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
	t, ix := c.Schema().Index(c.find(name))
	switch {
	case !c.Schema().Has(c.find(name)):
		return nil, nil, pgerr.New(pgerr.UndefinedObject, "index %q does not exist", name.Relname)
	case ix == nil:
		return nil, nil, pgerr.WrongKind("%q is not an index", name.Relname)
	}
	return t, ix, nil
}

func (c *Context) createTable(s *pg.CreateStmt) error {
	name, err := c.place(s.Relation)
	if err := cmp.Or(err, c.Schema().CheckFree(name)); err != nil {
		return c.skipIf(s.IfNotExists, pgerr.DuplicateTable, err)
	}
	t, primaryKey, err := c.Table(s, name)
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
	if err := cmp.Or(c.bindForeignKeys(t), c.Schema().NameConstraints(t)); err != nil {
		return err
	}
	c.Edit.Put(t)
	return c.finishCreating(t.ID, s.Relation, s.Oncommit)
}
