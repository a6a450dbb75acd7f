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

func (s clauseBinder) call(n *pg.FuncCall) (*expr.Expr, error) {
	name := BuiltinName(n.Funcname)
	switch isRoutine, err := s.MeansRoutine(n, s.scope, s.clause); {
	case n.AggWithinGroup && !expr.IsOrderedSet(name):
		return nil, pgerr.Unsupported("WITHIN GROUP for %s", name)
	case n.AggWithinGroup && n.Over == nil:
		return s.aggregate(name, n)
	case err != nil:
		return nil, err
	case isRoutine:
		return s.routineCall(name, n)
	case n.FuncVariadic:
		return nil, pgerr.Unsupported("VARIADIC")
	case s.Queries != nil:
		if e, err := s.Queries.Call(n, s.scope, s.clause); e != nil || err != nil {
			return e, err
		}
	case n.Over != nil:
		return nil, pgerr.New(pgerr.WindowingError, "window functions are not allowed in %s", s.clause.Name)
	}
	if expr.AggregateSignatures(name) != nil {
		return s.aggregate(name, n)
	}
	nodes, err := s.inOrder(name, withoutDictionary(name, n.Args))
	if err != nil {
		return nil, err
	}
	args, err := s.arguments(name, nodes)
	if err != nil {
		return nil, err
	}
	return s.builtinCall(name, n, args)
}

func (s clauseBinder) builtinCall(name string, n *pg.FuncCall, args []*expr.Expr) (*expr.Expr, error) {
	e, err := s.function(name, args)
	s.setsConfig = s.setsConfig || name == "set_config" && s.isTransient() && s.Level != nil
	if err == nil && (n.AggStar || n.AggDistinct || n.AggFilter != nil || n.AggOrder != nil) {
		err = pgerr.New(pgerr.WrongObjectType, "%s is not an aggregate function", name)
	}
	if err != nil {
		return nil, err
	}
	return s.underCollation(e, n.Args)
}

func (b *Binder) function(name string, args []*expr.Expr) (*expr.Expr, error) {
	overloads := slices.Concat(b.Functions[name], expr.Builtins(name))
	if name == "nextval" { // the session's follows search_path, and hides the one for stored expressions
		overloads = overloads[:1]
	}
	kind, namesType := datum.KindNamed(name)
	switch {
	case name == "row_to_json" && len(args) == 1:
		return args[0], nil // see rowsAsJSON
	case namesType && kind != datum.Enum && kind != datum.Unknown && len(args) == 1 && expr.CoercionOf(args[0].Type, kind.Type()) <= expr.Explicit:
		return b.coerce(args[0], kind.Type(), expr.Explicit)
	case takesSearchConfig(overloads) && lacksSearchConfig(name, args):
		return b.withSearchConfig(name, args)
	case name == "age" && len(args) == 1 && !args[0].Type.Is(datum.XID):
		args = []*expr.Expr{expr.NewCall(expr.Builtins("current_date")[0]), args[0]}
	case name == "row_to_json" && len(args) == 2: // the row has become JSON by now
		return nil, b.unresolved(name, []datum.Type{datum.Unknown.Type(), args[1].Type}, false)
	case name == "pg_typeof" && len(args) == 1 && args[0].Type.Enum != nil: // whose name depends on search_path
		call, err := b.Apply(name, overloads, args)
		if err != nil {
			return nil, err
		}
		return b.WithPresentName(call), nil
	}
	return b.Apply(name, overloads, args)
}

// keywordCall binds a function that SQL writes without parentheses.
func (b *Binder) keywordCall(n *pg.SQLValueFunction) (*expr.Expr, error) {
	if name := keywordName(n); b.Functions[name] == nil && expr.Builtins(name) == nil {
		return nil, pgerr.Unsupported("%s in this place", strings.ToUpper(name))
	}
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

// InAggregate names the clause in which the arguments of an aggregate stand.
const InAggregate = "a call of another aggregate function"

// Shares reports whether a call in the clause may take the result of an equal call. One with a volatile
// argument may not, except in a sort key, which must be able to name a target.
func (c Clause) Shares(a *expr.Aggregate) bool {
	isVolatile := func(e *expr.Expr) bool { return e.Volatility() == expr.Volatile }
	return c.Name == "ORDER BY" || c.Name == "DISTINCT ON" || c.Name == "window definitions" || !slices.ContainsFunc(a.Exprs(), isVolatile)
}

// aggregate adds a call to the Aggregates of its query, unless it is there already, and
// returns the column of its result.
func (s clauseBinder) aggregate(name string, n *pg.FuncCall) (*expr.Expr, error) {
	a, err := s.AggregateCall(n, s.scope, Clause{Name: InAggregate})
	if err != nil {
		return nil, err
	}
	level, clause := s.owner(&a)
	if !clause.Aggregates {
		return nil, pgerr.New(pgerr.GroupingError, "aggregate functions are not allowed in %s", clause.Name)
	}
	if err := s.Meter.Step(len(level.Aggregates) * CompareWork); err != nil {
		return nil, err
	}
	for _, other := range level.Aggregates {
		if a.Equal(&other.Aggregate) && clause.Shares(&a) {
			return expr.NewColumn(other.ID, a.Type), nil
		}
		if slices.ContainsFunc(a.Exprs(), func(e *expr.Expr) bool { return slices.Contains(e.Columns(), other.ID) }) {
			return nil, pgerr.New(pgerr.GroupingError, "aggregate function calls cannot be nested")
		}
	}
	id := s.NewColumnOf(name, a.Type, a.Args...)
	s.Columns[id].Level = level
	level.Aggregates = append(level.Aggregates, Aggregate{a, id})
	return expr.NewColumn(id, a.Type), nil
}

// owner returns the query that computes an aggregate, and the clause of it that holds the
// call. As the SQL standard has it, that is the innermost query whose columns the call reads.
func (s clauseBinder) owner(a *expr.Aggregate) (*Level, Clause) {
	level, clause := s.Level, s.clause
	if level == nil || level.Outer == nil {
		return level, clause
	}
	read := map[*Level]bool{}
	for _, e := range a.Exprs() {
		for _, id := range e.Columns() {
			read[s.Columns[id].Level] = true
		}
	}
	for len(read) > 0 && !read[level] && level.Outer != nil {
		level, clause = level.Outer, level.Clause
	}
	return level, clause
}

// AggregateCall binds a call of an aggregate function, whose arguments stand in the given clause.
func (b *Binder) AggregateCall(n *pg.FuncCall, scope Scope, arguments Clause) (a expr.Aggregate, err error) {
	s, name := clauseBinder{b, scope, arguments}, BuiltinName(n.Funcname)
	args, err := s.arguments(name, n.Args)
	if err != nil {
		return a, err
	} else if expr.IsOrderedSet(name) {
		return s.orderedSet(name, n, args)
	}
	written := slices.Clone(args)
	call, err := s.Apply(name, expr.AggregateSignatures(name), args)
	switch {
	case name == "array_agg" && len(args) == 1 && args[0].Type.Array:
		return a, datum.ErrManyDimensions
	case err != nil:
		return a, err
	case len(args) == 0 && !n.AggStar:
		return a, pgerr.New(pgerr.WrongObjectType, "%s(*) must be used to call a parameterless aggregate function", name)
	}
	a = expr.Aggregate{Name: name, Args: args, Distinct: n.AggDistinct, Type: call.Type}
	if a.Distinct {
		for i, arg := range args { // texts do not compare as their intervals do
			if written[i].Type.Kind == datum.Interval && arg.Type.Kind == datum.Text {
				return a, pgerr.Unsupported("a JSON aggregate of DISTINCT intervals, while IntervalStyle is iso_8601,").WithHint("Use SELECT DISTINCT in a subquery.")
			}
		}
		if err := s.CheckKey(args[0]); err != nil {
			return a, err
		}
	}
	if a.OrderBy, err = s.aggregateOrder(&a, written, n.AggOrder); err != nil {
		return a, err
	}
	a.Filter, err = s.Condition(n.AggFilter, scope, Clause{Name: "FILTER"})
	b.onDemand(a.Exprs()...)
	return a, err
}

// orderedSet binds a call with WITHIN GROUP, given its direct arguments.
func (s clauseBinder) orderedSet(name string, n *pg.FuncCall, direct []*expr.Expr) (a expr.Aggregate, _ error) {
	var ordered []*pg.Node
	for _, term := range n.AggOrder {
		ordered = append(ordered, term.GetSortBy().Node)
	}
	values, err := s.bindAll(ordered)
	if err != nil {
		return a, err
	}
	args := slices.Concat(direct, values)
	call, err := s.Apply(name, expr.AggregateSignatures(name), args)
	varies := func(e *expr.Expr) bool { return len(e.Columns()) > 0 || e.Volatility() == expr.Volatile }
	switch {
	case err != nil:
		return a, err
	case !n.AggWithinGroup:
		return a, pgerr.New(pgerr.WrongObjectType, "WITHIN GROUP is required for ordered-set aggregate %s", name)
	case len(values) != 1:
		return a, undefinedCall(name, typesOf(args), false)
	case slices.ContainsFunc(direct, varies): // it is computed for each row
		return a, pgerr.Unsupported("a column or a volatile function in the fraction of %s", name)
	case n.AggOrder[0].GetSortBy().UseOp != nil:
		return a, pgerr.Unsupported("ORDER BY ... USING")
	}
	slices.Reverse(args)
	term := n.AggOrder[0].GetSortBy()
	a = expr.Aggregate{Name: name, Args: args, OrderBy: []expr.SortKey{{Expr: args[0], Order: SortOrder(term.SortbyDir, term.SortbyNulls)}}, Type: call.Type}
	a.Filter, err = s.Condition(n.AggFilter, s.scope, Clause{Name: "FILTER"})
	s.onDemand(a.Exprs()...)
	return a, cmp.Or(err, s.CheckKey(args[0]))
}

// aggregateOrder binds the ORDER BY of a call. written has the arguments as they were before any conversion.
func (s clauseBinder) aggregateOrder(a *expr.Aggregate, written []*expr.Expr, terms []*pg.Node) (keys []expr.SortKey, err error) {
	for _, n := range terms {
		term := n.GetSortBy()
		key, err := s.bindKnown(term.Node)
		switch {
		case err != nil:
			return nil, err
		case term.UseOp != nil:
			return nil, pgerr.Unsupported("ORDER BY ... USING")
		case a.Distinct && !slices.ContainsFunc(slices.Concat(written, a.Args), key.Equal):
			return nil, pgerr.New(pgerr.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
		if err := s.CheckKey(key); err != nil {
			return nil, err
		}
		keys = append(keys, expr.SortKey{Expr: key, Order: SortOrder(term.SortbyDir, term.SortbyNulls)})
	}
	return keys, nil
}
