package logical

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// A query that groups by a table's primary key may select the table's other columns, and then relies on that key.
// A view does not record this, so its query is bound again to find out.

// keyUses is what a Builder notes for that purpose.
type keyUses struct {
	tables []*pg.RangeVar
	unread []int // columns that the query mentions where nothing reads them. PostgreSQL wants those grouped too.
}

// KeysUnder returns the tables on whose primary keys a view relies. It uses up the Builder.
func (b *Builder) KeysUnder(schema *catalog.Schema, view *catalog.Table) (tables []catalog.TableID) {
	if !strings.Contains(view.Query().Query, "GROUP BY") { // as the printer spells it
		return nil
	}
	tree, err := translatedQuery(schema, view.Query(), nil)
	if err != nil { // whoever asks for the view's definition gets the error
		return nil
	}
	for _, name := range b.groupedByKey(tree) {
		tables = append(tables, translated(schema, view, name).ID)
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}

// groupedByKey returns the tables of a translated query on whose primary keys it relies.
func (b *Builder) groupedByKey(tree *pg.Node) []*pg.RangeVar {
	if !syntax.Contains(tree, func(query *pg.SelectStmt) bool { return len(query.GroupClause) > 0 }) {
		return nil
	}
	b.keys = new(keyUses)
	_, _ = b.Statement(tree) // whoever reads the view gets the error
	return b.keys.tables
}

// noteStripped notes the outer columns that an EXISTS mentions only in what has been stripped from it.
func (k *keyUses) noteStripped(whole, stripped Node) {
	read := Describe(stripped).Free
	for _, id := range Describe(whole).Free {
		if !slices.Contains(read, id) {
			k.unread = append(k.unread, id)
		}
	}
}

// noteWindow notes the columns of a window's definition, which no call may use.
func (k *keyUses) noteWindow(w *Window) {
	w.Rewrite(func(e *expr.Expr) *expr.Expr {
		e.Walk(func(node *expr.Expr) bool {
			if node.Op == expr.Column {
				k.unread = append(k.unread, node.Index)
			}
			return true
		})
		return e
	})
}

// noteKeys runs once a query has been rewritten to read its groups, which adds the columns that depend on a key to those of GROUP BY.
func (g *grouping) noteKeys(c *clauses) {
	listed, added := g.node.IDs[:len(c.groupBy)], g.node.IDs[len(c.groupBy):]
	for _, item := range c.items {
		if item.scan == nil || !slices.Contains(g.dependent, item.scan.IDs[0]) {
			continue
		}
		needed := slices.ContainsFunc(item.scan.IDs, func(id int) bool {
			return !slices.Contains(listed, id) && (slices.Contains(added, id) || slices.Contains(g.keys.unread, id))
		})
		// To PostgreSQL, a whole row is not grouped just because all its columns are.
		wholeRow := usesWholeRow(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: c.statement}}, item.name) &&
			every(TableRelation(item.scan.Table).Columns, func(column bind.Column) bool { return slices.Contains(listed, item.scan.IDs[column.Slot]) })
		if needed || wholeRow {
			g.keys.tables = append(g.keys.tables, g.Uses[item.use].Name)
		}
	}
}
