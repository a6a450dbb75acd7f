package expr

import (
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// Routines is what Env.Session must be for the functions that users have defined.
type Routines interface {
	// Call passes each row of the result to emit. A row that is NULL as a whole is nil.
	Call(env *Env, call *RoutineCall, args []datum.Datum, emit func(row []datum.Datum) error) error
	TriggerDepth() int
}

// A RoutineCall is a routine of the catalog, with the types that one caller has resolved for it.
type RoutineCall struct {
	ID      uint32
	Args    []datum.Type // of all its inputs
	Columns []Field      // of its result
	IsRow   bool         // the result is a row, even if it has one column
	// Collation is that of its arguments, which the routine's parameters and variables take.
	Collation string
}

// A Field is a column of a row or of a result.
type Field struct {
	Name string
	Type datum.Type
	// Fields is set if the value is itself a row. Its Type is then text.
	Fields []Field
	// Collation is empty for the default one.
	Collation string
	// Origin is set in the rows of a table, a view or a composite type. It gives such a row its type.
	Origin Origin
}

// An Origin is the column that a field of a row stands for.
type Origin struct {
	Table uint32
	Slot  int
}

// Each runs a call.
func (c *RoutineCall) Each(env *Env, args []datum.Datum, emit func(row []datum.Datum) error) error {
	session, ok := env.Session.(Routines)
	if !ok {
		return pgerr.Unsupported("a user-defined function in this place")
	}
	return session.Call(env, c, args, emit)
}

// Value runs a call that returns no set. It is given the arguments from a position on.
func (c *RoutineCall) Value(env *Env, a *Args, first int) (value datum.Datum, _ error) {
	args := make([]datum.Datum, len(c.Args))
	for i := range args {
		args[i] = a.At(first + i)
	}
	err := c.Each(env, args, func(row []datum.Datum) error {
		if row != nil && c.IsRow {
			value = FormatRecord(env, c.Columns, row)
		} else if row != nil {
			value = row[0].Clone()
		}
		return env.Reserve(len(value.Text()))
	})
	return value, err
}

// Two built-in functions let a stored expression use a routine. No statement can spell their names.
// The arguments of both are the routine's id, its name, a value of its result's type, and then its own.
const (
	// storedCall calls the routine, and so needs a session. That suits only a default.
	storedCall = ".call"
	// inlinedCall returns the third argument, which is a copy of the routine's body. So any node
	// can compute it, and its values stay the same whatever becomes of the routine.
	inlinedCall = ".inlined"

	firstRoutineArg = 3
)

var routineFunctions = []builtin{
	{storedCall + "(int8, text, any...) any volatile nulls copies=0 v6", func(env *Env, a Args) (datum.Datum, error) {
		call := RoutineCall{ID: uint32(a.At(0).Int()), Columns: []Field{{Type: a.Type(2)}}}
		if call.ID == 0 {
			return datum.Null, pgerr.Unsupported("converting a table's rows with a user-defined function").WithHint("Add a column, and fill it with UPDATE.")
		}
		for i := firstRoutineArg; i < a.Len(); i++ {
			call.Args = append(call.Args, a.Type(i))
		}
		return call.Value(env, &a, firstRoutineArg)
	}},
	{inlinedCall + "(int8, text, any...) any nulls copies=0 v6", func(_ *Env, a Args) (datum.Datum, error) { return a.At(2), nil }},
	{"pg_trigger_depth() int4 stable v6", func(env *Env, _ Args) (datum.Datum, error) {
		if session, ok := env.Session.(Routines); ok {
			return datum.NewInt(int64(session.TriggerDepth())), nil
		}
		return datum.NewInt(0), nil
	}},
}

// NewStoredCall returns a call of a routine that can be encoded.
func NewStoredCall(id uint32, name string, result datum.Type, args []*Expr) *Expr {
	return newRoutineCall(storedCall, int64(id), name, NewConst(datum.Null, result), args)
}

// NewRefusedCall stands for a conversion that would need a session. It fails for any row.
func NewRefusedCall(result datum.Type) *Expr { return NewStoredCall(0, "", result, nil) }

// NewInlinedCall returns body, which has the arguments in it already, in a form that prints as the call.
// The edition tells this body from the routine's others.
func NewInlinedCall(id, edition uint32, name string, body *Expr, args []*Expr) *Expr {
	return newRoutineCall(inlinedCall, int64(edition)<<32|int64(id), name, body, args)
}

// Edition returns that of an inlined call.
func (e *Expr) Edition() uint32 { return uint32(e.Args[0].Value.Int() >> 32) }

func newRoutineCall(kind string, id int64, name string, value *Expr, args []*Expr) *Expr {
	head := []*Expr{NewConst(datum.NewInt(id), datum.Int8.Type()), NewConst(datum.NewText(name), datum.Text.Type()), value}
	e := NewCall(Builtins(kind)[0], slices.Concat(head, args)...)
	e.Type = value.Type
	return e
}

// Routine recognizes both kinds of call. It returns 0 for any other node.
func (e *Expr) Routine() (id uint32, name string) {
	if e.Op != Call || e.Func.Name != storedCall && e.Func.Name != inlinedCall || e.Func.signature == "" {
		return 0, ""
	}
	return uint32(e.Args[0].Value.Int()), e.Args[1].Value.Text()
}

// AsCallOf returns either kind of call for printing, with another spelling of the name, and with a function applied to each argument.
func (e *Expr) AsCallOf(name string, f func(*Expr) *Expr) *Expr {
	var args []*Expr
	for _, arg := range e.Args[firstRoutineArg:] {
		args = append(args, f(arg))
	}
	return newRoutineCall(e.Func.Name, e.Args[0].Value.Int(), name, e.Args[2], args)
}

// IsStoredCall reports whether NewStoredCall has made e.
func (e *Expr) IsStoredCall() bool {
	id, _ := e.Routine()
	return id != 0 && e.Func.Name == storedCall
}

// NeedsStatement reports whether e calls a function that looks at its statement's schema or snapshot. A routine runs statements of its own.
func (e *Expr) NeedsStatement() bool {
	return e.Contains(func(part *Expr) bool {
		return part.Op == Subquery || part.Op == Call && (part.Func.signature == "" && part.Func.Routine == 0 || part.Func.Name == "nextval")
	})
}

// QuoteLiteral returns a string as SQL writes it.
func QuoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
