package ddl

import (
	"cmp"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func (c *Context) createView(s *pg.ViewStmt) error {
	if s.WithCheckOption != pg.ViewCheckOption_NO_CHECK_OPTION {
		return pgerr.Unsupported("WITH CHECK OPTION")
	}
	name, err := c.place(s.View)
	if err != nil {
		return err
	}
	view := c.newObject(name)
	if err := c.defineView(view, s); err != nil {
		return err
	}
	if !c.isTemporary(s.View) && c.needsTemporary(view) {
		c.Notice(pgerr.New(pgerr.SuccessfulCompletion, "view %q will be a temporary view", name))
		s = proto.CloneOf(s)
		s.View.Relpersistence = "t"
		return c.createView(s)
	}
	old := c.Schema().Object(name)
	if old == nil || !s.Replace {
		if err := c.addObject(view); err != nil {
			return err
		}
		return c.finishCreating(view.ID, s.View, pg.OnCommitAction_ONCOMMIT_NOOP)
	}
	if err := cmp.Or(c.User.CheckOwns(c.Schema(), old), c.checkReplacement(old, view)); err != nil {
		return err
	}
	replaced := old.Clone()
	c.redefined = old.ID
	replaced.View, replaced.Columns = view.View, append(replaced.Columns, view.Columns[len(old.Columns):]...)
	c.Edit.Put(replaced)
	return nil
}

// defineView binds the query, and records what each name in it stands for.
func (c *Context) defineView(view *catalog.Table, s *pg.ViewStmt) (err error) {
	view.View = &catalog.View{Renamed: len(s.Aliases) > 0}
	for _, item := range s.Options {
		option := item.GetDefElem()
		if option.Defname != "security_barrier" {
			return pgerr.Unsupported("the option %s of a view", option.Defname)
		}
		if view.View.Barrier, err = plan.BoolOption(option); err != nil {
			return err
		}
	}
	view.View.Checked = view.Owner != 0 && c.Env.Version < wire.V8
	query := proto.CloneOf(s.Query) // other sessions share the statement's tree
	binder, instants, names := c.newTableBinder(), timeLiterals{}, nameLiterals{}
	binder.OnLiteral = func(location int32, text string, value *expr.Expr) {
		names.note(location, text, value)
		if enum := value.Type.Enum; enum != nil { // it may stand where no column is read, as in the select list of an EXISTS
			view.View.Enums = append(view.View.Enums, catalog.TableID(enum.ID))
		}
	}
	binder.OnSpelling, binder.Meaning = instants.note, new(bind.Meaning)
	spellOutCalls := c.noteCalls(binder, view.View)
	builder, root, err := c.bindColumns(view, c.Schema(), binder, query, s.Aliases)
	if err := cmp.Or(err, spellOutCalls(query)); err != nil {
		return err
	}
	c.touchMeant(binder.Meaning)
	instants.spellOut(query)
	if !fault.On("ddl.no-name-casts") {
		names.spellOut(query)
		logical.QualifyLiterals(c.Schema(), c.Options.Path, query)
	}
	if builder.Namesakes {
		return pgerr.Unsupported("a view that joins two tables of the same name").WithHint("Give one of them an alias.")
	}
	if err := c.touchNamed(query); err != nil {
		return err
	}
	if builder.Writes != "" {
		return pgerr.Unsupported("%s in a view", builder.Writes)
	}
	read := builder.Reads(root)
	if err := c.bindRelations(view.View, builder.Uses, read); err != nil {
		return err
	}
	c.bindTypes(view.View, query)
	view.View.Enums = enumsOf(binder, read, view.View)
	if view.View.Query, err = syntax.Deparse(query); err != nil {
		return err
	}
	return view.CheckColumns()
}

// timeLiterals has the literals of a query that are read as timestamptz or with the day first, or have a word such as "now", each in a form that
// says just what it means. A view stores that form, so that it means no other time in another zone or on another day.
type timeLiterals map[writtenLiteral]string

// A writtenLiteral is a quoted literal of the query itself, and not of a view that it reads.
type writtenLiteral struct {
	location int32
	text     string
}

func (z timeLiterals) note(location int32, text, spelling string) {
	z[writtenLiteral{location, text}] = spelling
}

func (z timeLiterals) spellOut(query *pg.Node) {
	syntax.Each(query, func(constant *pg.A_Const) {
		if zoned, found := z[writtenLiteral{constant.Location, constant.GetSval().GetSval()}]; found {
			constant.GetSval().Sval = zoned
		}
	})
}

// eachLiteral binds a stored view again, to tell how its quoted literals are read.
func (c *Context) eachLiteral(view *catalog.Table, visit func(location int32, text string, value *expr.Expr)) error {
	binder := c.newBinder()
	binder.OnLiteral, binder.Pins = visit, bind.PinTo(view.Query().Routines)
	return c.bindStoredView(binder, view)
}

func (c *Context) bindStoredView(binder *bind.Binder, view *catalog.Table) error {
	stored, err := logical.StoredView(c.Schema(), view, &c.Env.Meter)
	if err == nil {
		_, _, err = c.bindColumns(new(catalog.Table), c.Schema(), binder, &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: stored.Query}}, nil)
	}
	return err
}

// bindColumns gives t the columns of a query's result.
func (c *Context) bindColumns(t *catalog.Table, schema *catalog.Schema, binder *bind.Binder, query *pg.Node, aliases []*pg.Node) (*logical.Builder, logical.Node, error) {
	binder.Functions = c.System.Functions
	builder := logical.NewBuilder(binder, &plan.Input{Options: c.Options, Env: c.Env, System: c.System, Schema: schema})
	result, err := builder.Statement(query)
	if err != nil {
		return nil, nil, err
	}
	if len(aliases) > len(result.Columns) {
		return nil, nil, pgerr.New(pgerr.SyntaxError, "more column names are given than the query has columns")
	}
	for i, column := range result.Columns {
		t.Columns = append(t.Columns, catalog.Column{Name: column.Name, Type: column.Type, Collation: binder.Columns[result.IDs[i]].Collation})
	}
	for i, name := range syntax.Names(aliases) {
		t.Columns[i].Name = name
	}
	addReadFields(binder.Meaning, builder, result.Node)
	return builder, result.Node, nil
}

// bindRelations qualifies the names of the tables and views that a query itself mentions.
func (c *Context) bindRelations(view *catalog.View, uses []logical.Use, read map[int]bool) error {
	bindings := map[catalog.Name]catalog.Binding{}
	for _, use := range uses {
		if use.Via != nil || use.Name == nil || c.System.Has(use.Name) {
			continue
		}
		t := c.Schema().Object(c.find(use.Name))
		if t == nil || t.Sequence != nil {
			return pgerr.Unsupported("a view of a sequence, or of another database,")
		}
		use.Name.Catalogname, use.Name.Schemaname = "", use.Schema
		binding, seen := bindings[t.FullName()]
		if !seen {
			binding = c.Schema().NewBinding(t)
			binding.Columns, binding.Reads = make([]string, len(t.Columns)), map[int]datum.Type{}
			bindings[t.FullName()] = binding
			c.Edit.Touch(t.ID)
		}
		for slot, column := range t.Columns {
			if !column.Hidden {
				binding.Columns[slot] = column.Name
			}
			if use.Table != nil && !column.Hidden && read[use.IDs[slot]] { // the columns of a view can be neither dropped nor retyped
				binding.Reads[slot] = column.Type
			}
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(bindings), catalog.Name.Compare) {
		view.Relations = append(view.Relations, bindings[name])
	}
	return nil
}

func (c *Context) bindTypes(view *catalog.View, query *pg.Node) {
	binder := c.newBinder()
	syntax.Each(query, func(name *pg.TypeName) {
		t, err := binder.TypeName(name)
		if err != nil || t.Enum == nil {
			return
		}
		enum := c.Schema().ObjectByID(catalog.TableID(t.Enum.ID))
		name.Names = []*pg.Node{pg.MakeStrNode(c.Schema().ScopeName(enum.Namespace)), pg.MakeStrNode(enum.Name)}
		if !slices.ContainsFunc(view.Types, func(b catalog.Binding) bool { return b.ID == enum.ID }) {
			view.Types = append(view.Types, c.Schema().NewBinding(enum))
		}
	})
}

func enumsOf(binder *bind.Binder, read map[int]bool, view *catalog.View) []catalog.TableID {
	ids := view.Enums
	for id := range read {
		if enum := binder.Columns[id].Type.Enum; enum != nil {
			ids = append(ids, catalog.TableID(enum.ID))
		}
	}
	for _, named := range view.Types {
		ids = append(ids, named.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// checkReplacement lets a new query add columns at the end, and nothing else, since other views may read the old ones.
func (c *Context) checkReplacement(old, view *catalog.Table) error {
	switch {
	case old.View == nil:
		return pgerr.New(pgerr.WrongObjectType, "%q is not a view", old.Name)
	case len(view.Columns) < len(old.Columns):
		return pgerr.New(pgerr.InvalidTableDefinition, "cannot drop columns from view")
	case slices.Contains(c.Schema().ViewsUnder(view), old):
		return pgerr.New(pgerr.InvalidObjectDefinition, "view %q would be defined by itself", old.Name)
	}
	for i, was := range old.Columns {
		switch column := view.Columns[i]; {
		case column.Name != was.Name:
			return pgerr.New(pgerr.InvalidTableDefinition, "cannot change name of view column %q to %q", was.Name, column.Name)
		case column.Type != was.Type:
			return pgerr.New(pgerr.InvalidTableDefinition, "cannot change data type of view column %q from %s to %s", was.Name, was.Type, column.Type)
		}
	}
	for _, inner := range c.Schema().ViewsUnder(view) { // so that two transactions cannot close a circle between them
		c.Edit.Touch(inner.ID)
	}
	return nil
}
