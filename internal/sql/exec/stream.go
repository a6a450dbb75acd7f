package exec

import (
	"bytes"
	"math"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// filterRows yields the rows of input that keep accepts.
func filterRows(input operator, keep func(row []datum.Datum) (bool, error)) operatorFunc {
	return func() ([]datum.Datum, error) {
		for {
			row, err := input.next()
			if row == nil || err != nil {
				return nil, err
			}
			if ok, err := keep(row); ok || err != nil {
				return row, err
			}
		}
	}
}

func (x *Execution) filter(node *plan.Filter, want demand) (operator, error) {
	input, err := x.open(node.Input, want.expected())
	input = x.lookAhead(input, want.expected(), x.subqueryProbes(node.Condition)...)
	return filterRows(input, func(row []datum.Datum) (bool, error) { return node.Condition.Keeps(&x.Env, row) }), err
}

// A projector is the operator of a plan.Project.
type projector struct {
	x     *Execution
	exprs []*expr.Expr
	input operator
	out   []datum.Datum
	held  int // bytes reserved for out
	begun bool
}

func (x *Execution) project(node *plan.Project, want demand) (operator, error) {
	input, err := x.open(node.Input, want)
	input = x.lookAhead(input, want, x.subqueryProbes(node.Exprs...)...)
	return &projector{x: x, exprs: node.Exprs, input: input, out: make([]datum.Datum, len(node.Exprs))}, err
}

func (p *projector) next() ([]datum.Datum, error) {
	row, err := p.input.next()
	first := !p.begun
	p.begun = true
	switch {
	case row == nil && err == nil && first && p.x.parent == nil:
		return nil, p.checkConstants()
	case row == nil || err != nil:
		return nil, err
	}
	return p.out, p.x.Env.EvalRow(p.out, p.exprs, row, &p.held)
}

// checkConstants reports the error of a column such as 1 / 0 although there is no row. PostgreSQL computes those as it plans.
func (p *projector) checkConstants() error {
	for _, e := range p.exprs {
		if e.Contains(func(part *expr.Expr) bool { return part.Op == expr.Column || part.Op == expr.Subquery }) {
			continue
		}
		_, err := e.Rewrite(func(part *expr.Expr) *expr.Expr {
			if part.Op == expr.Param && part.Index < len(p.x.plan.Parameters) {
				return expr.NewConst(p.x.Env.Params[part.Index], part.Type)
			}
			return nil
		}).Simplify(&p.x.Env)
		if err != nil {
			return err
		}
	}
	return nil
}

// appendKeys appends bytes that are the same for lists of equal values.
func appendKeys(dst []byte, values []datum.Datum) []byte {
	for _, value := range values {
		dst = datum.AppendKey(dst, value, datum.Order{})
	}
	return dst
}

func (x *Execution) limit(node *plan.Limit, above demand) (operator, error) {
	offset, err := x.rowCount(node.Offset, 0, pgerr.InvalidRowCountInOffset, "OFFSET")
	if err != nil {
		return nil, err
	}
	count, err := x.rowCount(node.Count, math.MaxInt64, pgerr.InvalidRowCountInLimit, "LIMIT")
	if err != nil {
		return nil, err
	}
	want := demand{certain: above.certain}
	if count < math.MaxInt32 && offset < math.MaxInt32 {
		want = demand{rows: count + offset, atMost: len(node.Ties) == 0, certain: min(count, above.certain) + offset}
	}
	input, err := x.open(node.Input, want)
	if len(node.Ties) > 0 {
		return x.withTies(input, node.Ties, offset, count), err
	}
	return &limiter{input, offset, count}, err
}

// A limiter is the operator of a plan.Limit. It has the rows that are left to skip, and to yield.
type limiter struct {
	input         operator
	offset, count int64
}

func (l *limiter) next() ([]datum.Datum, error) {
	if l.count == 0 {
		return nil, nil
	}
	if scan := l.scanBeneath(); scan != nil {
		skipped, err := scan.skip(l.offset)
		if err != nil {
			return nil, err
		}
		l.offset -= skipped
	}
	for l.count--; l.offset > 0; l.offset-- {
		if row, err := l.input.next(); row == nil || err != nil {
			return nil, err
		}
	}
	return l.input.next()
}

// scanBeneath returns the scan whose rows are still to be skipped, unless something is computed from them. That could fail, or have effects.
func (l *limiter) scanBeneath() *scanner {
	if l.offset == 0 {
		return nil
	}
	input := l.input
	if p, ok := input.(*projector); ok && !slices.ContainsFunc(p.exprs, func(e *expr.Expr) bool { return e.Op != expr.Column }) {
		input = p.input
	}
	scan, _ := input.(*scanner)
	return scan
}

// withTies is a limit that goes on while the rows tie with its last.
func (x *Execution) withTies(input operator, keys []*expr.Expr, offset, count int64) operatorFunc {
	key := keyMaker{exprs: keys}
	var last []byte
	return func() ([]datum.Datum, error) {
		for ; ; offset-- {
			row, err := input.next()
			if row == nil || err != nil {
				return nil, err
			}
			if offset > 0 {
				continue
			}
			if _, err := key.make(&x.Env, row); err != nil || count <= 0 && !bytes.Equal(key.bytes, last) {
				return nil, err
			}
			count, last = count-1, append(last[:0], key.bytes...)
			return row, nil
		}
	}
}

// rowCount evaluates a LIMIT or an OFFSET. NULL is the same as none.
func (x *Execution) rowCount(e *expr.Expr, none int64, code pgerr.Code, clause string) (int64, error) {
	if e == nil {
		return none, nil
	}
	value, err := e.Eval(&x.Env, nil)
	switch {
	case err != nil || value.IsNull():
		return none, err
	case value.Int() < 0:
		return 0, pgerr.New(code, "%s must not be negative", clause)
	}
	return value.Int(), nil
}
