package bind

import (
	"math"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

var (
	boolType = datum.Bool.Type()
	textType = datum.Text.Type()
)

// constant gives a number the narrowest of integer, bigint and numeric. A string
// stays Unknown, and until it is read as some type its Index has its location.
func (b *Binder) constant(c *pg.A_Const) (*expr.Expr, error) {
	switch value := c.Val.(type) {
	case *pg.A_Const_Sval:
		return &expr.Expr{Op: expr.Const, Value: datum.NewText(value.Sval.GetSval()), Index: int(c.Location)}, nil
	case *pg.A_Const_Boolval:
		return expr.NewConst(datum.NewBool(value.Boolval.GetBoolval()), boolType), nil
	case *pg.A_Const_Ival:
		return expr.NewConst(datum.NewInt(int64(value.Ival.GetIval())), datum.Int4.Type()), nil
	case *pg.A_Const_Fval:
		n, err := strconv.ParseInt(value.Fval.Fval, 10, 64)
		switch {
		case err != nil:
			return b.literal(datum.Numeric.Type(), value.Fval.Fval)
		case n == math.MinInt32:
			return expr.NewConst(datum.NewInt(n), datum.Int4.Type()), nil
		}
		return expr.NewConst(datum.NewInt(n), datum.Int8.Type()), nil
	case *pg.A_Const_Bsval:
		return b.literal(datum.Bit.Type(), value.Bsval.GetBsval())
	}
	return expr.NewConst(datum.Null, datum.Unknown.Type()), nil
}

func (b *Binder) param(number int) (*expr.Expr, error) {
	if b.Variables != nil {
		if found, ok := b.Variables.find([]string{"$" + strconv.Itoa(number)}); ok {
			return b.variable(found)
		}
	}
	if b.NoParams || b.Variables != nil || number < 1 || number > maxParams {
		return nil, pgerr.New(pgerr.UndefinedParameter, "there is no parameter $%d", number)
	}
	for len(b.Params) < number {
		b.Params = append(b.Params, datum.Unknown.Type())
	}
	return b.typedParam(number - 1), nil
}

// typedParam returns a parameter with the type that it has so far.
func (b *Binder) typedParam(index int) *expr.Expr {
	e := expr.NewParam(index, b.Params[index])
	if e.Type.Kind.IsReg() {
		return b.lookUpReg(e)
	}
	return e
}

// TypeName resolves the name of a type.
func (b *Binder) TypeName(n *pg.TypeName) (datum.Type, error) {
	t, err := b.typeName(n)
	if err == nil {
		err = b.checkVersion(t, nil)
	}
	return t, At(err, n.Location)
}

// RelationName returns a dotted name in the form that the parser gives to a table's.
func RelationName(parts []*pg.Node) *pg.RangeVar {
	names := append([]string{"", ""}, syntax.Names(parts)...)
	return &pg.RangeVar{Catalogname: names[len(names)-3], Schemaname: names[len(names)-2], Relname: names[len(names)-1], Inh: true, Location: -1}
}

func (b *Binder) typeName(n *pg.TypeName) (datum.Type, error) {
	name := BuiltinName(n.Names)
	kind, ok := datum.KindNamed(name)
	t := datum.Type{Kind: kind, Array: len(n.ArrayBounds) > 0}
	if vector, isVector := datum.VectorNamed(name); isVector && !t.Array {
		return vector, nil
	}
	if !ok && b.Enums != nil {
		t.Enum = b.Enums(RelationName(n.Names))
		if t.Enum != nil {
			t.Kind, ok = datum.Enum, true
		}
	}
	switch {
	case !ok && b.Routines.RowType(n) != nil:
		return t, pgerr.Unsupported("the composite type %s in a table, a view or an array", name)
	case !ok && (pgnames.Type.Has(name) || b.namesUsersArray(n) || b.Routines.namesRelation(n)):
		return t, pgerr.Unsupported("the type %s", name)
	case !ok || t.OID() == 0:
		return t, pgerr.New(pgerr.UndefinedObject, `type "%s" does not exist`, name)
	case n.Setof || t.Kind == datum.Unknown || kind == datum.Enum:
		return t, pgerr.Unsupported("a pseudo-type")
	case len(n.Typmods) == 0:
		return t, nil
	case kind == datum.Interval && len(n.Typmods) == 2 && n.Typmods[0].GetAConst().GetIval().GetIval() == datum.AllIntervalFields:
		return t.WithModifier(int(n.Typmods[1].GetAConst().GetIval().GetIval()))
	case kind == datum.Interval:
		return t, pgerr.Unsupported("an interval with fields")
	}
	numbers := make([]int, len(n.Typmods))
	for i, modifier := range n.Typmods {
		number := modifier.GetAConst().GetIval()
		if number == nil {
			return t, pgerr.New(pgerr.SyntaxError, "type modifiers must be integer constants")
		}
		numbers[i] = int(number.Ival)
	}
	return t.WithModifier(numbers...)
}

func (s clauseBinder) cast(c *pg.TypeCast) (*expr.Expr, error) {
	if text, ok := intervalOfUnit(c); ok {
		return s.coerce(expr.NewConst(datum.NewText(text), datum.Unknown.Type()), datum.Interval.Type(), expr.Explicit)
	}
	t, err := s.TypeName(c.TypeName)
	if err != nil && s.isTransient() {
		if rows, ok := s.RowArrayType(c.TypeName); ok {
			t, err = rows, nil
		}
	}
	if err != nil {
		if row := s.Routines.RowType(c.TypeName); row != nil && len(c.TypeName.ArrayBounds) == 0 && s.Functions != nil && (s.OnLiteral == nil || s.KeepsRowTypes) {
			return s.castToRow(c.Arg, row.ID)
		}
		return nil, err
	}
	if array := c.Arg.GetAArrayExpr(); array != nil && t.Array {
		return s.array(array, t)
	}
	e, err := s.bind(c.Arg)
	if err != nil {
		return nil, err
	}
	if c == s.elementsOnly && t.Array && IsShifted(e.Type) {
		e = &expr.Expr{Op: expr.Cast, Type: e.Type.Base(), Args: []*expr.Expr{e}}
	}
	if t == textType && s.FieldsOf(e) != nil { // it is then no longer a record
		return &expr.Expr{Op: expr.Cast, Type: t, Args: []*expr.Expr{e}}, nil
	}
	return s.coerce(e, t, expr.Explicit)
}

// intervalUnits names the masks that the parser makes of an interval's fields.
var intervalUnits = map[int32]string{1 << 1: "month", 1 << 2: "year", 1 << 3: "day", 1 << 10: "hour", 1 << 11: "minute", 1 << 12: "second"}

// intervalOfUnit rewrites the standard's INTERVAL '3' DAY as '3 day'.
func intervalOfUnit(c *pg.TypeCast) (text string, ok bool) {
	if len(c.TypeName.Typmods) != 1 || len(c.TypeName.ArrayBounds) > 0 || BuiltinName(c.TypeName.Names) != "interval" {
		return "", false
	}
	number, unit := c.Arg.GetAConst().GetSval().GetSval(), intervalUnits[c.TypeName.Typmods[0].GetAConst().GetIval().GetIval()]
	_, err := strconv.Atoi(strings.TrimSpace(number))
	return number + " " + unit, err == nil && unit != ""
}

// array binds ARRAY[...], which is being cast to t if that is an array type.
func (s clauseBinder) array(a *pg.A_ArrayExpr, t datum.Type) (*expr.Expr, error) {
	if t.IsRowArray() {
		return s.rowArray(a, t)
	}
	elements, err := s.bindAll(a.Elements)
	switch {
	case err != nil:
	case slices.ContainsFunc(elements, func(e *expr.Expr) bool { return e.Type.Array }):
		err = datum.ErrManyDimensions
	case t.Array:
		err = s.coerceAll(elements, t.Elem(), expr.Explicit)
	case len(elements) == 0:
		err = pgerr.New(pgerr.IndeterminateDatatype, "cannot determine type of empty array")
	default:
		if rows := s.arrayOfRecords(elements); rows != nil {
			return rows, nil
		}
		t, err = s.Unify(elements, "ARRAY")
		t.Array = true
		if err == nil {
			err = s.RefuseRecords("an array", elements...)
		}
	}
	if err != nil {
		return nil, err
	}
	return foldIfConstant(&expr.Expr{Op: expr.Array, Type: t, Args: elements}), nil
}

func (s clauseBinder) subscript(n *pg.A_Indirection) (*expr.Expr, error) {
	if field := s.fieldOfRelation(n); field != nil {
		return field, nil
	}
	if last := len(n.Indirection) - 1; last > 0 && n.Indirection[last].GetString_() != nil { // as in rows[1].name
		record, err := s.subscript(&pg.A_Indirection{Arg: n.Arg, Indirection: n.Indirection[:last]})
		if err != nil {
			return nil, err
		}
		return s.field(record, n.Indirection[last].GetString_().Sval)
	}
	array, err := s.bind(n.Arg)
	if err != nil {
		return nil, err
	}
	indices := n.Indirection[0].GetAIndices()
	switch {
	case n.Indirection[0].GetString_() != nil && len(n.Indirection) == 1:
		return s.field(array, n.Indirection[0].GetString_().Sval)
	case array.Type.Is(datum.JSONB):
		return s.jsonSubscripts(array, n.Indirection)
	case indices == nil:
		return nil, pgerr.Unsupported("selecting a field of a value")
	case array.Type.Is(datum.Name) && !indices.IsSlice:
		return s.nameSubscript(array, indices.Uidx)
	case !array.Type.Array:
		return nil, pgerr.New(pgerr.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", array.Type.Base())
	case len(n.Indirection) > 1:
		return nil, datum.ErrManyDimensions
	case array.Type == datum.UncertainArray && (indices.Lidx != nil || indices.Uidx != nil):
		return nil, ErrShifted
	case indices.IsSlice:
		return s.slice(array, indices)
	}
	index, err := s.bindAs(indices.Uidx, datum.Int4.Type(), "a subscript")
	e := expr.NewCall(expr.Builtins(expr.Subscript)[0], array, index)
	e.Type = array.Type.Elem()
	if err != nil || !array.Type.IsRowArray() {
		return e, err
	}
	fields, err := s.ElementFields(array.Type)
	e.Type = textType
	return s.withFields(e, fields), err
}

func (s clauseBinder) slice(array *expr.Expr, indices *pg.A_Indices) (_ *expr.Expr, err error) {
	integer := datum.Int4.Type()
	e := expr.NewCall(expr.Builtins(expr.Slice)[0], array, expr.NewConst(datum.NewInt(0), integer), expr.NewConst(datum.NewInt(math.MaxInt32), integer))
	e.Type = array.Type
	if e.Type.ZeroBased() {
		e.Type = e.Type.Base()
	}
	for i, bound := range []*pg.Node{indices.Lidx, indices.Uidx} {
		if bound != nil && err == nil {
			e.Args[1+i], err = s.bindAs(bound, integer, "a subscript")
		}
	}
	return e, err
}

// SortOrder resolves a direction. By default NULLs sort as if they were greatest.
func SortOrder(direction pg.SortByDir, nulls pg.SortByNulls) datum.Order {
	desc := direction == pg.SortByDir_SORTBY_DESC
	return datum.Order{Desc: desc, NullsFirst: nulls == pg.SortByNulls_SORTBY_NULLS_FIRST || desc && nulls != pg.SortByNulls_SORTBY_NULLS_LAST}
}
