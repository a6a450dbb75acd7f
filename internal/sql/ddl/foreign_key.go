package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A writtenKey is a foreign key as its statement has it. It is bound last, since it may refer to a
// key that the same statement gives its own table.
type writtenKey struct {
	constraint
	state                catalog.ConstraintState
	deferrable, deferred bool
}

func (b *tableBuilder) addForeignKey(c constraint) error {
	b.writtenKeys = append(b.writtenKeys, writtenKey{constraint: c, state: b.stateOf(c), deferrable: c.Deferrable, deferred: c.Initdeferred})
	return nil
}

// addAttribute applies DEFERRABLE, INITIALLY DEFERRED or their opposites, which follow a column's constraint.
func (b *tableBuilder) addAttribute(c constraint) error {
	b.attributes = append(b.attributes, c.Contype)
	deferred := slices.Contains(b.attributes, pg.ConstrType_CONSTR_ATTR_DEFERRED)
	switch {
	case b.previous.column != c.column, b.previous.Contype == pg.ConstrType_CONSTR_CHECK:
		return pgerr.New(pgerr.SyntaxError, "misplaced DEFERRABLE or INITIALLY clause")
	case !deferred && !slices.Contains(b.attributes, pg.ConstrType_CONSTR_ATTR_DEFERRABLE):
		return nil
	case slices.Contains(b.attributes, pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE):
		return pgerr.New(pgerr.SyntaxError, "constraint declared INITIALLY DEFERRED must be DEFERRABLE")
	case b.previous.Contype != pg.ConstrType_CONSTR_FOREIGN:
		return b.deferLastKey(deferred)
	}
	key := &b.writtenKeys[len(b.writtenKeys)-1]
	key.deferrable, key.deferred = true, deferred
	return nil
}

// bindForeignKeys gives t the keys that the statement has written. t has its id and its indexes.
func (c *Context) bindForeignKeys(t *catalog.Table) error {
	for _, written := range c.writtenKeys {
		fk, err := c.bindForeignKey(t, written)
		if err != nil {
			return bind.At(err, written.Location)
		}
		t.ForeignKeys = append(t.ForeignKeys, fk)
		c.Edit.Protect(fk.Parent)
	}
	c.writtenKeys = nil
	return nil
}

func (c *Context) bindForeignKey(t *catalog.Table, w writtenKey) (fk catalog.ForeignKey, err error) {
	fk = catalog.ForeignKey{
		ID: base.IndexID(c.Edit.NewID()), Name: w.Conname, State: w.state, OnDelete: catalog.Action(w.FkDelAction), OnUpdate: catalog.Action(w.FkUpdAction),
		MatchFull: w.FkMatchtype == "f", Deferrable: w.deferrable, InitiallyDeferred: w.deferred, Losses: c.Edit.Schema().Losses(),
	}
	parent, err := c.ordinaryTable(w.Pktable)
	if err != nil {
		return fk, err
	}
	if parent.ID == t.ID {
		parent = t
	}
	names := syntax.Names(w.FkAttrs)
	if w.column != "" {
		names = []string{w.column}
	}
	if fk.Columns, err = slotsOf(t, names); err != nil {
		return fk, err
	}
	if fk.Cleared, err = slotsOf(t, syntax.Names(w.FkDelSetCols)); err != nil {
		return fk, err
	}
	fk.Parent = parent.ID
	if fk.ParentColumns, err = referencedColumns(parent, syntax.Names(w.PkAttrs)); err != nil {
		return fk, err
	}
	if keys := parent.KeysOn(fk.ParentColumns); len(keys) > 0 {
		fk.Index = keys[0].Lineage()
		if len(w.PkAttrs) == 0 {
			fk.Index = parent.Primary().Lineage()
		}
	}
	return fk, cmp.Or(checkActionsOn(t, &fk), c.checkForeignKey(&fk, t, parent))
}

func referencedColumns(parent *catalog.Table, names []string) (slots []int, err error) {
	if len(names) == 0 {
		if !parent.Primary().Constraint {
			return nil, pgerr.New(pgerr.UndefinedObject, "there is no primary key for referenced table %q", parent.Name)
		}
		for _, key := range parent.Primary().Keys {
			slots = append(slots, key.Expr.Index)
		}
		return slots, nil
	}
	if slots, err = slotsOf(parent, names); err != nil {
		return nil, err
	}
	if len(slices.Compact(slices.Sorted(slices.Values(slots)))) < len(slots) {
		return nil, pgerr.New(pgerr.InvalidForeignKey, "foreign key referenced-columns list must not contain duplicates")
	}
	if parent.KeyOn(slots) == nil {
		return nil, pgerr.New(pgerr.InvalidForeignKey, "there is no unique constraint matching given keys for referenced table %q", parent.Name)
	}
	return slots, nil
}

func (c *Context) checkForeignKey(fk *catalog.ForeignKey, child, parent *catalog.Table) error {
	if len(fk.Columns) != len(fk.ParentColumns) {
		return pgerr.New(pgerr.InvalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
	}
	for _, slot := range fk.Cleared {
		if !slices.Contains(fk.Columns, slot) {
			return pgerr.New(pgerr.InvalidColumnReference, "column %q referenced in ON DELETE SET action must be part of foreign key", child.ColumnName(slot))
		}
	}
	for i, slot := range fk.Columns {
		own, referred := child.Columns[slot], parent.Columns[fk.ParentColumns[i]]
		switch {
		case haveSameKeys(own.Type, referred.Type):
		case own.Type.IsInteger() && referred.Type.Is(datum.Numeric): // see catalog.Comparable
		case expr.CoercionOf(own.Type, referred.Type) == expr.Implicit:
			return pgerr.Unsupported("a foreign key from %s to %s", own.Type.Base(), referred.Type.Base())
		default:
			what := "foreign key constraint"
			if fk.Name != "" { // a new one may have none yet
				what += fmt.Sprintf(" %q", fk.Name)
			}
			return pgerr.New(pgerr.DatatypeMismatch, "%s cannot be implemented", what).
				WithDetail("Key columns %q and %q are of incompatible types: %s and %s.", own.Name, referred.Name, own.Type.Base(), referred.Type.Base())
		}
	}
	return nil
}

// haveSameKeys reports whether equal values of two types are encoded alike in an index.
func haveSameKeys(a, b datum.Type) bool {
	isFloat := func(t datum.Type) bool { return t.Is(datum.Float4) || t.Is(datum.Float8) }
	return a.Base() == b.Base() || a.IsInteger() && b.IsInteger() || a.IsString() && b.IsString() || isFloat(a) && isFloat(b)
}

// alterConstraint runs ALTER CONSTRAINT, which can only say when a foreign key is checked.
func (a *alterer) alterConstraint(c *pg.Constraint) error {
	at := slices.IndexFunc(a.table.ForeignKeys, func(fk catalog.ForeignKey) bool { return fk.Name == c.Conname })
	if _, other := a.table.Constraint(c.Conname); at < 0 && (other || constraintIndex(a.table, c.Conname) != nil) {
		return pgerr.New(pgerr.WrongObjectType, "constraint %q of relation %q is not a foreign key constraint", c.Conname, a.table.Name)
	} else if at < 0 {
		return a.errNoConstraint(c.Conname)
	}
	a.table.ForeignKeys[at].Deferrable, a.table.ForeignKeys[at].InitiallyDeferred = c.Deferrable, c.Initdeferred
	return nil
}

// referencesTo returns the foreign keys that refer to t, also those that are still being added. Its
// own are as t has them, which may be ahead of the schema.
func (c *Context) referencesTo(t *catalog.Table) []catalog.Reference {
	references := slices.DeleteFunc(c.Schema().Dependents(t.ID), func(r catalog.Reference) bool { return r.Child.ID == t.ID })
	for _, fk := range t.ForeignKeys {
		if fk.Parent == t.ID {
			references = append(references, catalog.Reference{ForeignKey: &fk, Child: t})
		}
	}
	return references
}

// dropReferences deals with the foreign keys that depend on a part of t which is being dropped. what
// names that part, and on names what the keys depend on.
func (c *Context) dropReferences(t *catalog.Table, what, on string, cascade bool, depends func(catalog.Reference) bool) error {
	var lines []string
	for _, r := range c.referencesTo(t) {
		if !depends(r) {
			continue
		}
		name := fmt.Sprintf("constraint %s on table %s", r.Name, r.Child.Name)
		if !cascade {
			lines = append(lines, name+" depends on "+on)
			continue
		}
		c.Notice(pgerr.New(pgerr.SuccessfulCompletion, "drop cascades to %s", name))
		if r.Child == t {
			t.RemoveForeignKey(r.ID)
			continue
		}
		child := c.Schema().TableByID(r.Child.ID).Clone()
		child.RemoveForeignKey(r.ID)
		c.Edit.Put(child)
	}
	if lines == nil {
		return nil
	}
	return pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop %s because other objects depend on it", what).
		WithDetail("%s", strings.Join(lines, "\n")).WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
}

func (c *Context) dropReferencesToTable(t *catalog.Table, dropped []*catalog.Table, cascade bool) error {
	return c.dropReferences(t, "table "+t.Name, "table "+t.Name, cascade, func(r catalog.Reference) bool { return !hasTable(dropped, r.Child.ID) })
}

func (c *Context) dropReferencesToColumn(t *catalog.Table, slot int, cascade bool) error {
	t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(fk catalog.ForeignKey) bool { return slices.Contains(fk.Columns, slot) })
	what := fmt.Sprintf("column %s of table %s", t.ColumnName(slot), t.Name)
	return c.dropReferences(t, what, what, cascade, func(r catalog.Reference) bool { return slices.Contains(r.ParentColumns, slot) })
}

func (c *Context) dropReferencesToIndex(t *catalog.Table, ix *catalog.Index, cascade bool) error {
	what := "index " + ix.Name
	if ix.Constraint {
		what = fmt.Sprintf("constraint %s on table %s", ix.Name, t.Name)
	}
	return c.dropReferences(t, what, "index "+ix.Name, cascade, func(r catalog.Reference) bool { return r.DependsOn(t, ix) })
}

func hasTable(tables []*catalog.Table, id catalog.TableID) bool {
	return slices.ContainsFunc(tables, func(t *catalog.Table) bool { return t.ID == id })
}

// withChildren adds to the tables of a TRUNCATE all that refer to them.
func (c *Context) withChildren(tables []*catalog.Table, cascade bool) ([]*catalog.Table, error) {
	for i := 0; i < len(tables); i++ {
		for _, r := range c.referencesTo(tables[i]) {
			switch {
			case hasTable(tables, r.Child.ID):
			case cascade:
				c.Notice(pgerr.New(pgerr.SuccessfulCompletion, "truncate cascades to table %q", r.Child.Name))
				tables = append(tables, c.Schema().TableByID(r.Child.ID))
			default:
				return nil, pgerr.New(pgerr.FeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint").AsInPostgres().
					WithDetail("Table %q references %q.", r.Child.Name, tables[i].Name).
					WithHint("Truncate table %q at the same time, or use TRUNCATE ... CASCADE.", r.Child.Name)
			}
		}
	}
	return tables, nil
}
