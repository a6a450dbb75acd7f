package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// TG_ARGV begins at 0, and in PostgreSQL so do most arrays that are made from it. Here an array's type says where it
// begins. Where that depends on the values, the type is datum.UncertainArray, and whatever would show it is refused.

// ErrShifted refuses what would lose or need the beginning of such an array.
var ErrShifted = pgerr.Unsupported("this use of an array that may begin at 0, as TG_ARGV does,").WithHint("A slice, such as TG_ARGV[:], begins at 1.")

// IsShifted reports whether the arrays of a type may begin at 0 because of TG_ARGV.
func IsShifted(t datum.Type) bool { return t.Kind == datum.Text && t.ZeroBased() }

// hasElements reports whether an array is sure to be neither NULL nor empty. Only such a one gives a variable a shifted type.
func (b *Binder) hasElements(e *expr.Expr) bool {
	if e.Op != expr.Param || b.Variables == nil {
		return e.Op == expr.Array && len(e.Args) > 0 || e.Op == expr.Const && e.Type.Array && e.Value.Len() > 0
	}
	param := 0
	for _, v := range b.Variables.List {
		if param == e.Index {
			return v.HasElements || IsShifted(v.Type)
		}
		param += 1 + len(v.Fields)
	}
	return false
}

// Elements is Untyped for an array whose beginning does not matter to its reader.
func (b *Binder) Elements(n *pg.Node, s Scope, c Clause) (*expr.Expr, error) {
	defer func(outer *pg.TypeCast) { b.elementsOnly = outer }(b.elementsOnly)
	b.elementsOnly = n.GetTypeCast()
	return b.Untyped(n, s, c)
}

// likeOneOf returns the type t for a value that begins where one of some others does.
func likeOneOf(t datum.Type, values []*expr.Expr) (datum.Type, error) {
	at := slices.IndexFunc(values, func(e *expr.Expr) bool { return IsShifted(e.Type) })
	switch {
	case at < 0:
		return t, nil
	case t.Kind != datum.Text:
		return t, ErrShifted
	}
	t = values[at].Type
	if slices.ContainsFunc(values, func(e *expr.Expr) bool { return e.Type != t && (e.Op != expr.Const || e.Value.Len() > 0) }) {
		return datum.UncertainArray, nil
	}
	return t, nil
}

// checkBeginAlike refuses a comparison of arrays that may begin differently, which in PostgreSQL makes them unequal.
func checkBeginAlike(e *expr.Expr) error {
	if e.Op == expr.Not {
		e = e.Args[0]
	}
	if e.Op.IsComparison() || e.Op == expr.Distinct || e.Op == expr.In {
		if t, _ := likeOneOf(textType, e.Args); t == datum.UncertainArray {
			return ErrShifted
		}
	}
	return nil
}

// showBounds lists the functions whose results depend on where their first argument begins.
var showBounds = []string{"array_lower", "array_upper", "array_position"}

// typeWithBounds returns that of a call of a built-in function. given has the types of its arguments before any conversion.
func (b *Binder) typeWithBounds(call *expr.Expr, given []datum.Type) (datum.Type, error) {
	if !slices.ContainsFunc(given, IsShifted) {
		return call.Type, nil
	}
	arrays := slices.DeleteFunc(slices.Clone(call.Args), func(e *expr.Expr) bool { return !e.Type.Array })
	isUncertain := slices.Contains(given, datum.UncertainArray)
	switch name := call.Func.Name; {
	case name == "array_dims", name == "array_positions": // which count from 1
		return call.Type, ErrShifted
	case isUncertain && (slices.Contains(showBounds, name) || call.Func.Result == textType && name != "array_to_string"):
		return call.Type, ErrShifted
	case !call.Type.Array || !isPseudo(call.Func.Result) || name == "trim_array":
		return call.Type, nil
	case call.Type.Kind != datum.Text:
		return call.Type, ErrShifted
	case (name == "||" || name == "array_cat") && b.hasElements(arrays[0]):
		return arrays[0].Type, nil
	case len(arrays) == 1 && (name == "||" || name == "array_append" || name == "array_prepend") && !b.hasElements(arrays[0]):
		return datum.UncertainArray, nil
	}
	return likeOneOf(call.Type, arrays)
}
