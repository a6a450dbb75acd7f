package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
)

func cascades(behavior pg.DropBehavior) bool { return behavior == pg.DropBehavior_DROP_CASCADE }

// kindOf returns the words for a kind of object, such as MATERIALIZED VIEW.
func kindOf(object pg.ObjectType) string {
	return strings.NewReplacer("OBJECT_", "", "_", " ", "MATVIEW", "MATERIALIZED VIEW").Replace(object.String())
}

func (c *Context) drop(s *pg.DropStmt) (command string, err error) {
	command = "DROP " + kindOf(s.RemoveType)
	switch s.RemoveType {
	case pg.ObjectType_OBJECT_TABLE:
		return command, c.dropTables(s)
	case pg.ObjectType_OBJECT_INDEX:
		return command, c.dropIndexes(s)
	case pg.ObjectType_OBJECT_VIEW:
		return command, c.dropViews(s)
	case pg.ObjectType_OBJECT_MATVIEW:
		return command, c.dropMaterializedViews(s)
	case pg.ObjectType_OBJECT_SEQUENCE:
		return command, c.dropSequences(s)
	case pg.ObjectType_OBJECT_TYPE:
		return command, c.dropEnums(s)
	case pg.ObjectType_OBJECT_SCHEMA:
		return command, c.dropSchemas(s)
	case pg.ObjectType_OBJECT_EXTENSION:
		return command, c.dropExtensions(s)
	case pg.ObjectType_OBJECT_POLICY:
		if s.MissingOk { // none can have been made
			c.Notice(pgerr.New(pgerr.SuccessfulCompletion, "no such %s exists, skipping", strings.ToLower(kindOf(s.RemoveType))))
			return command, nil
		}
	}
	return "", pgerr.Unsupported("%s", command)
}

// distinctObjects returns the names in a DROP of relations, without those that repeat an earlier one.
func (c *Context) distinctObjects(s *pg.DropStmt) (items []*pg.Node) {
	seen := map[catalog.Name]bool{}
	for _, item := range s.Objects {
		name := c.find(RelationName(item))
		if name.Namespace == catalog.Nowhere || !seen[name] {
			items = append(items, item)
		}
		seen[name] = true
	}
	return items
}

func (c *Context) dropTables(s *pg.DropStmt) error {
	var tables []*catalog.Table
	for _, item := range s.Objects {
		name := RelationName(item)
		t := c.Schema().Table(c.find(name))
		switch {
		case !c.Schema().Has(c.find(name)):
			if err := c.skipIf(s.MissingOk, pgerr.UndefinedTable, pgerr.New(pgerr.UndefinedTable, "table %q does not exist", name.Relname)); err != nil {
				return err
			}
		case t == nil, t.Materialized != nil:
			return pgerr.New(pgerr.WrongObjectType, "%q is not a table", name.Relname)
		case !slices.Contains(tables, t):
			tables = append(tables, t)
		}
	}
	for _, t := range tables {
		if err := c.beforeDropTable(t, tables, cascades(s.Behavior)); err != nil {
			return err
		}
	}
	for _, t := range tables {
		c.Edit.Remove(t.ID)
	}
	return nil
}

func (c *Context) dropIndexes(s *pg.DropStmt) error {
	for _, item := range c.distinctObjects(s) {
		name := RelationName(item)
		if err := c.skipIf(s.MissingOk, pgerr.UndefinedObject, c.dropIndex(name, cascades(s.Behavior))); err != nil {
			return err
		}
	}
	return nil
}

func (c *Context) dropIndex(name *pg.RangeVar, cascade bool) error {
	t, ix, err := c.index(name)
	if err != nil {
		return err
	}
	if ix.Constraint || ix.Primary {
		return pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop index %s because constraint %s on table %s requires it", ix.Name, ix.Name, t.Name)
	}
	t = t.Clone()
	if err := c.beforeDropIndex(t, ix, cascade); err != nil {
		return err
	}
	t.RemoveIndex(ix.ID)
	c.Edit.Put(t)
	return nil
}

func (c *Context) truncate(s *pg.TruncateStmt) error {
	var tables []*catalog.Table
	for _, item := range s.Relations {
		t, err := c.ordinaryTable(item.GetRangeVar())
		if err != nil {
			return err
		}
		tables = append(tables, t)
	}
	tables, err := c.truncatedWith(tables, cascades(s.Behavior))
	c.Truncated = tables
	for _, t := range tables {
		c.Edit.Truncate(t.ID, s.RestartSeqs, 0)
		c.Edit.Require(t.ID, catalog.Emptied)
	}
	return err
}
