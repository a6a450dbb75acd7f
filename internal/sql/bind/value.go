package bind

import (
	"math"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
)

var (
	boolType = datum.Bool.Type()
	textType = datum.Text.Type()
)

// constant gives a number the narrowest of integer, bigint and numeric. A string
// stays Unknown, and until it is read as some type its Index has its location.
func constant(c *pg.A_Const) (*expr.Expr, error) {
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
			d, err := datum.ParseText(datum.Numeric.Type(), value.Fval.Fval, nil)
			return expr.NewConst(d, datum.Numeric.Type()), err
		case n == math.MinInt32:
			return expr.NewConst(datum.NewInt(n), datum.Int4.Type()), nil
		}
		return expr.NewConst(datum.NewInt(n), datum.Int8.Type()), nil
	case *pg.A_Const_Bsval:
		return nil, pgerr.Unsupported("a bit string")
	}
	return expr.NewConst(datum.Null, datum.Unknown.Type()), nil
}

func (b *Binder) param(number int) (*expr.Expr, error) {
	if b.NoParams || number < 1 || number > maxParams {
		return nil, pgerr.New(pgerr.UndefinedParameter, "there is no parameter $%d", number)
	}
	for len(b.Params) < number {
		b.Params = append(b.Params, datum.Unknown.Type())
	}
	return expr.NewParam(number-1, b.Params[number-1]), nil
}

// TypeName resolves the name of a type.
func TypeName(n *pg.TypeName) (datum.Type, error) {
	t, err := typeName(n)
	return t, At(err, n.Location)
}

func typeName(n *pg.TypeName) (datum.Type, error) {
	name := builtinName(n.Names)
	kind, ok := datum.KindNamed(name)
	t := datum.Type{Kind: kind, Array: len(n.ArrayBounds) > 0}
	switch {
	case absentTypes.MatchString(name):
		return t, pgerr.Unsupported("the type %s", name)
	case !ok || t.OID() == 0:
		return t, pgerr.New(pgerr.UndefinedObject, `type "%s" does not exist`, name)
	case n.Setof || kind == datum.Unknown:
		return t, pgerr.Unsupported("a pseudo-type")
	case len(n.Typmods) == 0:
		return t, nil
	case kind == datum.Interval:
		return t, pgerr.Unsupported("an interval with fields or a precision")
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

func (s site) cast(c *pg.TypeCast) (*expr.Expr, error) {
	if text, ok := intervalOfUnit(c); ok {
		return s.coerce(expr.NewConst(datum.NewText(text), datum.Unknown.Type()), datum.Interval.Type(), expr.Explicit)
	}
	t, err := TypeName(c.TypeName)
	if err != nil {
		return nil, err
	}
	if array := c.Arg.GetAArrayExpr(); array != nil && t.Array {
		return s.array(array, t)
	}
	e, err := s.bind(c.Arg)
	if err != nil {
		return nil, err
	}
	return s.coerce(e, t, expr.Explicit)
}

// intervalUnits names the masks that the parser makes of an interval's fields.
var intervalUnits = map[int32]string{1 << 1: "month", 1 << 2: "year", 1 << 3: "day", 1 << 10: "hour", 1 << 11: "minute", 1 << 12: "second"}

// intervalOfUnit rewrites the standard's INTERVAL '3' DAY as '3 day'.
func intervalOfUnit(c *pg.TypeCast) (text string, ok bool) {
	if len(c.TypeName.Typmods) != 1 || len(c.TypeName.ArrayBounds) > 0 || builtinName(c.TypeName.Names) != "interval" {
		return "", false
	}
	number, unit := c.Arg.GetAConst().GetSval().GetSval(), intervalUnits[c.TypeName.Typmods[0].GetAConst().GetIval().GetIval()]
	_, err := strconv.Atoi(strings.TrimSpace(number))
	return number + " " + unit, err == nil && unit != ""
}

// array binds ARRAY[...], which is being cast to t if that is an array type.
func (s site) array(a *pg.A_ArrayExpr, t datum.Type) (*expr.Expr, error) {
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
		t, err = s.unify(elements, "ARRAY")
		t.Array = true
	}
	if err != nil {
		return nil, err
	}
	return foldIfConstant(&expr.Expr{Op: expr.Array, Type: t, Args: elements}), nil
}

func (s site) subscript(n *pg.A_Indirection) (*expr.Expr, error) {
	array, err := s.bind(n.Arg)
	if err != nil {
		return nil, err
	}
	indices := n.Indirection[0].GetAIndices()
	switch {
	case indices == nil:
		return nil, pgerr.Unsupported("selecting a field of a value")
	case !array.Type.Array:
		return nil, pgerr.New(pgerr.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", array.Type.Base())
	case indices.IsSlice:
		return nil, pgerr.Unsupported("a slice of an array")
	case len(n.Indirection) > 1:
		return nil, datum.ErrManyDimensions
	}
	index, err := s.bindAs(indices.Uidx, datum.Int4.Type(), "a subscript")
	e := expr.NewCall(expr.Builtins(expr.Subscript)[0], array, index)
	e.Type = array.Type.Elem()
	return e, err
}

// collate accepts only the collations that sort by bytes, as all text here does.
func (s site) collate(c *pg.CollateClause) (*expr.Expr, error) {
	if name := builtinName(c.Collname); name != "default" && name != "C" && name != "POSIX" && name != "ucs_basic" {
		return nil, pgerr.Unsupported(`the collation "%s"`, name)
	}
	e, err := s.bind(c.Arg)
	if err == nil && !e.Type.Elem().IsString() && !e.Type.Is(datum.Unknown) {
		err = pgerr.New(pgerr.DatatypeMismatch, "collations are not supported by type %s", e.Type.Base())
	}
	return e, err
}

// SortOrder resolves a direction. By default NULLs sort as if they were greatest.
func SortOrder(direction pg.SortByDir, nulls pg.SortByNulls) datum.Order {
	desc := direction == pg.SortByDir_SORTBY_DESC
	return datum.Order{Desc: desc, NullsFirst: nulls == pg.SortByNulls_SORTBY_NULLS_FIRST || desc && nulls != pg.SortByNulls_SORTBY_NULLS_LAST}
}
