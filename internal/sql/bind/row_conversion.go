package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file converts values to a table's row, for casts, arguments and defaults. row_type.go says which values do.

// A spelledRow has the values of ROW(...), or of a relation's whole row, before their literals have become text.
type spelledRow struct {
	values     []*expr.Expr
	isNull     *expr.Expr // the condition that an outer join has found no row, or nil
	isRelation bool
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
		row, err = parseRow(e, len(fields))
		if err != nil && !takesAny {
			return nil, At(err, int32(e.Index))
		}
		isSpelled = err == nil
		if isSpelled {
			if b.OnSpelling != nil {
				b.noteSpelling(e, b.spellRow(e.Value.Text(), fields))
			}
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
