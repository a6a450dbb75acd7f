package logical

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func isSetOperation(s *pg.SelectStmt) bool { return s.Larg != nil }

func operationName(s *pg.SelectStmt) string { return strings.TrimPrefix(s.Op.String(), "SETOP_") }

// setOperation builds UNION, INTERSECT or EXCEPT, without the clauses that follow it.
func (b *Builder) setOperation(s *pg.SelectStmt) (Result, error) {
	left, err := b.operand(s, s.Larg, s.All && s.Op != pg.SetOperation_SETOP_UNION)
	if err != nil {
		return Result{}, err
	}
	right, err := b.operand(s, s.Rarg, s.Op == pg.SetOperation_SETOP_EXCEPT || s.All && s.Op == pg.SetOperation_SETOP_INTERSECT)
	if err != nil {
		return Result{}, err
	}
	return b.combine(s, left, right)
}

func (b *Builder) operand(s, operand *pg.SelectStmt, barrier bool) (Result, error) {
	if len(operand.LockingClause) > 0 {
		return Result{}, errLockedSetOperation
	}
	if barrier {
		defer b.enterBarrier(operationName(s))()
	}
	return b.untypedQuery(operand, nil, bind.Clause{}, true)
}

var errLockedSetOperation = pgerr.New(pgerr.FeatureNotSupported, "FOR UPDATE is not allowed with UNION/INTERSECT/EXCEPT").AsInPostgres()

// combine makes every set operation from a Union and an Aggregate, which can spill.
func (b *Builder) combine(s *pg.SelectStmt, left, right Result) (Result, error) {
	columns, err := b.commonColumns(operationName(s), left, right)
	if err != nil {
		return Result{}, err
	}
	if err := b.checkComparable(columns, left, right); err != nil && !(s.All && s.Op == pg.SetOperation_SETOP_UNION) {
		return Result{}, err
	}
	if s.Op != pg.SetOperation_SETOP_UNION {
		result, err := b.intersectOrExcept(s, columns, left, right)
		// A condition that tells equal values apart, as 1.0 from 1.00, could drop a row from one side only.
		// Nor may one fail on a row that EXCEPT removes.
		if s.Op == pg.SetOperation_SETOP_EXCEPT || !every(columns, func(c Column) bool { return c.Type.KeyIsExact() }) {
			result.Node = fence(result.Node)
		}
		return result, err
	}
	result, union := b.newColumns("", columns), &Union{}
	b.inherit(result, left, right)
	for _, side := range []Result{left, right} {
		if side, err = b.conform(side, columns); err != nil {
			return Result{}, err
		}
		union.Inputs = append(union.Inputs, unionInputs(side, s.All)...)
	}
	union.IDs, result.Node = result.IDs, union
	if !s.All {
		result.Node = b.groupBy(union, result.IDs)
	}
	return result, nil
}

// fence keeps the conditions above a node out of it: none moves below a limit.
func fence(node Node) Node { return &Limit{Input: node, Offset: bigint(0)} }

// unionInputs returns the inputs of a side that is a union itself, so that a long chain stays flat.
func unionInputs(side Result, all bool) []Result {
	node := side.Node
	if distinct, ok := node.(*Aggregate); ok && !all && slices.Equal(distinct.IDs, side.IDs) {
		node = distinct.Input
	}
	if union, ok := node.(*Union); ok && slices.Equal(union.IDs, side.IDs) {
		return union.Inputs
	}
	return []Result{side}
}

// groupBy returns a grouping by some columns. It yields no row if it is given none.
func (b *Builder) groupBy(input Node, ids []int) *Aggregate {
	if len(ids) == 0 {
		return &Aggregate{Input: input, Keys: []*expr.Expr{boolean(true)}, IDs: []int{b.binder.NewColumn("", "", datum.Bool.Type())}}
	}
	return &Aggregate{Input: input, Keys: b.columns(ids), IDs: slices.Clone(ids)}
}

func boolean(value bool) *expr.Expr { return expr.NewConst(datum.NewBool(value), datum.Bool.Type()) }
func bigint(value int64) *expr.Expr { return expr.NewConst(datum.NewInt(value), datum.Int8.Type()) }

func (b *Builder) commonColumns(operation string, left, right Result) ([]Column, error) {
	if len(left.Columns) != len(right.Columns) {
		return nil, pgerr.New(pgerr.SyntaxError, "each %s query must have the same number of columns", operation)
	}
	columns := slices.Clone(left.Columns)
	for i := range columns {
		err := b.binder.CheckSameRows(operation, b.column(left.IDs[i]), b.column(right.IDs[i]))
		if err != nil {
			return nil, err
		}
		pair := []*expr.Expr{expr.NewConst(datum.Null, left.Columns[i].Type), expr.NewConst(datum.Null, right.Columns[i].Type)}
		if columns[i].Type, err = b.binder.Unify(pair, operation); err != nil {
			return nil, err
		} else if bind.IsShifted(columns[i].Type) && left.Columns[i].Type != right.Columns[i].Type {
			columns[i].Type = datum.UncertainArray
		}
	}
	return columns, nil
}

// checkComparable refuses to compare the rows of two results, which have some common columns.
func (b *Builder) checkComparable(columns []Column, left, right Result) (err error) {
	for i := 0; i < len(columns) && err == nil; i++ {
		if err = bind.CheckComparable(columns[i].Type); err == nil {
			err = b.binder.RefuseRecords("a set operation", b.column(left.IDs[i]), b.column(right.IDs[i]))
		}
	}
	return err
}

// conform converts a result to the types of the given columns, and appends extra ones.
func (b *Builder) conform(r Result, columns []Column, extra ...*expr.Expr) (_ Result, err error) {
	exprs := make([]*expr.Expr, len(columns))
	for i, column := range columns {
		if exprs[i], err = b.convert(&r, i, func(e *expr.Expr) (*expr.Expr, error) { return b.binder.Coerce(e, column.Type) }); err != nil {
			return r, err
		}
	}
	if len(extra) == 0 && every(exprs, func(e *expr.Expr) bool { return e.Op == expr.Column }) {
		return r, nil
	}
	project := b.project(r.Node, append(exprs, extra...))
	return Result{Node: project, Columns: columns, IDs: project.IDs}, nil
}

// intersectOrExcept counts how often each row is on each side, and yields as many copies as follow from that.
func (b *Builder) intersectOrExcept(s *pg.SelectStmt, columns []Column, left, right Result) (_ Result, err error) {
	if left, err = b.conform(left, columns, boolean(true)); err != nil {
		return Result{}, err
	}
	if right, err = b.conform(right, columns, boolean(false)); err != nil {
		return Result{}, err
	}
	result, isLeft := b.newColumns("", columns), b.column(b.binder.NewColumn("", "is_left", datum.Bool.Type()))
	b.inherit(result, left, right)
	groups := b.groupBy(&Union{[]Result{left, right}, append(slices.Clip(result.IDs), isLeft.Index)}, result.IDs)
	count := func(side *expr.Expr) *expr.Expr {
		id := b.binder.NewColumn("", "count", datum.Int8.Type())
		groups.Aggregates = append(groups.Aggregates, expr.Aggregate{Name: "count", Filter: side, Type: datum.Int8.Type()})
		groups.IDs = append(groups.IDs, id)
		return b.column(id)
	}
	onLeft, onRight := count(isLeft), count(expr.NewNot(isLeft))
	intersect := s.Op == pg.SetOperation_SETOP_INTERSECT
	if !s.All {
		test := expr.Equal
		if intersect {
			test = expr.Greater
		}
		result.Node = &Filter{groups, expr.NewAnd(expr.NewCompare(expr.Greater, onLeft, bigint(0)), expr.NewCompare(test, onRight, bigint(0)))}
		return result, nil
	}
	copies := expr.NewCall(expr.Builtins("least")[0], onLeft, onRight)
	copies.Type = onLeft.Type
	if !intersect {
		if copies, err = b.binder.Apply("-", expr.Builtins("-"), []*expr.Expr{onLeft, onRight}); err != nil {
			return Result{}, err
		}
	}
	series, err := b.series([]*expr.Expr{bigint(1), copies})
	result.Node = &Expand{groups, &Function{Calls: []Call{series}, IDs: b.newColumns("", series.Columns).IDs}}
	return result, err
}
