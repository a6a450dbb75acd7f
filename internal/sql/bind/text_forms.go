package bind

import (
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has what IntervalStyle and bytea_output change about how values become text.

// styledText is not built in, so it stays at the gateway, and is never stored.
var styledText = &expr.Func{Name: "text", Args: []datum.Type{expr.AnyType}, Result: textType, Volatility: expr.Stable,
	Eval: func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		if err := env.Reserve(2 * datum.MaxTextBytes(args.Type(0), args.At(0))); err != nil {
			return datum.Null, err
		}
		return datum.TakeBytes(datum.AppendStyled(nil, args.Type(0), args.At(0))), nil
	}}

// styledTexts is styledText for each element of an array.
var styledTexts = &expr.Func{Name: "texts", Args: []datum.Type{expr.AnyArray}, Result: datum.Type{Kind: datum.Text, Array: true}, Volatility: expr.Stable,
	Eval: func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		texts := datum.StyledTexts(args.Type(0), args.At(0))
		return texts, env.Reserve(len(texts.Text()))
	}}

// styled is for a value that is about to be printed. It prints it at once, if a style says how.
func (b *Binder) styled(e *expr.Expr) *expr.Expr {
	switch {
	case !b.Styles.Change(e.Type):
		return e
	case e.Type.Array:
		return expr.NewCall(styledTexts, e)
	}
	return expr.NewCall(styledText, e)
}

// printsArgument reports whether a function takes any type at a position, in order to print it.
func printsArgument(f *expr.Func, position int) bool {
	declared := declaredAt(f, position)
	return (declared == expr.AnyType || declared == expr.AnyElement || declared == expr.AnyArray) &&
		(f.Result == textType || f.Result.Is(datum.JSON) || f.Result.Is(datum.JSONB))
}

// Restyled returns a stored expression as it would be bound under the session's styles.
func (b *Binder) Restyled(e *expr.Expr) *expr.Expr {
	if b.Styles == (datum.Styles{}) || len(e.Args) == 0 {
		return e
	}
	restyled := *e
	restyled.Args = make([]*expr.Expr, len(e.Args))
	for i, arg := range e.Args {
		restyled.Args[i] = b.Restyled(arg)
		if e.Op == expr.Cast && e.Type.Elem().IsString() || e.Op == expr.Call && printsArgument(e.Func, i) {
			restyled.Args[i] = b.styled(restyled.Args[i])
		}
	}
	return &restyled
}
