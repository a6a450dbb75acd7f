package bind

import (
	"cmp"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A category is a family of types that may stand in for each other.
type category uint8

const (
	otherCategory category = iota
	boolCategory
	numberCategory
	stringCategory
	dateCategory
	intervalCategory
	arrayCategory
	networkCategory
	bitCategory
)

// categoryOf also reports whether t is the type that its category prefers.
func categoryOf(t datum.Type) (c category, preferred bool) {
	switch {
	case t.Array:
		return arrayCategory, false
	case t.IsString():
		return stringCategory, t.Kind == datum.Text
	}
	switch t.Kind {
	case datum.Bool:
		return boolCategory, true
	case datum.Int2, datum.Int4, datum.Int8, datum.OID, datum.Float4, datum.Float8, datum.Numeric:
		return numberCategory, t.Kind == datum.Float8 || t.Kind == datum.OID
	case datum.Date, datum.Time, datum.Timestamp, datum.TimestampTZ:
		return dateCategory, t.Kind == datum.TimestampTZ
	case datum.Interval:
		return intervalCategory, true
	case datum.Bit, datum.VarBit:
		return bitCategory, t.Kind == datum.VarBit
	case datum.Inet, datum.Cidr:
		return networkCategory, t.Kind == datum.Inet
	}
	if t.Kind.IsReg() {
		return numberCategory, false
	}
	return otherCategory, false
}

func implicit(from, to datum.Type) bool {
	return expr.CoercionOf(from, to) == expr.Implicit || from == anonymousRow && to.Is(datum.Record)
}

// refresh gives a parameter the type that was inferred for it since it was met.
func (b *Binder) refresh(e *expr.Expr) *expr.Expr {
	if e.Op == expr.Param && e.Type.Is(datum.Unknown) && !b.Params[e.Index].Is(datum.Unknown) {
		b.NeedsLiterals = true // one would be read anew, as the type that this place asks for
		return b.typedParam(e.Index)
	}
	return e
}

// Coerce converts e to t, by an implicit cast.
func (b *Binder) Coerce(e *expr.Expr, t datum.Type) (*expr.Expr, error) {
	return b.coerce(e, t, expr.Implicit)
}

// coerce converts e to t, by a cast that the place allows.
func (b *Binder) coerce(e *expr.Expr, t datum.Type, place expr.Coercion) (*expr.Expr, error) {
	e = b.refresh(e)
	switch {
	case t.Kind.IsReg():
		return b.coerceToReg(e, t, place)
	case t.IsRowArray():
		return b.toRowArray(e, t, place)
	case t.IsVector() && e.Type.Is(datum.Unknown):
		return b.resolveVector(e, t)
	case IsShifted(e.Type) && e.Type.Base() == t.Base():
		return e, nil
	case IsShifted(e.Type) && t.Array && place != expr.Implicit, e.Type == datum.UncertainArray && !t.Array:
		return nil, ErrShifted
	case e.Type.ZeroBased() && e.Type.Base() == t && place == expr.Explicit:
		t = t.AsZeroBasedArray()
	}
	if e.Type.Is(datum.Unknown) {
		collation, isCollated := b.collated[e]
		var err error
		if e, err = b.resolveUnknown(e, t.Base()); err != nil {
			return nil, err
		} else if isCollated {
			b.collated[e] = collation
		}
	}
	switch {
	case e.Type == t || e.Type.Base() == t && place != expr.Explicit:
		return e, nil
	case expr.CoercionOf(e.Type, t) > place:
		return nil, missingCast(e.Type, t)
	}
	if t.Elem().IsString() {
		e = b.styled(e)
	}
	// Only a cast with a modifier differs for being explicit. Marking no other
	// lets a::bigint in a query match the implied cast in an index.
	cast := &expr.Expr{Op: expr.Cast, Type: t, Args: []*expr.Expr{e}, Explicit: place == expr.Explicit && t.Mod != 0}
	return foldIfConstant(cast.CastIn(min(cmp.Or(b.Revision, b.Version), b.Version))), nil
}

func (b *Binder) coerceAll(list []*expr.Expr, t datum.Type, place expr.Coercion) (err error) {
	for i := 0; i < len(list) && err == nil; i++ {
		list[i], err = b.coerce(list[i], t, place)
	}
	return err
}

// operand converts e to the type t that an operator or function declares. It
// adds no cast that would leave the value as it is, so a column stays a column,
// which the planner can match to an index.
func (b *Binder) operand(e *expr.Expr, t datum.Type) (*expr.Expr, error) {
	// A dump spells these casts out, and its indexes must match the queries that do not.
	if e.Op == expr.Cast && e.Type == textType && t == textType && e.Args[0].Type.Is(datum.Varchar) {
		return e.Args[0], nil
	}
	from := e.Type.Elem()
	if e.Op != expr.Const && (from.IsInteger() && t.Elem().IsInteger() || t.Kind == datum.Text && (from.Is(datum.Varchar) || from.Is(datum.Name)) ||
		t.Kind == datum.Inet && from.Is(datum.Cidr)) {
		return e, nil
	}
	return b.coerce(e, t, expr.Implicit)
}

// resolveUnknown gives a type to a literal or a parameter that had none.
func (b *Binder) resolveUnknown(e *expr.Expr, t datum.Type) (*expr.Expr, error) {
	text := e.Value.Text()
	relative := datum.IsRelative(t, text)
	b.HasRelative = b.HasRelative || relative
	switch c, _ := categoryOf(t); {
	case e.Op == expr.Param:
		b.Params[e.Index] = t
		return expr.NewParam(e.Index, t), nil
	case e.Value.IsNull():
		return expr.NewConst(datum.Null, t), nil
	case relative && !b.Now.IsZero(): // the literal is read at that time
	case c == dateCategory && strings.EqualFold(text, "now"):
		return b.coerce(expr.NewCall(expr.Builtins("now")[0]), t, expr.Explicit)
	case relative:
		// The plan may be cached, so the word is read when it runs.
		return b.coerce(expr.NewConst(e.Value, textType), t, expr.Explicit)
	}
	literal, err := b.literal(t, text)
	if err == nil && b.OnLiteral != nil {
		b.OnLiteral(int32(e.Index), text, literal)
		if b.needsSpelling(t, text) {
			b.noteSpelling(e, spellingOf(literal))
		}
	}
	return literal, At(err, int32(e.Index))
}

// foldIfConstant computes a cast or an array of constants at once, if that is cheap. If it
// fails, the error is left for evaluation, which may never reach it.
func foldIfConstant(e *expr.Expr) *expr.Expr {
	for _, arg := range e.Args {
		if arg.Op != expr.Const {
			return e
		}
	}
	if folded, err := e.Simplify(nil); err == nil {
		return folded
	}
	return e
}

// commonType picks the type for values that must share one. It keeps a modifier
// only if all have it. If two cannot be matched, it returns both.
func commonType(types []datum.Type) (common, conflicting datum.Type, ok bool) {
	for _, t := range types {
		have, preferred := categoryOf(common)
		switch c, _ := categoryOf(t); {
		case t.Is(datum.Unknown) || t.Base() == common:
		case common.Is(datum.Unknown):
			common = t.Base()
		case c != have:
			return common, t.Base(), false
		case !preferred && implicit(common, t) && !implicit(t, common):
			common = t.Base()
		}
	}
	switch {
	case common.Is(datum.Unknown):
		common = textType
	case !slices.ContainsFunc(types, func(t datum.Type) bool { return t != types[0] }):
		common = types[0]
	}
	return common, datum.Type{}, true
}

func typesOf(list []*expr.Expr) []datum.Type {
	types := make([]datum.Type, len(list))
	for i, e := range list {
		types[i] = e.Type
	}
	return types
}

// Unify converts the results of a construct, such as CASE, to their common type.
func (b *Binder) Unify(list []*expr.Expr, construct string) (datum.Type, error) {
	common, conflicting, ok := commonType(typesOf(list))
	if !ok {
		return common, pgerr.New(pgerr.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, common, conflicting)
	}
	result, err := likeOneOf(common, list)
	return result, cmp.Or(err, b.CheckSameRows(construct, list...), b.coerceAll(list, common, expr.Implicit))
}
