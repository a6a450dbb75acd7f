package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func (s clauseBinder) logic(n *pg.BoolExpr) (*expr.Expr, error) {
	args := make([]*expr.Expr, len(n.Args))
	for i, arg := range n.Args {
		var err error
		if args[i], err = s.bindAs(arg, boolType, strings.TrimSuffix(n.Boolop.String(), "_EXPR")); err != nil {
			return nil, err
		}
	}
	switch n.Boolop {
	case pg.BoolExprType_AND_EXPR:
		return expr.NewAnd(args...), nil
	case pg.BoolExprType_OR_EXPR:
		return expr.NewOr(args...), nil
	}
	return expr.NewNot(args[0]), nil
}

// nullTest holds of a row if it holds of every field. It tells nothing about
// the type of a parameter.
func (s clauseBinder) nullTest(n *pg.NullTest) (*expr.Expr, error) {
	fields, err := s.tuple(n.Arg)
	if err != nil {
		return nil, err
	}
	if len(fields) > 1 || s.FieldsOf(fields[0]) == nil {
		return testNulls(n, fields), nil
	}
	e, err := s.overRecord(fields[0], "nulls", func(columns []Column) (*expr.Expr, error) { return testNulls(n, s.record(columns, nil).Args), nil })
	ofNull := expr.NewConst(datum.NewBool(n.Nulltesttype == pg.NullTestType_IS_NULL), boolType)
	return &expr.Expr{Op: expr.Coalesce, Type: boolType, Args: []*expr.Expr{e, ofNull}}, err
}

func testNulls(n *pg.NullTest, fields []*expr.Expr) *expr.Expr {
	for i, field := range fields {
		if field.Op == expr.Const && field.Type.Is(datum.Unknown) {
			field = expr.NewConst(field.Value, textType)
		}
		fields[i] = negateIf(n.Nulltesttype == pg.NullTestType_IS_NOT_NULL, expr.NewIsNull(field))
	}
	return expr.NewAnd(fields...)
}

func (s clauseBinder) booleanTest(n *pg.BooleanTest) (*expr.Expr, error) {
	test := strings.ReplaceAll(n.Booltesttype.String(), "_", " ") // such as IS NOT TRUE
	e, err := s.bindAs(n.Arg, boolType, test)
	negated := strings.Contains(test, "NOT")
	if strings.HasSuffix(test, "UNKNOWN") {
		return negateIf(negated, expr.NewIsNull(e)), err
	}
	truth := expr.NewConst(datum.NewBool(strings.HasSuffix(test, "TRUE")), boolType)
	return negateIf(!negated, expr.NewCompare(expr.Distinct, e, truth)), err
}

// ofOneType completes a node whose arguments and result share a type.
func (s clauseBinder) ofOneType(e expr.Expr, construct string, args []*pg.Node) (_ *expr.Expr, err error) {
	if e.Args, err = s.bindAll(args); err == nil {
		e.Type, err = s.Unify(e.Args, construct)
	}
	if err == nil && e.Op != expr.Coalesce {
		err = s.RefuseRecords(construct, e.Args...)
	} else if err == nil && s.hasElements(e.Args[0]) && IsShifted(e.Type) {
		e.Type = e.Args[0].Type
	}
	return &e, err
}

func (s clauseBinder) cases(n *pg.CaseExpr) (_ *expr.Expr, err error) {
	e := &expr.Expr{Op: expr.Case}
	var value *expr.Expr
	if n.Arg != nil {
		if value, err = s.bindKnown(n.Arg); err != nil {
			return nil, err
		}
	}
	// The ELSE comes first among the results, as it does in choosing their type.
	tests, results := make([]*expr.Expr, len(n.Args)), make([]*expr.Expr, 1+len(n.Args))
	for i, arm := range n.Args {
		if when := arm.GetCaseWhen().Expr; value == nil {
			tests[i], err = s.bindAs(when, boolType, "CASE/WHEN")
		} else {
			tests[i], err = s.compare(expr.Equal, tuple{value}, when)
		}
		if err == nil {
			results[i+1], err = s.bind(arm.GetCaseWhen().Result)
		}
		if err != nil {
			return nil, err
		}
	}
	results[0] = expr.NewConst(datum.Null, datum.Unknown.Type())
	if n.Defresult != nil {
		if results[0], err = s.bind(n.Defresult); err != nil {
			return nil, err
		}
	}
	e.Type, err = s.Unify(results, "CASE")
	if err == nil && value != nil {
		err = s.makeSwitch(e, value, tests)
	}
	for i, test := range tests {
		e.Args = append(e.Args, test, results[i+1])
	}
	e.Args = append(e.Args, results[0])
	return e, err
}

// makeSwitch takes the value out of a CASE's tests, so that it is computed once,
// and leaves each test as the candidate that it was compared with.
func (b *Binder) makeSwitch(e, value *expr.Expr, tests []*expr.Expr) error {
	// If the tests convert the value differently, no one type gives the answers of all, and they stay as
	// they are. But a volatile value must not be computed again, so then all follow the widest.
	differs := func(test *expr.Expr) bool { return test.Args[0].Type != tests[0].Args[0].Type }
	if slices.ContainsFunc(tests, differs) && value.Volatility() != expr.Volatile {
		return b.repeat(slices.Repeat([]*expr.Expr{value}, len(tests)))
	}
	for _, test := range tests {
		if converted := test.Args[0]; converted.Type != value.Type && implicit(value.Type, converted.Type) {
			value = converted
		}
	}
	e.Op, e.Args = expr.Switch, []*expr.Expr{value}
	for i, test := range tests {
		tests[i] = test.Args[1]
		if test.Args[0].Type != value.Type {
			var err error
			if tests[i], err = b.coerce(tests[i], value.Type.Base(), expr.Implicit); err != nil {
				return err
			}
		}
	}
	return nil
}

// onDemand is told of the operands that may never be needed.
func (b *Binder) onDemand(operands ...*expr.Expr) {
	for i := 0; i < len(operands) && b.Queries != nil; i++ {
		b.Queries.OnDemand(operands[i])
	}
}
