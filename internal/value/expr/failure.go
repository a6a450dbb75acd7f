package expr

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// One condition often guards another, as in kind = 'user' AND ref::int > 5. PostgreSQL tests the cheaper first, and
// otherwise keeps their order. Here a row fails a filter only if no other conjunct rejects it, which covers
// both. So whoever splits a filter into stages must leave the conjuncts that MayFail to the last.

// IsDataError reports whether a value has caused err, as in a bad cast or a division by zero.
func IsDataError(err error) bool {
	return err != nil && strings.HasPrefix(string(pgerr.From(err).Code), "22")
}

// Keeps is Holds for the filter of a query.
func (e *Expr) Keeps(env *Env, row []datum.Datum) (bool, error) {
	if e == nil || e.Op != And {
		return e.Holds(env, row)
	}
	return e.keepsAll(env, row)
}

func (e *Expr) keepsAll(env *Env, row []datum.Datum) (kept bool, err error) {
	if env == nil {
		WithSmallBudget(func(env *Env) { kept, err = e.keepsAll(env, row) })
		return kept, err
	}
	defer catch(&err)
	var failure error
	for _, arg := range e.Args {
		env.step(nodeWork)
		if failure != nil && !arg.isSelfContained() {
			continue
		}
		switch truth, err := arg.eval(env, row); {
		case IsDataError(err) && arg.isSelfContained():
			failure = cmp.Or(failure, err)
		case err != nil || !truth.Bool():
			return false, err
		}
	}
	return failure == nil, failure
}

// isSelfContained reports whether an evaluation of e leaves no trace, even if it fails half way.
func (e *Expr) isSelfContained() bool {
	return !e.Contains(func(part *Expr) bool {
		return part.Op == Subquery || part.Op == Call && (part.Func.Routine != 0 || part.Func.Volatility == Volatile && !part.Func.ReadsSetting())
	})
}

// ReadsSetting reports whether f is current_setting. That has no effect, and is volatile only so that it is not computed ahead of its row.
func (f *Func) ReadsSetting() bool { return f.Name == "current_setting" }

// MayFail reports whether e could fail for some rows and not for others. In doubt it does.
func (e *Expr) MayFail() bool {
	if e == nil {
		return false
	}
	_, fails := e.failsByRow()
	return fails
}

func (e *Expr) failsByRow() (readsRow, fails bool) {
	for i, arg := range e.Args {
		reads, fails := arg.failsByRow()
		if fails || reads && !e.takesAnyValue(i) {
			return true, true
		}
		readsRow = readsRow || reads
	}
	return readsRow || e.Op == Column, false
}

// These are the functions that conditions often call, and that no value makes fail: in any argument, or in all but a pattern or a unit.
var (
	totalFunctions = []string{
		"lower", "upper", "length", "char_length", "octet_length", "md5", "left", "right", "strpos", "position", "btrim", "ltrim", "rtrim",
		"starts_with", "^@", "||", "->", "->>", "#>", "#>>", "@>", "<@", "&&", "?", "?|", "?&", "@@", "cardinality", Subscript,
	}
	patternOperators = []string{"~~", "!~~", "~~*", "!~~*", "~", "!~", "~*", "!~*"}
	unitFunctions    = []string{"date_trunc", "date_part", "extract"}
)

// takesAnyValue reports whether no value of one argument makes e's own operator fail.
func (e *Expr) takesAnyValue(arg int) bool {
	switch e.Op {
	case Subquery:
		return false
	case Cast:
		from, to := e.Args[0].Type, e.Type
		widens := from.IsInteger() && numberRank[to.Kind] >= numberRank[from.Kind] || from.Is(datum.Float4) && to.Is(datum.Float8)
		toDay := to.Is(datum.Date) && (from.Is(datum.Timestamp) || from.Is(datum.TimestampTZ))
		return to.Mod == 0 && (widens || toDay || to.IsString() || from.Base() == to.Base())
	case Call:
		name := e.Func.Name
		if e.Func.signature != "" && (name == "/" || name == "%") {
			return e.Type.IsInteger() && e.Args[1].Op == Const && e.Args[1].Value.Int() > 0
		}
		return e.Func.signature != "" &&
			(slices.Contains(totalFunctions, name) || arg == 0 && slices.Contains(patternOperators, name) || arg == 1 && slices.Contains(unitFunctions, name))
	}
	return true
}

// EvalToCompare is Eval for one side of a comparison.
func (e *Expr) EvalToCompare(env *Env) (datum.Datum, error) {
	d, failure := e.Eval(env, nil)
	if failure == nil || e.Op != Cast || !pgerr.Is(failure, pgerr.DatetimeFieldOverflow) {
		return d, failure
	}
	date, err := e.Args[0].Eval(env, nil)
	if err != nil {
		return d, failure
	}
	return e.withArgs([]*Expr{NewConst(date, e.Args[0].Type)}).asFarDate(env, nil, failure)
}

// asFarDate is given the failure of a comparison's operand. A date that is too late to be cast
// to a timestamp compares as later than all of them, and as earlier than infinity.
func (e *Expr) asFarDate(env *Env, row []datum.Datum, failure error) (datum.Datum, error) {
	toTimestamp := e.Op == Cast && (e.Type.Is(datum.Timestamp) || e.Type.Is(datum.TimestampTZ))
	if !toTimestamp || !e.Args[0].Type.Is(datum.Date) || !IsDataError(failure) || !e.isSelfContained() || e.Args[0].Contains(isComparison) {
		return datum.Null, failure
	}
	if date, err := e.Args[0].Eval(env, row); err != nil || date.Int() < 0 {
		return datum.Null, failure
	}
	return datum.NewInt(math.MaxInt64 - 1), nil
}

// isComparison keeps asFarDate from evaluating nested comparisons twice at each level.
func isComparison(e *Expr) bool {
	return e.Op.IsComparison() || e.Op == Distinct || e.Op == Any || e.Op == All
}

// againstInfinity has, for each comparison of a timestamp with a far date, the one with infinity that gives the same.
var againstInfinity = [...]Op{Equal: Greater, NotEqual: LessEqual, Less: Less, LessEqual: Less, Greater: GreaterEqual, GreaterEqual: GreaterEqual}

// foldFarDate is given the failure of folding e's operands. It folds a comparison with such a date.
func (f folder) foldFarDate(e *Expr, failure error) (*Expr, error) {
	if !e.Op.IsComparison() || !pgerr.Is(failure, pgerr.DatetimeFieldOverflow) {
		return nil, failure
	}
	e, err := e.mapArgs(func(arg *Expr) (*Expr, error) {
		if arg.Op != Cast || !arg.Args[0].Type.Is(datum.Date) || arg.Contains(isComparison) {
			return arg, nil
		}
		return arg.mapArgs(f.fold)
	})
	if err != nil {
		return nil, failure
	}
	varies := func(arg *Expr) bool { return arg.Op != Const && (arg.Op != Cast || arg.Args[0].Op != Const) }
	if !slices.ContainsFunc(e.Args, varies) {
		d, err := e.eval(f.env, nil)
		if err != nil {
			return nil, failure
		}
		return NewConst(d, e.Type), nil
	}
	for i, op := range [2]Op{e.Op.Flip(), e.Op} {
		date := e.Args[i]
		if varies(date) {
			continue
		}
		if _, err := date.eval(f.env, nil); err == nil {
			continue
		} else if _, err := date.asFarDate(f.env, nil, err); err == nil {
			return f.fold(NewCompare(againstInfinity[op], e.Args[1-i], NewConst(datum.NewInt(math.MaxInt64), date.Type)))
		}
	}
	return nil, failure
}
