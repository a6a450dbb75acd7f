package ddl

import (
	"ledgerline/internal/schema/catalog"
)

// These functions deal with the objects outside a table that depend on it. Each refuses the
// statement with 2BP01 or, for CASCADE, drops them. t is the table's definition so far, which they
// may change: the statement puts it in the schema afterwards.

// beforeDropTable is called for each table of a DROP TABLE. dropped lists them all.
func (c *Context) beforeDropTable(t *catalog.Table, dropped []*catalog.Table, cascade bool) error {
	return c.dropReferencesToTable(t, dropped, cascade)
}

// truncatedWith returns the tables that a TRUNCATE of the given ones must empty.
func (c *Context) truncatedWith(tables []*catalog.Table, cascade bool) ([]*catalog.Table, error) {
	return c.withChildren(tables, cascade)
}

func (c *Context) beforeDropColumn(t *catalog.Table, slot int, cascade bool) error {
	return c.dropReferencesToColumn(t, slot, cascade)
}

// beforeDropIndex is also called for the index of a UNIQUE constraint or a primary key.
func (c *Context) beforeDropIndex(t *catalog.Table, ix *catalog.Index, cascade bool) error {
	return c.dropReferencesToIndex(t, ix, cascade)
}
