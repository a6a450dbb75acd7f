package ddl

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
)

// comment runs COMMENT ON. A comment is part of its table's definition, so it follows renames and drops, and counts toward that definition's size.
func (c *Context) comment(s *pg.CommentStmt) error {
	switch s.Objtype {
	case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_MATVIEW:
		return c.changeRelation(RelationName(s.Object), func(t *catalog.Table) error {
			t.Comment = s.Comment
			return checkKind(t, s.Objtype)
		})
	case pg.ObjectType_OBJECT_TYPE:
		return c.changeEnum(s.Object.GetTypeName().Names, func(t *catalog.Table) { t.Comment = s.Comment })
	case pg.ObjectType_OBJECT_SEQUENCE:
		found, err := c.sequence(RelationName(s.Object))
		if err == nil {
			c.Edit.SetSequence(found, func(sequence *catalog.Sequence) { sequence.Comment = s.Comment })
		}
		return err
	case pg.ObjectType_OBJECT_INDEX:
		_, ix, err := c.index(RelationName(s.Object))
		if err == nil {
			c.Edit.SetIndex(ix.ID, func(ix *catalog.Index) { ix.Comment = s.Comment })
		}
		return err
	case pg.ObjectType_OBJECT_COLUMN:
		return c.commentOnPart(s, commentOnColumn)
	case pg.ObjectType_OBJECT_TABCONSTRAINT:
		return c.commentOnPart(s, commentOnConstraint)
	case pg.ObjectType_OBJECT_SCHEMA, pg.ObjectType_OBJECT_DATABASE:
		return c.describeScope(s.Objtype, s.Object, func(t *catalog.Table) { t.Comment = s.Comment })
	case pg.ObjectType_OBJECT_EXTENSION:
		return c.commentOnExtension(s.Object.GetString_().GetSval())
	}
	return pgerr.Unsupported("COMMENT ON %s", kindOf(s.Objtype))
}

// changeRelation changes a copy of a table or a view.
func (c *Context) changeRelation(name *pg.RangeVar, change func(*catalog.Table) error) error {
	t, err := c.Options.Table(c.Schema(), name)
	if view := c.Schema().Object(c.find(name)); pgerr.Is(err, pgerr.WrongObjectType) && view != nil && view.View != nil {
		t, err = view, nil
	}
	if err != nil {
		return err
	}
	t = t.Clone()
	if err := change(t); err != nil {
		return err
	}
	c.Edit.Put(t)
	return nil
}

// checkKind refuses a statement that calls a table a view, or a view a table.
func checkKind(t *catalog.Table, kind pg.ObjectType) error {
	if t.Keyword() != kindOf(kind) {
		return pgerr.WrongKind("%q is not a %s", t.Name, strings.ToLower(kindOf(kind)))
	}
	return nil
}

func (c *Context) changeEnum(names []*pg.Node, change func(*catalog.Table)) error {
	t, err := c.userType(names)
	if err == nil {
		t = t.Clone()
		change(t)
		c.Edit.Put(t)
	}
	return err
}

// commentOnPart takes an object whose name is that of a table, and then its own.
func (c *Context) commentOnPart(s *pg.CommentStmt, set func(t *catalog.Table, name, comment string) error) error {
	parts := s.Object.GetList().Items
	last := len(parts) - 1
	if last == 0 {
		return pgerr.New(pgerr.SyntaxError, "column name must be qualified")
	}
	return c.changeRelation(RelationName(pg.MakeListNode(parts[:last])), func(t *catalog.Table) error { return set(t, syntax.Names(parts)[last], s.Comment) })
}

func commentOnColumn(t *catalog.Table, name, comment string) error {
	slot, ok := t.Column(name)
	if !ok {
		return pgnames.SystemColumn.Missing(name, pgerr.New(pgerr.UndefinedColumn, "column %q of relation %q does not exist", name, t.Name))
	}
	t.Columns[slot].Comment = comment
	return nil
}

func commentOnConstraint(t *catalog.Table, name, comment string) error {
	if constraint, ok := t.Constraint(name); ok {
		*constraint.Comment = comment
		return nil
	}
	ix := constraintIndex(t, name)
	if ix == nil {
		return pgerr.New(pgerr.UndefinedObject, "constraint %q for table %q does not exist", name, t.Name)
	}
	t.ChangeIndex(ix.ID, func(ix *catalog.Index) { ix.ConstraintComment = comment })
	return nil
}
