package expr

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/datum/decimal"
)

// The pseudo-types that a Func may declare. In one call, all that are declared
// AnyElement have one type, and all that are AnyArray are arrays of it. AnyEnum is
// an AnyElement that must be an enum.
var (
	AnyElement = datum.Unknown.Type()
	AnyArray   = datum.Unknown.ArrayType()
	AnyEnum    = datum.Enum.Type()
	AnyType    = datum.Void.ArrayType()
)

// Subscript and Slice name the functions behind array[index] and array[first:last].
const Subscript, Slice = "[]", "[:]"

// UserFunction is the Name of every function that a user has defined, so that whatever goes by Name finds only built-in ones.
const UserFunction = "user's function"

// A Func is one overload of a function, an operator or an aggregate. Those that
// need a session are defined by the package that has one, and cannot be encoded.
// Fold removes a stable one whose arguments are constant. Any other call stays at the gateway.
type Func struct {
	Name       string
	Args       []datum.Type
	Variadic   bool // the last argument may be repeated
	Result     datum.Type
	Volatility Volatility
	TakesNulls bool   // otherwise a NULL argument gives NULL, without a call
	Routine    uint32 // its id in the catalog, if a user has defined it
	Label      string // that routine's own name
	Collation  string // of a call of that routine
	Eval       func(env *Env, args Args) (datum.Datum, error)

	// These are set if it is built in.
	Since       wire.Version // the first version whose nodes have it
	Former      *Func        // what a call means in a revision before Since, if it then had other values: see revision.go
	revised     *Func        // the one whose Former this is
	signature   string
	copies      int  // of its arguments' bytes, that a call may allocate without reserving them
	work        int  // of a call, however short its arguments
	approximate bool // IEEE 754 does not fix its result: see CheckReproducible
}

// Takes reports whether f can be called with that many arguments.
func (f *Func) Takes(count int) bool {
	return count == len(f.Args) || f.Variadic && count > len(f.Args)
}

// NeedsSession reports whether e, even once it is folded, calls a function that only the gateway has.
// So does a cast of a row's text to a time: it takes the order of the fields, and for "now" the time of the transaction.
// An operand that has been taken out of its comparison stays there too, as it would lose its mark (compared.go).
func (e *Expr) NeedsSession() bool {
	if e != nil && e.compared && len(e.Columns()) > 0 {
		return true
	}
	return e.Contains(func(part *Expr) bool {
		if part.Type.IsRowArray() {
			return true
		}
		if part.Op == Cast && part.Args[0].Type.Elem().IsString() && datum.IsRelative(part.Type, "now") {
			return len(part.Columns()) > 0
		}
		return part.Op == Call && part.Func.signature == "" && (part.Func.Volatility == Volatile || len(part.Columns()) > 0)
	})
}

// IsOperator reports whether a name is a symbol.
func IsOperator(name string) bool { return strings.IndexAny(name, "+-*/%^<=>~!@#&|?`") == 0 }

// Args holds the arguments of one call. It is passed by value so that the usual
// call, with few of them, allocates nothing.
type Args struct {
	call  *Expr
	first [3]datum.Datum
	rest  []datum.Datum
}

// Len returns the number of arguments.
func (a *Args) Len() int { return len(a.call.Args) }

// At returns an argument, counting from 0.
func (a *Args) At(i int) datum.Datum {
	if i < len(a.first) {
		return a.first[i]
	}
	return a.rest[i-len(a.first)]
}

// Type returns the type of an argument.
func (a *Args) Type(i int) datum.Type { return a.call.Args[i].Type }

// or returns an optional argument, or its default.
func (a *Args) or(i int, absent datum.Datum) datum.Datum {
	if i < a.Len() {
		return a.At(i)
	}
	return absent
}

// Builtins returns the overloads of a built-in function or operator.
func Builtins(name string) []*Func { return builtins.byName[name] }

// Library returns the built-in functions and aggregates, but not the operators, in the order of their signatures.
func Library() (all []*Func) {
	for _, l := range []library{builtins, aggregates, setFunctions} {
		for _, signature := range slices.Sorted(maps.Keys(l.bySignature)) {
			if 'a' <= signature[0] && signature[0] <= 'z' && l.bySignature[signature].revised == nil {
				all = append(all, l.bySignature[signature])
			}
		}
	}
	return all
}

var builtins = index(arithmeticFunctions(), mathFunctions, stringFunctions, bytesFunctions,
	patternFunctions, timeOperators, timeFunctions, genericFunctions,
	arrayFunctions, regexpFunctions, collationFunctions, trigramFunctions, textSearchFunctions, templateFunctions, jsonFunctions, jsonbEditFunctions, jsonBuildFunctions, networkFunctions, enumFunctions, sequenceFunctions, routineFunctions,
	makeFunctions, binFunctions, unaccentFunctions, hashFunctions, bitFunctions, cryptoFunctions, uuidFunctions,
	quantifiedOperators(jsonFunctions, textSearchFunctions, stringFunctions, networkFunctions))

type evalFunc = func(*Env, Args) (datum.Datum, error)

// A builtin defines a family of overloads by a declaration such as
//
//	lpad(text, int4, ?text) text
//	ceil ceiling(float8) float8
//	concat(any...) text stable nulls copies=0
//
// It has one or more names; the arguments, optional after a question mark; the
// result; and the properties of a function that is not immutable, strict and exact.
// The properties regexp, rounded and words mark those that have a Former: see corrections. v6 and v7 mark those that came with wire.V6 and V7.
//
// Two more properties tell the Meter what a call costs. copies=N is how many
// times the size of its arguments it allocates: by default 2 if its result has
// a variable length, and otherwise 0. A function whose memory has no such bound
// reserves it as it goes. slow marks one that takes long even on short arguments.
type builtin struct {
	declaration string
	eval        evalFunc
}

type library struct {
	byName      map[string][]*Func
	bySignature map[string]*Func
}

func index(tables ...[]builtin) library {
	l := library{map[string][]*Func{}, map[string]*Func{}}
	for _, b := range slices.Concat(tables...) {
		names, rest, _ := strings.Cut(b.declaration, "(")
		args, rest, _ := strings.Cut(rest, ") ")
		resultName, properties, _ := strings.Cut(rest, " ")
		f := Func{Result: declaredType(resultName), Eval: b.eval, TakesNulls: strings.Contains(properties, "nulls")}
		if strings.Contains(properties, "stable") {
			f.Volatility = Stable
		} else if strings.Contains(properties, "volatile") {
			f.Volatility = Volatile
		}
		if strings.Contains(properties, "v6") {
			f.Since = wire.V6
		} else if strings.Contains(properties, "v7") {
			f.Since = wire.V7
		}
		f.approximate = strings.Contains(properties, "approximate")
		f.copies, f.work = declaredCost(f.Result, properties)
		args, f.Variadic = strings.CutSuffix(args, "...")
		var declared []string
		for arg := range strings.FieldsSeq(strings.ReplaceAll(args, ",", "")) {
			arg, optional := strings.CutPrefix(arg, "?")
			if optional {
				l.add(f, names, declared, properties)
			}
			f.Args, declared = append(f.Args, declaredType(arg)), append(declared, arg)
		}
		l.add(f, names, declared, properties)
	}
	return l
}

func (l library) add(template Func, names string, args []string, properties string) {
	for name := range strings.FieldsSeq(names) {
		f := template
		f.Name, f.signature = name, name+"("+strings.Join(args, ",")+")"
		for _, c := range corrections {
			if strings.Contains(properties, c.property) {
				former := f.splitOffFormer(c.version)
				l.bySignature[former.signature] = former
			}
		}
		l.byName[name], l.bySignature[f.signature] = append(l.byName[name], &f), &f
	}
}

func declaredCost(result datum.Type, properties string) (copies, work int) {
	if result.Size() < 0 {
		copies = 2
	}
	if _, declared, ok := strings.Cut(properties, "copies="); ok {
		copies, _ = strconv.Atoi(strings.Fields(declared)[0])
	}
	if strings.Contains(properties, "slow") {
		work = checkInterval
	}
	return copies, work
}

func declaredType(name string) datum.Type {
	if t, ok := map[string]datum.Type{"anyelement": AnyElement, "anyarray": AnyArray, "any": AnyType}[name]; ok {
		return t
	}
	scalar, isArray := strings.CutSuffix(name, "[]")
	kind, ok := datum.KindNamed(scalar)
	if !ok {
		panic("expr: a builtin is declared with the unknown type " + name)
	}
	return datum.Type{Kind: kind, Array: isArray}
}

// A native is a Go type that stands for some SQL types. The adapters below turn
// an ordinary Go function on natives into an evalFunc: totalN one of N
// arguments that cannot fail, and partialN one that can.
type native interface {
	bool | int64 | float64 | string | decimal.Decimal | datetime.Interval
}

func unwrap[T native](d datum.Datum) (value T) {
	switch p := any(&value).(type) {
	case *bool:
		*p = d.Bool()
	case *int64:
		*p = d.Int()
	case *float64:
		*p = d.Float()
	case *string:
		*p = d.Text()
	case *decimal.Decimal:
		*p = d.Numeric()
	case *datetime.Interval:
		*p = d.Interval()
	}
	return value
}

func result[T native](value T, err error) (d datum.Datum, _ error) {
	switch p := any(&value).(type) {
	case *bool:
		d = datum.NewBool(*p)
	case *int64:
		d = datum.NewInt(*p)
	case *float64:
		d = datum.NewFloat(*p)
	case *string:
		d = datum.NewText(*p)
	case *decimal.Decimal:
		d = datum.NewNumeric(*p)
	case *datetime.Interval:
		d = datum.NewInterval(*p)
	}
	return d, err
}

func total0[R native](f func() R) evalFunc {
	return func(*Env, Args) (datum.Datum, error) { return result(f(), nil) }
}

func total1[A, R native](f func(A) R) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) { return result(f(unwrap[A](a.first[0])), nil) }
}

func total2[A, B, R native](f func(A, B) R) evalFunc {
	return partial2(func(a A, b B) (R, error) { return f(a, b), nil })
}

func partial1[A, R native](f func(A) (R, error)) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) { return result(f(unwrap[A](a.first[0]))) }
}

func partial2[A, B, R native](f func(A, B) (R, error)) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		return result(f(unwrap[A](a.first[0]), unwrap[B](a.first[1])))
	}
}

func partial3[A, B, C, R native](f func(A, B, C) (R, error)) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		return result(f(unwrap[A](a.first[0]), unwrap[B](a.first[1]), unwrap[C](a.first[2])))
	}
}

// metered2 and metered3 are for functions that use the Meter themselves.
func metered2[A, B, R native](f func(*Env, A, B) (R, error)) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		return result(f(env, unwrap[A](a.first[0]), unwrap[B](a.first[1])))
	}
}

func metered3[A, B, C, R native](f func(*Env, A, B, C) (R, error)) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		return result(f(env, unwrap[A](a.first[0]), unwrap[B](a.first[1]), unwrap[C](a.first[2])))
	}
}

// swapped returns f with its two arguments the other way round.
func swapped(f evalFunc) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		a.first[0], a.first[1] = a.first[1], a.first[0]
		return f(env, a)
	}
}
