package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/expr"
)

// This file has what views, sequences and enums share, and the dependencies of the first two.

// addObject adds one that is not a table.
func (c *Context) addObject(t *catalog.Table) error {
	if err := c.Schema().CheckFree(t.FullName()); err != nil {
		return err
	}
	t.ID = catalog.TableID(c.Edit.NewID())
	c.Edit.Put(t)
	return nil
}

func (c *Context) dropViews(s *pg.DropStmt) error {
	for _, item := range c.distinctObjects(s) {
		name := RelationName(item)
		switch t := c.Schema().Object(c.find(name)); {
		case !c.Schema().Has(c.find(name)):
			if err := c.skipIf(s.MissingOk, pgerr.UndefinedTable, pgerr.New(pgerr.UndefinedTable, "view %q does not exist", name.Relname)); err != nil {
				return err
			}
		case t == nil || t.View == nil:
			return pgerr.New(pgerr.WrongObjectType, "%q is not a view", name.Relname)
		default:
			c.Edit.Remove(t.ID)
		}
	}
	return nil
}

// removes reports whether a statement can take away what another object depends on, and whether it says CASCADE.
func removes(tree *pg.Node) (can, cascade bool) {
	if drop := tree.GetDropStmt(); drop != nil {
		return true, cascades(drop.Behavior)
	}
	commands := tree.GetAlterTableStmt().GetCmds()
	return len(commands) > 0, slices.ContainsFunc(commands, func(n *pg.Node) bool { return cascades(n.GetAlterTableCmd().Behavior) })
}

func errDependent(dropped string, dependent *catalog.Table) error {
	return pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop %s because other objects depend on it", dropped).
		WithDetail("%s depends on it.", dependent.Label()).WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
}

// dropDependents runs after a statement. It looks for the objects that have lost what they need, rather
// than have each kind of statement look for its dependents. It refuses the statement, or drops them in turn.
func (c *Context) dropDependents(cascade bool) error {
	for again := true; again; {
		again = false
		for _, t := range c.objects() {
			dropped, err := c.dropBrokenUses(t, cascade)
			switch {
			case dropped || err != nil:
			case t.Query() != nil:
				dropped, err = c.dropIfBroken(t, cascade)
			case t.Sequence != nil && t.Sequence.OwnedBy != nil:
				owner := c.definition(t.Sequence.OwnedBy.Table)
				dropped = owner == nil || owner.Columns[t.Sequence.OwnedBy.Slot].Dropped
			case t.IsTable():
				err = c.dropLostDefaults(c.definition(t.ID), cascade)
			}
			if err != nil {
				return err
			}
			if dropped {
				c.Edit.Remove(t.ID)
				again = true
			}
		}
	}
	return nil
}

// definition returns an object as the statement will leave it, or nil.
func (c *Context) definition(id catalog.TableID) *catalog.Table {
	if c.Alteration != nil && c.Alteration.Target.ID == id {
		return c.Alteration.Target
	}
	return c.Schema().ObjectByID(id)
}

// dropIfBroken reports whether a view has to go.
func (c *Context) dropIfBroken(view *catalog.Table, cascade bool) (bool, error) {
	for _, binding := range view.Query().Relations {
		t, lost := c.definition(binding.ID), ""
		if t == nil {
			lost = binding.Name
		}
		for slot, read := range binding.Reads {
			switch {
			case t == nil:
			case t.Columns[slot].Dropped:
				lost = "column " + binding.Columns[slot] + " of table " + t.Name
			case !t.Columns[slot].Type.Same(read) || c.Alteration != nil && c.Alteration.Target == t && c.Alteration.Converts(slot):
				return false, pgerr.New(pgerr.FeatureNotSupported, "cannot alter type of a column used by a view or rule").AsInPostgres().WithDetail("View %s depends on it.", view.Name)
			}
		}
		if lost == "" && slices.Contains(c.altered, binding.ID) {
			if binds, err := c.stillBinds(view); err != nil {
				return false, err
			} else if !binds {
				lost = "a column or the primary key of table " + t.Name
			}
		}
		if lost != "" {
			return c.cascadeTo(view, lost, cascade)
		}
	}
	if lost := c.lostName(view); lost != "" {
		return c.cascadeTo(view, lost, cascade)
	}
	return false, nil
}

func (c *Context) cascadeTo(view *catalog.Table, lost string, cascade bool) (dropped bool, _ error) {
	if !cascade {
		return false, errDependent(lost, view)
	}
	c.Notice(pgerr.New(pgerr.SuccessfulCompletion, "drop cascades to view %s", view.Name))
	return true, nil
}

// stillBinds reports whether a view's query will be valid after the statement. A query can need more than the
// columns that it reads: those in the select list of an EXISTS, or the primary key by which it groups.
func (c *Context) stillBinds(view *catalog.Table) (bool, error) {
	after := c.Schema().EditPrivately(nil)
	if c.Alteration != nil {
		after.Put(c.Alteration.Target)
	}
	stored, err := logical.StoredView(after.Schema(), view, &c.Env.Meter)
	if err == nil {
		query := &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: stored.Query}}
		binder := c.newBinder()
		binder.Pins = bind.PinTo(stored.Routines)
		_, _, err = c.bindColumns(new(catalog.Table), after.Schema(), binder, query, nil)
	}
	const invalidQuery = "42" // a class of SQLSTATEs
	if err != nil && strings.HasPrefix(string(pgerr.From(err).Code), invalidQuery) {
		return false, nil
	}
	return true, err
}

// dropLostDefaults deals with the defaults that draw from a sequence that is gone.
func (c *Context) dropLostDefaults(t *catalog.Table, cascade bool) error {
	for slot := range t.Columns {
		var lost string
		t.Columns[slot].Default.Walk(func(e *expr.Expr) bool {
			if name, ok := catalog.DrawsFrom(e); ok && !c.hasSequence(name) {
				if _, existed := c.before.Sequence(name); existed { // or else an earlier release has left the default dangling
					lost = expr.QuoteIdentifier(name.Local)
				}
			}
			return true
		})
		switch {
		case lost == "":
		case !cascade:
			return errDependent("sequence "+lost, t)
		case c.Alteration != nil && c.Alteration.Target == t:
			t.Columns[slot].Default = nil
		default:
			t = t.Clone()
			t.Columns[slot].Default = nil
			c.Edit.Put(t)
		}
	}
	return nil
}

func (c *Context) hasSequence(name catalog.Name) bool {
	found, ok := c.Schema().Sequence(name)
	return ok && (!found.InColumn() || c.definition(found.Owner.ID).Columns[found.Slot].Sequence != nil)
}
