package logical

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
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
		if len(query.GroupClause) == 0 {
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
