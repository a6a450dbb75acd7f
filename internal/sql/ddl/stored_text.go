package ddl

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
)

// A storedText is one of the texts that an object holds.
type storedText struct {
	key  int    // tells it from its holder's others, in any schema
	text string // empty for a view's query
	uses []catalog.TableID
	// bind binds the text, or the view's query, for its Meaning.
	bind func(c *Context, b *bind.Binder, tree *pg.Node) error
}

func textsOf(t *catalog.Table) (texts []storedText) {
	if view := t.Query(); view != nil {
		return []storedText{{uses: view.Routines, bind: func(c *Context, b *bind.Binder, _ *pg.Node) error { return c.bindStoredView(b, t) }}}
	}
	for _, trigger := range t.Triggers {
		if when := trigger.When; when != nil {
			texts = append(texts, storedText{int(trigger.ID), when.Text, when.Uses, func(_ *Context, b *bind.Binder, tree *pg.Node) error {
				return bindCondition(b, t, withWholeRows(tree))
			}})
		}
	}
	r := cmp.Or(t.Routine, new(catalog.Routine))
	for i, p := range r.Params {
		if p.Default != nil {
			texts = append(texts, storedText{1 + i, p.Default.Text, p.Default.Uses, func(_ *Context, b *bind.Binder, tree *pg.Node) error {
				_, err := b.AssignParam(tree, p, bind.Clause{Name: bind.InDefault})
				return err
			}})
		}
	}
	if r.Bound {
		texts = append(texts, storedText{0, strings.TrimPrefix(r.Body, "SELECT "), r.BodyUses, func(c *Context, b *bind.Binder, tree *pg.Node) error {
			return c.bindReturned(b, r, c.asResult(r, tree))
		}})
	}
	return texts
}

// withWholeRows reads ROW(NEW.*) as NEW. Only an earlier release has stored that star, and it follows the table's columns.
func withWholeRows(condition *pg.Node) *pg.Node {
	syntax.Each(condition, func(n *pg.Node) {
		if args := n.GetRowExpr().GetArgs(); len(args) == 1 && args[0].GetColumnRef() != nil {
			if fields := args[0].GetColumnRef().Fields; fields[len(fields)-1].GetAStar() != nil {
				n.Node = args[0].Node
			}
		}
	})
	return condition
}

// asResult spells out the conversion that a call makes of a body's value, if that reads a label or fills a row.
func (c *Context) asResult(r *catalog.Routine, value *pg.Node) *pg.Node {
	var name *pg.TypeName
	if row := c.Schema().ObjectByID(r.Result.Row); row != nil {
		name = &pg.TypeName{Names: c.qualified(row, row.Name)}
	} else if t := r.Result.Scalar; t != nil && t.Enum != nil {
		name, _ = c.nameOfType(*t) // an enum's never fails
	} else {
		return value
	}
	return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: value, TypeName: name}}}
}
