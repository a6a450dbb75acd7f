package bind

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// takesSequence reports whether a function's first argument is a regclass in PostgreSQL. Here it is the
// sequence's name, as text, so that a default can be stored with it.
func takesSequence(function string) bool { return sequenceSignatures[function] != nil }

// sequenceSignatures has PostgreSQL's, by which those functions compete with a user's.
var sequenceSignatures = map[string][]*expr.Func{
	"nextval": {takingSequence()},
	"currval": {takingSequence()},
	"setval":  {takingSequence(datum.Int8.Type()), takingSequence(datum.Int8.Type(), datum.Bool.Type())},
}

func takingSequence(rest ...datum.Type) *expr.Func {
	return &expr.Func{Args: append([]datum.Type{datum.RegClass.Type()}, rest...)}
}

// sequenceArguments binds the arguments of such a function.
func (s clauseBinder) sequenceArguments(nodes []*pg.Node) ([]*expr.Expr, error) {
	first := nodes[0]
	if cast := first.GetTypeCast(); cast != nil && BuiltinName(cast.TypeName.Names) == "regclass" && isText(cast.Arg) {
		first = cast.Arg
	}
	args, err := s.bindAll(append([]*pg.Node{first}, nodes[1:]...))
	if err != nil {
		return nil, err
	}
	if name := args[0]; s.Pins.isStored && name.Op == expr.Const && isText(first) && isOfPublic(name.Value.Text()) {
		args[0] = expr.NewConst(datum.NewText(catalog.PublicName+"."+name.Value.Text()), textType)
	}
	if t := args[0].Type; t.IsInteger() || t.Is(datum.OID) {
		args[0], err = s.coerce(args[0], datum.RegClass.Type(), expr.Implicit)
	}
	if err == nil && args[0].Type.Is(datum.RegClass) {
		args[0], err = s.coerce(args[0], textType, expr.Explicit)
	}
	return args, err
}

// isOfPublic reports whether a stored text means a sequence of public by a name. A text qualifies each name that its
// maker's path has, unless that is like a system relation's. But format 6 also looked in public.
func isOfPublic(name string) bool {
	parts, err := syntax.SplitName(name)
	return err == nil && len(parts) == 1 && !strings.HasPrefix(parts[0], "pg_")
}

// isText recognizes a quoted literal, with or without a cast to text.
func isText(n *pg.Node) bool {
	if cast := n.GetTypeCast(); cast != nil && BuiltinName(cast.TypeName.Names) == "text" {
		n = cast.Arg
	}
	return n.GetAConst().GetSval() != nil
}
