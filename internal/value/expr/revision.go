package expr

import (
	"fmt"
	"strings"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
)

// A function's values never change: indexes hold them, and nodes of two releases compute them for each other.
// So a format version corrects one by a new function, which the binder chooses once the catalog has that revision
// (catalog.Schema.Revision). A stored expression goes on calling the Former one until it is Revised.

// corrections has, oldest first, the versions that have corrected the builtins with some property.
var corrections = []struct {
	property string
	version  wire.Version
}{
	{"regexp", wire.V4},  // bounds and groups: see regexp_former.go
	{"rounded", wire.V5}, // the last bit of date_part
	{"regexp", wire.V6},  // classes and case beyond ASCII: see regexp_unicode.go
	{"words", wire.V6},   // what initcap takes for a letter
	{"network", wire.V6}, // the text of an address: see network_former.go, which corrects casts too
}

// splitOffFormer makes f the function of a version, and returns the one that keeps its old signature and values.
func (f *Func) splitOffFormer(since wire.Version) *Func {
	former := *f
	former.revised = f
	former.Eval = func(env *Env, a Args) (datum.Datum, error) {
		env.uncorrected = since
		defer func() { env.uncorrected = 0 }()
		return f.Eval(env, a)
	}
	if f.Former != nil {
		f.Former.revised = &former
	}
	first, _, _ := strings.Cut(f.signature, " ")
	f.Former, f.Since, f.signature = &former, since, fmt.Sprint(first, " v", since)
	return &former
}

// precedes reports whether the call under way is of a function from before a version's correction.
func (env *Env) precedes(correction wire.Version) bool {
	return env.uncorrected != 0 && env.uncorrected <= correction
}

// In returns the function that a call of f's name means in a revision.
func (f *Func) In(revision wire.Version) *Func {
	f = f.revisedTo(revision)
	for f.Former != nil && f.Since > revision {
		f = f.Former
	}
	return f
}

func (f *Func) revisedTo(revision wire.Version) *Func {
	for f.revised != nil && f.revised.Since <= revision {
		f = f.revised
	}
	return f
}

// Revised returns e with the functions of a revision in place of their Former ones. Its values may differ from e's.
func (e *Expr) Revised(revision wire.Version) *Expr {
	if e == nil {
		return nil
	}
	e, _ = e.mapArgs(func(arg *Expr) (*Expr, error) { return arg.Revised(revision), nil })
	if e.Op == Call && e.Func.revisedTo(revision) != e.Func {
		e = e.withArgs(e.Args)
		e.Func = e.Func.revisedTo(revision)
	} else if e.isFormerIn(revision) {
		e = e.withArgs(e.Args)
		e.former = false
	}
	return e
}

// DiffersIn reports whether e may have other values once it is Revised.
func (e *Expr) DiffersIn(revision wire.Version) bool {
	return e.Contains(func(call *Expr) bool {
		return call.isFormerIn(revision) || call.Op == Call && !call.agrees(call.Func, call.Func.revisedTo(revision))
	})
}

// callsSame reports whether two nodes have one function, or two that agree on their pattern or field.
func (e *Expr) callsSame(other *Expr) bool {
	switch f, g := e.Func, other.Func; {
	case f == g || f == nil || g == nil:
		return f == g
	case f.Routine != 0:
		return f.Routine == g.Routine && f.Collation == g.Collation
	case f.revisedTo(wire.Newest) != g.revisedTo(wire.Newest):
		return false
	case f.Since < g.Since:
		return e.agrees(f, g)
	default:
		return e.agrees(g, f)
	}
}

// agrees reports whether none of the corrections that lead from one function to another concerns the call's arguments.
func (e *Expr) agrees(older, newer *Func) bool {
	for f := newer; f != older; f = f.Former {
		if e.isConcernedBy(f.Since) {
			return false
		}
	}
	return true
}

func (e *Expr) isConcernedBy(correction wire.Version) bool {
	switch {
	case e.Func.Name == "initcap", e.Func.Name == "host":
		return true
	case e.Func.Name == "date_part":
		field, err := e.Args[0].Fold(nil)
		return err != nil || field.Op != Const || roundsInSteps(datetime.ParseField(field.Value.Text()), e.Args[1].Type.Kind)
	case correction == wire.V4:
		return e.hadOtherValues(false)
	}
	args, ok := e.constantArguments()
	if !ok {
		return true
	}
	source, _, err := parseRegexp(new(Env), args[1], e.flagsIn(args))
	return err != nil || needsAutomaton(source) != noText
}
