package bind

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// comparedAs returns the types to which the sides of a comparison convert. They
// differ only where PostgreSQL has an operator for the mixed pair.
func comparedAs(left, right datum.Type) (l, r datum.Type, ok bool) {
	if vector := cmp.Or(left, right); vector.IsVector() && (left.Is(datum.Unknown) || right.Is(datum.Unknown)) {
		return vector, vector, true
	}
	left, right = withoutAlias(left), withoutAlias(right)
	left, right = cmp.Or(left, right, textType).Base(), cmp.Or(right, left, textType).Base()
	isFloat := func(t datum.Type) bool { return t.Is(datum.Float4) || t.Is(datum.Float8) }
	either := func(k datum.Kind) bool { return left.Is(k) || right.Is(k) }
	switch {
	case left.IsString() && right.IsString():
		if either(datum.Char) && !either(datum.Text) && !either(datum.Name) {
			return datum.Char.Type(), datum.Char.Type(), true
		}
		return textType, textType, true
	case left == right, left.IsInteger() && right.IsInteger(), isFloat(left) && isFloat(right):
		return left, right, !either(datum.Void) && left.Kind != datum.JSON
	case left.Is(datum.XID) && (right.Is(datum.Int4) || right.Is(datum.Int2)):
		return left, right, true
	case left.Array || right.Array:
		return left, right, false
	case isFloat(left):
		return left, datum.Float8.Type(), implicit(right, left)
	case isFloat(right):
		return datum.Float8.Type(), right, implicit(left, right)
	case implicit(left, right):
		return right, right, true
	}
	return left, left, implicit(right, left)
}

// Comparable converts two values so that they can be compared.
func (b *Binder) Comparable(op expr.Op, left, right *expr.Expr) (_, _ *expr.Expr, err error) {
	left, right = b.refresh(left), b.refresh(right)
	l, r, ok := comparedAs(left.Type, right.Type)
	if !ok || l.Is(datum.XID) && op != expr.Equal && op != expr.NotEqual && op != expr.Distinct {
		return nil, nil, b.unresolved(op.Symbol(), []datum.Type{left.Type, right.Type}, false)
	}
	if err := b.RefuseRecords("a comparison", left, right); err != nil {
		return nil, nil, err
	}
	if l.Is(datum.Cidr) && (mayHaveHostBits(left, l) || mayHaveHostBits(right, r)) {
		l, r = datum.Inet.Type(), datum.Inet.Type()
	}
	if left, err = b.operand(left, l); err == nil {
		right, err = b.operand(right, r)
	}
	return left, right, err
}

// mayHaveHostBits reports whether an operand without a type must be read as inet, rather than as t, which is cidr or an array of it.
// A literal that is a cidr stays one, as it is in the predicates of stored indexes.
func mayHaveHostBits(e *expr.Expr, t datum.Type) bool {
	if !e.Type.Is(datum.Unknown) || e.Op != expr.Const {
		return e.Type.Is(datum.Unknown)
	}
	_, err := datum.ParseText(t, e.Value.Text(), nil)
	return err != nil
}

// A tuple is a side of a comparison: one value, or the fields of a row.
type tuple []*expr.Expr

func (s clauseBinder) tuple(n *pg.Node) (tuple, error) {
	if row := n.GetRowExpr(); len(row.GetArgs()) > 0 {
		return s.bindAll(s.Spread(row.Args, s.scope))
	}
	if row, ok := s.rowVariable(n.GetColumnRef()); ok && len(row.Fields) > 0 {
		return s.record(s.fieldsAt(row), nil).Args, nil
	}
	e, err := s.bind(n)
	return tuple{e}, err
}

// row is tuple where a subquery may give several fields.
func (s clauseBinder) row(n *pg.Node) (tuple, error) {
	if link := n.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
		return s.subLink(link, true)
	}
	return s.tuple(n)
}

// rowDistinctFromNull binds IS [NOT] DISTINCT FROM of a row and NULL, or returns nil. Unlike IS NULL, that asks about the
// row itself, and not about its fields.
func (s clauseBinder) rowDistinctFromNull(n *pg.A_Expr) (*expr.Expr, error) {
	row, null := n.Lexpr, n.Rexpr
	if row.GetAConst().GetIsnull() {
		row, null = null, row
	}
	asksDistinct := n.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT
	if !null.GetAConst().GetIsnull() || !asksDistinct && n.Kind != pg.A_Expr_Kind_AEXPR_NOT_DISTINCT {
		return nil, nil
	}
	if variable, ok := s.rowVariable(row.GetColumnRef()); ok {
		return negateIf(asksDistinct, s.typedParam(variable.param)), nil
	}
	if len(row.GetRowExpr().GetArgs()) == 0 {
		return nil, nil
	}
	_, err := s.tuple(row)
	return expr.NewConst(datum.NewBool(asksDistinct), boolType), err
}

// compare binds the right side of a comparison or a Distinct.
func (s clauseBinder) compare(op expr.Op, left tuple, rightNode *pg.Node) (*expr.Expr, error) {
	bindRight := s.tuple
	if len(left) > 1 {
		bindRight = s.row
	}
	right, err := bindRight(rightNode)
	if err != nil {
		return nil, err
	}
	return s.CompareRows(op, left, right)
}

// CompareRows compares two rows of one or more fields.
func (b *Binder) CompareRows(op expr.Op, left, right []*expr.Expr) (*expr.Expr, error) {
	width := len(left)
	if len(right) != width {
		for _, side := range [][]*expr.Expr{left, right} {
			if len(side) == 1 && (b.FieldsOf(side[0]) != nil || side[0].Type.Is(datum.Unknown)) { // PostgreSQL takes it for a whole row
				return nil, pgerr.Unsupported("this comparison of a whole row").WithHint("Name its fields.")
			}
		}
		return nil, pgerr.New(pgerr.SyntaxError, "unequal number of entries in row expressions")
	}
	fields, pairs := slices.Concat(left, right), make([]*expr.Expr, width)
	for i := range pairs {
		var err error
		if fields[i], fields[width+i], err = b.Comparable(op, left[i], right[i]); err != nil {
			return nil, err
		}
		pairs[i] = expr.NewCompare(op, fields[i], fields[width+i])
	}
	switch {
	case width == 1:
		return pairs[0], nil
	case op == expr.Equal:
		return expr.NewAnd(pairs...), nil
	case op == expr.NotEqual || op == expr.Distinct:
		return expr.NewOr(pairs...), nil
	}
	return (&expr.Expr{Op: expr.RowCompare, Compare: op, Type: boolType, Args: fields}).MarkCompared(), nil
}

// between compares with each bound. SYMMETRIC also tries them swapped.
func (s clauseBinder) between(value tuple, bounds []*pg.Node, negated, symmetric bool) (*expr.Expr, error) {
	low, err := s.tuple(bounds[0])
	if err != nil {
		return nil, err
	}
	high, err := s.tuple(bounds[1])
	if err != nil {
		return nil, err
	}
	lowOp, highOp, both, either := expr.GreaterEqual, expr.LessEqual, expr.NewAnd, expr.NewOr
	if negated {
		lowOp, highOp, both, either = expr.Less, expr.Greater, expr.NewOr, expr.NewAnd
	}
	within := func(low, high tuple) (*expr.Expr, error) {
		first, err := s.CompareRows(lowOp, value, low)
		if err != nil {
			return nil, err
		}
		second, err := s.CompareRows(highOp, value, high)
		return both(first, second), cmp.Or(err, s.repeat(value))
	}
	e, err := within(low, high)
	if err != nil || !symmetric {
		return e, err
	}
	swapped, err := within(high, low)
	return either(e, swapped), cmp.Or(err, s.repeat(slices.Concat(low, high)))
}

// in makes one list of the items that read no column, if they and the value
// have a common type. Each of the others is compared on its own.
func (s clauseBinder) in(value tuple, items []*pg.Node) (*expr.Expr, error) {
	var list []*expr.Expr
	var others []tuple
	for _, n := range items {
		item, err := s.tuple(n)
		switch {
		case err != nil:
			return nil, err
		case len(value) == 1 && len(item) == 1 && len(item[0].Columns()) == 0:
			list = append(list, item[0])
		default:
			others = append(others, item)
		}
	}
	in, err := s.inList(s.refresh(value[0]), list)
	if in == nil {
		for _, item := range list {
			others = append(others, tuple{item})
		}
	}
	alternatives := []*expr.Expr{in}
	for i := 0; i < len(others) && err == nil; i++ {
		in, err = s.CompareRows(expr.Equal, value, others[i])
		alternatives, err = append(alternatives, in), cmp.Or(err, s.repeat(value))
	}
	return expr.NewOr(alternatives...), err
}

// inList returns nil if the list is too short, or has no common type.
func (b *Binder) inList(value *expr.Expr, list []*expr.Expr) (*expr.Expr, error) {
	types := append([]datum.Type{value.Type}, typesOf(list)...)
	common, _, ok := commonType(types)
	if !ok || len(list) < 2 || slices.ContainsFunc(types, func(t datum.Type) bool { return !implicit(t, common) }) {
		return nil, nil
	}
	if err := b.RefuseRecords("a comparison", append([]*expr.Expr{value}, list...)...); err != nil {
		return nil, err
	}
	err := b.coerceAll(list, common.Base(), expr.Implicit)
	left := value
	for i := 0; i < len(list) && err == nil; i++ {
		left, list[i], err = b.Comparable(expr.Equal, value, list[i])
	}
	if err != nil {
		return nil, err
	}
	return &expr.Expr{Op: expr.In, Type: boolType, Args: append([]*expr.Expr{left.AsCompared()}, list...)}, nil
}

// quantified binds value op ANY (array), or ALL.
func (s clauseBinder) quantified(quantifier expr.Op, n *pg.A_Expr) (*expr.Expr, error) {
	symbol := BuiltinName(n.Name)
	op, isComparison := expr.ComparisonNamed(symbol)
	matchers := expr.Builtins(expr.QuantifiedName(symbol, quantifier))
	if !isComparison && matchers == nil {
		return nil, pgerr.Unsupported("the operator %s with ANY or ALL", symbol)
	}
	defer func(outer *pg.TypeCast) { s.elementsOnly = outer }(s.elementsOnly)
	s.elementsOnly = n.Rexpr.GetTypeCast()
	args, err := s.bindAll([]*pg.Node{n.Lexpr, n.Rexpr})
	if err := cmp.Or(err, s.RefuseRecords("a comparison", args...)); err != nil {
		return nil, err
	}
	if !isComparison {
		call, err := s.Apply(symbol, matchers, args)
		if pgerr.Is(err, pgerr.UndefinedFunction) && !strings.Contains(symbol, "~") { // only some overloads of the others are quantified
			return nil, pgerr.Unsupported("the operator %s with ANY or ALL on these types", symbol)
		} else if err != nil {
			return nil, err
		}
		return s.underCollation(call, []*pg.Node{n.Lexpr, n.Rexpr})
	}
	value, array := s.refresh(args[0]), args[1]
	if !array.Type.Array && !array.Type.Is(datum.Unknown) {
		return nil, pgerr.New(pgerr.WrongObjectType, "op ANY/ALL (array) requires array on right side")
	}
	l, r, ok := comparedAs(value.Type, array.Type.Elem())
	if !ok || r.Array {
		return nil, s.unresolved(symbol, []datum.Type{value.Type, array.Type.Elem()}, false)
	}
	if l.Is(datum.Cidr) && (mayHaveHostBits(value, l) || mayHaveHostBits(s.refresh(array), r.ArrayOf())) {
		l, r = datum.Inet.Type(), datum.Inet.Type()
	}
	if args[0], err = s.operand(value, l); err == nil {
		args[1], err = s.operand(array, r.ArrayOf())
	}
	if err != nil {
		return nil, err
	}
	return (&expr.Expr{Op: quantifier, Compare: op, Type: boolType, Args: args}).MarkCompared(), nil
}
