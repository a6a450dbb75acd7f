package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// LookUpReg names the session's function that completes a value of an alias of oid, or an array of them: it
// finds the OID of a name, or the name of an OID. The lookup is left to each execution, because the answer
// depends on the user. No statement can spell this name.
const LookUpReg = "catalog.look.up"

// coerceToReg is coerce for a cast to an alias of oid.
func (b *Binder) coerceToReg(e *expr.Expr, t datum.Type, place expr.Coercion) (_ *expr.Expr, err error) {
	switch {
	case e.Type == t:
		return e, nil
	case b.Functions[LookUpReg] == nil:
		return nil, pgerr.Unsupported("a value of type %s in this place", t)
	case e.Type.Is(datum.Unknown):
		e, err = b.resolveUnknown(e, t)
	case expr.CoercionOf(e.Type, t) > place:
		err = missingCast(e.Type, t)
	case e.Type != t:
		e = &expr.Expr{Op: expr.Cast, Type: t, Args: []*expr.Expr{e}}
	}
	if err != nil {
		return nil, err
	}
	return b.lookUpReg(e), nil
}

// WithPresentName looks a stored alias of oid up again. It returns any other value as it is.
func (b *Binder) WithPresentName(e *expr.Expr) *expr.Expr {
	if !e.Type.Kind.IsReg() || b.Functions[LookUpReg] == nil {
		return e
	}
	return b.lookUpReg(e)
}

func (b *Binder) lookUpReg(e *expr.Expr) *expr.Expr {
	call := expr.NewCall(b.Functions[LookUpReg][0], e)
	call.Type = e.Type
	return call
}

// withoutAlias returns oid for an alias of it, since that is how they are compared.
func withoutAlias(t datum.Type) datum.Type {
	if t.Kind.IsReg() {
		t.Kind = datum.OID
	}
	return t
}

// resolveVector reads a literal or a parameter as a vector. A parameter is sent as text.
func (b *Binder) resolveVector(e *expr.Expr, t datum.Type) (*expr.Expr, error) {
	text, err := b.resolveUnknown(e, textType)
	if err != nil {
		return nil, err
	}
	return b.coerce(text, t, expr.Explicit)
}

// nameSubscript binds name[index], which counts characters from 0.
func (s clauseBinder) nameSubscript(name *expr.Expr, n *pg.Node) (*expr.Expr, error) {
	index, err := s.bindAs(n, datum.Int4.Type(), "a subscript")
	if err != nil {
		return nil, err
	}
	one := expr.NewConst(datum.NewInt(1), datum.Int4.Type())
	start, err := s.Apply("+", expr.Builtins("+"), []*expr.Expr{index, one})
	if err != nil {
		return nil, err
	}
	character, err := s.Apply("substr", expr.Builtins("substr"), []*expr.Expr{name, start, one})
	if err != nil {
		return nil, err
	}
	return s.coerce(character, datum.InternalChar.Type(), expr.Explicit)
}
