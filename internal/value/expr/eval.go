package expr

import (
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

// An Env is what an expression may need besides its row, and the Meter that its
// evaluation is charged to. An expression that is immutable, or stable and
// folded, can be evaluated with a nil Env, which has the limits of WithSmallBudget.
type Env struct {
	Meter
	Params          []datum.Datum
	Zone            *time.Location // nil is UTC
	TransactionTime time.Time
	StatementTime   time.Time
	Session         any // for the functions that are not built in
	Subqueries      Subqueries
	Version         wire.Version // of the cluster, while a statement is bound

	uncorrected wire.Version // during a call of a Former function, the first version whose correction it lacks
}

// Subqueries runs the subqueries of a statement.
type Subqueries interface {
	// Subquery returns the value of a Subquery node, given those of its Args.
	Subquery(e *Expr, args []datum.Datum) (datum.Datum, error)
}

// Holds reports whether the condition e is TRUE of a row. An absent one is.
// As in PostgreSQL, it evaluates no conjunct after one that is FALSE or NULL.
func (e *Expr) Holds(env *Env, row []datum.Datum) (_ bool, err error) {
	switch {
	case e == nil:
		return true, nil
	case e.Op == And && env != nil:
		defer catch(&err)
		for _, arg := range e.Args {
			env.step(nodeWork)
			if truth, err := arg.eval(env, row); err != nil || !truth.Bool() {
				return false, err
			}
		}
		return true, nil
	}
	d, err := e.Eval(env, row)
	return err == nil && d.Bool(), err
}

// Eval computes e for a row. The result may alias the row's values. If it has
// bytes of its own, they stay reserved in env.
func (e *Expr) Eval(env *Env, row []datum.Datum) (d datum.Datum, err error) {
	switch {
	case e.Op == Column && e.Index < len(row):
		return row[e.Index], nil
	case e.Op == Const:
		return e.Value, nil
	case env == nil:
		WithSmallBudget(func(env *Env) { d, err = e.Eval(env, row) })
		return d, err
	}
	defer catch(&err)
	return e.eval(env, row)
}

// EvalRow evaluates exprs into the start of dst, for a caller that passes the
// values on to be sorted, stored or sent. It first releases the row before, whose
// reservation is *held, and leaves this row's there.
//
// That includes one copy of whatever the result is larger than the input by. A
// list can name one large value a thousand times, and its reader copies each.
func (env *Env) EvalRow(dst []datum.Datum, exprs []*Expr, row []datum.Datum, held *int) (err error) {
	defer catch(&err)
	env.Release(*held)
	*held = 0
	mark := env.held
	if _, err := evalAll(dst[:0], exprs, env, row); err != nil {
		return err
	}
	if size := bytesOf(dst[:len(exprs)]); size > chargeStep {
		env.reserve(max(size-bytesOf(row), 0))
	}
	*held = env.held - mark
	return nil
}

func bytesOf(values []datum.Datum) (bytes int) {
	for i := range values {
		bytes += len(values[i].Text())
	}
	return bytes
}

func (e *Expr) eval(env *Env, row []datum.Datum) (d datum.Datum, err error) {
	switch {
	case e.Op == Const:
		return e.Value, nil
	case e.Op == Column:
		return row[e.Index], nil
	case e.Op == Param && e.Index < len(env.Params):
		return env.Params[e.Index], nil
	}
	mark := env.held
	switch e.Op {
	case And, Or:
		d, err = e.evalConnective(env, row)
	case Equal, NotEqual, Less, LessEqual, Greater, GreaterEqual, Distinct, Any, All:
		d, err = e.evalComparison(env, row)
	case Not, IsNull, Cast:
		d, err = e.evalUnary(env, row)
	case In:
		d, err = e.evalIn(env, row)
	case RowCompare:
		d, err = e.evalRowCompare(env, row)
	case Case, Switch:
		d, err = e.evalCase(env, row)
	case Coalesce:
		for i := 0; i < len(e.Args) && d.IsNull() && err == nil; i++ {
			env.step(nodeWork)
			d, err = e.Args[i].eval(env, row)
		}
	case Array:
		d, err = e.evalArray(env, row)
	case Call:
		d, err = e.evalCall(env, row)
	case Subquery:
		d, err = e.evalSubquery(env, row)
	default:
		err = fmt.Errorf("expr: %s has no value here", e)
	}
	switch {
	case err != nil:
		env.ReleaseTo(mark)
		return datum.Null, err
	case env.held == mark && d.Text() == "":
		return d, nil
	}
	return env.keepResult(mark, d)
}

func evalAll(dst []datum.Datum, args []*Expr, env *Env, row []datum.Datum) ([]datum.Datum, error) {
	for _, arg := range args {
		if arg.Op == Column {
			dst = append(dst, row[arg.Index])
			continue
		}
		d, err := arg.eval(env, row)
		if err != nil {
			return nil, err
		}
		dst = append(dst, d)
	}
	return dst, nil
}

func (e *Expr) evalSubquery(env *Env, row []datum.Datum) (datum.Datum, error) {
	env.step(nodeWork)
	args := make([]datum.Datum, len(e.Args)) // not by evalAll, whose every dst would then escape to the heap
	for i, arg := range e.Args {
		var err error
		if args[i], err = arg.eval(env, row); err != nil {
			return datum.Null, err
		}
	}
	return env.Subqueries.Subquery(e, args)
}

func (e *Expr) evalArray(env *Env, row []datum.Datum) (datum.Datum, error) {
	var array arrayBuilder
	for _, arg := range e.Args {
		d, err := arg.eval(env, row)
		if err == nil {
			err = array.add(env, d)
		}
		if err != nil {
			return datum.Null, err
		}
	}
	return array.result(), nil
}

// An arrayBuilder makes an array from its elements, in reserved memory.
type arrayBuilder struct {
	encoded []byte
	count   int
}

func (b *arrayBuilder) add(env *Env, element datum.Datum) (err error) {
	env.step(nodeWork)
	// Size is never less than the length of the encoding.
	if b.encoded, err = env.grow(b.encoded, element.Size()); err == nil {
		b.encoded, b.count = datum.AppendValues(b.encoded, []datum.Datum{element}), b.count+1
	}
	return err
}

func (b *arrayBuilder) result() datum.Datum { return datum.TakeArray(b.encoded, b.count) }

// A truthCombiner combines truth values by three-valued logic. One of them may be
// decisive: TRUE for OR and ANY, FALSE for AND and ALL. Failing that, any NULL
// makes the whole NULL.
type truthCombiner struct {
	decisive, result datum.Datum
}

func newTruthCombiner(decisive bool) truthCombiner {
	return truthCombiner{datum.NewBool(decisive), datum.NewBool(!decisive)}
}

// add takes in one truth value, and reports whether it decided the result.
func (v *truthCombiner) add(truth datum.Datum) bool {
	decided := truth == v.decisive
	if decided || truth.IsNull() {
		v.result = truth
	}
	return decided
}

func (e *Expr) evalConnective(env *Env, row []datum.Datum) (datum.Datum, error) {
	v := newTruthCombiner(e.Op == Or)
	for _, arg := range e.Args {
		env.step(nodeWork)
		if truth, err := arg.eval(env, row); err != nil || v.add(truth) {
			return v.result, err
		}
	}
	return v.result, nil
}

// acceptedOrders has, for each comparison, a bit for below, equal and above.
var acceptedOrders = [...]uint8{Equal: 0b010, NotEqual: 0b101, Less: 0b001, LessEqual: 0b011, Greater: 0b100, GreaterEqual: 0b110}

func (op Op) apply(env *Env, left, right datum.Datum) datum.Datum {
	env.step(nodeWork + left.Work() + right.Work())
	if left.IsNull() || right.IsNull() {
		return datum.Null
	}
	return datum.NewInt(int64(acceptedOrders[op] >> (datum.Compare(left, right) + 1) & 1))
}

func (e *Expr) evalComparison(env *Env, row []datum.Datum) (datum.Datum, error) {
	left, err := e.Args[0].eval(env, row)
	if err != nil {
		return datum.Null, err
	}
	right, err := e.Args[1].eval(env, row)
	switch {
	case e.Op.IsComparison():
		return e.Op.apply(env, left, right), err
	case e.Op == Distinct:
		return datum.NewBool(env.compare(left, right) != 0), err
	case err != nil || right.IsNull():
		return datum.Null, err
	}
	v := newTruthCombiner(e.Op == Any)
	for element := range right.Elements() {
		if v.add(e.Compare.apply(env, left, element)) {
			break
		}
	}
	return v.result, nil
}

func (e *Expr) evalUnary(env *Env, row []datum.Datum) (datum.Datum, error) {
	d, err := e.Args[0].eval(env, row)
	switch {
	case e.Op == IsNull:
		return datum.NewBool(d.IsNull()), err
	case err != nil || d.IsNull():
		return datum.Null, err
	case e.Op == Not:
		return datum.NewBool(!d.Bool()), nil
	}
	return e.cast(env, d, e.Args[0].Type, e.Type)
}

func (e *Expr) evalIn(env *Env, row []datum.Datum) (datum.Datum, error) {
	value, err := e.Args[0].eval(env, row)
	if err != nil || value.IsNull() {
		return datum.Null, err
	}
	list := e.Args[1:]
	if e.sorted {
		_, found := slices.BinarySearchFunc(list, value, func(item *Expr, d datum.Datum) int { return env.compare(item.Value, d) })
		if !found && list[len(list)-1].Value.IsNull() {
			return datum.Null, nil
		}
		return datum.NewBool(found), nil
	}
	v := newTruthCombiner(true)
	for _, item := range list {
		if d, err := item.eval(env, row); err != nil || v.add(Equal.apply(env, value, d)) {
			return v.result, err
		}
	}
	return v.result, nil
}

// evalRowCompare lets the first pair of fields that are not equal decide.
func (e *Expr) evalRowCompare(env *Env, row []datum.Datum) (datum.Datum, error) {
	width := len(e.Args) / 2
	for i := 0; ; i++ {
		left, err := e.Args[i].eval(env, row)
		if err != nil {
			return datum.Null, err
		}
		right, err := e.Args[width+i].eval(env, row)
		if err != nil || i == width-1 || !Equal.apply(env, left, right).Bool() {
			return e.Compare.apply(env, left, right), err
		}
	}
}

func (e *Expr) evalCase(env *Env, row []datum.Datum) (datum.Datum, error) {
	wanted, arms := datum.NewBool(true), e.Args
	if e.Op == Switch {
		var err error
		if wanted, err = arms[0].eval(env, row); err != nil {
			return datum.Null, err
		}
		arms = arms[1:]
	}
	for ; len(arms) > 1; arms = arms[2:] {
		candidate, err := arms[0].eval(env, row)
		if err != nil {
			return datum.Null, err
		}
		if Equal.apply(env, wanted, candidate).Bool() {
			return arms[1].eval(env, row)
		}
	}
	return arms[0].eval(env, row)
}

// evalCall charges every function for one pass over its arguments, and for the
// copies of them that it declares. One that can do more charges that itself.
func (e *Expr) evalCall(env *Env, row []datum.Datum) (datum.Datum, error) {
	args, sawNull := Args{call: e}, false
	bytes, work := 0, e.Func.work
	for i, arg := range e.Args {
		d, err := arg.eval(env, row)
		if err != nil {
			return datum.Null, err
		}
		bytes, work = bytes+len(d.Text()), work+nodeWork+d.Work()
		sawNull = sawNull || d.IsNull()
		if i < len(args.first) {
			args.first[i] = d
		} else {
			args.rest = append(args.rest, d)
		}
	}
	env.step(work)
	if sawNull && !e.Func.TakesNulls {
		return datum.Null, nil
	}
	if fault.On("expr.panic") {
		if e.Func.Name == "reverse" {
			panic("the switch expr.panic is on")
		}
	}
	if e.Func.copies > 0 {
		env.reserve(e.Func.copies * bytes)
	}
	if e.zone != nil {
		return e.callInZone(env, args)
	}
	return e.Func.Eval(env, args)
}

// callInZone calls e's function in the time zone that Fold fixed.
func (e *Expr) callInZone(env *Env, args Args) (datum.Datum, error) {
	defer func(zone *time.Location) { env.Zone = zone }(env.Zone)
	env.Zone = e.zone
	return e.Func.Eval(env, args)
}
