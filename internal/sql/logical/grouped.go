package logical

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// A query that groups by a table's primary key may select the table's other columns, and then relies on that key.
// A view does not record this, so it is read from the query's names. That may find a key too many, but misses none.

// KeysUnder returns the tables on whose primary keys a view may rely.
func KeysUnder(schema *catalog.Schema, view *catalog.Table) (tables []catalog.TableID) {
	if !strings.Contains(view.Query().Query, "GROUP BY") { // as the printer spells it
		return nil
	}
	tree, err := translatedQuery(schema, view.Query(), nil)
	if err != nil { // whoever asks for the view's definition gets the error
		return nil
	}
	for _, name := range groupedByKey(schema, tree) {
		tables = append(tables, schema.Table(name.Relname).ID)
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}

// groupedByKey returns the tables of a translated query that it may group by their primary keys.
func groupedByKey(schema *catalog.Schema, tree *pg.Node) (tables []*pg.RangeVar) {
	syntax.Each(tree, func(query *pg.SelectStmt) {
		if len(query.GroupClause) == 0 || !mayReadUngrouped(query) {
			return
		}
		var search func(item *pg.Node, renamed bool)
		search = func(item *pg.Node, renamed bool) {
			if join := item.GetJoinExpr(); join != nil {
				renamed = renamed || len(join.Alias.GetColnames()) > 0
				search(join.Larg, renamed)
				search(join.Rarg, renamed)
			}
			name := item.GetRangeVar()
			t := schema.Table(name.GetRelname())
			if t == nil || name.Schemaname != "public" || !t.Primary().Constraint {
				return
			}
			names, aliases := columnNames(t), columnNames(t)
			copy(aliases, syntax.Names(name.Alias.GetColnames()))
			if renamed || every(t.Primary().Columns(), func(slot int) bool {
				i := slices.Index(names, t.Columns[slot].Name)
				return i >= 0 && mayGroupBy(query, aliases[i])
			}) {
				tables = append(tables, name)
			}
		}
		for _, item := range query.FromClause {
			search(item, false)
		}
	})
	return tables
}

// mayReadUngrouped reports whether a grouped query may read a column that is neither in GROUP BY nor in an aggregate.
// If not it needs no key, and had better not depend on one: pg_dump would declare the view's columns before its query.
func mayReadUngrouped(query *pg.SelectStmt) bool {
	keys := slices.Clone(query.GroupClause)
	for i, key := range keys {
		if n := int(key.GetAConst().GetIval().GetIval()); n > 0 && n <= len(query.TargetList) && !slices.ContainsFunc(query.TargetList, hasStar) {
			keys[i] = query.TargetList[n-1].GetResTarget().Val
		}
	}
	clauses := &pg.List{Items: slices.Concat(query.TargetList, query.DistinctClause, query.WindowClause, []*pg.Node{query.HavingClause})}
	for _, item := range query.SortClause {
		name := syntax.Names(item.GetSortBy().Node.GetColumnRef().GetFields())
		if len(name) != 1 || !slices.ContainsFunc(query.TargetList, func(n *pg.Node) bool { return n.GetResTarget().Name == name[0] }) {
			clauses.Items = append(clauses.Items, item)
		}
	}
	nested, grouped := map[*pg.FuncCall]bool{}, map[*pg.ColumnRef]bool{}
	syntax.Each(clauses, func(link *pg.SubLink) { // an aggregate there may be the subquery's own
		syntax.Each(link.Subselect, func(call *pg.FuncCall) { nested[call] = true })
	})
	syntax.Each(clauses, func(n *pg.Node) {
		call := n.GetFuncCall()
		isAggregate := call != nil && call.Over == nil && !nested[call] && expr.AggregateSignatures(bind.BuiltinName(call.Funcname)) != nil
		if isAggregate || slices.ContainsFunc(keys, func(key *pg.Node) bool { return key == n || isSameColumn(key, n) }) {
			syntax.Each(n, func(ref *pg.ColumnRef) { grouped[ref] = true })
		}
	})
	return syntax.Contains(clauses, func(ref *pg.ColumnRef) bool { return !grouped[ref] })
}

func isSameColumn(a, b *pg.Node) bool {
	return a.GetColumnRef() != nil && !hasStar(a) && slices.Equal(syntax.Names(a.GetColumnRef().Fields), syntax.Names(b.GetColumnRef().GetFields()))
}

// mayGroupBy reports whether GROUP BY has a column's name, itself or in a target that it refers to.
func mayGroupBy(query *pg.SelectStmt, column string) bool {
	shifted := slices.ContainsFunc(query.TargetList, hasStar) // then a position may be that of any target
	for _, key := range query.GroupClause {
		if mentionsName(key, column) || hasStar(key) {
			return true
		}
		for i, target := range query.TargetList {
			result := target.GetResTarget()
			byPosition := syntax.Contains(key, func(n *pg.Integer) bool { return int(n.Ival) == i+1 || shifted })
			if (byPosition || mentionsName(key, cmp.Or(result.Name, bind.ColumnName(result.Val)))) && (mentionsName(target, column) || hasStar(target)) {
				return true
			}
		}
	}
	return false
}

func hasStar(tree *pg.Node) bool {
	return syntax.Contains(tree, func(*pg.A_Star) bool { return true })
}
