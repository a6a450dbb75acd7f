package logical

import (
	"slices"
	"strconv"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A source is a FROM clause, or a part of one.
type source struct {
	node  Node
	scope bind.Scope // the last relation has the columns of the whole, if it is one item
	items []fromItem
}

// A fromItem is anything in FROM but a join.
type fromItem struct {
	name     string
	scan     *Scan // if it is a table
	use      int   // its place in the Builder's Uses
	nullable bool  // an outer join may extend it with NULLs
	derived  bool  // it is a subquery or a view that reads tables
}

// maxFromItems bounds the relations of one FROM, since ordering a join takes quadratic time.
const maxFromItems = 512

// from adds the items of a FROM list to a source, which may be empty.
func (b *Builder) from(all source, items []*pg.Node, lateral func(bind.Scope) bind.Scope) (source, error) {
	for _, n := range items {
		item, err := b.fromItem(n, lateral(all.scope))
		if err != nil {
			return all, err
		}
		if all.node == nil {
			all = item
		} else if all, err = b.joined(InnerJoin, all, item); err != nil {
			return all, err
		}
	}
	if all.node == nil {
		all.node = oneRow()
	}
	return all, nil
}

func (b *Builder) joined(kind JoinKind, left, right source) (source, error) {
	for _, relation := range right.scope {
		clashes := func(r bind.Relation) bool {
			return r.Name == relation.Name && (r.Schema == relation.Schema || r.Schema == "" || relation.Schema == "")
		}
		if relation.Name != "" && slices.ContainsFunc(left.scope, clashes) {
			return source{}, pgerr.New(pgerr.DuplicateAlias, "table name %q specified more than once", relation.Name)
		}
		b.Namesakes = b.Namesakes || relation.Name != "" && left.scope.Find(relation.Name) >= 0
	}
	if len(left.items)+len(right.items) > maxFromItems {
		return source{}, pgerr.New(pgerr.StatementTooComplex, "a FROM clause can have at most %d relations", maxFromItems)
	}
	join := &Join{Kind: kind, Left: left.node, Right: right.node}
	if kind == RightJoin {
		join.Kind, join.Left, join.Right = LeftJoin, right.node, left.node
	}
	items := slices.Concat(left.items, right.items)
	for i := range items {
		items[i].nullable = items[i].nullable || kind.extends(i >= len(left.items))
	}
	scope := slices.Concat(left.scope, right.scope)
	for i := range scope {
		scope[i].Nullable = scope[i].Nullable || kind.extends(i >= len(left.scope))
	}
	return source{join, scope, items}, nil
}

// extends reports whether a join may put NULLs in place of a row of one of its sides.
func (kind JoinKind) extends(right bool) bool {
	return kind == FullJoin || kind == LeftJoin && right || kind == RightJoin && !right
}

// fromItem builds one item. If it is lateral, it may refer to the given relations.
func (b *Builder) fromItem(n *pg.Node, lateral bind.Scope) (source, error) {
	uses, hasTableOID, isView := len(b.Uses), false, false
	var (
		result Result
		name   string
		schema string
		alias  *pg.Alias
		err    error
	)
	switch item := n.Node.(type) {
	case *pg.Node_JoinExpr:
		return b.join(item.JoinExpr, lateral)
	case *pg.Node_RangeVar:
		name, alias = item.RangeVar.Relname, item.RangeVar.Alias
		if cte := b.findCTE(item.RangeVar); cte != nil {
			result, err = b.cteScan(cte)
			err, uses = bind.At(err, item.RangeVar.Location), len(b.Uses)
			break
		}
		relation, failure := b.catalog.Relation(item.RangeVar)
		if failure != nil {
			return source{}, failure
		}
		b.use(relation, Selects)
		b.Uses[uses].Name = item.RangeVar
		if relation.Table != nil {
			s, err := b.table(relation.Table, alias)
			if err == nil {
				b.Uses[uses].IDs = s.items[0].scan.IDs
			}
			return s, err
		}
		schema = relation.Schema
		result, err = b.virtual(relation)
		if relation.System {
			b.noteSystemRelation(item.RangeVar, result)
		}
		hasTableOID, isView = relation.Source != nil && relation.Source.OID != 0, relation.Source == nil
	case *pg.Node_RangeSubselect:
		if !item.RangeSubselect.Lateral {
			lateral = nil
		}
		alias = item.RangeSubselect.Alias
		result, err = b.query(item.RangeSubselect.Subquery.GetSelectStmt(), lateral, bind.Clause{Name: "FROM clause of their own query level"})
	case *pg.Node_RangeFunction:
		alias = item.RangeFunction.Alias
		result, name, err = b.functionItem(item.RangeFunction, lateral)
		uses = len(b.Uses)
	default:
		err = pgerr.Unsupported("TABLESAMPLE, XMLTABLE or JSON_TABLE")
	}
	if err != nil {
		return source{}, err
	}
	s, err := b.derived(result, name, alias)
	if columns := s.scope[0].Columns; hasTableOID {
		columns[len(columns)-1].System = true
	}
	if function, ok := result.Node.(*Function); ok && n.GetRangeFunction() != nil {
		s.scope[0].Of = function.rowsOf()
	}
	for i := 0; (isView || s.scope[0].Of != 0) && len(alias.GetColnames()) > 0 && i < len(result.Columns); i++ {
		s.scope[0].Row = append(s.scope[0].Row, bind.Column{Name: result.Columns[i].Name, Type: result.Columns[i].Type, Slot: result.IDs[i]})
	}
	if isView {
		s.scope[0].Of = b.Uses[uses].StoredID()
	}
	if alias == nil {
		s.scope[0].Schema = schema
	}
	s.scope[0].Scalar = n.GetRangeFunction() != nil && len(result.Columns) == 1
	s.items[0].derived = slices.ContainsFunc(b.Uses[uses:], func(u Use) bool { return u.Table != nil })
	return s, err
}

func (b *Builder) noteSystemRelation(name *pg.RangeVar, result Result) {
	noted := bind.SystemRelation{Name: bind.SystemName(name.Schemaname, name.Relname)}
	for _, column := range result.Columns {
		noted.Columns = append(noted.Columns, column.Name)
	}
	b.binder.SystemRelations = append(b.binder.SystemRelations, noted)
}

// virtual builds a view or a virtual table.
func (b *Builder) virtual(relation Relation) (Result, error) {
	if table := relation.Source; table != nil {
		result := b.newColumns(table.Name, table.Columns)
		result.Node = &Function{Calls: []Call{{Name: table.Name, Columns: table.Columns, Table: table}}, IDs: result.IDs}
		return result, b.binder.Meter.Reserve(len(table.Columns) * columnBytes)
	}
	// The view's query sees none of the statement's names, and is not its top level.
	// Its literals have locations in another text, so nobody is told of them.
	level, onLiteral, ctes, view := b.binder.Level, b.binder.OnLiteral, b.ctes, b.view
	b.binder.Level, b.binder.OnLiteral, b.ctes, b.view = new(bind.Level), nil, nil, relation.View
	defer func() { b.binder.Level, b.binder.OnLiteral, b.ctes, b.view = level, onLiteral, ctes, view }()
	// Nor is their meaning the statement's to fix: their labels follow renames, and a view of an earlier release can hold 'now'.
	now, labels := b.binder.Now, b.binder.Labels
	b.binder.Now, b.binder.Labels = time.Time{}, nil
	defer func() { b.binder.Now, b.binder.Labels = now, labels }()
	defer func(variables *bind.Variables) { b.binder.Variables = variables }(b.binder.Variables)
	b.binder.Variables = nil
	defer b.binder.EnterStored(relation.View.Routines)()
	result, err := b.query(relation.View.Query, nil, bind.Clause{})
	if err == nil {
		result.Columns = renamed(result.Columns, relation.View.Columns)
	}
	if err == nil && relation.View.Barrier {
		result.Node = fence(result.Node)
	}
	return result, err
}

// TableRelation returns the columns of t as expressions may name them, by position.
func TableRelation(t *catalog.Table) bind.Relation {
	relation := bind.Relation{Name: t.Name, Of: t.ID, Schema: catalog.PublicName, Columns: make([]bind.Column, 0, len(t.Columns))}
	for slot, column := range t.Columns {
		if !column.Hidden {
			relation.Columns = append(relation.Columns, bind.Column{Name: column.Name, Type: column.Type, NotNull: column.NotNull, Collation: column.Collation, Slot: slot})
		}
	}
	return relation
}

// tableRelation is TableRelation for a query, in which the table's namespace may qualify its name.
func (b *Builder) tableRelation(t *catalog.Table) bind.Relation {
	relation := TableRelation(t)
	relation.Schema = b.catalog.NamespaceOf(t)
	return relation
}

func (b *Builder) table(t *catalog.Table, alias *pg.Alias) (source, error) {
	relation, err := aliased(b.tableRelation(t), alias)
	if err != nil {
		return source{}, err
	}
	if len(alias.GetColnames()) > 0 {
		relation.Row = TableRelation(t).Columns
	}
	scan := &Scan{Table: t, Alias: relation.Name, IDs: make([]int, len(t.Columns))}
	for slot, column := range t.Columns {
		scan.IDs[slot] = b.binder.NewColumn(relation.Name, column.Name, column.Type)
		b.binder.Columns[scan.IDs[slot]].Collation = column.Collation
	}
	for _, columns := range [][]bind.Column{relation.Columns, relation.Row} {
		for i := range columns {
			columns[i].Slot += scan.IDs[0]
			if columns[i].Type.Kind.IsReg() { // it is stored with its object's name, which may have changed since
				columns[i].Merged = b.binder.WithPresentName(columns[i].Expr())
			}
		}
	}
	if key := t.Primary().Keys[0].Expr; t.Columns[key.Index].Hidden {
		relation.RowID = expr.NewColumn(scan.IDs[key.Index], key.Type)
	}
	if scan.IDs[0] > 0 { // a statement's first table is part of its footprint
		err = b.binder.Meter.Reserve(len(t.Columns) * columnBytes)
	}
	return source{scan, bind.Scope{relation}, []fromItem{{name: relation.Name, scan: scan, use: len(b.Uses) - 1}}}, err
}

// derived makes a result an item of the current query.
func (b *Builder) derived(inner Result, name string, alias *pg.Alias) (source, error) {
	relation := bind.Relation{Name: name}
	for i, column := range inner.Columns {
		relation.Columns = append(relation.Columns, bind.Column{Name: column.Name, Type: column.Type, Slot: inner.IDs[i]})
	}
	relation, err := aliased(relation, alias)
	for _, column := range relation.Columns {
		info := &b.binder.Columns[column.Slot]
		info.Relation, info.Name, info.Type, info.Level = relation.Name, column.Name, column.Type, b.binder.Level
	}
	return source{inner.Node, bind.Scope{relation}, []fromItem{{name: relation.Name}}}, err
}

func aliased(relation bind.Relation, alias *pg.Alias) (bind.Relation, error) {
	if alias == nil {
		return relation, nil
	}
	if len(alias.Colnames) > len(relation.Columns) {
		return relation, pgerr.New(pgerr.InvalidColumnReference, "table %q has %d columns available but %d columns specified",
			alias.Aliasname, len(relation.Columns), len(alias.Colnames))
	}
	relation.Name, relation.Schema = alias.Aliasname, ""
	for i, name := range syntax.Names(alias.Colnames) {
		relation.Columns[i].Name = name
	}
	relation.Columns = slices.DeleteFunc(relation.Columns, func(c bind.Column) bool { return c.Name == laterColumn })
	return relation, nil
}

var joinKinds = map[pg.JoinType]JoinKind{pg.JoinType_JOIN_LEFT: LeftJoin, pg.JoinType_JOIN_RIGHT: RightJoin, pg.JoinType_JOIN_FULL: FullJoin}

func (b *Builder) joinSide(n *pg.Node, lateral bind.Scope, nullable bool) (source, error) {
	if nullable {
		defer b.enterBarrier("an outer join")()
	}
	return b.fromItem(n, lateral)
}

// forbidden returns a copy of a scope whose first few relations are an error to refer to.
func forbidden(scope bind.Scope, count int, why string) bind.Scope {
	scope = slices.Clone(scope)
	for i := range scope[:count] {
		scope[i].Forbidden = pgerr.New(pgerr.InvalidColumnReference, "invalid reference to FROM-clause entry for table %q", scope[i].Name).WithDetail("%s", why)
	}
	return scope
}

func (b *Builder) join(n *pg.JoinExpr, lateral bind.Scope) (source, error) {
	kind := joinKinds[n.Jointype]
	left, err := b.joinSide(n.Larg, lateral, kind == RightJoin || kind == FullJoin)
	if err != nil {
		return source{}, err
	}
	visible := left.scope
	if kind == RightJoin || kind == FullJoin {
		visible = forbidden(visible, len(visible), "The combining JOIN type must be INNER or LEFT for a LATERAL reference.")
	}
	right, err := b.joinSide(n.Rarg, slices.Concat(lateral, visible), kind == LeftJoin || kind == FullJoin)
	if err != nil {
		return source{}, err
	}
	s, err := b.joined(kind, left, right)
	if err != nil {
		return s, err
	}
	leftColumns, rightColumns := left.scope[len(left.scope)-1].Columns, right.scope[len(right.scope)-1].Columns
	using := syntax.Names(n.UsingClause)
	if n.IsNatural {
		using = commonNames(leftColumns, rightColumns)
	}
	whole, on, err := b.mergeColumns(kind, using, leftColumns, rightColumns)
	if err == nil && n.Quals != nil {
		on, err = b.binder.Condition(n.Quals, s.scope, bind.Clause{Name: "JOIN conditions"})
	}
	if err == nil {
		err = b.binder.Meter.Reserve(len(whole.Columns) * columnBytes / 2)
	}
	if err != nil {
		return s, err
	}
	s.node.(*Join).On = on
	s.scope = slices.DeleteFunc(s.scope, func(r bind.Relation) bool { return r.Name == "" || n.Alias != nil })
	if n.JoinUsingAlias != nil {
		s.scope = append(s.scope, bind.Relation{Name: n.JoinUsingAlias.Aliasname, Columns: slices.Clone(whole.Columns[:len(using)])})
	}
	for i := range s.scope {
		s.scope[i].Joined = true
	}
	whole, err = aliased(whole, n.Alias)
	s.scope = append(s.scope, whole)
	return s, err
}

func commonNames(left, right []bind.Column) (names []string) {
	for _, l := range left {
		if !l.System && slices.ContainsFunc(right, func(r bind.Column) bool { return r.Name == l.Name }) {
			names = append(names, l.Name)
		}
	}
	return names
}

// mergeColumns returns the columns of a join, those in USING first, and the condition that USING stands for.
func (b *Builder) mergeColumns(kind JoinKind, using []string, left, right []bind.Column) (whole bind.Relation, on *expr.Expr, err error) {
	for i, name := range using {
		if slices.Contains(using[:i], name) {
			return whole, nil, pgerr.New(pgerr.DuplicateColumn, "column name %q appears more than once in USING clause", name)
		}
		pair := make([]*expr.Expr, 2)
		if pair[0], err = b.usingColumn(left, name, "left"); err == nil {
			pair[1], err = b.usingColumn(right, name, "right")
		}
		if err != nil {
			return whole, nil, err
		}
		merged, err := b.merge(kind, slices.Clone(pair))
		if err != nil {
			return whole, nil, err
		}
		equal, err := b.binder.CompareRows(expr.Equal, pair[:1], pair[1:])
		if err != nil {
			return whole, nil, err
		}
		whole.Columns, on = append(whole.Columns, bind.Column{Name: name, Type: merged.Type, Merged: merged}), expr.NewAnd(on, equal)
	}
	for _, column := range slices.Concat(left, right) {
		if !slices.Contains(using, column.Name) {
			column.NotNull = false // an outer join may have extended its side
			whole.Columns = append(whole.Columns, column)
		}
	}
	return whole, on, nil
}

func (b *Builder) merge(kind JoinKind, pair []*expr.Expr) (*expr.Expr, error) {
	t, err := b.binder.Unify(pair, "JOIN/USING")
	switch {
	case err != nil:
		return nil, err
	case kind == FullJoin:
		return &expr.Expr{Op: expr.Coalesce, Type: t, Args: pair}, nil
	case kind == RightJoin, kind == InnerJoin && pair[0].Op == expr.Cast && pair[1].Op == expr.Column:
		return pair[1], nil
	}
	return pair[0], nil
}

func (b *Builder) usingColumn(columns []bind.Column, name, side string) (found *expr.Expr, err error) {
	for _, column := range columns {
		if column.Name != name {
			continue
		}
		if found != nil {
			return nil, pgerr.New(pgerr.AmbiguousColumn, "common column name %q appears more than once in %s table", name, side)
		}
		found = column.Expr()
	}
	if found == nil {
		return nil, b.binder.MissingColumn(name, pgerr.New(pgerr.UndefinedColumn, "column %q specified in USING clause does not exist in %s table", name, side))
	}
	return found, nil
}

// values builds VALUES (...), (...). Each column takes the type that its items have in common.
func (b *Builder) values(lists []*pg.Node) (Result, error) {
	width, err := valuesWidth(lists)
	if err != nil {
		return Result{}, err
	}
	values := &Values{Rows: make([][]*expr.Expr, len(lists))}
	columns := make([]Column, width)
	for i := range columns {
		items := make([]*pg.Node, len(lists))
		for row, list := range lists {
			items[row] = list.GetList().Items[i]
		}
		column, err := b.binder.Common(items, nil, bind.Clause{Name: "VALUES"})
		if err != nil {
			return Result{}, err
		}
		for row, item := range column {
			values.Rows[row] = append(values.Rows[row], item)
		}
		columns[i] = Column{Name: "column" + strconv.Itoa(i+1), Type: commonModifier(column)}
	}
	result := b.newColumns("", columns)
	for _, row := range values.Rows {
		for i, item := range row {
			b.binder.Inherit(result.IDs[i], item)
		}
	}
	values.IDs, result.Node = result.IDs, values
	return result, nil
}

func commonModifier(items []*expr.Expr) datum.Type {
	if t := items[0].Type; every(items, func(e *expr.Expr) bool { return e.Type == t }) {
		return t
	}
	return items[0].Type.Base()
}

func valuesWidth(lists []*pg.Node) (int, error) {
	width := len(lists[0].GetList().Items)
	if !every(lists, func(list *pg.Node) bool { return len(list.GetList().Items) == width }) {
		return 0, pgerr.New(pgerr.SyntaxError, "VALUES lists must all be the same length")
	}
	return width, nil
}

// ColumnRef returns the parse tree of a column's name.
func ColumnRef(name string) *pg.Node {
	return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, -1)
}
