package expr

import (
	"fmt"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
)

// A function's values never change: indexes hold them, and nodes of two releases compute them for each other.
// So wire.V4 corrects regular expressions, and wire.V5 date_part, by new functions, which the binder chooses once
// the cluster has that version. A stored expression goes on calling the Former ones until it is Revised.

// splitOffFormer makes f the function of a version, and returns the one that keeps its old signature and values.
func (f *Func) splitOffFormer(since wire.Version) *Func {
	former := *f
	former.revised = f
	former.Eval = func(env *Env, a Args) (datum.Datum, error) {
		env.inFormer = true
		defer func() { env.inFormer = false }()
		return f.Eval(env, a)
	}
	f.Former, f.Since, f.signature = &former, since, fmt.Sprint(f.signature, " v", since)
	return &former
}

// Revised returns e with the functions of a cluster version in place of their Former ones. Its values may differ from e's.
func (e *Expr) Revised(version wire.Version) *Expr {
	if e == nil {
		return nil
	}
	e, _ = e.mapArgs(func(arg *Expr) (*Expr, error) { return arg.Revised(version), nil })
	if e.Op == Call && e.Func.revised != nil && e.Func.revised.Since <= version {
		e = e.withArgs(e.Args)
		e.Func = e.Func.revised
	}
	return e
}

// callsSame reports whether two nodes have one function, or two that agree on their pattern or field.
func (e *Expr) callsSame(other *Expr) bool {
	switch {
	case e.Func == other.Func || e.Func == nil || other.Func == nil:
		return e.Func == other.Func
	case e.Func.Former != other.Func && e.Func.revised != other.Func:
		return false
	case e.Func.Name == "date_part":
		field, err := e.Args[0].Fold(nil)
		return err == nil && field.Op == Const && !roundsInSteps(datetime.ParseField(field.Value.Text()), e.Args[1].Type.Kind)
	}
	return !e.hadOtherValues(false)
}
