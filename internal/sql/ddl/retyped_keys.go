package ddl

import (
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A foreign key that holds goes on holding if each value in its columns stays equal to what it was. So a
// change of type needs no second look at the other table: its conversion checks that of each row (catalog.KeptKey).

// checkRetypedKeys checks the foreign keys on both sides of the columns that the statement has given new types.
func (a *alterer) checkRetypedKeys() error {
	t := a.table
	references := a.referencesTo(t)
	for i, fk := range t.ForeignKeys {
		if fk.Parent != t.ID {
			references = append(references, catalog.Reference{ForeignKey: &t.ForeignKeys[i], Child: t})
		}
	}
	for _, r := range references {
		for i := range r.Columns {
			var slots []int // of t, in this pair of columns
			if r.Child.ID == t.ID {
				slots = append(slots, r.Columns[i])
			}
			if r.Parent == t.ID {
				slots = append(slots, r.ParentColumns[i])
			}
			slots = slices.DeleteFunc(slots, func(slot int) bool { return !slices.Contains(a.retyped, slot) })
			if err := a.checkRetypedKey(r, slots); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *alterer) checkRetypedKey(r catalog.Reference, slots []int) error {
	if len(slots) == 0 {
		return nil
	}
	parent, other := a.table, r.Child
	if r.Parent != a.table.ID {
		parent = a.Schema().TableByID(r.Parent)
		other = parent
	}
	if err := a.checkForeignKey(r.ForeignKey, r.Child, parent); err != nil {
		return err
	}
	mayGainNull := !r.MatchFull || len(r.Columns) == 1
	if len(slots) == 2 && mayGainNull && a.convertsAlike(slots[0], slots[1]) && a.keepsNull(slots[0]) {
		return nil
	}
	for _, slot := range slots {
		conversion, was := a.conversionOf(slot), a.old.Columns[slot].Type
		if conversion == nil {
			continue
		}
		conversion.Keeps = &catalog.KeptKey{Constraint: r.Name, Type: was}
		if other.ID != a.table.ID && !haveSameKeys(was, a.table.Columns[slot].Type) {
			a.Edit.Touch(other.ID) // a change of its type meanwhile might not fit this one
		}
	}
	return nil
}

func (a *alterer) conversionOf(slot int) *catalog.Conversion {
	if at := slices.IndexFunc(a.conversions, func(c catalog.Conversion) bool { return c.Slot == slot }); at >= 0 {
		return &a.conversions[at]
	}
	return nil
}

// keepsNull reports whether the conversion of a column, which reads no other, leaves a NULL. A row that has one needs no parent.
func (a *alterer) keepsNull(slot int) bool {
	value, err := a.conversionOf(slot).Value.Eval(a.Env, slices.Repeat([]datum.Datum{datum.Null}, slot+1))
	return err == nil && value.IsNull()
}

// convertsAlike reports whether two columns that have equal values will have equal values again, whatever those are.
func (a *alterer) convertsAlike(x, y int) bool {
	var texts [2]string
	for i, slot := range []int{x, y} {
		conversion, was := a.conversionOf(slot), a.old.Columns[slot].Type
		hasOneForm := was.IsInteger() || was.Is(datum.Text) || was.Is(datum.Varchar) || was.Is(datum.UUID) // unlike 1.5 and 1.50
		if conversion == nil || !hasOneForm || conversion.Value.Volatility() != expr.Immutable || !slices.Equal(conversion.Value.Columns(), []int{slot}) {
			return false
		}
		texts[i] = conversion.Value.SQL(func(int) string { return "value" })
	}
	return texts[0] == texts[1] && a.old.Columns[x].Type.Base() == a.old.Columns[y].Type.Base() && a.table.Columns[x].Type == a.table.Columns[y].Type
}
