package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
)

// This file has the tables that a query fills. A materialized view is such a table that also keeps its
// query, and that no statement can write. REFRESH truncates it and fills it again, in one transaction.

func (c *Context) createTableAs(s *pg.CreateTableAsStmt) (command string, err error) {
	into, materialized := s.Into, s.Objtype == pg.ObjectType_OBJECT_MATVIEW
	command = "CREATE TABLE AS"
	if materialized {
		command = "CREATE MATERIALIZED VIEW"
	}
	err = cmp.Or(checkStorageAdvice(into.Options), checkTable(&pg.CreateStmt{
		Relation: into.Rel, Oncommit: into.OnCommit, Tablespacename: into.TableSpaceName, AccessMethod: into.AccessMethod,
	}))
	switch {
	case err != nil:
		return "", err
	case materialized && (c.isTemporary(into.Rel) || into.Rel.Relpersistence == "u"):
		return "", pgerr.Unsupported("a temporary or unlogged materialized view")
	case s.Query.GetSelectStmt() == nil:
		return "", pgerr.Unsupported("%s with EXECUTE", command)
	}
	name, err := c.place(into.Rel)
	if err := cmp.Or(err, c.Schema().CheckFree(name)); err != nil {
		return command, c.skipIf(s.IfNotExists, pgerr.DuplicateTable, err)
	}
	t := c.newObject(name)
	if materialized {
		err = c.defineView(t, &pg.ViewStmt{Query: s.Query, Aliases: into.ColNames})
		t.View, t.Materialized, t.Unpopulated = nil, t.View, into.SkipData
	} else if _, _, err = c.bindColumns(t, c.Schema(), c.newQueryBinder(), s.Query, into.ColNames); err == nil {
		err = checkColumnTypes(t.Columns...)
	}
	if err == nil {
		err = t.Complete(nil)
	}
	if err != nil {
		return "", err
	}
	if !into.SkipData {
		query, err := c.withoutCapture(s.Query, name)
		if err != nil {
			return "", err
		}
		c.Fill = logical.Fill(c.Schema(), t, query.GetSelectStmt())
	}
	return command, c.finishCreating(c.Edit.AddTable(t).ID, into.Rel, into.OnCommit)
}

func (c *Context) newQueryBinder() *bind.Binder {
	binder := c.newBinder()
	binder.NoParams, binder.Params, binder.Variables = false, slices.Clone(c.Parameters), c.Variables
	return binder
}

// withoutCapture returns a query that will mean the same once a name is taken, which may hide one later in the search path.
func (c *Context) withoutCapture(query *pg.Node, taken catalog.Name) (*pg.Node, error) {
	hidden := c.find(&pg.RangeVar{Relname: taken.Local})
	if hidden.Namespace == catalog.Nowhere {
		return query, nil
	}
	query = proto.CloneOf(query)
	builder, _, err := c.bindColumns(new(catalog.Table), c.Schema(), c.newQueryBinder(), query, nil)
	if err != nil {
		return nil, err
	}
	for _, use := range builder.Uses {
		if use.Via == nil && use.Name != nil {
			use.Name.Schemaname = use.Schema
		}
	}
	return query, nil
}

// selectInto runs SELECT INTO, which is another way to write CREATE TABLE AS.
func (c *Context) selectInto(tree *pg.Node) (command string, err error) {
	query := proto.CloneOf(tree)
	query.GetSelectStmt().IntoClause = nil
	return c.createTableAs(&pg.CreateTableAsStmt{Query: query, Into: tree.GetSelectStmt().IntoClause, Objtype: pg.ObjectType_OBJECT_TABLE})
}

// materializedView finds one by name.
func (c *Context) materializedView(name *pg.RangeVar) (*catalog.Table, error) {
	switch t := c.Schema().Object(c.find(name)); {
	case !c.Schema().Has(c.find(name)):
		return nil, pgerr.New(pgerr.UndefinedTable, "materialized view %q does not exist", name.Relname)
	case t == nil, t.Materialized == nil:
		return nil, pgerr.New(pgerr.WrongObjectType, "%q is not a materialized view", name.Relname)
	default:
		return t, nil
	}
}

// refresh ignores CONCURRENTLY, since readers wait only for the commit.
func (c *Context) refresh(s *pg.RefreshMatViewStmt) error {
	t, err := c.materializedView(s.Relation)
	if err != nil {
		return err
	}
	t = t.Clone()
	t.Unpopulated = s.SkipData
	c.Edit.Put(t)
	c.Edit.Truncate(t.ID, false, 0)
	if s.SkipData {
		return nil
	}
	view, err := c.System.StoredView(c.Schema(), t, &c.Env.Meter)
	c.Fill = logical.Fill(c.Schema(), t, view.Query)
	return err
}

func (c *Context) dropMaterializedViews(s *pg.DropStmt) error {
	for _, item := range c.distinctObjects(s) {
		t, err := c.materializedView(RelationName(item))
		if err == nil {
			c.Edit.Remove(t.ID)
		} else if err := c.skipIf(s.MissingOk, pgerr.UndefinedTable, err); err != nil {
			return err
		}
	}
	return nil
}

// ordinaryTable finds a table that is not a materialized view.
func (c *Context) ordinaryTable(name *pg.RangeVar) (*catalog.Table, error) {
	t, err := c.Options.Table(c.Schema(), name)
	if err != nil {
		return nil, err
	}
	return t, checkKind(t, pg.ObjectType_OBJECT_TABLE)
}
