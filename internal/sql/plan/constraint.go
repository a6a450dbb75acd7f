package plan

import (
	"cmp"
	"errors"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A constraint is a condition seen as the set of values that it allows one key.
// The set is known only at execution; its shape is known to the planner.
type constraint struct {
	values   func(*expr.Env) (valueSet, error)
	shape    shape
	count    float64    // about how many values it allows, if its shape is onePoint or points
	exact    bool       // the condition holds for every value of the set
	equal    *expr.Expr // if the condition is key = equal, and no more
	parallel *expr.Expr // if the condition is an expr.ParallelAny of the key, and no more
}

// A shape is what the planner knows of a set, narrowest first.
type shape uint8

const (
	onePoint shape = iota
	points
	bounded
	from // has a lower bound
	upTo // has an upper bound
	wide // excludes only a few values
)

var (
	trueConst  = expr.NewConst(datum.NewBool(true), datum.Bool.Type())
	falseConst = expr.NewConst(datum.NewBool(false), datum.Bool.Type())
)

// constrain returns what condition demands of key, or nil if it cannot tell.
func constrain(key, condition *expr.Expr) *constraint {
	args := condition.Args
	switch op := condition.Op; {
	case condition.Equal(key):
		return comparison(key, key, expr.Equal, trueConst)
	case op == expr.And:
		return allOf(constrainEach(key, args))
	case op == expr.Or:
		return anyOf(constrainEach(key, args))
	case op == expr.Not:
		return negation(key, args[0])
	case op == expr.Distinct && args[0].Equal(key) && isTruth(args[1]): // IS NOT TRUE, or IS NOT FALSE
		return anyOf([]*constraint{fixed(compared(expr.Equal, datum.NewBool(!args[1].Value.Bool())), onePoint), fixed(valueSet{null: true}, onePoint)})
	case op == expr.IsNull && args[0].Equal(key):
		return fixed(valueSet{null: true}, onePoint)
	case op.IsComparison():
		if c := comparison(key, args[0], op, args[1]); c != nil {
			return c
		}
		return comparison(key, args[1], op.Flip(), args[0])
	case op == expr.In:
		options := make([]*constraint, len(args)-1)
		for i, value := range args[1:] {
			options[i] = comparison(key, args[0], expr.Equal, value)
			if options[i] == nil {
				return nil
			}
		}
		return anyOf(options)
	case op == expr.Any && condition.Compare == expr.Equal:
		return membership(key, condition)
	case op == expr.RowCompare:
		return inexact(comparison(key, args[0], orEqual(condition.Compare), args[len(args)/2]))
	case isLike(condition):
		return like(key, condition)
	}
	return nil
}

func constrainEach(key *expr.Expr, conditions []*expr.Expr) []*constraint {
	each := make([]*constraint, len(conditions))
	for i, condition := range conditions {
		each[i] = constrain(key, condition)
	}
	return each
}

func fixed(set valueSet, shape shape) *constraint {
	return &constraint{values: func(*expr.Env) (valueSet, error) { return set, nil }, shape: shape, count: 1, exact: true}
}

func inexact(c *constraint) *constraint {
	if c != nil {
		c.exact, c.equal = false, nil
	}
	return c
}

func orEqual(op expr.Op) expr.Op {
	switch op {
	case expr.Less:
		return expr.LessEqual
	case expr.Greater:
		return expr.GreaterEqual
	}
	return op
}

func negation(key, negated *expr.Expr) *constraint {
	switch {
	case negated.Equal(key):
		return comparison(key, key, expr.Equal, falseConst)
	case negated.Op == expr.IsNull && negated.Args[0].Equal(key):
		return fixed(notNull, wide)
	case negated.Op == expr.Distinct:
		return cmp.Or(sameness(key, negated.Args[0], negated.Args[1]), sameness(key, negated.Args[1], negated.Args[0]))
	}
	return nil
}

func isTruth(e *expr.Expr) bool { return e.Equal(trueConst) || e.Equal(falseConst) }

// sameness is the constraint of "subject IS NOT DISTINCT FROM value", which IS TRUE and IS FALSE are too.
func sameness(key, subject, value *expr.Expr) *constraint {
	switch {
	case value.Equal(trueConst):
		return constrain(key, subject)
	case value.Op == expr.Const && !value.Value.IsNull():
		return comparison(key, subject, expr.Equal, value)
	case !subject.Equal(key) || !isRowIndependent(value):
		return nil
	}
	return &constraint{shape: onePoint, count: 1, exact: true, values: func(env *expr.Env) (valueSet, error) {
		v, err := value.Eval(env, nil)
		set := compared(expr.Equal, v)
		set.null = v.IsNull()
		return set, err
	}}
}

var comparisonShapes = map[expr.Op]shape{
	expr.Equal: onePoint, expr.NotEqual: wide,
	expr.Less: upTo, expr.LessEqual: upTo, expr.Greater: from, expr.GreaterEqual: from,
}

// comparison is the constraint of "subject op value".
func comparison(key, subject *expr.Expr, op expr.Op, value *expr.Expr) *constraint {
	via, ok := conversionOf(key, subject)
	if !ok || !isRowIndependent(value) {
		return nil
	}
	c := &constraint{shape: max(comparisonShapes[op], via.narrowest), count: 1, exact: via.exact}
	if op == expr.Equal && subject.Equal(key) {
		c.equal = value
	}
	c.values = func(env *expr.Env) (valueSet, error) {
		v, err := value.Eval(env, nil)
		if err != nil {
			return valueSet{}, err
		}
		return via.preimage(compared(op, v), env), nil
	}
	return c
}

// rangeBytes is about what one value of a list takes, as a range and as a key.
const rangeBytes = 160

// errTooManyValues ends an attempt to prove something, while planning, about a long array.
var errTooManyValues = errors.New("plan: too many values")

// membership is the constraint of "subject = ANY(array)".
func membership(key, condition *expr.Expr) *constraint {
	subject, array := condition.Args[0], condition.Args[1]
	via, ok := conversionOf(key, subject)
	if !ok || !isRowIndependent(array) {
		return nil
	}
	values := func(env *expr.Env) (set valueSet, err error) {
		v, err := array.Eval(env, nil)
		if err != nil || v.IsNull() {
			return set, err
		}
		if env == nil && v.Len() > maxRanges {
			return set, errTooManyValues
		}
		if env != nil {
			if err := env.Reserve(v.Len() * rangeBytes); err != nil {
				return set, err
			}
		}
		for element := range v.Elements() {
			set.include(compared(expr.Equal, element))
		}
		set.normalize()
		return via.preimage(set, env), nil
	}
	c := &constraint{values: values, shape: max(points, via.narrowest), count: unknownList, exact: via.exact}
	if array.Op == expr.Const {
		c.count = float64(array.Value.Len())
	}
	if condition.Index > 0 {
		c.count = 1 // a probe is estimated for one key of its batch
		if subject.Equal(key) {
			c.parallel = condition
		}
	}
	return c
}

func isLike(e *expr.Expr) bool { return e.Op == expr.Call && e.Func.Name == "~~" }

// like constrains a key to the fixed start of a pattern. The pattern must be
// a constant: an index is worse than the table for one that starts with %.
func like(key, condition *expr.Expr) *constraint {
	subject, prefix, ok := condition.LikePrefix()
	if !ok || prefix == "" || !subject.Equal(key) {
		return nil
	}
	return inexact(fixed(prefixed(prefix), bounded))
}

// allOf is the constraint of a conjunction. A nil part only makes it inexact.
func allOf(parts []*constraint) *constraint {
	var all *constraint
	exact := true
	for i, part := range parts {
		exact = exact && part != nil && part.exact
		switch {
		case all == nil:
			all = part
		case i >= maxConstraints:
			exact = false
		case part != nil:
			all = both(all, part)
		}
	}
	if all == nil || all.exact == exact {
		return all
	}
	return &constraint{values: all.values, shape: all.shape, count: all.count}
}

func both(a, b *constraint) *constraint {
	c := &constraint{shape: min(a.shape, b.shape), count: a.count, exact: a.exact && b.exact}
	if b.shape < a.shape {
		c.count = b.count
	}
	if c.shape == from && max(a.shape, b.shape) == upTo {
		c.shape = bounded
	}
	c.values = func(env *expr.Env) (valueSet, error) {
		first, err := a.values(env)
		if err != nil {
			return first, err
		}
		second, err := b.values(env)
		if err == nil && env != nil {
			err = env.Step((first.size() + second.size()) * rangeBytes)
		}
		return first.intersect(second), err
	}
	return c
}

// anyOf is the constraint of a disjunction.
func anyOf(options []*constraint) *constraint {
	if len(options) == 1 {
		return options[0]
	}
	c := &constraint{shape: points, exact: true}
	for _, option := range options {
		if option == nil {
			return nil
		}
		c.shape, c.count, c.exact = max(c.shape, option.shape), c.count+option.count, c.exact && option.exact
	}
	c.values = func(env *expr.Env) (set valueSet, err error) {
		for _, option := range options {
			values, err := option.values(env)
			if err != nil {
				return set, err
			}
			set.include(values)
		}
		set.normalize()
		return set, nil
	}
	return c
}
