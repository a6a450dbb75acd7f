package logical

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
)

var sequenceFunctions = []string{"nextval", "currval", "setval"}

// EachNamedRelation visits the literals of a query that name relations: sequences that it draws from, and any that it casts to regclass.
// It leaves out the names that are not of the schema public.
func EachNamedRelation(query *pg.Node, visit func(name string, literal *pg.String)) {
	note := func(n *pg.Node) {
		literal := n.GetAConst().GetSval()
		if parts, err := syntax.SplitName(literal.GetSval()); literal != nil && err == nil && len(parts) > 0 {
			if last := len(parts) - 1; slices.Contains([]string{"", "public", bind.Database + ".public"}, strings.Join(parts[:last], ".")) {
				visit(parts[last], literal)
			}
		}
	}
	syntax.Each(query, func(n *pg.Node) {
		if cast := n.GetTypeCast(); cast != nil && bind.BuiltinName(cast.TypeName.Names) == "regclass" && len(cast.TypeName.ArrayBounds) == 0 {
			note(cast.Arg)
		} else if call := n.GetFuncCall(); len(call.GetArgs()) > 0 && slices.Contains(sequenceFunctions, bind.BuiltinName(call.Funcname)) {
			note(call.Args[0])
		}
	})
}

// NamedRelations returns the names in those literals of a view, which may be nil.
func NamedRelations(view *catalog.View) (names []string, _ error) {
	if view == nil || !strings.Contains(view.Query, "regclass") && !slices.ContainsFunc(sequenceFunctions, func(f string) bool { return slices.Contains(view.Functions, f) }) {
		return nil, nil
	}
	query, err := syntax.Parse(view.Query)
	if err != nil {
		return nil, err
	}
	EachNamedRelation(query, func(name string, _ *pg.String) { names = append(names, name) })
	slices.Sort(names)
	return slices.Compact(names), nil
}
