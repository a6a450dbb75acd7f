package plpgsql

import (
	"slices"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A variable is a name for a slot. An alias is another for the same.
type variable struct {
	label, name string
	*slot
}

// A slot's values are replaced and never changed, so a statement that is still running keeps its arguments.
type slot struct {
	Value
	isRecord, notNull bool
	declared          *declaration // nil unless a DECLARE has made it
	charged           int
}

// declare adds a variable that is NULL.
func (f *frame) declare(label, name string, t Type) variable {
	v := variable{label, name, &slot{Value: Value{Type: t}, isRecord: t.IsRow && t.Fields == nil}}
	f.variables = append(f.variables, v)
	return v
}

// forget removes all but the first n variables.
func (f *frame) forget(n int) {
	for i, v := range f.variables[n:] {
		if v.charged > 0 && !slices.ContainsFunc(f.variables[:n+i], func(other variable) bool { return other.slot == v.slot }) {
			f.env.Memory.Shrink(v.charged)
		}
	}
	f.variables = slices.Delete(f.variables, n, len(f.variables))
}

// enter makes the variables of a block.
func (f *frame) enter(block *statement) error {
	for i := range block.declarations {
		d := &block.declarations[i]
		if d.aliasFor != "" {
			original, _, err := f.lookUp([]string{d.aliasFor})
			if err != nil {
				return err
			}
			f.variables = append(f.variables, variable{block.Label, d.name, original.slot})
			continue
		}
		t, err := f.typeOf(d)
		value := Value{Type: t}
		if d.cursor != nil {
			value.Datum = datum.NewText(d.name)
		} else if err == nil && d.initial != nil {
			value, err = f.value(d.initial)
		}
		if err != nil {
			return err
		}
		v := f.declare(block.Label, d.name, t)
		v.declared, v.notNull = d, d.notNull
		if err := f.set(v, value); err != nil {
			return err
		}
	}
	return nil
}

func (f *frame) typeOf(d *declaration) (Type, error) {
	switch {
	case d.isCursor:
		return Type{Scalar: datum.Text.Type()}, nil
	case d.typeName == "":
		return Type{IsRow: true}, nil
	case !d.likeColumn:
		t, err := f.host.Type(d.typeName)
		t.Collation = f.Collation
		return t, err
	}
	names, err := syntax.SplitName(d.typeName)
	if err != nil {
		return Type{}, err
	}
	var row Type
	last := len(names) - 1
	if v, field, missing := f.lookUp(names); missing == nil && field == "" {
		return v.Type, nil
	} else if missing == nil {
		row = v.Type
	} else if last == 0 {
		return Type{}, missing
	} else if row, err = f.host.Type(d.typeName[:strings.LastIndexByte(d.typeName, '.')]); err != nil {
		return Type{}, err
	}
	if at := row.fieldNamed(names[last]); at >= 0 && row.Fields[at].Fields != nil {
		return Type{IsRow: true, Fields: row.Fields[at].Fields}, nil
	} else if at >= 0 {
		return Type{Scalar: row.Fields[at].Type, Collation: row.Fields[at].Collation}, nil
	}
	return Type{}, pgnames.SystemColumn.Missing(names[last], pgerr.From(bind.ErrNoField(names[last-1], names[last])))
}

// table returns the table or the composite type whose rows are of this type, or 0.
func (t Type) table() uint32 {
	if len(t.Fields) == 0 {
		return 0
	}
	return t.Fields[0].Origin.Table
}

func (t Type) fieldNamed(name string) int {
	return slices.IndexFunc(t.Fields, func(f expr.Field) bool { return f.Name == name })
}

// lookUp finds a variable, or a field of one, by a dotted name.
func (f *frame) lookUp(names []string) (_ variable, field string, _ error) {
	for _, v := range slices.Backward(f.variables) {
		for at := range min(2, len(names)) {
			switch rest := names[at+1:]; {
			case names[at] != v.name, at == 1 && names[0] != v.label:
			case len(rest) == 0:
				return v, "", nil
			case len(rest) == 1 && v.IsRow:
				return v, rest[0], nil
			}
		}
	}
	return variable{}, "", pgerr.New(pgerr.SyntaxError, "%q is not a known variable", strings.Join(names, "."))
}

// assign sets a variable, or a field of one.
func (f *frame) assign(names []string, value Value) error {
	v, field, err := f.lookUp(names)
	// As in PostgreSQL, a row gets its table's columns with its first value. The routine may have changed them since its DECLARE.
	// A later value gets those that another has added meanwhile, if it has them all.
	if err == nil && v.IsRow && (v.Row == nil || field == "" && len(value.Row) > len(v.Fields)) && !v.isRecord && v.declared != nil && !v.declared.likeColumn {
		now, failure := f.typeOf(v.declared)
		if failure == nil && now.table() == v.table() && (v.Row == nil || len(now.Fields) == len(value.Row)) {
			v.Type = now
		} else if !pgerr.Is(failure, pgerr.UndefinedObject) { // under another search_path the name may mean nothing, or another table
			err = failure
		}
	}
	switch {
	case err != nil:
		return err
	case field == "":
		return f.set(v, value)
	case v.Fields == nil:
		return bind.ErrUnassigned(v.name)
	case v.fieldNamed(field) < 0:
		return bind.ErrNoField(v.name, field)
	case v.Fields[v.fieldNamed(field)].Fields != nil && !value.isNull():
		return pgerr.Unsupported("an assignment to a field that holds a row")
	}
	at, changed := v.fieldNamed(field), Value{Type: v.Type, Row: make([]datum.Datum, len(v.Fields))}
	copy(changed.Row, v.Row)
	if changed.Row[at], err = f.scalar(value, v.Fields[at].Type); err != nil {
		return err
	}
	changed.Row[at] = changed.Row[at].Clone()
	return f.store(v, changed)
}

// set gives a variable a copy of a value, in its own type.
func (f *frame) set(v variable, value Value) (err error) {
	t := v.Type
	if v.isRecord {
		t.Fields = nil
	} else if t.Scalar.ZeroBased() || value.Scalar.ZeroBased() { // where an array begins is part of its type here, and not of its value
		t.Scalar = t.Scalar.Base()
		if value.Scalar.Base() == t.Scalar && (value.Scalar.IsVector() || value.Datum.Len() > 0) {
			t.Scalar = value.Scalar
		}
	}
	if value, err = f.convert(value, t); err != nil {
		return err
	}
	if v.notNull && value.isNull() {
		return pgerr.New(pgerr.NullValueNotAllowed, "null value cannot be assigned to variable %q declared NOT NULL", v.name)
	}
	return f.store(v, value.clone())
}

func (f *frame) store(v variable, value Value) error {
	bytes := len(value.Datum.Text())
	for _, field := range value.Row {
		bytes += field.Size()
	}
	if err := f.env.Memory.Grow(bytes, "the variables of a function"); err != nil {
		return err
	}
	f.env.Memory.Shrink(v.charged)
	v.Value, v.charged = value, bytes
	return nil
}

func (v Value) isNull() bool { return v.Row == nil && v.Datum.IsNull() }

func (v Value) clone() Value {
	v.Datum, v.Row = v.Datum.Clone(), slices.Clone(v.Row)
	for i := range v.Row {
		v.Row[i] = v.Row[i].Clone()
	}
	return v
}

// field returns one of a row's, or NULL if the row is shorter.
func (v Value) field(i int) Value {
	if i >= len(v.Row) {
		return Value{}
	}
	return Value{Type: Type{Scalar: v.Fields[i].Type}, Datum: v.Row[i]}
}

func rowValue(columns []expr.Field, row []datum.Datum) Value {
	return Value{Type: Type{IsRow: true, Fields: columns}, Row: row}
}

// convert does what an assignment does to a value. The fields of a row go by position.
func (f *frame) convert(v Value, to Type) (converted Value, err error) {
	converted.Type = to
	switch {
	case !to.IsRow:
		converted.Datum, err = f.scalar(v, to.Scalar)
		return converted, err
	case to.Fields == nil && v.IsRow:
		return v, nil
	case v.isNull():
		return converted, nil
	case v.Scalar.Is(datum.Record) && v.Scalar.RowsOf() != to.table():
		return converted, pgerr.Unsupported("an element of an array of a composite type in a variable of another type")
	case !v.IsRow && !v.Scalar.Is(datum.Record) && (to.Fields == nil || !v.Scalar.IsString()):
		return converted, pgerr.New(pgerr.DatatypeMismatch, "cannot assign a value of type %s to a row", v.Scalar)
	case !v.IsRow:
		v.Row, err = expr.ParseRecord(v.Datum.Text(), len(to.Fields))
		v.Fields = slices.Repeat([]expr.Field{{Type: datum.Text.Type()}}, len(v.Row))
	}
	if err == nil && len(v.Row) > len(to.Fields) && slices.ContainsFunc(v.Row[len(to.Fields):], func(d datum.Datum) bool { return !d.IsNull() }) {
		err = f.host.CheckCurrent(to)
	}
	converted.Row = make([]datum.Datum, len(to.Fields))
	for i := 0; i < len(to.Fields) && err == nil; i++ {
		converted.Row[i], err = f.scalar(v.field(i), to.Fields[i].Type)
	}
	return converted, err
}

// scalar converts by an assignment cast or, if there is none, through text.
func (f *frame) scalar(v Value, to datum.Type) (datum.Datum, error) {
	switch {
	case v.isNull():
		return datum.Null, nil
	case v.IsRow:
		return f.scalar(Scalar(datum.Text, expr.FormatRecord(f.env, v.Fields, v.Row)), to)
	case bind.IsShifted(v.Scalar) && v.Scalar != to && v.Datum.Len() > 0 && (to.Array || v.Scalar == datum.UncertainArray):
		return datum.Null, bind.ErrShifted
	case v.Scalar.Same(to), v.Scalar.Base() == to:
		return v.Datum, nil
	case to.Kind == datum.Record && (!to.Array || v.Datum.Text() != "{}"): // nothing here could read the fields
		return datum.Null, pgerr.Unsupported("this assignment to an array of a composite type").WithHint("Assign a whole array, with a cast to its type.")
	}
	defer f.env.ReleaseTo(f.env.Held())
	e := expr.NewConst(v.Datum, v.Scalar)
	if expr.CoercionOf(v.Scalar, to) > expr.Assignment {
		e = &expr.Expr{Op: expr.Cast, Type: datum.Text.Type(), Args: []*expr.Expr{e}}
	}
	if v.Scalar.Base() == to.Base() && !to.Holds(v.Datum) {
		if err := f.host.CheckCurrent(Type{Scalar: to}); err != nil {
			return datum.Null, err
		}
	}
	return (&expr.Expr{Op: expr.Cast, Type: to, Args: []*expr.Expr{e}}).Eval(f.env, nil)
}

// arguments are the variables of one statement, and their values.
type arguments struct {
	bind.Variables
	values []datum.Datum
}

func (a *arguments) add(label, name string, v Value) {
	a.List = append(a.List, bind.Variable{Label: label, Name: name, Type: v.Scalar, IsRow: v.IsRow, Fields: v.Fields, Collation: v.Collation})
	if !v.IsRow {
		a.values = append(a.values, v.Datum)
		return
	}
	a.values = append(a.values, datum.NewBool(v.Row == nil))
	for i := range v.Fields {
		a.values = append(a.values, v.field(i).Datum)
	}
}

// query runs one of the program's own statements.
func (f *frame) query(q *Query, visit Visitor) (Outcome, error) {
	return f.queryOver(f.variables, q, visit)
}

func (f *frame) queryOver(visible []variable, q *Query, visit Visitor) (Outcome, error) {
	args := arguments{Variables: bind.Variables{Conflict: f.program.conflict, Pins: f.program.pins}}
	for _, v := range slices.Backward(visible) {
		if _, named := slices.BinarySearch(q.names, v.name); named {
			args.add(v.label, v.name, v.Value)
		}
	}
	if slices.ContainsFunc(args.List, func(v bind.Variable) bool { return bind.IsShifted(v.Type) }) {
		param := 0
		for i, v := range args.List {
			args.List[i].HasElements = v.Type.Array && args.values[param].Len() > 0
			param += 1 + len(v.Fields)
		}
	}
	return f.host.Run(q, &args.Variables, args.values, visit)
}

// value computes an expression. The result stays reserved until the end of the step.
func (f *frame) value(q *Query) (result Value, _ error) {
	if q.lone != "" {
		if v, _, err := f.lookUp([]string{q.lone}); err == nil && v.IsRow {
			return v.Value, nil
		}
	}
	outcome, err := f.query(q, func(columns []expr.Field, row []datum.Datum) (bool, error) {
		if result.Row != nil {
			return false, pgerr.New(pgerr.CardinalityViolation, "query returned more than one row")
		}
		result = rowValue(columns, row).clone()
		return true, nil
	})
	for i := 0; i < len(result.Row) && err == nil; i++ {
		err = f.env.Reserve(len(result.Row[i].Text()))
	}
	switch {
	case err != nil:
		return result, err
	case q.isRow:
		result.Fields = slices.Clone(result.Fields) // they are the plan's
		for i := range result.Fields {
			result.Fields[i].Name = "f" + strconv.Itoa(i+1)
		}
		return result, nil
	case len(outcome.Columns) != 1:
		return result, pgerr.New(pgerr.SyntaxError, "query returned %d columns", len(outcome.Columns))
	}
	result = Value{Type: Type{Scalar: outcome.Columns[0].Type}, Datum: result.field(0).Datum}
	if fields := outcome.Columns[0].Fields; fields != nil {
		return f.convert(result, Type{IsRow: true, Fields: fields})
	}
	return result, nil
}

// valueAs is value, for a place that needs a kind.
func (f *frame) valueAs(q *Query, kind datum.Kind) (datum.Datum, error) {
	value, err := f.value(q)
	if err != nil {
		return datum.Null, err
	}
	return f.scalar(value, kind.Type())
}

// required is valueAs, for a place that refuses NULL.
func (f *frame) required(q *Query, kind datum.Kind, place string) (datum.Datum, error) {
	value, err := f.valueAs(q, kind)
	if err == nil && value.IsNull() {
		err = pgerr.New(pgerr.NullValueNotAllowed, "%s cannot be null", place)
	}
	return value, err
}

// holds reports whether a condition is true. An absent one is.
func (f *frame) holds(q *Query) (bool, error) {
	if q == nil {
		return true, nil
	}
	truth, err := f.valueAs(q, datum.Bool)
	return err == nil && truth.Bool(), err
}

// assignment runs a statement of that kind.
func (f *frame) assignment(s *statement) error {
	value, err := f.value(s.Expr)
	if err == nil && s.subscript != nil {
		value, err = f.withElement(s, value)
	}
	if err != nil {
		return err
	}
	return f.assign(s.targets[0], value)
}

// withElement returns the array that an assignment to an element leaves.
func (f *frame) withElement(s *statement, element Value) (Value, error) {
	v, field, err := f.lookUp(s.targets[0])
	if err != nil {
		return Value{}, err
	}
	array := v.Value
	if at := v.fieldNamed(field); at >= 0 {
		array = Value{Type: Type{Scalar: v.Fields[at].Type}, Datum: v.field(at).Datum}
	}
	if !array.Scalar.Array {
		return Value{}, pgerr.Unsupported("an assignment by subscript to anything but an array")
	}
	index, err := f.required(s.subscript, datum.Int4, "array subscript in assignment")
	if err != nil {
		return Value{}, err
	}
	at, length := int(index.Int())-array.Scalar.FirstIndex(), array.Datum.Len()
	if at < 0 || at > 0 && length == 0 {
		return Value{}, pgerr.Unsupported("an assignment by subscript, except to an array that then begins at 1,")
	}
	if err := f.env.Reserve(max(length, at+1)*datum.Null.Size() + len(array.Datum.Text())); err != nil {
		return Value{}, err
	}
	elements := make([]datum.Datum, max(length, at+1))
	_ = slices.AppendSeq(elements[:0], array.Datum.Elements())
	elements[at], err = f.scalar(element, array.Scalar.Elem())
	array.Datum = datum.NewArray(elements)
	return array, err
}
