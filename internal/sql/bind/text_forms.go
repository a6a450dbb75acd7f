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
		if !isStyled(env, args.Type(0)) {
			return datum.TakeBytes(datum.AppendText(nil, args.Type(0), args.At(0), env.Zone)), nil
		}
		return datum.TakeBytes(datum.AppendStyled(nil, args.Type(0), args.At(0))), nil
	}}

// styledTexts is styledText for each element of an array.
var styledTexts = &expr.Func{Name: "texts", Args: []datum.Type{expr.AnyArray}, Result: datum.Type{Kind: datum.Text, Array: true}, Volatility: expr.Stable,
	Eval: func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		if !isStyled(env, args.Type(0)) {
			plain := &expr.Expr{Op: expr.Cast, Type: textType.ArrayOf(), Args: []*expr.Expr{expr.NewConst(args.At(0), args.Type(0))}}
			return plain.Eval(env, nil)
		}
		texts := datum.StyledTexts(args.Type(0), args.At(0))
		return texts, env.Reserve(len(texts.Text()))
	}}

// isStyled asks the session again, since the statement may have changed its style.
func isStyled(env *expr.Env, t datum.Type) bool {
	session, ok := env.Session.(interface{ Styles() datum.Styles })
	return !ok || session.Styles().Change(t)
}

var allStyles = datum.Styles{ISOIntervals: true, EscapedBytes: true}

// styled is for a value that is about to be printed. It prints it at once, if a style says how.
func (b *Binder) styled(e *expr.Expr) *expr.Expr {
	switch {
	case !b.Styles.Change(e.Type) && !(b.setsConfig && allStyles.Change(e.Type)):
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
