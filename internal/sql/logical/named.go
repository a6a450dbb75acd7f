package logical

import (
	"cmp"
	"regexp"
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

// A NameVisitor is told of each object that a query names in a literal: a sequence that it draws from,
// and whatever it casts to regclass, to regtype or to an array of either.
type NameVisitor struct {
	Schema *catalog.Schema
	Path   catalog.Path
	// Visit returns how the literal shall spell the name, or "" to leave it as it is.
	Visit func(catalog.Name) string
	// Missing, if set, is told of each relation's name that the catalog lacks, as it does those of the system.
	Missing func(parts []string)
}

// QualifyLiterals makes the names in a query's literals mean the same under any search path.
func QualifyLiterals(schema *catalog.Schema, path catalog.Path, query *pg.Node) {
	qualifier(schema, path).Walk(query)
}

func qualifier(schema *catalog.Schema, path catalog.Path) NameVisitor {
	return NameVisitor{Schema: schema, Path: path, Visit: func(name catalog.Name) string {
		if strings.HasPrefix(name.Local, "pg_") { // it may mean a system catalog
			return ""
		}
		return schema.Qualified(name)
	}}
}

// QualifyUncast is QualifyLiterals for those of a stored view that only their context makes names. An earlier
// release has stored them without a cast, so the query has to be bound. The Builder stays unused.
func (b *Builder) QualifyUncast(schema *catalog.Schema, view *catalog.Table, query *pg.SelectStmt) {
	binder, types := *b.binder, map[int32]datum.Type{}
	binder.OnLiteral = func(location int32, _ string, value *expr.Expr) {
		if value.Type.Kind == datum.RegClass || value.Type.Kind == datum.RegType {
			types[location] = value.Type
		}
	}
	tree := &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
	_, _ = NewBuilder(&binder, b.catalog).Statement(tree) // whoever reads the view gets the error
	syntax.Each(tree, func(n *pg.Node) {
		if t, found := types[n.GetAConst().GetLocation()]; found && n.GetAConst() != nil {
			qualifier(schema, schema.HomeOf(view)).operand(n, t)
		}
	})
}

// MayHaveNameTypes spares most views from being bound in search of such literals.
func MayHaveNameTypes(schema *catalog.Schema, view *catalog.View) bool {
	return nameTypeSources.MatchString(view.Query) || slices.ContainsFunc(view.Relations, func(b catalog.Binding) bool {
		under := schema.ObjectByID(b.ID)
		return under != nil && slices.ContainsFunc(under.Columns, func(column catalog.Column) bool { return column.Type.Kind.IsReg() })
	})
}

var nameTypeSources = regexp.MustCompile(`regclass|regtype|pg_typeof`)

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
	if parts, err := syntax.SplitName(text); err == nil {
		name := v.Schema.FindParts(v.Path, parts)
		if v.Missing != nil && !v.Schema.Has(name) {
			v.Missing(parts)
		}
		if name.Namespace != catalog.Nowhere {
			return cmp.Or(v.Visit(name), text)
		}
	}
	return text
}

func (v NameVisitor) enum(text string) string {
	written, err := syntax.ParseTypeName(text)
	if err != nil {
		return text
	}
	if _, err := new(bind.Binder).TypeName(written); err == nil { // a built-in type hides an enum of its name
		return text
	}
	parts, brackets := syntax.Names(written.Names), ""
	name := v.Schema.FindParts(v.Path, parts)
	if len(written.ArrayBounds) > 0 {
		brackets = "[]"
	}
	spelled := text
	if element, isArray := strings.CutPrefix(name.Local, "_"); isArray && v.Schema.Enum(name) == nil {
		name, brackets = v.Schema.FindParts(v.Path, append(parts[:len(parts)-1], element)), "[]"
		spelled = v.Schema.Qualified(name) + brackets // since an enum may take the array's name
	}
	if v.Schema.Enum(name) == nil {
		return text
	}
	if to := v.Visit(name); to != "" {
		return to + brackets
	}
	return spelled
}

// MayNameObjects spares most stored texts from being parsed for a NameVisitor.
func MayNameObjects(text string) bool {
	has := func(word string) bool { return strings.Contains(text, word) }
	return has("regclass") || has("regtype") || slices.ContainsFunc(sequenceFunctions, has)
}

// NamedObjects returns the names that a NameVisitor finds in an object's query, which may be nil.
func NamedObjects(schema *catalog.Schema, t *catalog.Table, view *catalog.View) (names []catalog.Name, _ error) {
	if view == nil || !MayNameObjects(view.Query) {
		return nil, nil
	}
	query, err := syntax.Parse(view.Query)
	if err != nil {
		return nil, err
	}
	NameVisitor{Schema: schema, Path: schema.HomeOf(t), Visit: func(name catalog.Name) string {
		names = append(names, name)
		return ""
	}}.Walk(query)
	slices.SortFunc(names, catalog.Name.Compare)
	return slices.Compact(names), nil
}
