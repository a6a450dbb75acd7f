package bind

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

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

// A spelledRow has the values of ROW(...), or of a relation's whole row, before their literals have become text.
type spelledRow struct {
	values     []*expr.Expr
	isNull     *expr.Expr // the condition that an outer join has found no row, or nil
	isRelation bool
}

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
		if first = cmp.Or(first, e); b.typeOf(e) != b.typeOf(first) {
			return pgerr.New(pgerr.CannotCoerce, "%s could not convert type %s to %s", construct, b.nameOf(e), b.nameOf(first))
		}
	}
	return nil
}

// castToRow binds a cast to a composite type, or to the rows of a table.
func (s clauseBinder) castToRow(n *pg.Node, table catalog.TableID) (*expr.Expr, error) {
	e, err := s.recordOr(n)
	if err != nil {
		return nil, err
	}
	return s.toRow(e, table, expr.Explicit)
}

// toRow converts e to a table's row, by a cast that the place allows.
func (b *Binder) toRow(e *expr.Expr, table catalog.TableID, place expr.Coercion) (*expr.Expr, error) {
	fields, err := RowFields(b.Routines.Schema, table)
	if err != nil {
		return nil, err
	}
	e, columns := b.refresh(e), ColumnsOf(fields)
	from, takesAny := b.typeOf(e), b.takesAnyRow(e)
	cannotCast := pgerr.New(pgerr.CannotCoerce, "cannot cast type %s to %s", b.nameOf(e), b.Routines.Schema.ObjectByID(table).Name)
	row, isSpelled := b.spelled[e]
	switch {
	case from.RowsOf() == uint32(table):
		return e, nil
	case from.Is(datum.Unknown) && e.Op == expr.Const && !e.Value.IsNull():
		if row, err = parseRow(e, len(fields)); err != nil && !takesAny {
			return nil, At(err, int32(e.Index))
		}
		if isSpelled = err == nil; isSpelled {
			place = expr.Implicit // even a cast does not cut a field that is too long
			defer func(own func(int32, string, *expr.Expr)) { b.OnLiteral = own }(b.OnLiteral)
			b.OnLiteral = nil // the fields are no literals of the text
		}
	case from.Is(datum.Unknown), from.IsString() && (place == expr.Explicit || takesAny):
		return b.readRow(e, columns, place)
	case !from.Is(datum.Record), !takesAny && (!isSpelled || from != anonymousRow):
		return nil, cannotCast
	}
	given := len(fields)
	if row.isRelation && takesAny { // a stored subquery keeps its columns, and those that the table has gained are NULL
		given = min(given, len(row.values))
	}
	b.Meaning.addPlaces(b.FieldsOf(e)...)
	b.Meaning.addPlaces(columns[:given]...)
	switch {
	case isSpelled && len(row.values) == given:
		return b.fillRow(row, columns, place, cannotCast)
	case takesAny:
		return b.readRow(e, columns, place)
	}
	return nil, cannotCast.WithDetail("Input has %d columns, and not %d.", len(row.values), given)
}

// parseRow splits a literal into one for each field.
func parseRow(literal *expr.Expr, width int) (row spelledRow, _ error) {
	texts, err := expr.ParseRecord(literal.Value.Text(), width)
	for _, text := range texts {
		row.values = append(row.values, &expr.Expr{Op: expr.Const, Value: text, Index: literal.Index})
	}
	return row, err
}

// fillRow gives each of a table's first columns a value, and the others NULL.
func (b *Binder) fillRow(row spelledRow, columns []Column, place expr.Coercion, cannotCast *pgerr.Error) (_ *expr.Expr, err error) {
	for i := range columns {
		value, to := expr.NewConst(datum.Null, columns[i].Type), columns[i].Type
		if i < len(row.values) {
			value = row.values[i]
		}
		if expr.CoercionOf(value.Type, to) > place {
			if !b.takesAnyRow(value) {
				return nil, cannotCast.WithDetail("Cannot cast type %s to %s in column %d.", value.Type.Base(), to.Base(), i+1)
			}
			b.NeedsLiterals = true
			if value, err = b.coerce(value, textType, expr.Explicit); err == nil {
				value, err = b.coerce(value, to.Base(), expr.Explicit)
			}
		}
		if err == nil {
			columns[i].Merged, err = b.coerce(value, to, place)
		}
		if err != nil {
			return nil, err
		}
	}
	return b.record(columns, row.isNull), b.Meter.Reserve(len(columns) * nodeBytes)
}

// readRow takes text for a row, whose fields are read when the expression is computed.
func (b *Binder) readRow(e *expr.Expr, columns []Column, place expr.Coercion) (*expr.Expr, error) {
	e, err := b.coerce(e, textType, expr.Implicit)
	if err != nil {
		return nil, err
	}
	e = b.noteRecord(&expr.Expr{Op: expr.Cast, Type: textType, Args: []*expr.Expr{e}}, columns)
	if place != expr.Explicit { // the routine that is given the row reads it
		return e, nil
	}
	e, err = b.overRecord(e, "row", func(fields []Column) (*expr.Expr, error) { return b.record(fields, nil), nil })
	return b.noteRecord(e, columns), err
}
