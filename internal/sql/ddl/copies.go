package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// An index or a check has a copy of each function's body. The names in a body that is a string were resolved under the
// maker's search_path and overloads. This file keeps them meaning the same.

// asCopied has a name without a schema mean those of some routines that have it, whatever the session's search_path.
func asCopied(routines bind.Routines, copied []catalog.TableID) bind.Routines {
	find := routines.Find
	routines.Find = func(name *pg.RangeVar) []*catalog.Table {
		kept := slices.DeleteFunc(slices.Clone(routines.Schema.Overloads(name.Relname)), func(t *catalog.Table) bool { return !slices.Contains(copied, t.ID) })
		isElsewhere := func(t *catalog.Table) bool { return t.Namespace != kept[0].Namespace }
		if name.Schemaname != "" || len(kept) == 0 && len(expr.Builtins(name.Relname)) == 0 || slices.ContainsFunc(kept, isElsewhere) {
			return find(name)
		}
		return kept
	}
	return routines
}

// checkTakesNoCall refuses a routine's new name or default if a copied body, or a dump, would call that routine from now on.
func (c *Context) checkTakesNoCall(routine *catalog.Table) error {
	schema := c.Schema()
	isBeside := func(id catalog.TableID) bool {
		t := schema.ObjectByID(id)
		return t != nil && t.Namespace == routine.Namespace
	}
	isCopied := map[catalog.TableID]bool{}
	for _, t := range schema.Tables() {
		var copied []catalog.TableID
		callers := schema.CopiesComputed(t, true, nil)
		for _, caller := range callers {
			copied, isCopied[caller.ID] = append(copied, caller.ID), true
		}
		if slices.Contains(copied, routine.ID) || !slices.ContainsFunc(copied, isBeside) {
			continue
		}
		binder := c.binderBeside(callers)
		binder.Routines = asCopied(binder.Routines, append(copied, routine.ID))
		for _, caller := range callers {
			if caller.Routine.Bound || !strings.Contains(strings.ToLower(caller.Routine.Inline), strings.ToLower(routine.Routine.Name)) {
				continue
			}
			if called, err := binder.Callees(caller); err != nil {
				return err
			} else if slices.Contains(called, routine.ID) {
				return pgerr.New(pgerr.DependentObjectsStillExist, "%s would change the values of %s, on which an index or a constraint of %s depends", routine.Label(), caller.Label(), t.Name).
					WithHint("Drop that first, and make it again afterwards.")
			}
		}
	}
	c.outdateUncommittedCopies(routine, isCopied)
	return c.checkTakesNoRow(routine)
}

// outdateUncommittedCopies gives a new edition to each function that may call the routine from now on, and has no copy yet.
// If another transaction is making one, the later of the two then fails to commit.
func (c *Context) outdateUncommittedCopies(routine *catalog.Table, isCopied map[catalog.TableID]bool) {
	name := routine.Routine.Name
	isOverload := slices.ContainsFunc(c.Schema().Overloads(name), func(t *catalog.Table) bool {
		return t.ID != routine.ID && t.Namespace == routine.Namespace
	})
	for _, caller := range c.Schema().Routines() {
		if caller.ID == routine.ID || isCopied[caller.ID] || caller.Routine.Bound || !isOverload && caller.Namespace != routine.Namespace {
			continue
		}
		if slices.ContainsFunc(syntax.Tokens(caller.Routine.Inline), func(t syntax.Token) bool { return t.Name == name }) {
			outdated, r := caller.Clone(), *caller.Routine
			r.Overloaded++
			outdated.Routine = &r
			c.Edit.Put(outdated)
		}
	}
}

// binderBeside returns one that also searches the schemas of some routines, where the types in their bodies may be.
func (c *Context) binderBeside(routines []*catalog.Table) *bind.Binder {
	var names []string
	for namespace := range c.Schema().Listed(c.Options.Path) {
		names = append(names, namespace.Name)
	}
	for _, t := range routines {
		names = append(names, c.Schema().ScopeName(t.Namespace))
	}
	wider := *c
	wider.Options.Path.Search = catalog.NewSearchList(append(names, catalog.PublicName))
	return wider.newBinder()
}
