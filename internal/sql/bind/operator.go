package bind

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// operator binds all that the parser treats as an operator, IN and BETWEEN too.
func (s clauseBinder) operator(n *pg.A_Expr) (*expr.Expr, error) {
	if e, err := s.compareWhole(n); e != nil || err != nil {
		return e, err
	}
	if e, err := s.rowDistinctFromNull(n); e != nil || err != nil {
		return e, err
	}
	symbol := BuiltinName(n.Name)
	op, isComparison := expr.ComparisonNamed(symbol)
	switch n.Kind {
	case pg.A_Expr_Kind_AEXPR_OP_ANY:
		return s.quantified(expr.Any, n)
	case pg.A_Expr_Kind_AEXPR_OP_ALL:
		return s.quantified(expr.All, n)
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		return s.nullIf(n)
	case pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE, pg.A_Expr_Kind_AEXPR_SIMILAR:
		if !isComparison || n.Lexpr == nil {
			return s.operatorCall(symbol, n)
		}
	}
	left, err := s.tuple(n.Lexpr)
	if err != nil {
		return nil, err
	}
	switch n.Kind {
	case pg.A_Expr_Kind_AEXPR_OP:
		return s.compare(op, left, n.Rexpr)
	case pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		e, err := s.compare(expr.Distinct, left, n.Rexpr)
		for _, sides := range [][2]*pg.Node{{n.Lexpr, n.Rexpr}, {n.Rexpr, n.Lexpr}} {
			if row, ok := s.rowVariable(sides[0].GetColumnRef()); ok && sides[1].GetRowExpr() != nil && err == nil {
				e = expr.NewOr(s.typedParam(row.param), e) // a row of NULLs is not NULL
			}
		}
		return negateIf(n.Kind == pg.A_Expr_Kind_AEXPR_NOT_DISTINCT, e), err
	case pg.A_Expr_Kind_AEXPR_IN:
		e, err := s.in(left, n.Rexpr.GetList().Items)
		return negateIf(op == expr.NotEqual, e), err
	}
	return s.between(left, n.Rexpr.GetList().Items, strings.HasPrefix(symbol, "NOT"), strings.HasSuffix(symbol, "SYMMETRIC"))
}

func negateIf(negate bool, e *expr.Expr) *expr.Expr {
	if negate {
		return expr.NewNot(e)
	}
	return e
}

func (s clauseBinder) operatorCall(symbol string, n *pg.A_Expr) (*expr.Expr, error) {
	nodes := []*pg.Node{n.Lexpr, n.Rexpr}
	if n.Lexpr == nil {
		nodes = nodes[1:]
	}
	args, err := s.bindAll(nodes)
	if err == nil && symbol == "||" && len(args) == 2 {
		err = s.prepareConcatenation(args)
	} else if err == nil && symbol == "@@" && len(args) == 2 {
		err = s.prepareMatch(args)
	}
	if err != nil {
		return nil, err
	}
	if _, ok := similarityOperators[symbol]; ok && len(args) == 2 && mayBeText(s.refresh(args[0])) && mayBeText(s.refresh(args[1])) && !s.cannotUse("pg_trgm") {
		s.noteTrigramOperator(n)
		return s.similar(symbol, args)
	}
	e, err := s.Apply(symbol, expr.Builtins(symbol), args)
	if err != nil {
		return nil, err
	}
	if e.Op == expr.Call && e.Func.Name == symbol && e.Func.Extension() != "" {
		s.noteTrigramOperator(n)
	}
	return s.underCollation(e, nodes)
}

// prepareConcatenation lets a scalar of any type join a string, as its text. A
// literal beside an array, or a type with a || of its own, takes that type instead.
func (b *Binder) prepareConcatenation(args []*expr.Expr) (err error) {
	joins := func(t datum.Type) bool {
		return t.Is(datum.Bytea) || t.IsBits() || t.Is(datum.JSONB) || t.Is(datum.TSVector) || t.Is(datum.TSQuery)
	}
	for i := 0; i < len(args) && err == nil; i++ {
		switch this, other := args[i].Type, args[1-i].Type; {
		case this.Is(datum.Unknown) && (other.Array || joins(other)):
			args[i], err = b.coerce(args[i], other.Base(), expr.Implicit)
		case this.Array || this.IsString() || this.Is(datum.Unknown):
		case other.IsString() || other.Is(datum.Unknown) && !joins(this):
			args[i], err = b.coerce(args[i], textType, expr.Explicit)
		}
	}
	return err
}

// nullIf has the type that its first argument is compared as.
func (s clauseBinder) nullIf(n *pg.A_Expr) (*expr.Expr, error) {
	args, err := s.bindAll([]*pg.Node{n.Lexpr, n.Rexpr})
	if err != nil {
		return nil, err
	}
	value, first := args[0], args[0].Type
	e := expr.NewCall(expr.Builtins("nullif")[0], args...)
	e.Type, _, _ = comparedAs(first, args[1].Type)
	if e.Type == first.Base() {
		e.Type = first
	}
	if args[0], args[1], err = s.Comparable(expr.Equal, args[0], args[1]); err != nil {
		return nil, err
	}
	// PostgreSQL compares these without converting them.
	switch {
	case !first.Is(datum.Date) && !first.Is(datum.Timestamp):
		return e, nil
	case !e.Type.Is(datum.TimestampTZ):
		return s.coerce(e, first, expr.Assignment)
	case value.Volatility() == expr.Volatile:
		return nil, pgerr.Unsupported("NULLIF of a volatile %s and a %s", first, e.Type)
	}
	// A time that the zone skips would not survive the way there and back.
	arms := []*expr.Expr{expr.NewCompare(expr.Equal, args[0], args[1]), expr.NewConst(datum.Null, first), value}
	return &expr.Expr{Op: expr.Case, Type: first, Args: arms}, s.repeat(arms[2:])
}
