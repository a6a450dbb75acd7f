package bind

import (
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// field binds (record).name. The only records are the rows of a function in a select list. Their
// values are text in PostgreSQL's format for a record, and the column that holds them knows their fields.
func (b *Binder) field(record *expr.Expr, name string) (*expr.Expr, error) {
	fields := b.FieldsOf(record)
	if fields == nil {
		return nil, pgerr.Unsupported("selecting a field of this value")
	}
	position := slices.IndexFunc(fields, func(field Column) bool { return field.Name == name })
	if position < 0 {
		return nil, pgerr.New(pgerr.UndefinedColumn, "could not identify column %q in record data type", name)
	}
	extract := &expr.Func{Name: "field_" + name, Args: []datum.Type{textType}, Result: textType}
	extract.Eval = func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		if err := env.Reserve(len(args.At(0).Text())); err != nil {
			return datum.Null, err
		}
		return recordField(args.At(0).Text(), position), nil
	}
	return b.coerce(expr.NewCall(extract, record), fields[position].Type, expr.Explicit)
}

// FieldsOf returns the fields of e if it is a record, and otherwise nil.
func (b *Binder) FieldsOf(e *expr.Expr) []Column {
	if e.Op != expr.Column || b.Level == nil {
		return nil
	}
	return b.Columns[e.Index].Fields
}

// recordField returns one field of a record's text. A field with nothing in it, not even quotes, is NULL.
func recordField(record string, position int) datum.Datum {
	var value strings.Builder
	quoted, present := false, false
	for i := 1; i < len(record)-1 && position >= 0; i++ {
		c := record[i]
		if c == ',' && !quoted {
			position--
			continue
		}
		present = present || position == 0
		switch {
		case c == '\\', c == '"' && quoted && record[i+1] == '"':
			i++
		case c == '"':
			quoted = !quoted
			continue
		}
		if position == 0 {
			value.WriteByte(record[i])
		}
	}
	if !present {
		return datum.Null
	}
	return datum.NewText(value.String())
}
