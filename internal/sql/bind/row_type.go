package bind

import (
	"cmp"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A record has the type of the table that its fields come from, or else is anonymous. As in PostgreSQL, a table's row
// converts to no other type of row. What converts to it is a literal, ROW(...), and the whole row of a subquery or a join.
//
// Earlier releases typed every row as text. A text that they have stored, or that a dump brings back, therefore takes
// any row or text for a table's row, by position. See takesAnyRow.

var anonymousRow = datum.RowType(0)

// typeOf returns the type that e has in SQL. That differs from e.Type only for a record.
func (b *Binder) typeOf(e *expr.Expr) datum.Type {
	if fields := b.FieldsOf(e); len(fields) > 0 {
		return datum.RowType(fields[0].Origin.Table)
	}
	return e.Type
}

func (b *Binder) sqlTypes(list []*expr.Expr) []datum.Type {
	types := make([]datum.Type, len(list))
	for i, e := range list {
		types[i] = b.typeOf(e)
	}
	return types
}

// declaredType is typeOf for a parameter.
func (b *Binder) declaredType(t catalog.RoutineType) datum.Type {
	if t.Row != 0 {
		return datum.RowType(uint32(t.Row))
	}
	return b.Routines.Schema.ValueType(t)
}

// nameOf names the type of e in a message.
func (b *Binder) nameOf(e *expr.Expr) string {
	t := b.typeOf(e)
	if t.RowsOf() == 0 {
		return t.Base().String()
	}
	return b.Routines.Schema.TypeName(catalog.RoutineType{Row: catalog.TableID(t.RowsOf())}, catalog.BareNamer)
}

// takesAnyRow reports whether e passes for a row of any table, if it is text or a row. Besides a stored text, that holds of
// a client's parameter, because a client is told that a row is text.
func (b *Binder) takesAnyRow(e *expr.Expr) bool {
	return b.mayBeOld() || e.Op == expr.Param && b.Variables == nil
}

// mayBeOld reports whether an earlier release may have accepted the text.
func (b *Binder) mayBeOld() bool { return b.Pins.isStored || b.LoadsDump }

// resolveWithRows is resolve for the overloads of a routine, whose arguments and parameters may be rows.
func (b *Binder) resolveWithRows(overloads []*expr.Func, args []*expr.Expr) []*expr.Func {
	types := b.sqlTypes(args)
	best := resolve(overloads, types)
	if len(best) == 1 || !slices.ContainsFunc(args, b.takesAnyRow) {
		return best
	}
	asText := func(types []datum.Type) []datum.Type {
		types = slices.Clone(types)
		for i := range min(len(types), len(args)) {
			if types[i].Is(datum.Record) && b.takesAnyRow(args[i]) && !(args[i].Op == expr.Param && args[i].Type.Is(datum.Unknown)) {
				types[i] = textType
			}
		}
		return types
	}
	loose := make([]*expr.Func, len(overloads))
	for i, f := range overloads {
		loose[i] = &expr.Func{Name: f.Name, Args: asText(f.Args), Variadic: f.Variadic}
	}
	if found := resolve(loose, asText(types)); len(found) == 1 && !hasTwin(loose, found[0]) {
		b.NeedsLiterals = true // a parameter that stands for a literal has no such licence
		return []*expr.Func{overloads[slices.Index(loose, found[0])]}
	}
	return best
}

// hasTwin reports whether another of some overloads takes the same types as f.
func hasTwin(overloads []*expr.Func, f *expr.Func) bool {
	return slices.ContainsFunc(overloads, func(other *expr.Func) bool { return other != f && slices.Equal(other.Args, f.Args) })
}

// CheckSameRows refuses to take the rows of two tables for values of one type.
func (b *Binder) CheckSameRows(construct string, values ...*expr.Expr) error {
	var first *expr.Expr
	for _, e := range values {
		if b.typeOf(e).RowsOf() == 0 || b.takesAnyRow(e) {
			continue
		}
		first = cmp.Or(first, e)
		if b.typeOf(e) != b.typeOf(first) {
			return pgerr.New(pgerr.CannotCoerce, "%s could not convert type %s to %s", construct, b.nameOf(e), b.nameOf(first))
		}
	}
	return nil
}
