package expr

import (
	"cmp"
	"slices"
	"time"

	"ledgerline/internal/datum"
)

// Fold computes whatever in e is the same for every row of one execution:
// parameters, now(), and all that follows from them. What still depends on the
// time zone takes the zone with it. With a nil env, it folds only what is
// immutable.
//
// As in PostgreSQL, an error in a constant part is reported here, unless a
// constant condition makes that part unreachable.
func (e *Expr) Fold(env *Env) (*Expr, error) {
	if e == nil {
		return nil, nil
	}
	switch e.Op {
	case Const, Column, AggregateRef:
		return e, nil
	case And, Or:
		return e.foldConnective(env)
	case Case, Switch:
		return e.foldCase(env)
	case Coalesce:
		return e.foldCoalesce(env)
	}
	e, err := e.mapArgs(func(arg *Expr) (*Expr, error) { return arg.Fold(env) })
	if err != nil {
		return nil, err
	}
	volatility := e.ownVolatility()
	switch {
	case e.isNullByArgument():
		return NewConst(datum.Null, e.Type), nil
	case volatility == Volatile || volatility == Stable && env == nil:
		return e, nil
	case allConstant(e.Args):
		d, err := e.Eval(env, nil)
		return NewConst(d, e.Type), err
	case volatility == Stable:
		return e.withZone(env.Zone), nil
	case e.Op == In:
		return newIn(e.Args[0], e.Args[1:]), nil
	case e.Op == Any && e.Compare == Equal || e.Op == All && e.Compare == NotEqual:
		return e.foldMembership(), nil
	}
	return e, nil
}

// isNullByArgument reports whether a constant NULL makes e NULL for every row.
func (e *Expr) isNullByArgument() bool {
	return (e.Op.IsComparison() || e.Op == Call && !e.Func.TakesNulls) &&
		slices.ContainsFunc(e.Args, func(arg *Expr) bool { return arg.Op == Const && arg.Value.IsNull() })
}

func allConstant(list []*Expr) bool {
	return !slices.ContainsFunc(list, func(e *Expr) bool { return e.Op != Const })
}

func (e *Expr) foldConnective(env *Env) (*Expr, error) {
	v := newVerdict(e.Op == Or)
	open := make([]*Expr, 0, len(e.Args))
	for _, arg := range e.Args {
		folded, err := arg.Fold(env)
		switch {
		case err != nil:
			return nil, err
		case folded.Op != Const:
			open = append(open, folded)
		case v.add(folded.Value):
			return folded, nil
		}
	}
	if v.result.IsNull() || len(open) == 0 {
		open = append(open, NewConst(v.result, boolType))
	}
	return connect(e.Op, open), nil
}

func (e *Expr) foldCase(env *Env) (*Expr, error) {
	wanted, arms := NewConst(datum.NewBool(true), boolType), e.Args
	var kept []*Expr
	var err error
	if e.Op == Switch {
		if wanted, err = arms[0].Fold(env); err != nil {
			return nil, err
		}
		kept, arms = []*Expr{wanted}, arms[1:]
	}
	for ; len(arms) > 1; arms = arms[2:] {
		candidate, err := arms[0].Fold(env)
		if err != nil {
			return nil, err
		}
		if wanted.Op == Const && candidate.Op == Const {
			if !Equal.apply(wanted.Value, candidate.Value).Bool() {
				continue
			}
			arms = arms[1:2] // certain to be chosen if reached, like an ELSE
			break
		}
		result, err := arms[1].Fold(env)
		if err != nil {
			return nil, err
		}
		kept = append(kept, candidate, result)
	}
	otherwise, err := arms[0].Fold(env)
	if err != nil || len(kept) < 2 {
		return otherwise, err
	}
	return e.withArgs(append(kept, otherwise)), nil
}

func (e *Expr) foldCoalesce(env *Env) (*Expr, error) {
	var kept []*Expr
	for _, arg := range e.Args {
		folded, err := arg.Fold(env)
		if err != nil {
			return nil, err
		}
		if folded.Op == Const && folded.Value.IsNull() {
			continue
		}
		if kept = append(kept, folded); folded.Op == Const {
			break
		}
	}
	switch len(kept) {
	case 0:
		return NewConst(datum.Null, e.Type), nil
	case 1:
		return kept[0], nil
	}
	return e.withArgs(kept), nil
}

// foldMembership turns = ANY and <> ALL of a known array into IN and NOT IN.
func (e *Expr) foldMembership() *Expr {
	array := e.Args[1]
	switch {
	case array.Op != Const:
		return e
	case array.Value.IsNull():
		return NewConst(datum.Null, boolType)
	case array.Value.Len() == 0:
		return NewConst(datum.NewBool(e.Op == All), boolType)
	}
	list := make([]*Expr, array.Value.Len())
	for i, element := range array.Value.Elements() {
		list[i] = NewConst(element, array.Type.Elem())
	}
	if e.Op == All {
		return NewNot(newIn(e.Args[0], list))
	}
	return newIn(e.Args[0], list)
}

// newIn sorts a list of constants, so that a long one costs each row little.
func newIn(value *Expr, list []*Expr) *Expr {
	e := &Expr{Op: In, Type: boolType, Args: append([]*Expr{value}, list...), sorted: allConstant(list)}
	if e.sorted {
		slices.SortStableFunc(e.Args[1:], compareConstants)
	}
	return e
}

func compareConstants(a, b *Expr) int { return datum.Compare(a.Value, b.Value) }

// withZone fixes the zone of a stable operator whose arguments vary by row.
// None of those depends on anything else in the environment.
func (e Expr) withZone(zone *time.Location) *Expr {
	e.zoned = &Env{Zone: cmp.Or(zone, time.UTC)}
	return &e
}

// zoneName returns the name of the zone that Fold fixed, if it did.
func (e *Expr) zoneName() string {
	if e.zoned == nil {
		return ""
	}
	return e.zoned.Zone.String()
}
