package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A view's query can name a relation in a literal: a sequence that it draws from, or any that it casts to regclass. Such a
// name is looked up whenever the view is read. So, as with a default, a rename rewrites it, and a drop is refused or cascades.

// relationLiterals has the literals of a query that are read as regclass. A view stores each with a cast, which says so.
type relationLiterals map[writtenLiteral]bool

func (r relationLiterals) note(location int32, text string, value *expr.Expr) {
	if value.Type.Is(datum.RegClass) {
		r[writtenLiteral{location, text}] = true
	}
}

func (r relationLiterals) spellOut(query *pg.Node) {
	hasCast := map[*pg.Node]bool{}
	syntax.Each(query, func(n *pg.Node) { // a cast comes before its operand
		if constant := n.GetAConst(); constant != nil && !hasCast[n] && r[writtenLiteral{constant.Location, constant.GetSval().GetSval()}] {
			name := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("regclass")}, Typemod: -1, Location: -1}
			n.Node = &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: &pg.Node{Node: n.Node}, TypeName: name, Location: -1}}
		}
		hasCast[n.GetTypeCast().GetArg()] = true
	})
}

// relationNamed returns the record that has a relation, or nil.
func (c *Context) relationNamed(name string) *catalog.Table {
	if found, ok := c.Schema().Sequence(name); ok {
		if !c.hasSequence(name) {
			return nil
		}
		return found.Record
	}
	if t, _ := c.Schema().Index(name); t != nil {
		return t
	}
	return c.Schema().Object(name)
}

// namedByViews returns, for each view, the relations that its literals name and that exist.
func (c *Context) namedByViews() (map[catalog.TableID][]string, error) {
	named := map[catalog.TableID][]string{}
	for _, t := range c.Schema().Objects() {
		names, err := logical.NamedRelations(t.Query())
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if c.relationNamed(name) != nil {
				named[t.ID] = append(named[t.ID], name)
			}
		}
	}
	return named, nil
}

// CheckUnnamed refuses the drop of an index that a view names, for a job, which looks at no view.
func CheckUnnamed(schema *catalog.Schema, index string) error {
	named, err := (&Context{Edit: schema.Edit()}).namedByViews()
	for _, view := range schema.Objects() {
		if slices.Contains(named[view.ID], index) {
			return errDependent(index, view)
		}
	}
	return err
}

// lostName returns a relation that a view named before the statement, and that no longer has that name.
func (c *Context) lostName(view *catalog.Table) string {
	for _, name := range c.named[view.ID] {
		if c.relationNamed(name) == nil {
			return name
		}
	}
	return ""
}

// renameInViews runs after a RENAME.
func (c *Context) renameInViews(to string) error {
	for _, t := range c.Schema().Objects() {
		from := c.lostName(t)
		if from == "" || c.relationNamed(to) == nil {
			continue
		}
		view := *t.Query()
		query, err := syntax.Parse(view.Query)
		if err != nil {
			return err
		}
		logical.EachNamedRelation(query, func(name string, literal *pg.String) {
			if name == from {
				literal.Sval = "public." + expr.QuoteIdentifier(to)
			}
		})
		if view.Query, err = syntax.Deparse(query); err != nil {
			return err
		}
		t = t.Clone()
		if t.View != nil {
			t.View = &view
		} else {
			t.Materialized = &view
		}
		c.Edit.Put(t)
	}
	return nil
}
