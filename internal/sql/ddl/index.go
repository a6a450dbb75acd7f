package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
)

var errNullsNotDistinct = pgerr.Unsupported("NULLS NOT DISTINCT")

// Index returns the index on t that s defines.
func Index(s *pg.IndexStmt, t *catalog.Table, binder *bind.Binder) (_ *catalog.Index, err error) {
	switch {
	case s.AccessMethod != "btree":
		return nil, pgerr.Unsupported("the index access method %q", s.AccessMethod)
	case s.NullsNotDistinct:
		return nil, errNullsNotDistinct
	case s.TableSpace != "":
		return nil, pgerr.Unsupported("a tablespace")
	}
	scope := bind.Scope{logical.TableRelation(t)}
	index := &catalog.Index{Name: s.Idxname, Unique: s.Unique}
	for _, element := range s.IndexParams {
		key, err := logical.IndexKey(binder, element.GetIndexElem(), scope)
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
	return index, setOptions(t, index, s.Options)
}

func setOptions(t *catalog.Table, index *catalog.Index, options []*pg.Node) error {
	for _, item := range options {
		var err error
		switch option := item.GetDefElem(); {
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

// createIndex adds an index in a transaction. Its caller uses a job instead, unless the table is empty or the transaction's own.
func (c *Context) createIndex(s *pg.IndexStmt) error {
	t, err := c.Options.Table(c.Schema(), s.Relation)
	if err != nil {
		return err
	}
	if err := c.Schema().CheckFree(s.Idxname); err != nil {
		return c.skipIf(s.IfNotExists, pgerr.DuplicateTable, err)
	}
	index, err := Index(s, t, c.newBinder())
	if err == nil && !c.Schema().Drafts(t.ID) && c.Schema().CheckIdle(t) != nil {
		return ErrNeedsJob // which can build beside another
	}
	if err != nil {
		return err
	}
	a := c.newAlterer(t)
	a.table.Indexes = append(a.table.Indexes, index)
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
		return pgerr.New(pgerr.WrongObjectType, "cannot alter index %q because it holds the rows of table %q", ix.Name, t.Name)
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
