package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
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
	if t.Query() == nil || !logical.MayHaveNameTypes(c.Schema(), t.Query()) {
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

// relationNamed returns the record that has a relation or an enum, or nil.
func (c *Context) relationNamed(name catalog.Name) *catalog.Table {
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

// touchNamed makes a new view conflict with later changes to what it names. It refuses a missing relation, and an index
// whose name a job may yet take away, since that job has begun and will look at no view again.
func (c *Context) touchNamed(query *pg.Node) (err error) {
	logical.NameVisitor{Schema: c.Schema(), Path: c.Options.Path, Visit: func(name catalog.Name) string {
		if _, ix := c.Schema().Index(name); c.Schema().IsProvisional(name) || ix != nil && ix.Replaces != 0 {
			err = catalog.InUse("index %q is being built or dropped", name)
		} else if t := c.relationNamed(name); t != nil {
			c.Edit.Touch(t.ID)
		}
		return ""
	}, Missing: func(parts []string) {
		if !c.Options.ForwardReferences && !c.mayBeBuiltIn(parts[len(parts)-1]) {
			err = pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", strings.Join(parts, "."))
		}
	}}.Walk(query)
	return err
}

// mayBeBuiltIn reports whether a regclass may be a system relation, an OID, or "-" for none.
func (c *Context) mayBeBuiltIn(name string) bool {
	return pgnames.Relation.Has(name) || strings.Trim(name, "-0123456789") == "" ||
		c.System.Queries["information_schema."+name] != nil || c.System.Views["information_schema."+name] != nil
}

// namedByViews returns, for each view, the objects that its literals name and that exist.
func (c *Context) namedByViews() (map[catalog.TableID][]catalog.Name, error) {
	named := map[catalog.TableID][]catalog.Name{}
	for _, t := range c.objects() {
		names, err := logical.NamedObjects(c.Schema(), t, c.withCasts(t))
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
func (c *Context) CheckUnnamed(index catalog.Name) error {
	named, err := c.namedByViews()
	for _, view := range c.objects() {
		if slices.Contains(named[view.ID], index) {
			return errDependent(index.Local, view)
		}
	}
	return err
}

// CheckStillUnnamed is CheckUnnamed for the job's first step. It binds no view, because
// those that were defined since the statement's check have their casts.
func CheckStillUnnamed(schema *catalog.Schema, index catalog.Name) error {
	for _, view := range schema.Objects() {
		names, err := logical.NamedObjects(schema, view, view.Query())
		if err != nil {
			return pgerr.From(err)
		}
		if slices.Contains(names, index) {
			return errDependent(index.Local, view)
		}
	}
	return nil
}

// lostName returns an object that a view named before the statement, and that no longer has that name.
func (c *Context) lostName(view *catalog.Table) string {
	for _, name := range c.named[view.ID] {
		if c.relationNamed(name) == nil {
			return name.Local
		}
	}
	return ""
}

// renameInViews runs after a RENAME, which gives its new name, or a SET SCHEMA. before is the schema that the statement began with.
func (c *Context) renameInViews(before *catalog.Schema, to string) error {
	respell := func(name catalog.Name) string {
		now := c.Schema().ObjectByID(before.Holder(name).ID).Sibling(name.Local)
		if c.relationNamed(now) == nil {
			now.Local = to
		}
		if c.relationNamed(now) == nil || c.Schema().Qualified(now) == before.Qualified(name) {
			return ""
		}
		return c.Schema().Qualified(now)
	}
	for _, t := range c.objects() {
		if !slices.ContainsFunc(c.named[t.ID], func(name catalog.Name) bool { return respell(name) != "" }) {
			continue
		}
		view := *c.withCasts(t)
		query, err := syntax.Parse(view.Query)
		if err != nil {
			return err
		}
		logical.NameVisitor{Schema: before, Path: before.HomeOf(t), Visit: respell}.Walk(query)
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
