package logical

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A SubqueryKind says what value a subquery's rows become.
type SubqueryKind uint8

// The kinds of subquery. x op ALL (...) is the negation of an Any.
const (
	Scalar SubqueryKind = iota // a column of its only row
	Exists
	Array
	Any // whether Test holds for some row
)

// A Subquery is a query in an expression. The Args of that expression are the values to
// compare, if it is an Any, and then those of the Free columns.
type Subquery struct {
	Kind SubqueryKind
	Result
	Free                            []int
	Volatile, HasEffects, NeedsTime bool   // as in its Description
	Changes                         bool   // it may change something, such as a sequence
	CTEs                            []*CTE // that it names

	// Test reads a row that has the values to compare, and then the subquery's columns.
	Test     *expr.Expr
	Equality bool // Test says that each value equals its column
}

// A listedSubquery is one in a select list.
type listedSubquery struct {
	tree        *pg.SubLink
	fields      []*expr.Expr
	fingerprint string // once it has been needed
}

// SubLink implements bind.Queries. A key that repeats a subquery of the select list stands for that one, as
// any other expression would. If it is volatile, it must be the whole key. It is bound all the same, for its
// errors and for the relations that it uses.
func (b *Builder) SubLink(n *pg.SubLink, left []*expr.Expr, wantRow bool, scope bind.Scope, clause bind.Clause) ([]*expr.Expr, error) {
	fields, err := b.subLink(n, left, wantRow, scope, clause)
	if err != nil || b.clauses == nil {
		return fields, err
	}
	switch c := b.clauses; {
	case c.listing:
		c.subqueries = append(c.subqueries, listedSubquery{tree: n, fields: slices.Clone(fields)})
	case c.key.GetSubLink() == n, c.key != nil && !b.Subqueries[len(b.Subqueries)-1].Volatile:
		for i, key := 0, (listedSubquery{tree: n}); i < len(c.subqueries); i++ {
			listed := &c.subqueries[i]
			if err := cmp.Or(b.fingerprint(&key), b.fingerprint(listed)); err != nil || key.fingerprint == listed.fingerprint {
				return slices.Clone(listed.fields), err
			}
		}
	}
	return fields, nil
}

func (b *Builder) fingerprint(s *listedSubquery) error {
	if s.fingerprint != "" {
		return b.binder.Meter.Step(bind.CompareWork)
	}
	bytes, err := syntax.Fingerprint(s.tree)
	s.fingerprint = string(bytes)
	return cmp.Or(err, b.binder.Meter.Reserve(len(bytes)), b.binder.Meter.Step(len(bytes)*bind.CompareWork))
}

func (b *Builder) subLink(n *pg.SubLink, left []*expr.Expr, wantRow bool, scope bind.Scope, clause bind.Clause) ([]*expr.Expr, error) {
	leave, scanned := b.enterBarrier("a subquery"), len(b.scanned)
	result, err := b.query(n.Subselect.GetSelectStmt(), scope, clause)
	leave()
	if err != nil {
		return nil, err
	}
	sub := &Subquery{Result: result, CTEs: b.scanned[scanned:]}
	switch kind := n.SubLinkType; {
	case kind == pg.SubLinkType_EXISTS_SUBLINK:
		sub.Kind, sub.Result = Exists, Result{Node: existence(result.Node)}
		if calls := lockedCalls(result); calls != nil {
			sub.Result = Result{Node: result.Node, IDs: calls}
		}
		if b.keys != nil {
			b.keys.noteStripped(result.Node, sub.Node)
		}
		return []*expr.Expr{b.addSubquery(sub, datum.Bool.Type(), nil)}, nil
	case left != nil:
		e, err := b.quantified(n, left, sub)
		return []*expr.Expr{e}, err
	case len(result.Columns) == 0, len(result.Columns) > 1 && !wantRow:
		return nil, pgerr.New(pgerr.SyntaxError, "subquery must return only one column")
	case kind == pg.SubLinkType_ARRAY_SUBLINK:
		t := result.Columns[0].Type
		if t.Array {
			return nil, datum.ErrManyDimensions
		}
		sub.Kind, t.Array = Array, true
		return []*expr.Expr{b.addSubquery(sub, t, nil)}, b.binder.RefuseRecords("an array", b.column(result.IDs[0]))
	}
	first := b.addSubquery(sub, datum.Type{}, nil)
	fields := make([]*expr.Expr, len(result.Columns))
	for i, column := range result.Columns {
		field := *first
		field.Type, field.Value = column.Type, datum.NewInt(int64(i))
		fields[i] = &field
	}
	return fields, nil
}

// ResultOf implements bind.Queries.
func (b *Builder) ResultOf(subquery *expr.Expr) int {
	return b.Subqueries[subquery.Index].IDs[subquery.Value.Int()]
}

// lockedCalls returns the columns of a query with FOR UPDATE that may reach a routine. EXISTS must compute
// those as PostgreSQL does, since the lock skips a row that they write.
func lockedCalls(query Result) (ids []int) {
	if query.targets == nil {
		return nil
	}
	if _, locks := query.targets.Input.(*Lock); locks {
		for i, id := range query.IDs {
			if MayReachRoutine(query.targets.Exprs[i]) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// MayReachRoutine reports whether e calls a routine, or has a subquery, which might.
func MayReachRoutine(e *expr.Expr) bool {
	return e.Contains(func(part *expr.Expr) bool {
		return part.Op == expr.Subquery || part.Op == expr.Call && part.Func.Routine != 0
	})
}

// existence strips from a query what has no bearing on whether it has rows.
func existence(node Node) Node {
	switch n := node.(type) {
	case *Project:
		return existence(n.Input)
	case *Extend:
		return existence(n.Input)
	case *Sort:
		return existence(n.Input)
	case *Distinct:
		return existence(n.Input)
	case *Aggregate:
		if len(n.Keys) > 0 && len(n.Aggregates) == 0 {
			return existence(n.Input)
		}
	case *Limit:
		if n.Offset == nil && n.Count.Op == expr.Const && n.Count.Value.Int() > 0 {
			return existence(n.Input)
		}
	}
	return node
}

func (b *Builder) addSubquery(sub *Subquery, t datum.Type, compared []*expr.Expr) *expr.Expr {
	d := Describe(sub.Node)
	sub.Free, sub.Volatile, sub.HasEffects, sub.NeedsTime = d.Free, d.Volatile, d.HasEffects, d.NeedsTime
	sub.Changes = b.mayChange(sub.Node)
	b.Subqueries = append(b.Subqueries, sub)
	f := &expr.Func{Name: fmt.Sprint("SubPlan ", len(b.Subqueries)), Volatility: expr.Stable}
	if d.Volatile && len(d.Free) > 0 { // one that is not correlated runs only once
		f.Volatility = expr.Volatile
	}
	return &expr.Expr{Op: expr.Subquery, Type: t, Index: len(b.Subqueries) - 1, Func: f, Args: append(compared, b.columns(d.Free)...)}
}

// mayChange reports whether a tree, or a subquery in it, has a volatile call that does more than read the clock, chance or the session.
func (b *Builder) mayChange(node Node) bool {
	changes := func(e *expr.Expr) bool {
		if e.Op != expr.Call {
			return e.Op == expr.Subquery && b.Subqueries[e.Index].Changes
		}
		name := e.Func.Name
		onlyReads := e.Func.ReadsSetting() || name == "currval" || name == "lastval" || name != "nextval" && expr.Builtins(name) != nil
		return e.Func.Volatility == expr.Volatile && !onlyReads
	}
	if function, ok := node.(*Function); ok && slices.ContainsFunc(function.Calls, func(call Call) bool { return call.Volatile }) {
		return true
	}
	inputs, exprs, _ := node.parts()
	return slices.ContainsFunc(exprs, func(e *expr.Expr) bool { return e.Contains(changes) }) || slices.ContainsFunc(inputs, b.mayChange)
}

// OnDemand implements bind.Queries. A volatile subquery is not folded into a constant when a scan begins. It still runs only once.
func (b *Builder) OnDemand(e *expr.Expr) {
	if len(b.Subqueries) == 0 {
		return
	}
	e.Walk(func(part *expr.Expr) bool {
		if part.Op == expr.Subquery && (b.Subqueries[part.Index].HasEffects || b.Subqueries[part.Index].Changes) {
			part.Func.Volatility = expr.Volatile
		}
		return true
	})
}

// quantified builds left op ANY (subquery), or ALL, or IN.
func (b *Builder) quantified(n *pg.SubLink, left []*expr.Expr, sub *Subquery) (_ *expr.Expr, err error) {
	switch {
	case len(left) < len(sub.Columns):
		return nil, pgerr.New(pgerr.SyntaxError, "subquery has too many columns")
	case len(left) > len(sub.Columns):
		return nil, pgerr.New(pgerr.SyntaxError, "subquery has too few columns")
	}
	symbol := "="
	if len(n.OperName) > 0 {
		symbol = bind.BuiltinName(n.OperName)
	}
	op, isComparison := expr.ComparisonNamed(symbol)
	right, width := b.columns(sub.IDs), len(left)
	slots := make([]*expr.Expr, 2*width)
	for i := range left {
		if left[i], right[i], err = b.operands(symbol, left[i], right[i]); err != nil {
			return nil, err
		}
		if isComparison {
			left[i], right[i] = left[i].AsCompared(), right[i].AsCompared()
		}
		slots[i], slots[width+i] = expr.NewColumn(i, left[i].Type), expr.NewColumn(width+i, right[i].Type)
	}
	if isComparison {
		sub.Test, err = b.binder.CompareRows(op, slots[:width], slots[width:])
	} else {
		sub.Test, err = b.binder.Apply(symbol, expr.Builtins(symbol), slots)
	}
	if err != nil {
		return nil, err
	}
	if !sub.Test.Type.Is(datum.Bool) {
		return nil, pgerr.New(pgerr.DatatypeMismatch, "row comparison operator must yield type boolean, not type %s", sub.Test.Type)
	}
	converted := b.project(sub.Node, right)
	sub.Kind, sub.Node, sub.IDs = Any, converted, converted.IDs
	if n.SubLinkType == pg.SubLinkType_ANY_SUBLINK {
		sub.Equality = isComparison && op == expr.Equal
		return b.addSubquery(sub, datum.Bool.Type(), left), nil
	}
	sub.Test, sub.Equality = expr.NewNot(sub.Test), isComparison && op == expr.NotEqual
	return expr.NewNot(b.addSubquery(sub, datum.Bool.Type(), left)), nil
}

// operands converts two values to the types that an operator takes.
func (b *Builder) operands(symbol string, left, right *expr.Expr) (_, _ *expr.Expr, err error) {
	if op, ok := expr.ComparisonNamed(symbol); ok {
		return b.binder.Comparable(op, left, right)
	}
	pair := []*expr.Expr{left, right}
	_, err = b.binder.Apply(symbol, expr.Builtins(symbol), pair)
	return pair[0], pair[1], err
}

// where applies a condition. It makes each conjunct x IN (uncorrelated subquery) a join with the
// subquery's distinct rows, so that either side can be looked up from the other. A query that
// is correlated keeps the subquery, whose rows are then computed once for all of its runs.
func (b *Builder) where(input Node, condition *expr.Expr) Node {
	if len(b.Subqueries) == 0 || !every(condition.Columns(), func(id int) bool { return b.binder.Columns[id].Level == b.binder.Level }) {
		return filtered(input, condition)
	}
	var rest []*expr.Expr
	for _, e := range condition.Conjuncts() {
		if e.Op != expr.Subquery || e.Volatility() == expr.Volatile || len(e.Columns()) == 0 {
			rest = append(rest, e)
			continue
		}
		sub := b.Subqueries[e.Index]
		if !sub.Equality || len(sub.Free) > 0 || slices.ContainsFunc(e.Args, HasSubquery) {
			rest = append(rest, e)
			continue
		}
		join := &Join{Left: input, Right: b.groupBy(sub.Node, sub.IDs)}
		for i, id := range sub.IDs {
			join.On = expr.NewAnd(join.On, expr.NewCompare(expr.Equal, e.Args[i], b.column(id)))
		}
		input = join
	}
	return filtered(input, expr.NewAnd(rest...))
}

// HasSubquery reports whether there is a subquery anywhere in e.
func HasSubquery(e *expr.Expr) bool {
	return e.Contains(func(part *expr.Expr) bool { return part.Op == expr.Subquery })
}
