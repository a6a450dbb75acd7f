package bind

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A record is a row that a function returns, or that a routine takes or has in a variable. Its value is text, in
// the format of expr.FormatRecord. The binder knows its fields, and by them its type: see row_type.go.
//
// That text neither sorts nor compares as the row does. So a record may be passed on, printed or taken apart, and any other use is refused.

// takesRecords lists the functions that only print a record, count it or pass it on.
var takesRecords = []string{
	"||", "concat", "concat_ws", "format", "quote_literal", "quote_nullable", "count", "num_nulls", "num_nonnulls",
	"lag", "lead", "first_value", "last_value", "nth_value",
}

// RefuseRecords returns an error if one of some values is a record. use completes "a whole row in".
func (b *Binder) RefuseRecords(use string, values ...*expr.Expr) error {
	for _, e := range values {
		if b.FieldsOf(e) != nil {
			return pgerr.Unsupported("a whole row in %s", use).WithHint("Name its fields, or cast it to text.")
		} else if e != nil && e.Type.IsRowArray() {
			return pgerr.Unsupported("an array of a composite type in %s", use).WithHint("Use unnest, and name the fields.")
		}
	}
	return nil
}

// CheckKey refuses a value that cannot be sorted or grouped by.
func (b *Binder) CheckKey(key *expr.Expr) error {
	return cmp.Or(CheckComparable(key.Type), b.RefuseRecords("sorting or grouping", key))
}

// field binds (record).name.
func (b *Binder) field(record *expr.Expr, name string) (*expr.Expr, error) {
	fields := b.FieldsOf(record)
	if fields == nil {
		return nil, pgerr.Unsupported("selecting a field of this value")
	}
	position := slices.IndexFunc(fields, func(field Column) bool { return field.Name == name })
	if position < 0 {
		return nil, b.orRowFunction(name, pgerr.New(pgerr.UndefinedColumn, "could not identify column %q in record data type", name))
	}
	b.Meaning.addFields(fields[position])
	e, err := b.overRecord(record, "field_"+name, func(fields []Column) (*expr.Expr, error) { return fields[position].Expr(), nil })
	if err != nil {
		return nil, err
	}
	return b.noteRecord(b.withCollation(e, fields[position].Collation), b.FieldsOf(fields[position].Merged)), nil
}

// readFields gives each field of a record the value that it has in a row of texts.
func (b *Binder) readFields(fields []Column) (err error) {
	for i := 0; i < len(fields) && err == nil; i++ {
		text := b.noteRecord(expr.NewColumn(i, textType), b.FieldsOf(fields[i].Merged)) // it is no column of the query
		if text, err = b.coerce(text, fields[i].Type.Base(), expr.Explicit); err == nil {
			fields[i].Merged, err = b.coerce(text, fields[i].Type, expr.Implicit) // which cuts no string
		}
	}
	return cmp.Or(err, b.Meter.Step(len(fields)*bindWork), b.Meter.Reserve(4*len(fields)*nodeBytes))
}

// overRecord returns an expression of the fields of a record, which it computes once. That is NULL if the record is.
func (b *Binder) overRecord(record *expr.Expr, name string, build func(fields []Column) (*expr.Expr, error)) (_ *expr.Expr, err error) {
	fields := slices.Clone(b.FieldsOf(record))
	if err := b.readFields(fields); err != nil {
		return nil, err
	}
	value, err := build(fields)
	if err != nil {
		return nil, err
	}
	width := len(fields)
	if err := b.Meter.Step(len(b.readers[name]) * CompareWork); err != nil {
		return nil, err
	}
	for _, reader := range b.readers[name] {
		if reader.width == width && reader.value.Equal(value) {
			return expr.NewCall(reader.f, record), nil
		}
	}
	f := &expr.Func{Name: name, Args: []datum.Type{textType}, Result: value.Type, Volatility: expr.Stable}
	f.Eval = func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		if err := env.Reserve(len(args.At(0).Text())); err != nil {
			return datum.Null, err
		}
		row, err := expr.ParseRecord(args.At(0).Text(), width)
		if err != nil {
			return datum.Null, err
		}
		return value.Eval(env, row)
	}
	if b.readers == nil {
		b.readers = map[string][]recordReader{}
	}
	b.readers[name] = append(b.readers[name], recordReader{f, width, value})
	return expr.NewCall(f, record), nil
}

// A recordReader is a function that overRecord has made. Calls are equal, as GROUP BY needs, only if they share one.
type recordReader struct {
	f     *expr.Func
	width int
	value *expr.Expr
}

// spreadRecord returns the fields of (record).*, as PostgreSQL does: each computes the record anew. For any other node it returns nil.
func (s clauseBinder) spreadRecord(n *pg.Node) (fields []*pg.Node) {
	star := n.GetAIndirection()
	if len(star.GetIndirection()) != 1 || star.Indirection[0].GetAStar() == nil {
		return nil
	}
	record, err := s.recordOr(star.Arg)
	if err != nil { // whoever binds the node will meet that too
		return nil
	}
	for _, field := range s.FieldsOf(record) {
		fields = append(fields, &pg.Node{Node: &pg.Node_AIndirection{AIndirection: &pg.A_Indirection{Arg: star.Arg, Indirection: []*pg.Node{pg.MakeStrNode(field.Name)}}}})
	}
	return fields
}

// FieldsOf returns the fields of e if it is a record, and otherwise nil.
func (b *Binder) FieldsOf(e *expr.Expr) []Column {
	switch fields, isNoted := b.records[e]; {
	case b.records == nil || e == nil || e.Type != textType:
	case isNoted:
		return fields
	case e.Op == expr.Column && b.Level != nil:
		return b.Columns[e.Index].Fields
	case e.Op == expr.Subquery && b.Level != nil:
		return b.Columns[b.Queries.ResultOf(e)].Fields
	case e.Op == expr.Coalesce || e.Op == expr.Case || e.Op == expr.Switch:
		for _, arg := range e.Args {
			if fields := b.FieldsOf(arg); fields != nil {
				return fields
			}
		}
	}
	return nil
}

// SetFields says that a column holds records or, if fields is nil, that it does not.
func (b *Binder) SetFields(id int, fields []expr.Field) {
	b.Columns[id].Fields = nil
	if fields != nil {
		b.Inherit(id, b.withFields(expr.NewColumn(id, textType), fields))
	}
}

// withFields notes that e is a record, unless fields is nil. So it does for the records within.
func (b *Binder) withFields(e *expr.Expr, fields []expr.Field) *expr.Expr {
	if fields == nil {
		return e
	}
	columns := ColumnsOf(fields)
	for i, field := range fields {
		if field.Fields != nil {
			columns[i].Merged = b.withFields(expr.NewColumn(i, textType), field.Fields)
		}
	}
	return b.noteRecord(e, columns)
}

func (b *Binder) noteRecord(e *expr.Expr, fields []Column) *expr.Expr {
	if b.records == nil {
		b.records = map[*expr.Expr][]Column{}
	}
	b.records[e] = fields
	return e
}

var makeRecord = &expr.Func{Name: "row", Args: []datum.Type{expr.AnyType}, Variadic: true, Result: textType, Volatility: expr.Stable, TakesNulls: true,
	Eval: func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		fields, row, bytes := make([]expr.Field, args.Len()), make([]datum.Datum, args.Len()), 0
		for i := range row {
			fields[i].Type, row[i] = args.Type(i), args.At(i)
			bytes += 2 * datum.MaxTextBytes(args.Type(i), args.At(i))
		}
		if err := env.Reserve(bytes); err != nil {
			return datum.Null, err
		}
		return expr.FormatRecord(env, fields, row), nil
	}}

// record makes one of some columns. It is NULL under a condition, which may be nil.
func (b *Binder) record(fields []Column, isNull *expr.Expr) *expr.Expr {
	e, fields := expr.NewCall(makeRecord), slices.Clone(fields)
	for i := range fields {
		fields[i].Merged = fields[i].Expr() // which tells whether it is a record too
		e.Args = append(e.Args, fields[i].Merged)
	}
	if isNull != nil {
		e = nullIf(isNull, e)
	}
	return b.noteRecord(e, fields)
}

// recordOr binds a row constructor or a whole row of a relation as a record, and anything else as usual.
func (s clauseBinder) recordOr(n *pg.Node) (_ *expr.Expr, err error) {
	var fields []Column
	var row spelledRow
	for i, arg := range s.Spread(n.GetRowExpr().GetArgs(), s.scope) {
		written, err := s.bind(arg)
		value := written
		if err == nil && written.Type.Is(datum.Unknown) {
			value, err = s.coerce(written, textType, expr.Implicit)
		}
		if err != nil {
			return nil, err
		}
		fields = append(fields, Column{Name: "f" + strconv.Itoa(i+1), Type: value.Type, Merged: value})
		row.values = append(row.values, s.refresh(written))
	}
	if ref := n.GetColumnRef(); ref != nil {
		relation := s.wholeRow(ref)
		if fields, row.isNull, err = s.asValue(relation); err != nil {
			return nil, err
		}
		row.isRelation = true
		var own []expr.Field
		if relation.Of != 0 && s.Routines.Schema != nil {
			own, _ = RowFields(s.Routines.Schema, relation.Of) // none, if the statement is making the table
		}
		for i := range fields {
			row.values = append(row.values, fields[i].Expr())
			if i < len(own) {
				fields[i].Name, fields[i].Origin = own[i].Name, own[i].Origin
			}
		}
	}
	if len(fields) == 0 {
		return s.bind(n)
	}
	e := s.record(fields, row.isNull)
	if s.spelled == nil {
		s.spelled = map[*expr.Expr]spelledRow{}
	}
	s.spelled[e] = row
	return e, s.Meter.Reserve(len(fields) * nodeBytes)
}
