package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
)

func (s site) call(n *pg.FuncCall) (*expr.Expr, error) {
	name := builtinName(n.Funcname)
	switch {
	case n.Over != nil:
		return nil, pgerr.Unsupported("a window function")
	case n.AggWithinGroup:
		return nil, pgerr.Unsupported("WITHIN GROUP")
	case n.FuncVariadic:
		return nil, pgerr.Unsupported("VARIADIC")
	case expr.AggregateSignatures(name) != nil:
		return s.aggregate(name, n)
	}
	args, err := s.bindAll(n.Args)
	if err != nil {
		return nil, err
	}
	e, err := s.function(name, args)
	if err == nil && (n.AggStar || n.AggDistinct || n.AggFilter != nil || n.AggOrder != nil) {
		err = pgerr.New(pgerr.WrongObjectType, "%s is not an aggregate function", name)
	}
	return e, err
}

func (b *Binder) function(name string, args []*expr.Expr) (*expr.Expr, error) {
	overloads := slices.Concat(b.Functions[name], expr.Builtins(name))
	kind, namesType := datum.KindNamed(name)
	switch {
	case len(overloads) == 0 && absentFunctions.MatchString(name):
		return nil, pgerr.Unsupported("the function %s", name)
	case namesType && kind != datum.Unknown && len(args) == 1 && expr.CoercionOf(args[0].Type, kind.Type()) <= expr.Explicit:
		return b.coerce(args[0], kind.Type(), expr.Explicit)
	case name == "age" && len(args) == 1:
		args = []*expr.Expr{expr.NewCall(expr.Builtins("current_date")[0]), args[0]}
	case name == "to_char" && len(args) > 0 && (implicit(args[0].Type, datum.Float8.Type()) || args[0].Type.Is(datum.Interval)):
		return nil, pgerr.Unsupported("to_char of a number or an interval")
	}
	return b.apply(name, overloads, args)
}

// keywordCall binds a function that SQL writes without parentheses.
func (b *Binder) keywordCall(n *pg.SQLValueFunction) (*expr.Expr, error) {
	e, err := b.function(keywordName(n), nil)
	if err != nil || n.Typmod < 0 {
		return e, err
	}
	rounded, err := e.Type.WithModifier(int(n.Typmod))
	if err != nil {
		return nil, err
	}
	return b.coerce(e, rounded, expr.Explicit)
}

// aggregate adds a call to the Binder's Aggregates, unless it is there already.
func (s site) aggregate(name string, n *pg.FuncCall) (*expr.Expr, error) {
	if !s.clause.Aggregates {
		return nil, pgerr.New(pgerr.GroupingError, "aggregate functions are not allowed in %s", s.clause.Name)
	}
	s.clause = Clause{Name: "a call of another aggregate function"}
	args, err := s.bindAll(n.Args)
	if err != nil {
		return nil, err
	}
	call, err := s.apply(name, expr.AggregateSignatures(name), args)
	switch {
	case name == "array_agg" && len(args) == 1 && args[0].Type.Array:
		return nil, datum.ErrManyDimensions
	case err != nil:
		return nil, err
	case len(args) == 0 && !n.AggStar:
		return nil, pgerr.New(pgerr.WrongObjectType, "%s(*) must be used to call a parameterless aggregate function", name)
	}
	a := expr.Aggregate{Name: name, Args: args, Distinct: n.AggDistinct, Type: call.Type}
	if a.OrderBy, err = s.aggregateOrder(&a, n.AggOrder); err != nil {
		return nil, err
	}
	if a.Filter, err = s.Condition(n.AggFilter, s.scope, Clause{Name: "FILTER"}); err != nil {
		return nil, err
	}
	index := slices.IndexFunc(s.Aggregates, func(other expr.Aggregate) bool { return a.Equal(&other) })
	if index < 0 {
		index, s.Aggregates = len(s.Aggregates), append(s.Aggregates, a)
	}
	return &expr.Expr{Op: expr.AggregateRef, Type: a.Type, Index: index}, nil
}

func (s site) aggregateOrder(a *expr.Aggregate, terms []*pg.Node) (keys []expr.SortKey, err error) {
	for _, n := range terms {
		term := n.GetSortBy()
		key, err := s.bindKnown(term.Node)
		switch {
		case err != nil:
			return nil, err
		case term.UseOp != nil:
			return nil, pgerr.Unsupported("ORDER BY ... USING")
		case a.Distinct && !slices.ContainsFunc(a.Args, key.Equal):
			return nil, pgerr.New(pgerr.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
		keys = append(keys, expr.SortKey{Expr: key, Order: SortOrder(term.SortbyDir, term.SortbyNulls)})
	}
	return keys, nil
}
