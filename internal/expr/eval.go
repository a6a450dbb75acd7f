package expr

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/datum"
)

// An Env is what an expression may need besides its row. A nil one will do for
// an expression that is immutable, or stable and folded.
type Env struct {
	Context         context.Context
	Params          []datum.Datum
	Zone            *time.Location // nil is UTC
	TransactionTime time.Time
	StatementTime   time.Time
	Session         any // for the functions that are not built in
}

var emptyEnv Env

// Holds reports whether the condition e is TRUE of a row. An absent one is.
func (e *Expr) Holds(env *Env, row []datum.Datum) (bool, error) {
	if e == nil {
		return true, nil
	}
	d, err := e.Eval(env, row)
	return err == nil && d.Bool(), err
}

// Eval computes e for a row. The result may alias the row's values.
func (e *Expr) Eval(env *Env, row []datum.Datum) (datum.Datum, error) {
	switch e.Op {
	case Const:
		return e.Value, nil
	case Column:
		return row[e.Index], nil
	case Param:
		if env != nil && e.Index < len(env.Params) {
			return env.Params[e.Index], nil
		}
	case And, Or:
		return e.evalConnective(env, row)
	case Equal, NotEqual, Less, LessEqual, Greater, GreaterEqual, Distinct, Any, All:
		return e.evalComparison(env, row)
	case Not, IsNull, Cast:
		return e.evalUnary(env, row)
	case In:
		return e.evalIn(env, row)
	case RowCompare:
		return e.evalRowCompare(env, row)
	case Case, Switch:
		return e.evalCase(env, row)
	case Coalesce:
		for _, arg := range e.Args {
			if d, err := arg.Eval(env, row); err != nil || !d.IsNull() {
				return d, err
			}
		}
		return datum.Null, nil
	case Array:
		elements, err := evalAll(make([]datum.Datum, 0, len(e.Args)), e.Args, env, row)
		return datum.NewArray(elements), err
	case Call:
		return e.evalCall(env, row)
	}
	return datum.Null, fmt.Errorf("expr: %s has no value here", e)
}

func evalAll(dst []datum.Datum, args []*Expr, env *Env, row []datum.Datum) ([]datum.Datum, error) {
	for _, arg := range args {
		d, err := arg.Eval(env, row)
		if err != nil {
			return nil, err
		}
		dst = append(dst, d)
	}
	return dst, nil
}

// A verdict combines truth values by three-valued logic. One of them may be
// decisive: TRUE for OR and ANY, FALSE for AND and ALL. Failing that, any NULL
// makes the whole NULL.
type verdict struct {
	decisive, result datum.Datum
}

func newVerdict(decisive bool) verdict {
	return verdict{datum.NewBool(decisive), datum.NewBool(!decisive)}
}

// add takes in one truth value, and reports whether it decided the result.
func (v *verdict) add(truth datum.Datum) bool {
	decided := truth == v.decisive
	if decided || truth.IsNull() {
		v.result = truth
	}
	return decided
}

func (e *Expr) evalConnective(env *Env, row []datum.Datum) (datum.Datum, error) {
	v := newVerdict(e.Op == Or)
	for _, arg := range e.Args {
		if truth, err := arg.Eval(env, row); err != nil || v.add(truth) {
			return v.result, err
		}
	}
	return v.result, nil
}

// acceptedOrders has, for each comparison, a bit for below, equal and above.
var acceptedOrders = [...]uint8{Equal: 0b010, NotEqual: 0b101, Less: 0b001, LessEqual: 0b011, Greater: 0b100, GreaterEqual: 0b110}

func (op Op) apply(left, right datum.Datum) datum.Datum {
	if left.IsNull() || right.IsNull() {
		return datum.Null
	}
	return datum.NewInt(int64(acceptedOrders[op] >> (datum.Compare(left, right) + 1) & 1))
}

func (e *Expr) evalComparison(env *Env, row []datum.Datum) (datum.Datum, error) {
	left, err := e.Args[0].Eval(env, row)
	if err != nil {
		return datum.Null, err
	}
	right, err := e.Args[1].Eval(env, row)
	switch {
	case e.Op.IsComparison():
		return e.Op.apply(left, right), err
	case e.Op == Distinct:
		return datum.NewBool(datum.Compare(left, right) != 0), err
	case err != nil || right.IsNull():
		return datum.Null, err
	}
	v := newVerdict(e.Op == Any)
	for _, element := range right.Elements() {
		if v.add(e.Compare.apply(left, element)) {
			break
		}
	}
	return v.result, nil
}

func (e *Expr) evalUnary(env *Env, row []datum.Datum) (datum.Datum, error) {
	d, err := e.Args[0].Eval(env, row)
	switch {
	case e.Op == IsNull:
		return datum.NewBool(d.IsNull()), err
	case err != nil || d.IsNull():
		return datum.Null, err
	case e.Op == Not:
		return datum.NewBool(!d.Bool()), nil
	}
	if d, err = convert(d, e.Args[0].Type, e.Type.Base(), e.ownEnv(env).Zone); err != nil || d.IsNull() {
		return datum.Null, err
	}
	return e.Type.Fit(d, e.Explicit)
}

func (e *Expr) evalIn(env *Env, row []datum.Datum) (datum.Datum, error) {
	value, err := e.Args[0].Eval(env, row)
	if err != nil || value.IsNull() {
		return datum.Null, err
	}
	list := e.Args[1:]
	if e.sorted {
		_, found := slices.BinarySearchFunc(list, value, func(item *Expr, d datum.Datum) int { return datum.Compare(item.Value, d) })
		if !found && list[len(list)-1].Value.IsNull() {
			return datum.Null, nil
		}
		return datum.NewBool(found), nil
	}
	v := newVerdict(true)
	for _, item := range list {
		if d, err := item.Eval(env, row); err != nil || v.add(Equal.apply(value, d)) {
			return v.result, err
		}
	}
	return v.result, nil
}

// evalRowCompare lets the first pair of fields that are not equal decide.
func (e *Expr) evalRowCompare(env *Env, row []datum.Datum) (datum.Datum, error) {
	width := len(e.Args) / 2
	for i := 0; ; i++ {
		left, err := e.Args[i].Eval(env, row)
		if err != nil {
			return datum.Null, err
		}
		right, err := e.Args[width+i].Eval(env, row)
		if err != nil || i == width-1 || !Equal.apply(left, right).Bool() {
			return e.Compare.apply(left, right), err
		}
	}
}

func (e *Expr) evalCase(env *Env, row []datum.Datum) (datum.Datum, error) {
	wanted, arms := datum.NewBool(true), e.Args
	if e.Op == Switch {
		var err error
		if wanted, err = arms[0].Eval(env, row); err != nil {
			return datum.Null, err
		}
		arms = arms[1:]
	}
	for ; len(arms) > 1; arms = arms[2:] {
		candidate, err := arms[0].Eval(env, row)
		if err != nil {
			return datum.Null, err
		}
		if Equal.apply(wanted, candidate).Bool() {
			return arms[1].Eval(env, row)
		}
	}
	return arms[0].Eval(env, row)
}

func (e *Expr) evalCall(env *Env, row []datum.Datum) (datum.Datum, error) {
	args, sawNull := Args{call: e}, false
	for i, arg := range e.Args {
		d, err := arg.Eval(env, row)
		if err != nil {
			return datum.Null, err
		}
		if sawNull = sawNull || d.IsNull(); i < len(args.first) {
			args.first[i] = d
		} else {
			args.rest = append(args.rest, d)
		}
	}
	if sawNull && !e.Func.TakesNulls {
		return datum.Null, nil
	}
	return e.Func.Eval(e.ownEnv(env), args)
}

// ownEnv returns the environment for e's own operator, which is never nil.
func (e *Expr) ownEnv(env *Env) *Env {
	switch {
	case e.zoned != nil:
		return e.zoned
	case env == nil:
		return &emptyEnv
	}
	return env
}
