package ddl

import (
	"cmp"
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A view's query can name a relation or an enum in a literal: see logical.NameVisitor. Such a
// name is looked up whenever the view is read. So, as with a default, a rename rewrites it, and a drop is refused or cascades.

// nameLiterals has the literals of a query that are read as regclass, regtype or arrays of them. A view stores each with a cast, which says so.
type nameLiterals map[writtenLiteral]datum.Type

func (r nameLiterals) note(location int32, text string, value *expr.Expr) {
	if value.Type.Kind == datum.RegClass || value.Type.Kind == datum.RegType {
		r[writtenLiteral{location, text}] = value.Type
	}
}

func (r nameLiterals) spellOut(query *pg.Node) {
	hasCast := map[*pg.Node]bool{}
	syntax.Each(query, func(n *pg.Node) { // a cast comes before its operand
		constant := n.GetAConst()
		if t, found := r[writtenLiteral{constant.GetLocation(), constant.GetSval().GetSval()}]; found && constant != nil && !hasCast[n] {
			name := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode(t.Elem().String())}, Typemod: -1, Location: -1}
			if t.Array {
				name.ArrayBounds = []*pg.Node{pg.MakeIntNode(-1)}
			}
			n.Node = &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: &pg.Node{Node: n.Node}, TypeName: name, Location: -1}}
		}
		hasCast[n.GetTypeCast().GetArg()] = true
	})
}

// withCasts returns a view's query, or nil, with the casts that an earlier release stored only for a single regclass.
func (c *Context) withCasts(t *catalog.Table) *catalog.View {
	if t.Query() == nil || !c.mayHaveNameTypes(t.Query()) {
		return t.Query()
	}
	view, names := *t.Query(), nameLiterals{}
	query, err := syntax.Parse(view.Query)
	if err == nil && c.eachLiteral(t, names.note) == nil {
		names.spellOut(query)
		if view.Query, err = syntax.Deparse(query); err == nil {
			return &view
		}
	}
	return t.Query() // whoever reads the view gets the error
}

// mayHaveNameTypes spares most views from being bound by every DROP.
func (c *Context) mayHaveNameTypes(view *catalog.View) bool {
	return nameTypeSources.MatchString(view.Query) || slices.ContainsFunc(view.Relations, func(b catalog.Binding) bool {
		under := c.Schema().ObjectByID(b.ID)
		return under != nil && slices.ContainsFunc(under.Columns, func(column catalog.Column) bool { return column.Type.Kind.IsReg() })
	})
}

var nameTypeSources = regexp.MustCompile(`regclass|regtype|pg_typeof`)

// relationNamed returns the record that has a relation or an enum, or nil.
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

// touchNamed makes a new view conflict with later changes to what it names. It refuses an index
// whose name a job may yet take away, since that job has begun and will look at no view again.
func (c *Context) touchNamed(query *pg.Node) (err error) {
	logical.NameVisitor{IsEnum: logical.EnumsOf(c.Schema()), Visit: func(name string) string {
		if _, ix := c.Schema().Index(name); c.Schema().IsProvisional(name) || ix != nil && ix.Replaces != 0 {
			err = catalog.InUse("index %q is being built or dropped", name)
		} else if t := c.relationNamed(name); t != nil {
			c.Edit.Touch(t.ID)
		}
		return ""
	}}.Walk(query)
	return err
}

// namedByViews returns, for each view, the objects that its literals name and that exist.
func (c *Context) namedByViews() (map[catalog.TableID][]string, error) {
	named := map[catalog.TableID][]string{}
	for _, t := range c.Schema().Objects() {
		names, err := logical.NamedObjects(c.Schema(), c.withCasts(t))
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

// CheckUnnamed refuses the drop of an index that a view names, before its job is submitted.
func (c *Context) CheckUnnamed(index string) error {
	named, err := c.namedByViews()
	for _, view := range c.Schema().Objects() {
		if slices.Contains(named[view.ID], index) {
			return errDependent(index, view)
		}
	}
	return err
}

// CheckStillUnnamed is CheckUnnamed for the job's first step. It binds no view, because
// those that were defined since the statement's check have their casts.
func CheckStillUnnamed(schema *catalog.Schema, index string) error {
	for _, view := range schema.Objects() {
		names, err := logical.NamedObjects(schema, view.Query())
		if err != nil {
			return pgerr.From(err)
		}
		if slices.Contains(names, index) {
			return errDependent(index, view)
		}
	}
	return nil
}

// lostName returns an object that a view named before the statement, and that no longer has that name.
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
		view := *c.withCasts(t)
		query, err := syntax.Parse(view.Query)
		if err != nil {
			return err
		}
		renamed, isEnum := map[string]string{from: to}, logical.EnumsOf(c.Schema())
		logical.NameVisitor{
			IsEnum: func(name string) bool { return name != to && isEnum(cmp.Or(renamed[name], name)) }, // before the statement
			Visit:  func(name string) string { return renamed[name] },
		}.Walk(query)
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
