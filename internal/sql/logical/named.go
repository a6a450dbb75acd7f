package logical

import (
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

var sequenceFunctions = []string{"nextval", "currval", "setval"}

// A NameVisitor is told of each object of the schema public that a query names in a literal: a sequence that it draws from,
// and whatever it casts to regclass, to regtype or to an array of either.
type NameVisitor struct {
	IsEnum func(name string) bool
	// Visit returns the name that the literal shall have, with its schema, or "" to leave it as it is.
	Visit func(name string) string
}

// EnumsOf returns the IsEnum of a schema.
func EnumsOf(schema *catalog.Schema) func(string) bool {
	return func(name string) bool { return schema.Enum(name) != nil }
}

// Walk visits the names in a query.
func (v NameVisitor) Walk(query *pg.Node) {
	syntax.Each(query, func(n *pg.Node) {
		if cast := n.GetTypeCast(); cast != nil {
			if t, err := new(bind.Binder).TypeName(cast.TypeName); err == nil && (t.Kind == datum.RegClass || t.Kind == datum.RegType) {
				v.operand(cast.Arg, t)
			}
		} else if call := n.GetFuncCall(); len(call.GetArgs()) > 0 && slices.Contains(sequenceFunctions, bind.BuiltinName(call.Funcname)) {
			v.operand(call.Args[0], datum.RegClass.Type())
		}
	})
}

func (v NameVisitor) operand(n *pg.Node, t datum.Type) {
	for _, element := range n.GetAArrayExpr().GetElements() {
		v.operand(element, t.Elem())
	}
	literal, rewrite := n.GetAConst().GetSval(), v.relation
	if t.Kind == datum.RegType {
		rewrite = v.enum
	}
	switch {
	case literal == nil:
	case t.Array:
		literal.Sval = rewriteElements(literal.Sval, rewrite)
	default:
		literal.Sval = rewrite(literal.Sval)
	}
}

func rewriteElements(text string, rewrite func(string) string) string {
	t := datum.Text.Type().ArrayOf()
	array, err := datum.ParseText(t, text, time.UTC)
	if err != nil {
		return text
	}
	elements := slices.Collect(array.Elements())
	for i, element := range elements {
		if !element.IsNull() {
			elements[i] = datum.NewText(rewrite(element.Text()))
		}
	}
	return string(datum.AppendText(nil, t, datum.NewArray(elements), time.UTC))
}

func (v NameVisitor) relation(text string) string {
	if parts, err := syntax.SplitName(text); err == nil && isPublic(parts) {
		if to := v.Visit(parts[len(parts)-1]); to != "" {
			return "public." + expr.QuoteIdentifier(to)
		}
	}
	return text
}

func (v NameVisitor) enum(text string) string {
	written, err := syntax.ParseTypeName(text)
	if err != nil || !isPublic(syntax.Names(written.Names)) {
		return text
	}
	if _, err := new(bind.Binder).TypeName(written); err == nil { // a built-in type hides an enum of its name
		return text
	}
	name, brackets := bind.RelationName(written.Names).Relname, ""
	if len(written.ArrayBounds) > 0 {
		brackets = "[]"
	}
	if element, isArray := strings.CutPrefix(name, "_"); isArray && !v.IsEnum(name) && v.IsEnum(element) {
		name, brackets = element, "[]"
		text = "public." + expr.QuoteIdentifier(name) + brackets // since an enum may take the array's name
	}
	if v.IsEnum(name) {
		if to := v.Visit(name); to != "" {
			return "public." + expr.QuoteIdentifier(to) + brackets
		}
	}
	return text
}

func isPublic(name []string) bool {
	return len(name) > 0 && slices.Contains([]string{"", "public", bind.Database + ".public"}, strings.Join(name[:len(name)-1], "."))
}

// NamedObjects returns the names that a NameVisitor finds in a view, which may be nil.
func NamedObjects(schema *catalog.Schema, view *catalog.View) (names []string, _ error) {
	if view == nil || !strings.Contains(view.Query, "regclass") && !strings.Contains(view.Query, "regtype") &&
		!slices.ContainsFunc(sequenceFunctions, func(f string) bool { return slices.Contains(view.Functions, f) }) {
		return nil, nil
	}
	query, err := syntax.Parse(view.Query)
	if err != nil {
		return nil, err
	}
	NameVisitor{EnumsOf(schema), func(name string) string {
		names = append(names, name)
		return ""
	}}.Walk(query)
	slices.Sort(names)
	return slices.Compact(names), nil
}
