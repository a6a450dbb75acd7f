package logical

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func (b *Builder) insert(s *pg.InsertStmt) (Result, error) {
	target, scan, err := b.written(s.Relation, Inserts, "INSERT")
	if err != nil {
		return Result{}, err
	}
	var named []*pg.ResTarget
	for _, column := range s.Cols {
		named = append(named, column.GetResTarget())
	}
	columns, err := targetColumns(scan.Table, named)
	if err != nil {
		return Result{}, err
	}
	input, err := b.insertInput(s, columns)
	if err != nil {
		return Result{}, err
	}
	given := map[*catalog.Column]*expr.Expr{}
	for i, column := range columns[:len(input.Columns)] {
		value, err := b.convert(&input, i, func(e *expr.Expr) (*expr.Expr, error) { return b.binder.AssignExpr(e, column.Name, column.Type) })
		switch {
		case column.Identity != catalog.NoIdentity && s.Override == pg.OverridingKind_OVERRIDING_USER_VALUE && err == nil:
			continue
		case column.Generated != nil && err == nil && !allDefault(s, i),
			column.Identity == catalog.IdentityAlways && s.Override != pg.OverridingKind_OVERRIDING_SYSTEM_VALUE && !allDefault(s, i):
			return Result{}, alwaysGenerated("cannot insert a non-DEFAULT value into column %q", column)
		case err != nil:
			return Result{}, err
		}
		given[column] = value
	}
	insert, err := b.newInsert(scan, input.Node, given)
	if err != nil {
		return Result{}, err
	}
	if s.OnConflictClause != nil {
		if insert.Conflict, err = b.conflict(target, s.OnConflictClause); err != nil {
			return Result{}, err
		}
		for i := range insert.Conflict.Set {
			set := &insert.Conflict.Set[i]
			column := &scan.Table.Columns[set.Slot]
			if given[column] == nil || anyDefault(s, slices.Index(columns, column)) {
				set.ReadsDefault = slices.Contains(set.Value.Columns(), insert.Conflict.Excluded[set.Slot])
			}
		}
	}
	return b.returning(insert, s.ReturningList, b.withXmax(insert, s, target.scope))
}

// withXmax offers RETURNING the system column by which clients tell whether an upsert has inserted or updated a row.
func (b *Builder) withXmax(insert *Insert, s *pg.InsertStmt, scope bind.Scope) bind.Scope {
	const name = "xmax"
	isXmax := func(ref *pg.ColumnRef) bool { return ref.Fields[len(ref.Fields)-1].GetString_().GetSval() == name }
	if insert.Conflict == nil || scope.HasColumn(name) || !slices.ContainsFunc(s.ReturningList, func(n *pg.Node) bool { return syntax.Contains(n, isXmax) }) {
		return scope
	}
	relation := scope[0]
	insert.Xmax = []int{b.binder.NewColumn(relation.Name, name, datum.XID.Type())}
	relation.Columns = append(slices.Clip(relation.Columns), bind.Column{Name: name, Type: datum.XID.Type(), Slot: insert.Xmax[0], System: true})
	return bind.Scope{relation}
}

// CopyIn builds COPY FROM. The result's Columns are those that the client sends.
func (b *Builder) CopyIn(name *pg.RangeVar, names []string) (Result, error) {
	_, scan, err := b.written(name, Inserts, "COPY FROM")
	if err != nil {
		return Result{}, err
	}
	columns, err := CopiedColumns(scan.Table, names)
	if err != nil {
		return Result{}, err
	}
	input, given := b.newColumns("", described(columns)), map[*catalog.Column]*expr.Expr{}
	for i, column := range columns {
		given[column] = b.column(input.IDs[i])
	}
	insert, err := b.newInsert(scan, &Feed{input.IDs}, given)
	return Result{Node: insert, Columns: input.Columns}, err
}

// CopiedColumns returns those of a COPY of a table: the named ones, or else all that are not generated.
func CopiedColumns(t *catalog.Table, names []string) ([]*catalog.Column, error) {
	var named []*pg.ResTarget
	for _, name := range names {
		if slot, ok := t.Column(name); ok && t.Columns[slot].Generated != nil {
			return nil, pgerr.New(pgerr.InvalidColumnReference, "column %q is a generated column", name).WithDetail("Generated columns cannot be used in COPY.")
		}
		named = append(named, &pg.ResTarget{Name: name, Location: -1})
	}
	columns, err := targetColumns(t, named)
	return slices.DeleteFunc(columns, func(c *catalog.Column) bool { return !c.IsCopied() }), err
}

// newInsert gives its default to each column that is not given.
func (b *Builder) newInsert(target *Scan, input Node, given map[*catalog.Column]*expr.Expr) (_ *Insert, err error) {
	t := target.Table
	insert := &Insert{Input: input, Target: target, Row: make([]*expr.Expr, len(t.Columns))}
	for slot := range t.Columns {
		column := &t.Columns[slot]
		insert.Row[slot] = given[column]
		if insert.Row[slot] == nil {
			if insert.Row[slot], err = b.defaultOf(column); err != nil {
				return nil, err
			}
		} else {
			use := b.lastTarget()
			use.Gives = append(use.Gives, slot)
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

func anyDefault(s *pg.InsertStmt, position int) bool {
	return slices.ContainsFunc(plainValues(s), func(list *pg.Node) bool {
		return list.GetList().Items[position].GetSetToDefault() != nil
	})
}

func (b *Builder) insertInput(s *pg.InsertStmt, columns []*catalog.Column) (Result, error) {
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
		return Result{Node: oneRow()}, nil
	case len(lists) == 0:
		input, err := b.untypedQuery(s.SelectStmt.GetSelectStmt(), nil, bind.Clause{}, true)
		if err != nil {
			return input, err
		}
		return input, checkWidth(len(input.Columns))
	}
	width, err := valuesWidth(lists)
	if err != nil {
		return Result{}, err
	}
	if err := checkWidth(width); err != nil {
		return Result{}, err
	}
	return b.insertValues(lists, columns[:width])
}

// insertValues differs from any other VALUES: each item takes its column's type, and may be DEFAULT.
func (b *Builder) insertValues(lists []*pg.Node, columns []*catalog.Column) (_ Result, err error) {
	values := &Values{Rows: make([][]*expr.Expr, len(lists))}
	for row, list := range lists {
		values.Rows[row] = make([]*expr.Expr, len(columns))
		for i, item := range list.GetList().Items {
			if values.Rows[row][i], err = b.columnValue(columns[i], item, nil, "VALUES"); err != nil {
				return Result{}, err
			}
		}
	}
	result := b.newColumns("", described(columns))
	values.IDs, result.Node = result.IDs, values
	return result, nil
}

func described(columns []*catalog.Column) []Column {
	description := make([]Column, len(columns))
	for i, column := range columns {
		description[i] = Column{Name: column.Name, Type: column.Type}
	}
	return description
}

func (b *Builder) conflict(target source, clause *pg.OnConflictClause) (*Conflict, error) {
	scan := target.items[0].scan
	conflict, err := b.inferred(scan, clause.Infer)
	if err != nil || clause.Action == pg.OnConflictAction_ONCONFLICT_NOTHING {
		return conflict, err
	}
	if clause.Infer == nil {
		return nil, pgerr.New(pgerr.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	}
	b.Uses[target.items[0].use].Access |= Updates | Selects
	excluded, err := b.table(scan.Table, &pg.Alias{Aliasname: "excluded"})
	if err != nil {
		return nil, err
	}
	conflict.Excluded = excluded.items[0].scan.IDs
	scope := slices.Concat(target.scope, excluded.scope)
	if conflict.Set, err = b.assignments(scan.Table, clause.TargetList, scope); err != nil {
		return nil, err
	}
	conflict.Where, err = b.binder.Condition(clause.WhereClause, scope, bind.Clause{Name: "WHERE"})
	return conflict, err
}

// inferred binds the part of an ON CONFLICT clause that says which indexes it is about.
func (b *Builder) inferred(target *Scan, infer *pg.InferClause) (conflict *Conflict, err error) {
	conflict = &Conflict{Constraint: infer.GetConname()}
	relation := b.tableRelation(target.Table)
	relation.Name = target.Alias
	binder := *b.binder
	binder.Queries, binder.Level = nil, nil
	for _, element := range infer.GetIndexElems() {
		key, err := IndexKey(&binder, element.GetIndexElem(), bind.Scope{relation})
		if err != nil {
			return nil, err
		}
		conflict.Keys = append(conflict.Keys, key.Expr)
	}
	conflict.Predicate, err = binder.Condition(infer.GetWhereClause(), bind.Scope{relation}, bind.Clause{Name: "index predicates"})
	b.binder.Params = binder.Params
	isParam := func(e *expr.Expr) bool { return e.Op == expr.Param }
	if conflict.Predicate.Contains(isParam) || slices.ContainsFunc(conflict.Keys, func(key *expr.Expr) bool { return key.Contains(isParam) }) {
		b.binder.NeedsLiterals = true // to match those of an index
	}
	return conflict, err
}

// IndexKey binds a key as CREATE INDEX and ON CONFLICT write it.
func IndexKey(binder *bind.Binder, element *pg.IndexElem, scope bind.Scope) (catalog.Key, error) {
	switch {
	case len(element.Collation) > 0 && !bind.SortsByBytes(element.Collation):
		return catalog.Key{}, pgerr.Unsupported("COLLATE")
	case len(element.Opclassopts) > 0:
		return catalog.Key{}, pgerr.Unsupported("an option of an operator class")
	}
	n := element.Expr
	if n == nil {
		n = ColumnRef(element.Name)
	}
	e, err := binder.Expr(n, scope, bind.Clause{Name: "index expressions"})
	if err != nil {
		return catalog.Key{}, err
	}
	class, err := operatorClass(element.Opclass, e.Type)
	return catalog.Key{Expr: e, Order: bind.SortOrder(element.Ordering, element.NullsOrdering), Class: class}, err
}

// operatorClass checks the class that is named for a key, if one is. It returns "" for a type's default class.
func operatorClass(name []*pg.Node, t datum.Type) (string, error) {
	if len(name) == 0 {
		return "", nil
	}
	class := bind.BuiltinName(name)
	if err := CheckOperatorClass(class, t); err != nil || !strings.HasSuffix(class, "_pattern_ops") {
		return "", err
	}
	return class, nil
}

// CheckOperatorClass fails unless an operator class exists and accepts a type.
func CheckOperatorClass(class string, t datum.Type) error {
	typeName, isPattern := strings.CutSuffix(class, "_pattern_ops")
	kind, known := datum.KindNamed(strings.TrimSuffix(typeName, "_ops"))
	isText := func(t datum.Type) bool { return t.Is(datum.Text) || t.Is(datum.Varchar) }
	switch {
	case class == "array_ops" && t.Array, class == "enum_ops" && t.Is(datum.Enum):
		return nil
	case !known || typeName == class && !strings.HasSuffix(class, "_ops") || isPattern && !kind.Type().IsString():
		if pgnames.OperatorClass.Lists(class, "btree") {
			return pgerr.Unsupported("the operator class %s", class)
		}
		return pgerr.New(pgerr.UndefinedObject, `operator class "%s" does not exist for access method "btree"`, class)
	case !t.Is(kind) && !(isText(t) && kind.Type().IsString()) && !(t.Is(datum.Cidr) && kind == datum.Inet):
		if pgnames.PassesFor(t.CatalogName(), kind.Type().CatalogName()) {
			return pgerr.Unsupported("the operator class %s for the type %s", class, t.Base())
		}
		return pgerr.New(pgerr.DatatypeMismatch, `operator class "%s" does not accept data type %s`, class, t.Base())
	}
	return nil
}
