package expr

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// Sequences is what Env.Session must be for nextval. That function is built in, although it needs the
// catalog, so that a column's default can be stored with a call of it.
type Sequences interface {
	// NextValue is given the argument of a stored call: see catalog.NextValue.
	NextValue(env *Env, name string) (int64, error)
}

var sequenceFunctions = []builtin{
	{"nextval(text) int8 volatile", func(env *Env, a Args) (datum.Datum, error) {
		sequences, ok := env.Session.(Sequences)
		if !ok {
			return datum.Null, pgerr.Unsupported("nextval in this place")
		}
		return result(sequences.NextValue(env, a.At(0).Text()))
	}},
}

// NextValue returns a call of nextval.
func NextValue(sequence string) *Expr {
	return NewCall(Builtins("nextval")[0], NewConst(datum.NewText(sequence), datum.Text.Type()))
}

// Sequence recognizes a call of nextval with a constant name.
func (e *Expr) Sequence() (name string, ok bool) {
	if e.Op != Call || e.Func.signature != "nextval(text)" || e.Args[0].Op != Const || e.Args[0].Value.IsNull() {
		return "", false
	}
	return e.Args[0].Value.Text(), true
}
