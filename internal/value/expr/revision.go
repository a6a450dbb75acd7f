package expr

import (
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
)

// A function's values never change: indexes hold them, and nodes of two releases compute them for each other.
// So wire.V4 corrects regular expressions by new functions, which the binder chooses once the cluster has that
// version. A stored expression goes on calling the Former ones until it is Revised.

// splitOffFormer makes f the function of wire.V4, and returns the one that keeps its old signature and values.
func (f *Func) splitOffFormer() *Func {
	former := *f
	former.revised = f
	former.Eval = func(env *Env, a Args) (datum.Datum, error) {
		env.formerRegexps = true
		defer func() { env.formerRegexps = false }()
		return f.Eval(env, a)
	}
	f.Former, f.Since, f.signature = &former, wire.V4, f.signature+" v4"
	return &former
}

// Revised returns e with the present functions in place of their Former ones. Its values may differ from e's.
func (e *Expr) Revised() *Expr {
	if e == nil {
		return nil
	}
	e, _ = e.mapArgs(func(arg *Expr) (*Expr, error) { return arg.Revised(), nil })
	if e.Op == Call && e.Func.revised != nil {
		e = e.withArgs(e.Args)
		e.Func = e.Func.revised
	}
	return e
}

// callsSame reports whether two nodes have one function, or two that agree on their pattern.
func (e *Expr) callsSame(other *Expr) bool {
	if e.Func == other.Func || e.Func == nil || other.Func == nil {
		return e.Func == other.Func
	}
	return (e.Func.Former == other.Func || e.Func.revised == other.Func) && !e.hadOtherValues(false)
}
