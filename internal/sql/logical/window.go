package logical

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Window passes on its input's rows, each with the results of some calls over one window.
type Window struct {
	Input     Node
	Partition []*expr.Expr
	Order     []expr.SortKey
	Frame     Frame
	Calls     []WindowCall
}

// A WindowCall is a call of a window function, or of an aggregate over a frame.
type WindowCall struct {
	expr.Aggregate // for a window function, only Name, Args and Type are set
	IsAggregate    bool
	ID             int
}

// A Frame says which rows of its partition a row's calls see.
type Frame struct {
	Unit       FrameUnit
	Start, End FrameEdge
	Exclude    Exclusion
}

// A FrameUnit is what the offsets of a frame count.
type FrameUnit uint8

// The units: values of the ORDER BY, rows, or groups of peers.
const (
	Range FrameUnit = iota
	Rows
	Groups
)

// An Exclusion names rows that a frame leaves out.
type Exclusion uint8

// The exclusions, as SQL names them.
const (
	NoOthers Exclusion = iota
	CurrentRow
	Group
	Ties
)

// A FrameEdge is an end of a frame. With neither Unbounded nor Offset it is the current row.
type FrameEdge struct {
	Unbounded bool
	Offset    *expr.Expr
	Preceding bool

	// For an offset in a Range, these read a row's ORDER BY value from slot 0 and the offset from
	// slot 1. Bound is where that row's edge lies, and Value is the row's own in a comparable type.
	Bound, Value *expr.Expr
}

// Rewrite replaces each expression that reads the input or an outer query.
func (w *Window) Rewrite(f func(*expr.Expr) *expr.Expr) {
	w.Partition, w.Order, w.Calls = slices.Clone(w.Partition), slices.Clone(w.Order), slices.Clone(w.Calls)
	for i, e := range w.Partition {
		w.Partition[i] = f(e)
	}
	for i, key := range w.Order {
		w.Order[i].Expr = f(key.Expr)
	}
	for i := range w.Calls {
		w.Calls[i].Aggregate, _ = w.Calls[i].Map(func(e *expr.Expr) (*expr.Expr, error) { return f(e), nil })
	}
	w.Frame.Start.Offset, w.Frame.End.Offset = f(w.Frame.Start.Offset), f(w.Frame.End.Offset)
}

// Exprs returns the expressions that Rewrite would replace.
func (w Window) Exprs() (exprs []*expr.Expr) {
	w.Rewrite(func(e *expr.Expr) *expr.Expr {
		exprs = append(exprs, e)
		return e
	})
	return exprs
}

func (w *Window) sameAs(other *Window) bool {
	sameEdge := func(a, b FrameEdge) bool {
		return a.Unbounded == b.Unbounded && a.Preceding == b.Preceding && a.Offset.Equal(b.Offset)
	}
	f, g := w.Frame, other.Frame
	return f.Unit == g.Unit && f.Exclude == g.Exclude && sameEdge(f.Start, g.Start) && sameEdge(f.End, g.End) &&
		slices.EqualFunc(w.Partition, other.Partition, (*expr.Expr).Equal) &&
		slices.EqualFunc(w.Order, other.Order, func(a, b expr.SortKey) bool { return a.Order == b.Order && a.Expr.Equal(b.Expr) })
}

var windowFunctions = func() map[string][]*expr.Func {
	int4, int8, float8 := datum.Int4.Type(), datum.Int8.Type(), datum.Float8.Type()
	functions := map[string][]*expr.Func{}
	declare := func(result datum.Type, args []datum.Type, names ...string) {
		for _, name := range names {
			functions[name] = append(functions[name], &expr.Func{Name: name, Args: args, Result: result})
		}
	}
	declare(int8, nil, "row_number", "rank", "dense_rank")
	declare(float8, nil, "percent_rank", "cume_dist")
	declare(int4, []datum.Type{int4}, "ntile")
	for _, element := range []datum.Type{expr.AnyElement, expr.AnyArray} {
		declare(element, []datum.Type{element}, "lag", "lead", "first_value", "last_value")
		declare(element, []datum.Type{element, int4}, "lag", "lead", "nth_value")
		declare(element, []datum.Type{element, int4, element}, "lag", "lead")
	}
	return functions
}()

// Call implements bind.Queries.
func (b *Builder) Call(n *pg.FuncCall, scope bind.Scope, clause bind.Clause) (*expr.Expr, error) {
	switch name := functionName(n); {
	case n.Over != nil:
		return b.windowCall(name, n, scope, clause)
	case windowFunctions[name] != nil:
		return nil, pgerr.New(pgerr.WrongObjectType, "window function %s requires an OVER clause", name)
	case b.returnsSet(name):
		return b.setInTargets(n, scope, clause)
	}
	return nil, nil
}

// windowCall adds a call to its window, unless it is there already, and returns the column of its result.
func (b *Builder) windowCall(name string, n *pg.FuncCall, scope bind.Scope, clause bind.Clause) (*expr.Expr, error) {
	call, err := b.windowFunction(name, n, scope, bind.Clause{Name: "a call of a window function", Aggregates: clause.Aggregates})
	if err != nil {
		return nil, err
	}
	if !clause.Windows {
		if clause.Name == bind.InAggregate {
			return nil, pgerr.New(pgerr.GroupingError, "aggregate function calls cannot contain window function calls")
		}
		return nil, pgerr.New(pgerr.WindowingError, "window functions are not allowed in %s", clause.Name)
	}
	c := b.clauses
	window, err := b.window(c, n.Over)
	if err == nil {
		err = b.binder.Meter.Step(c.windowCalls * bind.CompareWork)
	}
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(c.windows, window.sameAs); i >= 0 {
		window = c.windows[i]
	} else {
		c.windows = append(c.windows, window)
	}
	if i := slices.IndexFunc(window.Calls, func(other WindowCall) bool { return call.Equal(&other.Aggregate) }); i >= 0 && clause.Shares(&call.Aggregate) {
		return b.column(window.Calls[i].ID), nil
	}
	c.windowCalls++
	if c.windowCalls > bind.MaxTargets {
		return nil, bind.ErrTooManyTargets
	}
	call.ID = b.binder.NewColumnOf(name, call.Type, call.Args...)
	window.Calls = append(window.Calls, call)
	return b.column(call.ID), nil
}

func (b *Builder) windowFunction(name string, n *pg.FuncCall, scope bind.Scope, arguments bind.Clause) (call WindowCall, err error) {
	switch {
	case n.AggDistinct || len(n.AggOrder) > 0:
		return call, pgerr.New(pgerr.FeatureNotSupported, "DISTINCT or ORDER BY in a call is not implemented for window functions").AsInPostgres()
	case expr.AggregateSignatures(name) != nil:
		call.IsAggregate = true
		call.Aggregate, err = b.binder.AggregateCall(n, scope, arguments)
		return call, err
	case n.AggFilter != nil:
		return call, pgerr.New(pgerr.FeatureNotSupported, "FILTER is not implemented for non-aggregate window functions").AsInPostgres()
	}
	if call.Args, err = b.arguments(n, scope, arguments); err != nil {
		return call, err
	}
	if windowFunctions[name] == nil && expr.Builtins(name) != nil {
		return call, pgerr.New(pgerr.WrongObjectType, "OVER specified, but %s is not a window function nor an aggregate function", name)
	}
	e, err := b.binder.Apply(name, windowFunctions[name], call.Args)
	if err == nil {
		call.Name, call.Type = name, e.Type
	}
	return call, err
}

// namedWindow returns the definition of a name, among the first few of a WINDOW clause.
func namedWindow(list []*pg.Node, name string) (definition *pg.WindowDef, before []*pg.Node, err error) {
	for i, item := range list {
		if item.GetWindowDef().Name == name {
			return item.GetWindowDef(), list[:i], nil
		}
	}
	return nil, nil, pgerr.New(pgerr.UndefinedObject, "window %q does not exist", name)
}

// window binds what follows OVER.
func (b *Builder) window(c *clauses, over *pg.WindowDef) (_ *Window, err error) {
	named := c.statement.WindowClause
	if over.Name != "" {
		if over, named, err = namedWindow(named, over.Name); err != nil {
			return nil, err
		}
	}
	return b.windowDefinition(c.scope, over, named)
}

// checkWindows reports errors in a WINDOW clause, also in definitions that no call uses.
func (b *Builder) checkWindows(c *clauses, s *pg.SelectStmt) error {
	for i, item := range s.WindowClause {
		definition := item.GetWindowDef()
		if err := b.binder.Meter.Step(i * bind.CompareWork); err != nil {
			return err
		}
		if other, _, _ := namedWindow(s.WindowClause[:i], definition.Name); other != nil {
			return pgerr.New(pgerr.WindowingError, "window %q is already defined", definition.Name)
		}
		w, err := b.windowDefinition(c.scope, definition, s.WindowClause[:i])
		if err != nil {
			return err
		}
		if b.keys != nil {
			b.keys.noteWindow(w)
		}
	}
	return nil
}

func (b *Builder) windowDefinition(scope bind.Scope, d *pg.WindowDef, named []*pg.Node) (w *Window, err error) {
	if w, err = b.baseWindow(scope, d, named); err != nil {
		return nil, err
	}
	clause := bind.Clause{Name: "window definitions", Aggregates: true}
	for _, item := range d.PartitionClause {
		e, err := b.binder.Expr(item, scope, clause)
		if err != nil {
			return nil, err
		}
		w.Partition = append(w.Partition, e)
	}
	for _, item := range d.OrderClause {
		by := item.GetSortBy()
		if by.SortbyDir == pg.SortByDir_SORTBY_USING {
			return nil, errOrderUsing
		}
		e, err := b.binder.Expr(by.Node, scope, clause)
		if err != nil {
			return nil, err
		}
		w.Order = append(w.Order, expr.SortKey{Expr: e, Order: bind.SortOrder(by.SortbyDir, by.SortbyNulls)})
	}
	return w, b.frame(w, d, scope)
}

// baseWindow returns the window that a definition extends, or an empty one.
func (b *Builder) baseWindow(scope bind.Scope, d *pg.WindowDef, named []*pg.Node) (*Window, error) {
	if d.Refname == "" {
		return new(Window), nil
	}
	base, before, err := namedWindow(named, d.Refname)
	if err != nil {
		return nil, err
	}
	w, err := b.windowDefinition(scope, base, before)
	switch {
	case err != nil:
	case len(d.PartitionClause) > 0:
		err = pgerr.New(pgerr.WindowingError, "cannot override PARTITION BY clause of window %q", d.Refname)
	case len(d.OrderClause) > 0 && len(w.Order) > 0:
		err = pgerr.New(pgerr.WindowingError, "cannot override ORDER BY clause of window %q", d.Refname)
	case base.FrameOptions&frameGiven != 0:
		err = pgerr.New(pgerr.WindowingError, "cannot copy window %q because it has a frame clause", d.Refname)
	}
	return w, err
}

// The bits of the parser's FrameOptions.
const (
	frameGiven = 1 << iota
	_
	frameRows
	frameGroups
	_
	startUnbounded
	_
	_
	endUnbounded
	_
	_
	startPreceding
	endPreceding
	_
	_
	excludeCurrentRow
	excludeGroup
	excludeTies
)

func (b *Builder) frame(w *Window, d *pg.WindowDef, scope bind.Scope) error {
	has := func(bit int32) bool { return d.FrameOptions&bit != 0 }
	w.Frame = Frame{
		Start: FrameEdge{Unbounded: has(startUnbounded), Preceding: has(startPreceding)},
		End:   FrameEdge{Unbounded: has(endUnbounded), Preceding: has(endPreceding)},
	}
	switch {
	case has(frameRows):
		w.Frame.Unit = Rows
	case has(frameGroups) && len(w.Order) == 0:
		return pgerr.New(pgerr.WindowingError, "GROUPS mode requires an ORDER BY clause")
	case has(frameGroups):
		w.Frame.Unit = Groups
	}
	switch {
	case has(excludeCurrentRow):
		w.Frame.Exclude = CurrentRow
	case has(excludeGroup):
		w.Frame.Exclude = Group
	case has(excludeTies):
		w.Frame.Exclude = Ties
	}
	if err := b.frameOffset(w, &w.Frame.Start, d.StartOffset, scope); err != nil {
		return err
	}
	return b.frameOffset(w, &w.Frame.End, d.EndOffset, scope)
}

func (b *Builder) frameOffset(w *Window, edge *FrameEdge, n *pg.Node, scope bind.Scope) (err error) {
	switch {
	case n == nil:
		return nil
	case w.Frame.Unit != Range:
		edge.Offset, err = b.constantOf(n, scope, "a frame's offset")
		return err
	case len(w.Order) != 1:
		return pgerr.New(pgerr.WindowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	if edge.Offset, err = b.binder.Untyped(n, scope, bind.Clause{Name: "window RANGE"}); err != nil {
		return err
	}
	if err := b.checkConstant(edge.Offset, "RANGE"); err != nil {
		return err
	}
	key := w.Order[0]
	offset, wide, ok := rangeTypes(key.Expr.Type)
	if !ok || expr.CoercionOf(edge.Offset.Type, offset) != expr.Implicit {
		return pgerr.New(pgerr.FeatureNotSupported, "RANGE with offset PRECEDING/FOLLOWING is not supported for column type %s and offset type %s",
			key.Expr.Type.Base(), edge.Offset.Type.Base())
	}
	if edge.Offset, err = b.binder.Coerce(edge.Offset, offset); err != nil {
		return err
	}
	if edge.Value, err = b.binder.Coerce(expr.NewColumn(0, key.Expr.Type), wide); err != nil {
		return err
	}
	symbol := "+"
	if edge.Preceding != key.Order.Desc {
		symbol = "-"
	}
	edge.Bound, err = b.binder.Apply(symbol, expr.Builtins(symbol), []*expr.Expr{edge.Value, expr.NewColumn(1, offset)})
	return err
}

// rangeTypes returns the type of the offsets from a value, and one in which adding them does not wrap around.
func rangeTypes(t datum.Type) (offset, wide datum.Type, ok bool) {
	switch {
	case t.IsInteger():
		return datum.Int8.Type(), datum.Numeric.Type(), true
	case t.Is(datum.Numeric):
		return t.Base(), t.Base(), true
	case t.Is(datum.Float4), t.Is(datum.Float8):
		return datum.Float8.Type(), datum.Float8.Type(), true
	case t.Is(datum.Date):
		return datum.Interval.Type(), datum.Timestamp.Type(), true
	case t.Is(datum.Time):
		return datum.Interval.Type(), datum.Interval.Type(), true
	}
	return datum.Interval.Type(), t.Base(), t.Is(datum.Timestamp) || t.Is(datum.TimestampTZ) || t.Is(datum.Interval)
}
