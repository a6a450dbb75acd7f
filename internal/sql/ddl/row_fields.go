package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// A stored text takes the fields of a row by name, and passes them by position. Neither follows a change of the
// table's columns. This file refuses the changes after which it could get another column's value.

func (c *Context) renameUnneededColumn(t *catalog.Table, from, to string) error {
	if err := renameColumn(t, from, to); err != nil {
		return err
	}
	return c.checkNoBodyNames(t.ID, from)
}

func (a *alterer) dropUnneededColumn(slot int, command *pg.AlterTableCmd) error {
	t := a.table
	if err := a.checkNoBodyNames(t.ID, t.Columns[slot].Name); err != nil {
		return err
	}
	reads := func(b catalog.Binding) bool { _, isRead := b.Reads[slot]; return isRead && b.ID == t.ID }
	for _, view := range a.usersOfRows(t.ID) {
		if view.Query() == nil || slices.ContainsFunc(view.Query().Relations, reads) { // dropDependents sees to that one
			continue
		}
		if passes, err := a.passesForeignRow(view, t.ID); err != nil {
			return err
		} else if passes {
			return pgerr.Unsupported("dropping a column of %q, for whose rows view %q passes other values,", t.Name, view.Name).
				WithHint("Drop the view first, and make it again afterwards.")
		}
	}
	return a.dropColumn(slot, command)
}

// usersOfRows returns the objects that name a table as a type, or call a routine that takes or returns its rows.
func (c *Context) usersOfRows(table catalog.TableID) []*catalog.Table {
	isRow := func(p catalog.Param) bool { return p.Type.Row == table }
	hasRows := func(id catalog.TableID) bool {
		t := c.Schema().ObjectByID(id)
		return id == table || t != nil && t.Routine != nil && (t.Routine.Result.Row == table || slices.ContainsFunc(t.Routine.Params, isRow))
	}
	return slices.DeleteFunc(c.objects(), func(t *catalog.Table) bool { return !slices.ContainsFunc(t.RoutineUses(), hasRows) })
}

func (c *Context) checkNoBodyNames(table catalog.TableID, column string) error {
	for _, t := range c.usersOfRows(table) {
		if t.Routine == nil || !t.Routine.Bound {
			continue
		}
		sources, err := sourcesOf(t)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(sources, func(source *pg.Node) bool { return namesField(source, column) }) {
			return pgerr.Unsupported("renaming or dropping column %q, which the definition of %s names,", column, t.Label()).
				WithHint("Drop the function, and create it again afterwards.")
		}
	}
	return nil
}

// namesField reports whether an expression may take a field of that name from some row. Without a subquery, a bare name is a parameter.
func namesField(source *pg.Node, name string) bool {
	hasQuery := syntax.Contains(source, func(*pg.SubLink) bool { return true })
	isName := func(n *pg.Node) bool { return n.GetString_().GetSval() == name }
	return syntax.Contains(source, func(n *pg.A_Indirection) bool { return slices.ContainsFunc(n.Indirection, isName) }) ||
		syntax.Contains(source, func(n *pg.ColumnRef) bool {
			return (hasQuery || len(n.Fields) > 1) && isName(n.Fields[len(n.Fields)-1])
		})
}

// passesForeignRow binds a view again. One that fails for another reason holds no migration back.
func (c *Context) passesForeignRow(view *catalog.Table, table catalog.TableID) (passes bool, _ error) {
	binder := c.newBinder()
	binder.Pins = bind.PinTo(view.Query().Routines)
	binder.OnForeignRow = func(of catalog.TableID) { passes = passes || of == table }
	stored, err := logical.StoredView(c.Schema(), view, &c.Env.Meter)
	if err == nil {
		_, _, err = c.bindColumns(new(catalog.Table), c.Schema(), binder, &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: stored.Query}}, nil)
	}
	if expr.Interrupted(err) {
		return false, err
	}
	return passes, nil
}
