package expr

import (
	"cmp"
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
