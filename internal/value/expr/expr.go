// Package expr holds typed SQL expressions: the trees that the binder builds,
// the planner inspects, the catalog stores and the shards evaluate.
//
// Invariants:
//   - A tree is immutable once built, so plans share it between goroutines.
//   - It is well typed. Each operand has the representation that its operator
//     expects, so evaluation checks no types.
//   - An immutable tree depends on its row alone. An index may be built on it if
//     it also passes CheckReproducible. Unicode's tables are ours (package unichar),
//     so they do not change with the toolchain.
//   - After Fold, a tree that is not volatile, has no subquery that reads its row, and does not
//     report NeedsSession may be encoded and sent to a shard.
//   - Evaluation reserves its memory from a Meter before it allocates, and counts
//     its work there, so it can be cancelled. It turns every panic into an error.
package expr

import (
	"slices"
	"time"

	"ledgerline/internal/value/datum"
)

// An Op says what a node computes. The numbers are stored in the catalog, so
// new ones go at the end.
type Op uint8

// The operators, with their Args. The two sides of a comparison have one
// representation, though not always one type: integer = bigint needs no Cast.
const (
	Const        Op = iota
	Column          // Index is a slot in the row
	Param           // Index counts from 0
	AggregateRef    // no longer made, but part of format version 2
	And             // two or more
	Or              // two or more
	Not
	Equal
	NotEqual
	Less
	LessEqual
	Greater
	GreaterEqual
	IsNull
	Distinct   // IS DISTINCT FROM
	In         // a value, then the list
	Any        // a value and an array, compared by Compare
	All        // likewise
	RowCompare // the left row's fields, then the right's; Compare is an inequality
	Case       // each condition and its result, then the result if none holds
	Switch     // a value; each candidate and its result; the result if none equals it
	Coalesce
	Array // the elements
	Cast  // to Type
	Call  // the arguments of Func

	// Subquery is a result of the statement's subquery number Index, which Env.Subqueries
	// computes from Args. Func gives its name and volatility. It is never encoded.
	Subquery
)

// IsComparison reports whether op is one of the six from Equal to GreaterEqual.
func (op Op) IsComparison() bool { return Equal <= op && op <= GreaterEqual }

// Flip returns the comparison that means the same with its sides swapped.
func (op Op) Flip() Op {
	switch op {
	case Less, LessEqual:
		return op + (Greater - Less)
	case Greater, GreaterEqual:
		return op - (Greater - Less)
	}
	return op
}

// An Expr is a node of an expression. Where a nil *Expr stands for an absent
// condition, the methods that inspect or transform a tree accept it.
type Expr struct {
	Op       Op
	Compare  Op   // for Any, All and RowCompare
	Explicit bool // for Cast: it cuts a string that is too long, rather than refusing it
	Type     datum.Type
	Args     []*Expr
	Value    datum.Datum // for Const; for Subquery, which column of its row
	Index    int         // for Column, Param and Subquery; for Any, see ParallelAny
	Func     *Func       // for Call and Subquery

	sorted   bool           // for In: the list is of constants, in order
	former   bool           // for Cast: see network_former.go
	compared bool           // for Cast: see compared.go
	zone     *time.Location // for Cast and Call: the time zone that Fold fixed
}

var boolType = datum.Bool.Type()

// NewConst returns a constant.
func NewConst(d datum.Datum, t datum.Type) *Expr { return &Expr{Op: Const, Type: t, Value: d} }

// NewColumn returns the value in a slot of the row.
func NewColumn(slot int, t datum.Type) *Expr { return &Expr{Op: Column, Type: t, Index: slot} }

// NewParam returns a parameter of the statement.
func NewParam(index int, t datum.Type) *Expr { return &Expr{Op: Param, Type: t, Index: index} }

// NewCompare returns a comparison, or a Distinct.
func NewCompare(op Op, left, right *Expr) *Expr {
	return &Expr{Op: op, Type: boolType, Args: []*Expr{left.AsCompared(), right.AsCompared()}}
}

// NewAnd returns the conjunction of those args that are not nil, or nil if all are.
func NewAnd(args ...*Expr) *Expr { return connect(And, args) }

// NewOr returns the disjunction of those args that are not nil, or nil if all are.
func NewOr(args ...*Expr) *Expr { return connect(Or, args) }

func connect(op Op, args []*Expr) *Expr {
	var flat []*Expr
	for _, arg := range args {
		if arg != nil && arg.Op == op {
			flat = append(flat, arg.Args...)
		} else if arg != nil {
			flat = append(flat, arg)
		}
	}
	switch len(flat) {
	case 0:
		return nil
	case 1:
		return flat[0]
	}
	return &Expr{Op: op, Type: boolType, Args: flat}
}

// NewNot returns the negation of e.
func NewNot(e *Expr) *Expr { return &Expr{Op: Not, Type: boolType, Args: []*Expr{e}} }

// NewIsNull returns e IS NULL.
func NewIsNull(e *Expr) *Expr { return &Expr{Op: IsNull, Type: boolType, Args: []*Expr{e}} }

// NewCall returns a call of f, whose result must not be polymorphic.
func NewCall(f *Func, args ...*Expr) *Expr {
	return &Expr{Op: Call, Type: f.Result, Func: f, Args: args}
}

// ParallelAny returns value = ANY (array). Conditions with the same group, which must
// be positive, have arrays of one length. Their reader wants only the rows that match
// the same position in all of them, so a scan may leave out the other combinations.
func ParallelAny(value, array *Expr, group int) *Expr {
	return &Expr{Op: Any, Compare: Equal, Type: boolType, Args: []*Expr{value, array}, Index: group}
}

// Contains reports whether any node of e matches.
func (e *Expr) Contains(matches func(*Expr) bool) (found bool) {
	e.Walk(func(part *Expr) bool {
		found = found || matches(part)
		return !found
	})
	return found
}

// Equal reports whether e and other are the same tree.
func (e *Expr) Equal(other *Expr) bool {
	if e == other || e == nil || other == nil {
		return e == other
	}
	return e.Op == other.Op && e.Compare == other.Compare && e.Explicit == other.Explicit && e.former == other.former &&
		e.Type == other.Type && e.Value == other.Value && e.Index == other.Index && e.callsSame(other) &&
		e.zoneName() == other.zoneName() && slices.EqualFunc(e.Args, other.Args, (*Expr).Equal)
}

// Walk visits e and, for each node on which visit returns true, its Args.
func (e *Expr) Walk(visit func(*Expr) bool) {
	if e != nil && visit(e) {
		for _, arg := range e.Args {
			arg.Walk(visit)
		}
	}
}

// Rewrite returns e with each subtree for which f returns a replacement
// replaced, from the top down. What does not change is shared.
func (e *Expr) Rewrite(f func(*Expr) *Expr) *Expr {
	if e == nil {
		return nil
	}
	if replacement := f(e); replacement != nil {
		return replacement
	}
	rewritten, _ := e.mapArgs(func(arg *Expr) (*Expr, error) { return arg.Rewrite(f), nil })
	return rewritten
}

// MapTypes returns e with f applied to the type of each node.
func (e *Expr) MapTypes(f func(datum.Type) datum.Type) *Expr {
	if e == nil {
		return nil
	}
	mapped, _ := e.mapArgs(func(arg *Expr) (*Expr, error) { return arg.MapTypes(f), nil })
	if t := f(e.Type); t != e.Type {
		retyped := *mapped
		retyped.Type = t
		return &retyped
	}
	return mapped
}

// mapArgs applies f to e's Args. If none changes, it returns e itself.
func (e *Expr) mapArgs(f func(*Expr) (*Expr, error)) (*Expr, error) {
	result := e
	for i, arg := range e.Args {
		mapped, err := f(arg)
		if err != nil {
			return nil, err
		}
		if mapped == arg {
			continue
		}
		if result == e {
			result = e.withArgs(slices.Clone(e.Args))
			result.sorted = e.sorted
		}
		result.Args[i], result.sorted = mapped, result.sorted && i == 0
	}
	return result, nil
}

func (e Expr) withArgs(args []*Expr) *Expr {
	e.Args, e.sorted = args, false
	return &e
}

// Columns returns the slots that e reads, in order.
func (e *Expr) Columns() []int {
	var slots []int
	e.Walk(func(node *Expr) bool {
		if node.Op == Column {
			slots = append(slots, node.Index)
		}
		return true
	})
	slices.Sort(slots)
	return slices.Compact(slots)
}

// Size estimates the bytes that e takes when it is encoded or printed. A
// constant counts wherever it is used, though the tree holds it once.
func (e *Expr) Size() int {
	const nodeBytes = 16
	if e == nil {
		return 0
	}
	size := nodeBytes + len(e.Value.Text())
	for _, arg := range e.Args {
		size += arg.Size()
	}
	return size
}

// Conjuncts returns the conditions that must all hold for e to. The caller may
// append to the result, but not change it.
func (e *Expr) Conjuncts() []*Expr {
	switch {
	case e == nil:
		return nil
	case e.Op == And:
		return slices.Clip(e.Args)
	}
	return []*Expr{e}
}

// A Volatility says what a result depends on, besides the row.
type Volatility uint8

// The volatilities, as PostgreSQL defines them.
const (
	Immutable Volatility = iota // nothing
	Stable                      // the statement: its parameters, time and zone
	Volatile                    // the moment of the call
)

// Volatility returns the greatest volatility in e.
func (e *Expr) Volatility() (v Volatility) {
	e.Walk(func(node *Expr) bool {
		v = max(v, node.ownVolatility())
		return true
	})
	return v
}

func (e *Expr) ownVolatility() Volatility {
	switch {
	case e.Op == Call || e.Op == Subquery:
		return e.Func.Volatility
	case e.Op == Param || e.Op == Cast && castIsStable(e.Args[0].Type, e.Type):
		return Stable
	}
	return Immutable
}
