package expr

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
)

// Fold computes whatever in e is the same for every row of one execution:
// parameters, now(), and all that follows from them. What still depends on the
// time zone takes the zone with it. The new constants stay reserved in env. With
// a nil env, Fold is Simplify.
//
// As in PostgreSQL, an error in a constant part is reported here, unless a
// constant condition makes that part unreachable.
func (e *Expr) Fold(env *Env) (*Expr, error) {
	if env == nil {
		return e.Simplify(nil)
	}
	return folder{env: env}.run(e)
}

// FoldButNow is Fold, but leaves now() and its like to the Env of each evaluation.
func (e *Expr) FoldButNow(env *Env) (*Expr, error) { return folder{env: env, keepsNow: true}.run(e) }

// IsNow reports whether e is a call that gives the time of its transaction or statement.
func (e *Expr) IsNow() bool {
	return e.Op == Call && len(e.Args) == 0 && e.Func.signature != "" && e.Func.Volatility == Stable && isMoment(e.Type)
}

// ParsesTime reports whether e reads a date or a time from text, which may be a word such as 'now'.
func (e *Expr) ParsesTime() bool {
	return e.Contains(func(part *Expr) bool {
		return part.Op == Cast && isMoment(part.Type) && part.Args[0].Type.Elem().IsString()
	})
}

func isMoment(t datum.Type) bool { return datum.Date <= t.Kind && t.Kind <= datum.TimestampTZ }

// Simplify is Fold for a plan, which outlives its statement in a cache. It
// computes only what is immutable, cheap and small, and leaves the rest to each
// execution, which has a memory account. The work is counted in env, which may be nil.
func (e *Expr) Simplify(env *Env) (*Expr, error) {
	if env == nil {
		env = new(Env)
	}
	return folder{env: env, planning: true}.run(e)
}

type folder struct {
	env      *Env
	planning bool
	keepsNow bool
}

func (f folder) run(e *Expr) (_ *Expr, err error) {
	if e == nil {
		return nil, nil
	}
	defer catch(&err)
	return f.fold(e)
}

func (f folder) fold(e *Expr) (*Expr, error) {
	f.env.step(nodeWork)
	switch e.Op {
	case Const, Column:
		return e, nil
	case And, Or:
		return f.foldConnective(e)
	case Case, Switch:
		return f.foldCase(e)
	case Coalesce:
		return f.foldCoalesce(e)
	}
	mark := f.env.held
	e, err := e.mapArgs(f.fold)
	if err != nil {
		return nil, err
	}
	volatility := e.ownVolatility()
	switch {
	case e.isNullByArgument():
		return NewConst(datum.Null, e.Type), nil
	case volatility == Volatile || volatility == Stable && f.planning:
		return e, nil
	case f.keepsNow && e.IsNow():
		return e.withZone(f.env.Zone), nil
	case e.Op == Param && e.Index >= len(f.env.Params), e.Op == Subquery && f.env.Subqueries == nil:
		return e, nil // EXPLAIN has no values for these
	case allConstant(e.Args) && f.planning:
		return f.computeIfCheap(e)
	case allConstant(e.Args):
		d, err := e.eval(f.env, nil)
		if err == nil && e.Op != Param { // the constants that it was made from are garbage
			d, err = f.env.keepResult(mark, d)
		}
		return NewConst(d, e.Type), err
	case volatility == Stable:
		return e.withZone(f.env.Zone), nil
	case e.Op == In:
		return f.newIn(e.Args[0], e.Args[1:]), nil
	case e.Op == Any && e.Compare == Equal || e.Op == All && e.Compare == NotEqual:
		return f.foldMembership(e), nil
	}
	return e, nil
}

// computeIfCheap keeps the size of a plan in proportion to its statement's text.
func (f folder) computeIfCheap(e *Expr) (*Expr, error) {
	const maxGrowth = 256
	f.env.step(checkInterval / 64)
	d, err := e.Eval(nil, nil)
	if errors.Is(err, errOverSmallBudget) || len(d.Text()) > e.Size()+maxGrowth {
		return e, nil
	}
	return NewConst(d.Clone(), e.Type), err
}

// isNullByArgument reports whether a constant NULL makes e NULL for every row.
func (e *Expr) isNullByArgument() bool {
	return (e.Op.IsComparison() || e.Op == Call && !e.Func.TakesNulls) &&
		slices.ContainsFunc(e.Args, func(arg *Expr) bool { return arg.Op == Const && arg.Value.IsNull() })
}

func allConstant(list []*Expr) bool {
	return !slices.ContainsFunc(list, func(e *Expr) bool { return e.Op != Const })
}

func (f folder) foldConnective(e *Expr) (*Expr, error) {
	v := newTruthCombiner(e.Op == Or)
	open := make([]*Expr, 0, len(e.Args))
	for _, arg := range e.Args {
		folded, err := f.fold(arg)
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

func (f folder) foldCase(e *Expr) (*Expr, error) {
	wanted, arms := NewConst(datum.NewBool(true), boolType), e.Args
	var kept []*Expr
	var err error
	if e.Op == Switch {
		if wanted, err = f.fold(arms[0]); err != nil {
			return nil, err
		}
		kept, arms = []*Expr{wanted}, arms[1:]
	}
	for ; len(arms) > 1; arms = arms[2:] {
		candidate, err := f.fold(arms[0])
		if err != nil {
			return nil, err
		}
		if wanted.Op == Const && candidate.Op == Const {
			if !Equal.apply(f.env, wanted.Value, candidate.Value).Bool() {
				continue
			}
			arms = arms[1:2] // certain to be chosen if reached, like an ELSE
			break
		}
		result, err := f.fold(arms[1])
		if err != nil {
			return nil, err
		}
		kept = append(kept, candidate, result)
	}
	otherwise, err := f.fold(arms[0])
	if err != nil || len(kept) < 2 {
		return otherwise, err
	}
	return e.withArgs(append(kept, otherwise)), nil
}

func (f folder) foldCoalesce(e *Expr) (*Expr, error) {
	var kept []*Expr
	for _, arg := range e.Args {
		folded, err := f.fold(arg)
		if err != nil {
			return nil, err
		}
		if folded.Op == Const && folded.Value.IsNull() {
			continue
		}
		kept = append(kept, folded)
		if folded.Op == Const {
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
func (f folder) foldMembership(e *Expr) *Expr {
	array := e.Args[1]
	switch {
	case array.Op != Const:
		return e
	case array.Value.IsNull():
		return NewConst(datum.Null, boolType)
	case array.Value.Len() == 0:
		return NewConst(datum.NewBool(e.Op == All), boolType)
	}
	// A long array stays one value in a plan. Each execution expands it, and is charged for the nodes.
	const maxPlannedElements, nodeBytes = 4096, 144
	if !f.planning {
		f.env.reserve(nodeBytes * array.Value.Len())
	} else if array.Value.Len() > maxPlannedElements {
		return e
	}
	list := make([]*Expr, 0, array.Value.Len())
	for element := range array.Value.Elements() {
		list = append(list, NewConst(element, array.Type.Elem()))
	}
	if e.Op == All {
		return NewNot(f.newIn(e.Args[0], list))
	}
	return f.newIn(e.Args[0], list)
}

// newIn sorts a list of constants, so that a long one costs each row little.
func (f folder) newIn(value *Expr, list []*Expr) *Expr {
	e := &Expr{Op: In, Type: boolType, Args: append([]*Expr{value}, list...), sorted: allConstant(list)}
	if e.sorted {
		slices.SortStableFunc(e.Args[1:], func(a, b *Expr) int { return f.env.compare(a.Value, b.Value) })
	}
	return e
}

func compareConstants(a, b *Expr) int { return datum.Compare(a.Value, b.Value) }

// withZone fixes the zone of a stable operator whose arguments vary by row.
// None of those depends on anything else in the environment, unless it ParsesTime.
func (e Expr) withZone(zone *time.Location) *Expr {
	e.zone = cmp.Or(zone, time.UTC)
	return &e
}

// HasFixedZone reports whether Fold has fixed the zone of an operator in e that takes or gives a date or a time.
func (e *Expr) HasFixedZone() bool {
	isTime := func(e *Expr) bool { return datum.Date <= e.Type.Kind && e.Type.Kind <= datum.TimestampTZ }
	return e.Contains(func(part *Expr) bool {
		return part.zone != nil && (isTime(part) || slices.ContainsFunc(part.Args, isTime))
	})
}

// zoneName returns the name of the zone that Fold fixed, if it did.
func (e *Expr) zoneName() string {
	if e.zone == nil {
		return ""
	}
	return datetime.ZoneName(e.zone)
}
