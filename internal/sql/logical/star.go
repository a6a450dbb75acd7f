package logical

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// A view's star keeps the columns that a table had, and its whole row has those that the table has now. A query
// that means the same must leave the table in FROM for the second, and so must spell out the first. A table that is
// grouped by its primary key must stay in FROM too, since a subquery has no key.

// A starExpander does that for the relations of a translated query whose later columns cannot be hidden in a subquery.
type starExpander struct {
	builder *Builder
	schema  *catalog.Schema
	view    *catalog.Table
	tree    *pg.Node
	grown   []*pg.RangeVar
}

// usesWholeRow reports whether a query may have a relation's whole row as a function's argument.
func usesWholeRow(tree *pg.Node, relation string) bool {
	return syntax.Contains(tree, func(call *pg.FuncCall) bool {
		return slices.ContainsFunc(call.Args, func(arg *pg.Node) bool {
			fields := arg.GetColumnRef().GetFields()
			return len(fields) > 0 && fields[0].GetString_().GetSval() == relation && (len(fields) == 1 || fields[1].GetAStar() != nil)
		})
	})
}

// exposeLaterColumns gives names to the later columns of the relations whose whole row or primary key a query uses.
// It returns false if it cannot tell what a star or a join's aliases stand for, and leaves those.
func (b *Builder) exposeLaterColumns(schema *catalog.Schema, view *catalog.Table, tree *pg.Node) bool {
	x := starExpander{builder: b, schema: schema, view: view, tree: tree}
	keyed := b.groupedByKey(tree)
	syntax.Each(tree, func(name *pg.RangeVar) {
		if slices.Contains(syntax.Names(name.Alias.GetColnames()), laterColumn) && (usesWholeRow(tree, name.Alias.Aliasname) || slices.Contains(keyed, name)) {
			x.grown = append(x.grown, name)
		}
	})
	known := true
	syntax.Each(tree, func(query *pg.SelectStmt) {
		if len(x.grown) == 0 {
			return
		}
		if targets, ok := x.targets(query); ok {
			query.TargetList = targets
		} else {
			known = false
		}
	})
	next, added := 0, map[string]bool{}
	for _, name := range x.grown {
		for _, alias := range name.Alias.Colnames {
			for column := alias.GetString_(); column.Sval == laterColumn; next++ {
				if unused := "added_" + strconv.Itoa(next); !mentionsName(tree, unused) {
					column.Sval, added[unused] = unused, true
				}
			}
		}
	}
	var joins []*pg.Node
	syntax.Each(tree, func(n *pg.Node) {
		if join := n.GetJoinExpr(); len(join.GetAlias().GetColnames()) > 0 && x.hasGrown(n) {
			joins = append(joins, n)
		}
	})
	for _, join := range slices.Backward(joins) { // the inner ones first
		known = known && x.widenAliases(join, added)
	}
	return known
}

// widenAliases makes room for the added columns among a join's aliases, which go by position.
func (x *starExpander) widenAliases(item *pg.Node, added map[string]bool) (known bool) {
	join := item.GetJoinExpr()
	alias := join.Alias
	join.Alias = nil
	columns, known := x.eachColumn(item)
	join.Alias = alias
	for i, column := range columns {
		if known && added[column.name] && i < len(alias.Colnames) {
			alias.Colnames = slices.Insert(alias.Colnames, i, pg.MakeStrNode(column.name))
		}
	}
	return known
}

func (x *starExpander) hasGrown(item *pg.Node) bool {
	if join := item.GetJoinExpr(); join != nil {
		return x.hasGrown(join.Larg) || x.hasGrown(join.Rarg)
	}
	return slices.Contains(x.grown, item.GetRangeVar())
}

func (x *starExpander) targets(query *pg.SelectStmt) (targets []*pg.Node, known bool) {
	for _, target := range query.TargetList {
		items, _ := x.star(query, target)
		if !slices.ContainsFunc(items, x.hasGrown) {
			targets = append(targets, target)
			continue
		}
		for _, item := range items {
			refs, known := x.columns(item)
			if !known {
				return nil, false
			}
			for _, ref := range refs {
				targets = append(targets, pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode(ref.fields(), -1), -1))
			}
		}
	}
	return targets, true
}

// star returns the items whose columns a target stands for, if it is a star.
func (x *starExpander) star(query *pg.SelectStmt, target *pg.Node) (items []*pg.Node, isStar bool) {
	fields := target.GetResTarget().GetVal().GetColumnRef().GetFields()
	switch n := len(fields); {
	case n == 0 || fields[n-1].GetAStar() == nil:
		return nil, false
	case n > 1:
		return x.named(query, fields[n-2].GetString_().GetSval()), true
	}
	return query.FromClause, true
}

// named returns the item that a qualified star stands for: the query's own, or else one of a query around it.
func (x *starExpander) named(query *pg.SelectStmt, name string) (found []*pg.Node) {
	var search func(item *pg.Node)
	search = func(item *pg.Node) {
		if itemName(item) == name {
			found = []*pg.Node{item}
		} else if join := item.GetJoinExpr(); join != nil && join.Alias == nil {
			search(join.Larg)
			search(join.Rarg)
		}
	}
	syntax.Each(x.tree, func(outer *pg.SelectStmt) { // the innermost comes last
		if syntax.Contains(outer, func(inner *pg.SelectStmt) bool { return inner == query }) {
			for _, item := range outer.FromClause {
				search(item)
			}
		}
	})
	return found
}

func itemName(item *pg.Node) string {
	for _, alias := range []*pg.Alias{item.GetRangeVar().GetAlias(), item.GetRangeSubselect().GetAlias(), item.GetRangeFunction().GetAlias(), item.GetJoinExpr().GetAlias()} {
		if alias != nil {
			return alias.Aliasname
		}
	}
	if functions := item.GetRangeFunction().GetFunctions(); len(functions) > 0 {
		return bind.ColumnName(functions[0].GetList().GetItems()[0])
	}
	return item.GetRangeVar().GetRelname()
}

// A starColumn is one of the columns that a star stands for. Without a name it is all those of its relation.
type starColumn struct{ relation, name string }

func (c starColumn) fields() (fields []*pg.Node) {
	if c.relation != "" {
		fields = append(fields, pg.MakeStrNode(c.relation))
	}
	if c.name == "" {
		return append(fields, pg.MakeAStarNode())
	}
	return append(fields, pg.MakeStrNode(c.name))
}

func (x *starExpander) columns(item *pg.Node) (columns []starColumn, known bool) {
	relation, join := itemName(item), item.GetJoinExpr()
	switch {
	case relation != "" && !x.hasGrown(item):
		return []starColumn{{relation: relation}}, true
	case join == nil || join.Alias != nil || join.IsNatural || len(join.UsingClause) > 0:
		columns, known = x.eachColumn(item)
		return columns, known && areDistinct(columns)
	}
	left, leftKnown := x.columns(join.Larg)
	right, rightKnown := x.columns(join.Rarg)
	return append(left, right...), leftKnown && rightKnown
}

// eachColumn lists each column of an item, those in USING first.
func (x *starExpander) eachColumn(item *pg.Node) (columns []starColumn, known bool) {
	join := item.GetJoinExpr()
	if join == nil {
		names, known := x.columnNames(item)
		for _, name := range names {
			columns = append(columns, starColumn{itemName(item), name})
		}
		return columns, known
	}
	left, leftKnown := x.eachColumn(join.Larg)
	right, rightKnown := x.eachColumn(join.Rarg)
	using := syntax.Names(join.UsingClause)
	for _, l := range left {
		if join.IsNatural && slices.ContainsFunc(right, func(r starColumn) bool { return r.name == l.name }) {
			using = append(using, l.name)
		}
	}
	for _, name := range using {
		columns = append(columns, starColumn{name: name})
	}
	rest := slices.DeleteFunc(append(left, right...), func(c starColumn) bool { return slices.Contains(using, c.name) })
	columns, known = append(columns, rest...), leftKnown && rightKnown
	if join.Alias == nil {
		return columns, known
	}
	aliases := syntax.Names(join.Alias.Colnames)
	for i := range columns {
		columns[i].relation = join.Alias.Aliasname
		if i < len(aliases) {
			columns[i].name = aliases[i]
		}
	}
	return columns, known
}

func areDistinct(columns []starColumn) bool {
	seen := map[starColumn]bool{}
	for _, column := range columns {
		seen[column] = true
	}
	return len(seen) == len(columns)
}

// functionColumns returns the names that Builder.functionItem gives, if its functions are built in.
func (x *starExpander) functionColumns(item *pg.RangeFunction) (names []string, known bool) {
	known = true
	for _, entry := range item.Functions {
		parts := entry.GetList().Items
		call, definitions := parts[0].GetFuncCall(), slices.Concat(item.Coldeflist, parts[1].GetList().GetItems())
		switch name := functionName(call); {
		case len(definitions) > 0:
			for _, definition := range definitions {
				names = append(names, definition.GetColumnDef().Colname)
			}
		case len(x.builder.binder.Overloads(call)) > 0:
			names, known = append(names, bind.ColumnName(parts[0])), false
		case name == "unnest":
			names = append(names, slices.Repeat([]string{name}, len(call.Args))...)
		case expr.SetFunctions(name) != nil:
			names = append(names, listedNames(name)...)
		default:
			names = append(names, bind.ColumnName(parts[0]))
			known = known && (call == nil || name == "generate_series" || name == "generate_subscripts" || expr.Builtins(name) != nil)
		}
	}
	if len(names) == 1 && item.Alias != nil && len(item.Coldeflist) == 0 && names[0] == bind.ColumnName(item.Functions[0].GetList().Items[0]) {
		names[0] = item.Alias.Aliasname
	}
	if item.Ordinality {
		names = append(names, "ordinality")
	}
	return names, known
}

// columnNames returns those of an item that is not a join, without the later ones.
func (x *starExpander) columnNames(item *pg.Node) (names []string, known bool) {
	name, alias := item.GetRangeVar(), item.GetRangeVar().GetAlias()
	if subquery := item.GetRangeSubselect(); subquery != nil {
		alias = subquery.Alias
		names, known = x.resultNames(subquery.Subquery.GetSelectStmt())
	} else if function := item.GetRangeFunction(); function != nil {
		alias = function.Alias
		names, known = x.functionColumns(function)
	} else if t := translated(x.schema, x.view, name); t != nil {
		names, known = columnNames(t), true
	} else if cte := x.onlyCTE(name.GetRelname()); cte != nil && name.Schemaname == "" {
		names, known = x.resultNames(cte.Ctequery.GetSelectStmt())
		copy(names, syntax.Names(cte.Aliascolnames))
	} else if name != nil {
		names, known = x.systemColumns(name)
	}
	copy(names, syntax.Names(alias.GetColnames()))
	return slices.DeleteFunc(names, func(name string) bool { return name == laterColumn }), known
}

// systemColumns returns the names that a star stands for in a system catalog or view.
func (x *starExpander) systemColumns(name *pg.RangeVar) (names []string, known bool) {
	if name.Schemaname == "" && syntax.Contains(x.tree, func(cte *pg.CommonTableExpr) bool { return cte.Ctename == name.Relname }) {
		return nil, false
	}
	item, err := x.builder.fromItem(&pg.Node{Node: &pg.Node_RangeVar{RangeVar: name}}, nil)
	if err != nil {
		return nil, false
	}
	for _, column := range item.scope[0].Columns {
		if !column.System {
			names = append(names, column.Name)
		}
	}
	return names, true
}

// onlyCTE returns nil unless there is exactly one of that name.
func (x *starExpander) onlyCTE(name string) *pg.CommonTableExpr {
	var found []*pg.CommonTableExpr
	syntax.Each(x.tree, func(cte *pg.CommonTableExpr) {
		if cte.Ctename == name {
			found = append(found, cte)
		}
	})
	if len(found) != 1 {
		return nil
	}
	return found[0]
}

func (x *starExpander) resultNames(query *pg.SelectStmt) (names []string, known bool) {
	for query.GetLarg() != nil {
		query = query.Larg
	}
	if rows := query.GetValuesLists(); len(rows) > 0 {
		for i := range rows[0].GetList().Items {
			names = append(names, "column"+strconv.Itoa(i+1))
		}
	}
	for _, target := range query.GetTargetList() {
		items, isStar := x.star(query, target)
		if result := target.GetResTarget(); !isStar {
			names = append(names, cmp.Or(result.Name, bind.ColumnName(result.Val)))
		}
		for _, item := range items {
			columns, known := x.eachColumn(item)
			if !known {
				return nil, false
			}
			for _, column := range columns {
				names = append(names, column.name)
			}
		}
	}
	return names, len(names) > 0
}
