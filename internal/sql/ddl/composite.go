package ddl

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
)

// createComposite makes a type for the rows of routines. No column can have it.
func (c *Context) createComposite(s *pg.CompositeTypeStmt) error {
	name, err := c.place(s.Typevar)
	if err != nil {
		return err
	}
	t := c.newObject(name)
	t.Composite = true
	for _, item := range s.Coldeflist {
		field := item.GetColumnDef()
		column := catalog.Column{Name: field.Colname}
		if column.Type, err = c.newBinder().TypeName(field.TypeName); err != nil {
			return err
		} else if field.CollClause != nil {
			return pgerr.Unsupported("COLLATE in a composite type")
		}
		t.Columns = append(t.Columns, column)
	}
	if len(t.Columns) == 0 {
		return pgerr.Unsupported("a composite type without fields")
	}
	if err := cmp.Or(c.checkTypeName(name), t.CheckColumns()); err != nil {
		return err
	}
	return c.addObject(t)
}

// userType finds an enum or a composite type, which the user must own.
func (c *Context) userType(names []*pg.Node) (*catalog.Table, error) {
	if t := c.Schema().Object(c.find(bind.RelationName(names))); t != nil && t.Composite {
		return t, c.User.CheckOwns(c.Schema(), t)
	}
	return c.enum(names)
}
