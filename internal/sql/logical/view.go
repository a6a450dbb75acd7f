package logical

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// laterColumn, in an alias, hides a column that was added after a view was defined. No statement can spell it.
const laterColumn = ""

// StoredView returns a view of the catalog, ready to be expanded.
func StoredView(schema *catalog.Schema, view *catalog.Table, meter *expr.Meter) (*View, error) {
	tree, err := translatedQuery(schema, view.Query(), meter)
	if err == nil && MayNameObjects(view.Query().Query) { // an earlier release has stored such names without their schema
		QualifyLiterals(schema, schema.HomeOf(view), tree)
	}
	return &View{ID: view.ID, Name: view.Name, Query: tree.GetSelectStmt(), Columns: columnNames(view), Barrier: view.Query().Barrier, Routines: view.Query().Routines}, err
}

func columnNames(t *catalog.Table) (names []string) {
	for _, column := range t.Columns {
		if !column.Hidden {
			names = append(names, column.Name)
		}
	}
	return names
}

// filling, as the persistence of an INSERT's table, lets it write a materialized view. No statement can spell it.
const filling = "fill"

// Fill returns an INSERT of a query's rows into a table or a materialized view.
func Fill(schema *catalog.Schema, t *catalog.Table, query *pg.SelectStmt) *pg.Node {
	return &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: &pg.InsertStmt{
		Relation:   &pg.RangeVar{Schemaname: schema.ScopeName(t.Namespace), Relname: t.Name, Relpersistence: filling, Location: -1},
		SelectStmt: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}, Override: pg.OverridingKind_OVERRIDING_NOT_SET,
	}}}
}

// translatedQuery parses a view's query, and gives each relation and type in it the name that it has now.
// A relation that has changed gets an alias, with the names that it and its columns had.
func translatedQuery(schema *catalog.Schema, view *catalog.View, meter *expr.Meter) (*pg.Node, error) {
	parts, err := syntax.Split(nil, view.Query)
	if err == nil {
		err = meter.Reserve(int(parts[0].Footprint()))
	}
	if err != nil {
		return nil, err
	}
	tree, err := syntax.Parse(view.Query)
	if err != nil {
		return nil, err
	}
	syntax.Each(tree, func(name *pg.RangeVar) {
		name.Location = -1
		if binding, now := bound(schema, view.Relations, name); now != nil {
			aliasAsBound(name, binding, now)
			name.Schemaname = schema.ScopeName(now.Namespace)
		}
	})
	syntax.Each(tree, func(ref *pg.ColumnRef) { // no schema may qualify an alias
		ref.Fields = ref.Fields[max(len(ref.Fields)-2, 0):]
	})
	syntax.Each(tree, func(name *pg.TypeName) {
		if _, now := bound(schema, view.Types, bind.RelationName(name.Names)); now != nil {
			name.Names = stringNodes([]string{schema.ScopeName(now.Namespace), now.Name})
		}
	})
	syntax.Each(tree, castPositions)
	return tree, nil
}

// castPositions keeps the meaning that substring(s, '1', '4') had when an earlier release stored it in a view.
// The binder now refuses that, since PostgreSQL takes such literals for a pattern and its escape.
func castPositions(call *pg.FuncCall) {
	isOther := func(n *pg.Node) bool {
		return !n.GetAConst().GetIsnull() && !bind.IsPosition(n.GetAConst().GetSval().GetSval())
	}
	if len(call.Args) != 3 || bind.BuiltinName(call.Funcname) != "substring" || slices.ContainsFunc(call.Args[1:], isOther) {
		return
	}
	for _, n := range call.Args[1:] {
		name := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("int4")}, Typemod: -1, Location: -1}
		n.Node = &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: &pg.Node{Node: n.Node}, TypeName: name, Location: -1}}
	}
}

func bound(schema *catalog.Schema, bindings []catalog.Binding, name *pg.RangeVar) (catalog.Binding, *catalog.Table) {
	i := slices.IndexFunc(bindings, func(b catalog.Binding) bool {
		return b.Name == name.Relname && cmp.Or(b.Schema, catalog.PublicName) == name.Schemaname
	})
	if i < 0 {
		return catalog.Binding{}, nil
	}
	return bindings[i], schema.ObjectByID(bindings[i].ID)
}

// translated returns the object that a name stands for in a view's translatedQuery, or nil.
func translated(schema *catalog.Schema, view *catalog.Table, name *pg.RangeVar) *catalog.Table {
	for _, binding := range view.Query().Relations {
		if t := schema.ObjectByID(binding.ID); t != nil && t.Name == name.GetRelname() && schema.ScopeName(t.Namespace) == name.GetSchemaname() {
			return t
		}
	}
	return nil
}

func aliasAsBound(name *pg.RangeVar, binding catalog.Binding, now *catalog.Table) {
	var then []*pg.Node
	changed := false
	for slot, column := range now.Columns {
		was := laterColumn
		if slot < len(binding.Columns) {
			was = binding.Columns[slot]
		}
		if !column.Hidden {
			then, changed = append(then, pg.MakeStrNode(was)), changed || was != column.Name
		}
	}
	if name.Alias == nil && (changed || name.Relname != now.Name) {
		name.Alias = &pg.Alias{Aliasname: name.Relname}
	}
	name.Relname = now.Name
	if name.Alias == nil || !changed && len(name.Alias.Colnames) == 0 {
		return
	}
	// The query's own aliases count the columns as they were then.
	given, position := name.Alias.Colnames, 0
	for slot, was := range binding.Columns {
		if was != "" && len(given) > 0 {
			if !now.Columns[slot].Hidden {
				then[position] = given[0]
			}
			given = given[1:]
		}
		if !now.Columns[slot].Hidden {
			position++
		}
	}
	name.Alias.Colnames = then
}

// ViewQuery returns the text of a query that means what a view does, under the names that things have now. It uses up the Builder.
func (b *Builder) ViewQuery(schema *catalog.Schema, view *catalog.Table) (string, error) {
	query, exact, err := b.DraftViewQuery(schema, view)
	if err == nil && !exact {
		return "", pgerr.Unsupported("printing view %q, which has a star over a join and the whole row or the key of a table that has gained a column,", view.Name).
			WithHint("Replace the view by one that names its columns.")
	}
	return query, err
}

// DraftViewQuery is ViewQuery that does not fail for a star. Unless the text is exact, a star in it has too many columns.
func (b *Builder) DraftViewQuery(schema *catalog.Schema, view *catalog.Table) (text string, exact bool, err error) {
	tree, err := translatedQuery(schema, view.Query(), nil)
	if err != nil {
		return "", false, err
	}
	QualifyLiterals(schema, schema.HomeOf(view), tree) // a dump is loaded with an empty search_path
	if MayHaveNameTypes(schema, view.Query()) {
		b.QualifyUncast(schema, view, tree.GetSelectStmt())
	}
	exact = b.exposeLaterColumns(schema, view, tree)
	// A column that has been added is in the way only if the query would take it for one that it means.
	inTheWay := syntax.Contains(tree, func(*pg.A_Star) bool { return true }) ||
		syntax.Contains(tree, func(j *pg.JoinExpr) bool { return j.IsNatural || len(j.Alias.GetColnames()) > 0 })
	syntax.Each(tree, func(n *pg.Node) {
		name := n.GetRangeVar()
		if name == nil || !slices.Contains(syntax.Names(name.Alias.GetColnames()), laterColumn) {
			return
		}
		columns, aliases := TableRelation(translated(schema, view, name)).Columns, syntax.Names(name.Alias.Colnames)
		kept := slices.Index(aliases, laterColumn)
		name.Alias.Colnames = name.Alias.Colnames[:kept]
		if inTheWay || slices.ContainsFunc(columns[kept:], func(c bind.Column) bool { return mentionsName(tree, c.Name) }) {
			n.Node = onlyColumns(name, columns[:kept])
		} else if slices.EqualFunc(columns[:kept], aliases[:kept], func(c bind.Column, alias string) bool { return c.Name == alias }) {
			name.Alias.Colnames = nil
		}
	})
	if view.Query().Renamed {
		query := selectFrom(&pg.Node{Node: subquery(tree.GetSelectStmt(), &pg.Alias{Aliasname: view.Name, Colnames: stringNodes(columnNames(view))})})
		query.TargetList = []*pg.Node{StarTarget}
		tree.Node = &pg.Node_SelectStmt{SelectStmt: query}
	}
	text, err = syntax.Deparse(tree)
	return text, exact, err
}

func mentionsName(tree *pg.Node, name string) bool {
	return syntax.Contains(tree, func(s *pg.String) bool { return s.Sval == name })
}

// onlyColumns returns a subquery of some of a relation's columns, under the relation's alias.
func onlyColumns(name *pg.RangeVar, columns []bind.Column) *pg.Node_RangeSubselect {
	alias := name.Alias
	name.Alias = nil
	query := selectFrom(&pg.Node{Node: &pg.Node_RangeVar{RangeVar: name}})
	for _, column := range columns {
		query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(ColumnRef(column.Name), -1))
	}
	return subquery(query, alias)
}

func selectFrom(item *pg.Node) *pg.SelectStmt {
	return &pg.SelectStmt{Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT, FromClause: []*pg.Node{item}}
}

func subquery(query *pg.SelectStmt, alias *pg.Alias) *pg.Node_RangeSubselect {
	return &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}, Alias: alias}}
}

func stringNodes(names []string) (nodes []*pg.Node) {
	for _, name := range names {
		nodes = append(nodes, pg.MakeStrNode(name))
	}
	return nodes
}

// Reads returns the IDs of the columns that a statement reads, in its subqueries too.
func (b *Builder) Reads(root Node) map[int]bool {
	d := Describe(root)
	for _, sub := range b.Subqueries {
		d.add(sub.Node)
	}
	return d.Reads
}
