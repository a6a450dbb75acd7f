package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/catalog"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/bind"
)

func (p *planner) insert(s *pg.InsertStmt) (Node, error) {
	if s.WithClause != nil {
		return nil, pgerr.Unsupported("WITH")
	}
	target, err := p.tableSource(s.Relation)
	if err != nil {
		return nil, err
	}
	var named []*pg.ResTarget
	for _, column := range s.Cols {
		named = append(named, column.GetResTarget())
	}
	columns, err := targetColumns(target.table, named)
	if err != nil {
		return nil, err
	}
	input, err := p.insertInput(s, columns)
	if err != nil {
		return nil, err
	}
	given := map[*catalog.Column]*expr.Expr{}
	for slot, from := range input.columns {
		column := columns[slot]
		if column.Identity != catalog.NoIdentity && s.Override == pg.OverridingKind_OVERRIDING_USER_VALUE {
			continue
		}
		if column.Identity == catalog.IdentityAlways && s.Override != pg.OverridingKind_OVERRIDING_SYSTEM_VALUE && !allDefault(s, slot) {
			return nil, alwaysGenerated("cannot insert a non-DEFAULT value into column %q", column)
		}
		if given[column], err = p.binder.AssignExpr(expr.NewColumn(slot, from.Type), column.Name, column.Type); err != nil {
			return nil, err
		}
	}
	insert, err := p.newInsert(target.table, input.node, given)
	if err != nil {
		return nil, err
	}
	if s.OnConflictClause != nil {
		if insert.Conflict, err = p.conflict(target, s.OnConflictClause); err != nil {
			return nil, err
		}
	}
	return p.returning(insert, s.ReturningList, target.scope)
}

// newInsert gives its default to each column that is not given.
func (p *planner) newInsert(t *catalog.Table, input Node, given map[*catalog.Column]*expr.Expr) (_ *Insert, err error) {
	insert := &Insert{Input: input, Table: t, Row: make([]*expr.Expr, len(t.Columns))}
	for slot := range t.Columns {
		column := &t.Columns[slot]
		if insert.Row[slot] = given[column]; insert.Row[slot] == nil {
			if insert.Row[slot], err = p.defaultOf(column); err != nil {
				return nil, err
			}
		}
	}
	return insert, nil
}

// targetColumns returns the named columns, or all if none is named.
func targetColumns(t *catalog.Table, named []*pg.ResTarget) (columns []*catalog.Column, err error) {
	if len(named) == 0 {
		for _, column := range TableRelation(t).Columns {
			columns = append(columns, &t.Columns[column.Slot])
		}
	}
	for _, target := range named {
		slot, err := slotOf(t, target)
		if err != nil {
			return nil, err
		}
		if slices.Contains(columns, &t.Columns[slot]) {
			return nil, bind.At(pgerr.New(pgerr.DuplicateColumn, "column %q specified more than once", target.Name), target.Location)
		}
		columns = append(columns, &t.Columns[slot])
	}
	return columns, nil
}

// plainValues returns the lists of an INSERT ... VALUES that has no other clause.
func plainValues(s *pg.InsertStmt) []*pg.Node {
	query := s.SelectStmt.GetSelectStmt()
	if query == nil || len(query.SortClause)+len(query.LockingClause) > 0 ||
		query.LimitCount != nil || query.LimitOffset != nil || query.WithClause != nil {
		return nil
	}
	return query.ValuesLists
}

func allDefault(s *pg.InsertStmt, position int) bool {
	lists := plainValues(s)
	return len(lists) > 0 && every(lists, func(list *pg.Node) bool {
		return list.GetList().Items[position].GetSetToDefault() != nil
	})
}

func (p *planner) insertInput(s *pg.InsertStmt, columns []*catalog.Column) (result, error) {
	checkWidth := func(width int) error {
		switch {
		case width > len(columns):
			return pgerr.New(pgerr.SyntaxError, "INSERT has more expressions than target columns")
		case width < len(s.Cols):
			return pgerr.New(pgerr.SyntaxError, "INSERT has more target columns than expressions")
		}
		return nil
	}
	lists := plainValues(s)
	switch {
	case s.SelectStmt == nil: // DEFAULT VALUES
		return result{node: &Values{Rows: [][]*expr.Expr{nil}}}, nil
	case len(lists) == 0:
		input, err := p.query(s.SelectStmt.GetSelectStmt(), columns)
		if err != nil {
			return input, err
		}
		return input, checkWidth(len(input.columns))
	}
	width, err := valuesWidth(lists)
	if err != nil {
		return result{}, err
	}
	if err := checkWidth(width); err != nil {
		return result{}, err
	}
	return p.insertValues(lists, columns[:width])
}

// insertValues differs from any other VALUES: each item takes its column's type, and may be DEFAULT.
func (p *planner) insertValues(lists []*pg.Node, columns []*catalog.Column) (_ result, err error) {
	values := &Values{Rows: make([][]*expr.Expr, len(lists))}
	for row, list := range lists {
		values.Rows[row] = make([]*expr.Expr, len(columns))
		for i, item := range list.GetList().Items {
			if values.Rows[row][i], err = p.columnValue(columns[i], item, nil, "VALUES"); err != nil {
				return result{}, err
			}
		}
	}
	return result{values, described(columns)}, nil
}

func described(columns []*catalog.Column) []Column {
	description := make([]Column, len(columns))
	for i, column := range columns {
		description[i] = Column{column.Name, column.Type}
	}
	return description
}

func (p *planner) conflict(target source, clause *pg.OnConflictClause) (_ *Conflict, err error) {
	conflict := &Conflict{}
	if conflict.Arbiters, err = p.arbiters(target, clause.Infer); err != nil {
		return nil, err
	}
	if clause.Action == pg.OnConflictAction_ONCONFLICT_NOTHING {
		return conflict, nil
	}
	if clause.Infer == nil {
		return nil, pgerr.New(pgerr.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	}
	excluded := TableRelation(target.table)
	excluded.Name = "excluded"
	for i := range excluded.Columns {
		excluded.Columns[i].Slot += len(target.table.Columns)
	}
	scope := bind.Scope{target.scope[0], excluded}
	if conflict.Set, err = p.assignments(target.table, clause.TargetList, scope); err != nil {
		return nil, err
	}
	conflict.Where, err = p.binder.Condition(clause.WhereClause, scope, bind.Clause{Name: "WHERE"})
	return conflict, err
}

// arbiters returns the unique indexes that an ON CONFLICT clause is about.
func (p *planner) arbiters(target source, infer *pg.InferClause) ([]*catalog.Index, error) {
	// An index that is being built refuses no write; one that is being dropped does, while it is written.
	enforced := slices.DeleteFunc(slices.Clone(target.table.Indexes), func(index *catalog.Index) bool {
		return !index.Unique || !index.Published || !index.State.Inserts()
	})
	if infer == nil {
		return enforced, nil
	}
	if infer.Conname != "" {
		at := slices.IndexFunc(enforced, func(index *catalog.Index) bool { return index.Constraint && index.Name == infer.Conname })
		if at < 0 {
			return nil, pgerr.New(pgerr.UndefinedObject, "constraint %q for table %q does not exist", infer.Conname, target.table.Name)
		}
		return enforced[at : at+1], nil
	}
	var keys []*expr.Expr
	for _, element := range infer.IndexElems {
		key, err := IndexKey(&p.binder, element.GetIndexElem(), target.scope)
		if err != nil {
			return nil, err
		}
		keys = append(keys, simplify(key.Expr))
	}
	where, err := p.binder.Condition(infer.WhereClause, target.scope, bind.Clause{Name: "index predicates"})
	if err != nil {
		return nil, err
	}
	enforced = slices.DeleteFunc(enforced, func(index *catalog.Index) bool {
		return !hasKeys(index, keys) || !implies(simplify(where).Conjuncts(), simplify(index.Predicate))
	})
	if len(enforced) == 0 {
		return nil, pgerr.New(pgerr.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification")
	}
	return enforced, nil
}

// hasKeys reports whether an index has just the given keys, in any order.
func hasKeys(index *catalog.Index, wanted []*expr.Expr) bool {
	var keys []*expr.Expr
	for _, key := range index.Keys {
		keys = append(keys, simplify(key.Expr))
	}
	within := func(a, b []*expr.Expr) bool {
		return every(a, func(e *expr.Expr) bool { return slices.ContainsFunc(b, e.Equal) })
	}
	return within(keys, wanted) && within(wanted, keys)
}

// IndexKey binds a key as CREATE INDEX and ON CONFLICT write it.
func IndexKey(binder *bind.Binder, element *pg.IndexElem, scope bind.Scope) (catalog.Key, error) {
	switch {
	case len(element.Collation) > 0:
		return catalog.Key{}, pgerr.Unsupported("COLLATE")
	case len(element.Opclass) > 0:
		return catalog.Key{}, pgerr.Unsupported("an operator class")
	}
	n := element.Expr
	if n == nil {
		n = columnRef(element.Name)
	}
	e, err := binder.Expr(n, scope, bind.Clause{Name: "index expressions"})
	return catalog.Key{Expr: e, Order: bind.SortOrder(element.Ordering, element.NullsOrdering)}, err
}
