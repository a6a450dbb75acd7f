package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// A temporary table is an ordinary one, in a namespace that only its session's Path leads to.

// isTemporary reports whether a new object is to be.
func (c *Context) isTemporary(name *pg.RangeVar) bool {
	return name.Relpersistence == "t" || c.namesTemporary(name) || name.Schemaname == "" && c.Options.Path.Search.PlaceOfTemporary() == 0
}

func (c *Context) namesTemporary(name *pg.RangeVar) bool {
	return name.Schemaname == catalog.TemporaryName || name.Schemaname != "" && name.Schemaname == c.Options.Path.Temporary
}

// placeTemporary makes the session's namespace, unless it exists.
func (c *Context) placeTemporary(name *pg.RangeVar) (none catalog.Name, err error) {
	database := c.Schema().Database(c.Options.Path.Database)
	switch {
	case name.Relpersistence == "":
		return none, pgerr.Unsupported("putting anything but a new table, view or sequence into the temporary schema")
	case name.Schemaname != "" && !c.namesTemporary(name):
		return none, pgerr.New(pgerr.InvalidTableDefinition, "cannot create temporary relation in non-temporary schema")
	}
	if err := c.User.CheckScope(c.Schema(), database, catalog.Temporary); err != nil {
		return none, err
	}
	own := &catalog.Table{Namespace: database.ID, Scope: new(catalog.Scope)}
	if own.Name, own.Scope.Node, err = c.Temporary(); err != nil {
		return none, err
	}
	c.Options.Path.Temporary = own.Name
	if made := c.Schema().Object(own.FullName()); made != nil {
		own = made
	} else if err := c.addObject(own); err != nil {
		return none, err
	}
	return catalog.Name{Namespace: own.ID, Local: name.Relname}, nil
}

// finishCreating gives a new relation its persistence, and the privileges that its creator's get by default.
func (c *Context) finishCreating(id catalog.TableID, name *pg.RangeVar, onCommit pg.OnCommitAction) error {
	t := c.Schema().ObjectByID(id)
	switch temporary := c.Schema().IsTemporary(t.Namespace); {
	case !temporary && onCommit != pg.OnCommitAction_ONCOMMIT_NOOP:
		return pgerr.New(pgerr.InvalidTableDefinition, "ON COMMIT can only be used on temporary tables")
	case onCommit == pg.OnCommitAction_ONCOMMIT_DELETE_ROWS:
		return pgerr.Unsupported("ON COMMIT DELETE ROWS")
	case onCommit == pg.OnCommitAction_ONCOMMIT_DROP:
		c.DropAtCommit = id
		return nil
	case temporary:
		return nil
	case name.Relpersistence == "u":
		t = t.Clone()
		t.Unlogged = true
		c.Edit.Put(t)
	}
	return c.Edit.GrantDefaults(c.creator(), t)
}

// creator returns the role whose default privileges a new object gets.
func (c *Context) creator() *catalog.Role {
	if c.Options.NoDefaultPrivileges {
		return new(catalog.Role)
	}
	return c.User.Role(c.Schema())
}

// Drop removes a temporary table, with what depends on it.
func (c *Context) Drop(t *catalog.Table) (err error) {
	c.named, err = c.namedByViews()
	if err := cmp.Or(err, c.beforeDropTable(t, []*catalog.Table{t}, true)); err != nil {
		return err
	}
	c.Edit.Remove(t.ID)
	return c.dropDependents(true)
}

// checkLifetimes refuses a lasting object that needs a temporary one, and a foreign key in the other direction.
func (c *Context) checkLifetimes() error {
	schema := c.Schema()
	for _, t := range c.objects() {
		if t == c.definition(t.ID) && !schema.Drafts(t.ID) {
			continue
		}
		t = c.definition(t.ID)
		temporary := schema.IsTemporary(t.Namespace)
		if slices.ContainsFunc(t.ForeignKeys, func(fk catalog.ForeignKey) bool { return c.holdsTemporary(fk.Parent) != temporary }) {
			return pgerr.New(pgerr.InvalidTableDefinition, "a foreign key cannot join a temporary table and a permanent one")
		}
		if !temporary && c.needsTemporary(t) {
			return pgerr.New(pgerr.FeatureNotSupported, "%s %q must not use temporary tables, views or sequences", strings.ToLower(t.Keyword()), t.Name)
		}
	}
	return nil
}

func (c *Context) holdsTemporary(id catalog.TableID) bool {
	t := c.Schema().ObjectByID(id)
	return t != nil && c.Schema().IsTemporary(t.Namespace)
}

// needsTemporary looks at an object's query, defaults and parameters.
func (c *Context) needsTemporary(t *catalog.Table) bool {
	if slices.ContainsFunc(t.RoutineUses(), c.holdsTemporary) {
		return true
	}
	var names []catalog.Name
	for _, column := range t.Columns {
		column.Default.Walk(func(e *expr.Expr) bool {
			name, _ := catalog.DrawsFrom(e)
			names = append(names, name)
			return true
		})
	}
	if view := t.Query(); view != nil {
		if slices.ContainsFunc(view.Relations, func(b catalog.Binding) bool { return c.holdsTemporary(b.ID) }) {
			return true
		}
		query, _ := syntax.Parse(view.Query) // it was parsed when it was stored
		logical.QualifyLiterals(c.Schema(), c.Schema().HomeOf(t), query)
		logical.NameVisitor{Schema: c.Schema(), Path: c.Options.Path, Visit: func(name catalog.Name) string {
			names = append(names, name)
			return ""
		}}.Walk(query)
	}
	return slices.ContainsFunc(names, func(name catalog.Name) bool { return c.Schema().IsTemporary(name.Namespace) })
}
