package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
)

// Index returns the index on t that s defines.
func Index(s *pg.IndexStmt, t *catalog.Table, binder *bind.Binder) (_ *catalog.Index, err error) {
	switch err := checkMethod(s); {
	case err != nil:
		return nil, err
	case s.TableSpace != "":
		return nil, pgerr.Unsupported("a tablespace")
	}
	scope := bind.Scope{logical.TableRelation(t)}
	index := &catalog.Index{Name: s.Idxname, Unique: s.Unique}
	index.NullsNotDistinct = s.NullsNotDistinct && s.Unique
	for _, element := range s.IndexParams {
		key, err := indexKey(binder, s.AccessMethod, element.GetIndexElem(), scope)
		if err != nil {
			return nil, err
		}
		index.Keys = append(index.Keys, key)
	}
	var included []string
	for _, element := range s.IndexIncludingParams {
		column := element.GetIndexElem()
		if column.Expr != nil || len(column.Collation)+len(column.Opclass) > 0 ||
			column.Ordering != pg.SortByDir_SORTBY_DEFAULT || column.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_DEFAULT {
			return nil, pgerr.Unsupported("anything but a column's name in INCLUDE")
		}
		included = append(included, column.Name)
	}
	if index.Include, err = slotsOf(t, included); err != nil {
		return nil, err
	}
	if index.Predicate, err = binder.Condition(s.WhereClause, scope, bind.Clause{Name: "index predicates"}); err != nil {
		return nil, err
	}
	options := slices.DeleteFunc(slices.Clone(s.Options), func(option *pg.Node) bool {
		return slices.Contains(methodOptions[s.AccessMethod], option.GetDefElem().Defname)
	})
	return index, cmp.Or(checkTokens(index), setOptions(t, index, options))
}

func setOptions(t *catalog.Table, index *catalog.Index, options []*pg.Node) error {
	for _, item := range options {
		var err error
		switch option := item.GetDefElem(); {
		case option.Defname == "route_by" && index.Inverted():
			err = pgerr.Unsupported("route_by for an inverted index").WithDetail("Its entries are always on the shards of their rows.")
		case option.Defname == "route_by":
			err = index.RouteBy(t, plan.TextOption(option))
		case option.Defname == "visible" && !index.Primary:
			var visible bool
			visible, err = plan.BoolOption(option)
			index.Invisible = !visible
		case !isStorageAdvice(option.Defname):
			err = pgerr.New(pgerr.InvalidParameterValue, "unrecognized parameter %q", option.Defname)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// createIndex adds an index in a block.
func (c *Context) createIndex(s *pg.IndexStmt) error {
	t, err := c.Options.Table(c.Schema(), s.Relation)
	if err != nil {
		return err
	}
	if err := c.Schema().CheckFree(t.Sibling(s.Idxname)); err != nil {
		return c.skipIf(s.IfNotExists, pgerr.DuplicateTable, err)
	}
	index, err := Index(s, t, c.newBinder())
	if err == nil {
		err = cmp.Or(c.Schema().CheckCalls(c.User.Role(c.Schema()), index.Calls()), c.checkIdle(t))
	}
	if err != nil {
		return err
	}
	NoteMethod(s, c.Notice)
	a := c.newAlterer(t)
	a.table.Indexes = append(a.table.Indexes, index)
	return a.finish()
}

// Reindexed returns the names of the indexes that a REINDEX builds again. Of a table, those are the secondary ones.
func Reindexed(s *pg.ReindexStmt, schema *catalog.Schema, options plan.Options) (names []catalog.Name, err error) {
	for _, item := range s.Params {
		if option := item.GetDefElem().Defname; option != "concurrently" && option != "verbose" {
			return nil, pgerr.Unsupported("the option %s of REINDEX", option)
		}
	}
	switch name := s.Relation; {
	case name == nil:
		return nil, pgerr.Unsupported("REINDEX of a schema or a database")
	case s.Kind == pg.ReindexObjectType_REINDEX_OBJECT_INDEX:
		return []catalog.Name{options.Find(schema, name)}, nil
	}
	t, err := options.Table(schema, s.Relation)
	if err != nil {
		return nil, err
	}
	if t.Alteration != nil { // whose hidden indexes no statement can name
		return nil, schema.CheckIdle(t)
	}
	for _, index := range t.Indexes[1:] {
		if index.Hidden { // its name may be that of another index
			return nil, catalog.InUse("cannot reindex %q because it is being altered", t.Name)
		}
		names = append(names, t.Sibling(index.Name))
	}
	return names, nil
}

// reindex replaces indexes in a block.
func (c *Context) reindex(s *pg.ReindexStmt) error {
	names, err := Reindexed(s, c.Schema(), c.Options)
	if err != nil || len(names) == 0 {
		return err
	}
	for _, name := range names {
		if err := c.Schema().CheckReindex(name); err != nil {
			return err
		}
	}
	t, _ := c.Schema().Index(names[0])
	if err := c.checkIdle(t); err != nil {
		return err
	}
	a := c.newAlterer(t)
	for i, old := range t.Indexes {
		if slices.Contains(names, t.Sibling(old.Name)) {
			next := old.Successor(c.Schema())
			next.Name, next.Replaces, next.Constraint, next.Comment, next.ConstraintComment = old.Name, 0, old.Constraint, old.Comment, old.ConstraintComment
			next.Origin = c.Schema().OriginAfter(t.ID, old)
			next.InheritLocks(old)
			next.Revise(min(c.Schema().Revision(), c.Env.Version))
			a.table.Indexes[i] = next
		}
	}
	return a.finish()
}

func (c *Context) alterIndex(s *pg.AlterTableStmt) error {
	visible, err := Visibility(s)
	if err != nil {
		return err
	}
	t, ix, err := c.index(s.Relation)
	if err != nil {
		return c.skipIf(s.MissingOk, pgerr.UndefinedObject, err)
	}
	if ix.Primary {
		return pgerr.WrongKind("cannot alter index %q because it holds the rows of table %q", ix.Name, t.Name)
	}
	c.Edit.SetIndex(ix.ID, func(ix *catalog.Index) { ix.Invisible = !visible })
	return nil
}

// Visibility returns what an ALTER INDEX sets visible to, which is all that one can do.
func Visibility(s *pg.AlterTableStmt) (visible bool, err error) {
	for _, item := range s.Cmds {
		command := item.GetAlterTableCmd()
		reset := command.Subtype == pg.AlterTableType_AT_ResetRelOptions
		if !reset && command.Subtype != pg.AlterTableType_AT_SetRelOptions {
			return false, pgerr.Unsupported("this form of ALTER INDEX")
		}
		for _, item := range command.Def.GetList().Items {
			option := item.GetDefElem()
			if option.Defname != "visible" {
				return false, pgerr.Unsupported("changing the option %s of an index", option.Defname)
			}
			if visible, err = plan.BoolOption(option); err != nil {
				return false, err
			}
			visible = visible || reset
		}
	}
	return visible, nil
}
