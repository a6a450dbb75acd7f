package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
)

// rename runs the RENAME forms of ALTER. Definitions refer to each other by ids and slots, so only the name changes.
func (c *Context) rename(s *pg.RenameStmt) (command string, err error) {
	command = "ALTER TABLE"
	switch s.RenameType {
	case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_MATVIEW, pg.ObjectType_OBJECT_SEQUENCE:
		command, err = "ALTER "+kindOf(s.RenameType), c.renameRelation(s.Relation, s.Newname)
	case pg.ObjectType_OBJECT_TYPE:
		return "ALTER TYPE", c.renameEnum(s)
	case pg.ObjectType_OBJECT_SCHEMA, pg.ObjectType_OBJECT_DATABASE:
		return "ALTER " + kindOf(s.RenameType), c.renameScope(s)
	case pg.ObjectType_OBJECT_COLUMN:
		command = "ALTER " + kindOf(s.RelationType)
		err = c.renamePart(s, renameColumn)
	case pg.ObjectType_OBJECT_TABCONSTRAINT:
		err = c.renamePart(s, c.renameConstraint)
	default:
		return "", pgerr.Unsupported("ALTER %s ... RENAME", kindOf(s.RenameType))
	}
	return command, c.skipIf(s.MissingOk, pgerr.UndefinedTable, err)
}

// renameRelation renames a table, an index, a view or a sequence. The statement may call it any of these.
func (c *Context) renameRelation(name *pg.RangeVar, to string) error {
	if found, err := c.sequence(name); err == nil {
		return c.renameSequence(found, to)
	}
	t, ix := c.Schema().Index(c.find(name))
	if ix == nil {
		t = c.Schema().Object(c.find(name))
	}
	if t == nil || t.Enum != nil {
		return pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", name.Relname)
	}
	if err := c.Schema().CheckFree(t.Sibling(to)); err != nil {
		return err
	}
	t = t.Clone()
	if ix != nil {
		t.ChangeIndex(ix.ID, func(ix *catalog.Index) { ix.Name = to })
	} else {
		t.Name = to
	}
	c.Edit.Put(t)
	return t.CheckConstraintNames()
}

func (c *Context) renamePart(s *pg.RenameStmt, rename func(t *catalog.Table, from, to string) error) error {
	return c.changeRelation(s.Relation, func(t *catalog.Table) error {
		for _, view := range []**catalog.View{&t.View, &t.Materialized} {
			if *view != nil {
				renamed := **view
				renamed.Renamed, *view = true, &renamed
			}
		}
		return rename(t, s.Subname, s.Newname)
	})
}

func renameColumn(t *catalog.Table, from, to string) error {
	slot, ok := t.Column(from)
	if !ok {
		return pgerr.New(pgerr.UndefinedColumn, "column %q does not exist", from)
	}
	if _, taken := t.Column(to); taken {
		return errColumnExists(t, to)
	}
	t.Columns[slot].Name = to
	return nil
}

func (c *Context) renameConstraint(t *catalog.Table, from, to string) error {
	if constraint, ok := t.Constraint(from); ok {
		*constraint.Name = to
		return t.CheckConstraintNames()
	}
	ix := constraintIndex(t, from)
	if ix == nil {
		return pgerr.New(pgerr.UndefinedObject, "constraint %q for table %q does not exist", from, t.Name)
	}
	if err := c.Schema().CheckFree(t.Sibling(to)); err != nil {
		return err
	}
	t.ChangeIndex(ix.ID, func(ix *catalog.Index) { ix.Name = to })
	return t.CheckConstraintNames()
}

// constraintIndex returns the index of a UNIQUE constraint or a primary key, or nil.
func constraintIndex(t *catalog.Table, name string) *catalog.Index {
	for _, ix := range t.Indexes {
		if ix.Constraint && ix.Name == name {
			return ix
		}
	}
	return nil
}
