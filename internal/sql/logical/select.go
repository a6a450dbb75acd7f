package logical

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// query builds a SELECT, a VALUES or a set operation. For scope and clause, see nested.
func (b *Builder) query(s *pg.SelectStmt, scope bind.Scope, clause bind.Clause) (Result, error) {
	return b.untypedQuery(s, scope, clause, false)
}

// untypedQuery is query for a caller that may have a type to give to the bare literals and
// parameters among the columns. If it says so, they are left Unknown, and it must call convert.
func (b *Builder) untypedQuery(s *pg.SelectStmt, scope bind.Scope, clause bind.Clause, untyped bool) (Result, error) {
	return b.nested(scope, clause, func() (Result, error) {
		return b.with(s.WithClause, func() (Result, error) { return b.queryBody(s, untyped) })
	})
}

func (b *Builder) queryBody(s *pg.SelectStmt, untyped bool) (Result, error) {
	if isSetOperation(s) && len(s.SortClause)+len(s.LockingClause) == 0 && s.LimitCount == nil && s.LimitOffset == nil {
		return b.setOperation(s)
	}
	c := &clauses{statement: s, untyped: untyped}
	b.clauses = c
	if err := b.resolve(c, s); err != nil {
		return Result{}, err
	}
	if err := c.checkComparable(b.binder); err != nil {
		return Result{}, err
	}
	from := b.where(c.node, c.where)
	node := from
	if c.grouped(b) {
		var err error
		if node, err = b.group(c, node); err != nil {
			return Result{}, err
		}
	}
	if len(c.locks) > 0 {
		return b.lockedRows(c, node), nil
	}
	node = b.windowKeys(c, node)
	for _, window := range c.windows {
		window.Input, node = node, window
	}
	if c.expandsLast() {
		node = b.sorted(c, node)
		return b.projected(c, joinSets(c.withoutDuplicates(node, c.targets), c.sets)), nil
	}
	node = joinSets(node, c.sets)
	if c.sortsFirst() {
		node = b.sorted(c, node)
		return b.projected(c, c.withoutDuplicates(node, c.targets)), nil
	}
	result := b.finish(c, node)
	result.targets.OfFrom = node == from
	return result, nil
}

// checkComparable checks the types of what the query sorts and groups by.
func (c *clauses) checkComparable(binder *bind.Binder) (err error) {
	for _, key := range slices.Concat(c.groupBy, SortExprs(c.order(c.targets))) {
		err = cmp.Or(err, binder.CheckKey(key))
	}
	for _, window := range c.windows {
		for _, key := range slices.Concat(window.Partition, SortExprs(window.Order)) {
			err = cmp.Or(err, binder.CheckKey(key))
		}
	}
	for _, target := range c.distinct {
		err = cmp.Or(err, binder.CheckKey(c.targets[target]))
	}
	return err
}

// expandsLast reports whether DISTINCT ON comes before the set-returning functions, and so keeps all
// their rows. In PostgreSQL it does if the query has an order, and no key reads such a function.
func (c *clauses) expandsLast() bool {
	if len(c.sets) == 0 || len(c.distinct) == 0 || len(c.orderBy) == 0 {
		return false
	}
	isSet := func(id int) bool {
		return slices.ContainsFunc(c.sets, func(set targetSet) bool { return set.id == id })
	}
	for i, e := range c.targets {
		if c.isKey(i) && slices.ContainsFunc(e.Columns(), isSet) {
			return false
		}
	}
	return true
}

// sortsFirst reports whether the targets that are not keys are computed after the sort. As in PostgreSQL, a
// subquery or a volatile function among them then runs only for the rows that a limit lets through, and in their order.
func (c *clauses) sortsFirst() bool {
	if len(c.orderBy) == 0 {
		return false
	}
	var costlyKey, subquery bool
	for i, e := range c.targets {
		switch {
		case c.isKey(i):
			costlyKey = costlyKey || HasSubquery(e) || isVolatile(e)
		case isVolatile(e):
			return true
		default:
			subquery = subquery || HasSubquery(e)
		}
	}
	return subquery && !costlyKey && len(c.distinct) == 0
}

// isKey reports whether the query sorts by a target, or drops duplicates by it.
func (c *clauses) isKey(target int) bool {
	return slices.Contains(c.distinct, target) || slices.ContainsFunc(c.orderBy, func(item sortItem) bool { return item.target == target })
}

// sorted orders rows whose targets have yet to be computed. A volatile key is computed
// here, and only here, so that the query returns the value that it has sorted by.
func (b *Builder) sorted(c *clauses, node Node) Node {
	keys := &Extend{Input: node}
	for i, e := range c.targets {
		if c.isKey(i) && isVolatile(e) {
			id := b.binder.NewColumnOf("", e.Type, e)
			keys.Exprs, keys.IDs, c.targets[i] = append(keys.Exprs, e), append(keys.IDs, id), b.column(id)
			node = keys
		}
	}
	return &Sort{node, c.order(c.targets)}
}

// windowKeys computes the volatile keys of the windows, which would otherwise differ between
// a sort and the search for partitions and peers. A target that equals one reads it.
func (b *Builder) windowKeys(c *clauses, node Node) Node {
	keys := &Extend{Input: node}
	column := func(e *expr.Expr) *expr.Expr {
		if !isVolatile(e) {
			return e
		}
		i := slices.IndexFunc(keys.Exprs, e.Equal)
		if i < 0 {
			i, node, b.binder.NeedsLiterals = len(keys.Exprs), keys, true
			keys.Exprs, keys.IDs = append(keys.Exprs, e), append(keys.IDs, b.binder.NewColumnOf("", e.Type, e))
			if target := slices.IndexFunc(c.targets, e.Equal); target >= 0 {
				c.targets[target] = b.column(keys.IDs[i])
			}
		}
		return b.column(keys.IDs[i])
	}
	for _, window := range c.windows {
		for i, e := range window.Partition {
			window.Partition[i] = column(e)
		}
		for i, key := range window.Order {
			window.Order[i].Expr = column(key.Expr)
		}
	}
	return node
}

// withoutDuplicates applies DISTINCT, if there is one, given what reads each target.
func (c *clauses) withoutDuplicates(node Node, targets []*expr.Expr) Node {
	if len(c.distinct) == 0 {
		return node
	}
	distinct := &Distinct{Input: node}
	for _, target := range c.distinct {
		distinct.Keys = append(distinct.Keys, targets[target])
	}
	return distinct
}

// projected computes the targets from rows that are in their final order, and applies the limit.
func (b *Builder) projected(c *clauses, node Node) Result {
	project := b.project(node, c.targets)
	return c.result(project, project, c.order(b.columns(project.IDs)))
}

// finish computes the targets, and then sorts them, drops duplicates and applies the limit.
func (b *Builder) finish(c *clauses, node Node) Result {
	project := b.project(node, c.targets)
	node, outputs := project, b.columns(project.IDs)
	// DISTINCT becomes a grouping, which runs on the shards and can spill. A query with
	// LIMIT is the exception, since a streaming DISTINCT can stop early.
	if len(c.distinct) > 0 && c.count == nil && len(c.distinct) == len(c.targets) {
		node, c.distinct = &Aggregate{Input: node, Keys: outputs, IDs: project.IDs}, nil
	}
	order := c.order(outputs)
	if len(order) > 0 {
		node = &Sort{node, order}
	}
	return c.result(c.withoutDuplicates(node, outputs), project, order)
}

func (c *clauses) order(targets []*expr.Expr) (keys []expr.SortKey) {
	for _, item := range c.orderBy {
		keys = append(keys, expr.SortKey{Expr: targets[item.target], Order: item.order})
	}
	return keys
}

func (c *clauses) result(node Node, targets *Project, order []expr.SortKey) Result {
	if c.count != nil || c.offset != nil {
		limit := &Limit{Input: node, Count: c.count, Offset: c.offset}
		if c.statement.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES {
			limit.Ties = SortExprs(order)
		}
		node = limit
	}
	return Result{node, c.columns, targets.IDs[:len(c.columns)], targets}
}

// lockedRows builds FOR UPDATE. Only rows that are returned may be locked, and
// in the order that was asked for: people rely on it to avoid deadlocks.
func (b *Builder) lockedRows(c *clauses, node Node) Result {
	if len(c.orderBy) > 0 {
		node = b.sorted(c, node)
	}
	return b.projected(c, &Lock{node, c.locks})
}

// group builds grouping and HAVING, and makes all that comes after them read the groups.
func (b *Builder) group(c *clauses, input Node) (Node, error) {
	g := grouping{Builder: b, node: &Aggregate{Input: joinSets(input, c.takeSets(c.groupBy))}, computed: map[int]bool{}}
	for position, key := range c.groupBy {
		g.addKey(key)
		if !c.inEverySet(position) { // it no longer has the values of its column
			g.node.IDs[position] = b.binder.NewColumnOf("", key.Type, key)
			g.partial = append(g.partial, g.node.IDs[position])
		}
	}
	for _, call := range c.groupings {
		g.computed[call.id] = true
	}
	for _, item := range c.items {
		if item.scan != nil && g.hasPrimaryKey(item.scan) {
			g.dependent = append(g.dependent, item.scan.IDs...)
		}
	}
	aggregates := b.binder.Level.Aggregates
	for _, call := range aggregates {
		g.computed[call.ID] = true
	}
	for _, window := range c.windows {
		window.Rewrite(g.rewrite)
		for _, call := range window.Calls {
			g.computed[call.ID] = true
		}
	}
	for _, set := range c.sets {
		g.rewriteAll(set.Args)
		g.computed[set.id] = true
	}
	g.rewriteAll(c.targets)
	having := g.rewrite(c.having)
	if b.keys != nil {
		g.noteKeys(c)
	}
	for _, call := range aggregates {
		g.node.Aggregates, g.node.IDs = append(g.node.Aggregates, call.Aggregate), append(g.node.IDs, call.ID)
	}
	node, err := b.overSets(c, g.node)
	return filtered(node, having), cmp.Or(g.err, err)
}

// A grouping rewrites the expressions of a query to read its groups.
type grouping struct {
	*Builder
	node      *Aggregate
	computed  map[int]bool // the columns that are computed from the groups
	dependent []int        // the columns of tables that are grouped by their primary keys
	partial   []int        // the IDs of the keys that some grouping set lacks
	err       error
}

func (g *grouping) addKey(key *expr.Expr) {
	id := key.Index
	if key.Op != expr.Column || g.binder.Columns[id].Level != g.binder.Level {
		id = g.binder.NewColumnOf("", key.Type, key)
	}
	g.node.Keys, g.node.IDs = append(g.node.Keys, key), append(g.node.IDs, id)
}

func (g *grouping) hasPrimaryKey(scan *Scan) bool {
	return every(scan.Table.Primary().Columns(), func(slot int) bool { return slices.Contains(g.node.IDs, scan.IDs[slot]) })
}

// keyFor returns the ID of the key that a node reads. A whole row keeps its fields in a set that lacks them, so it reads no such key.
func (g *grouping) keyFor(node *expr.Expr) (id int, found bool) {
	for i, key := range g.node.Keys {
		if node.Equal(key) && !(g.binder.InWholeRow(node) && slices.Contains(g.partial, g.node.IDs[i])) {
			return g.node.IDs[i], true
		}
	}
	return 0, false
}

// isPartOfInnerRow reports whether a subquery's whole row would get a key's NULL for one of its fields.
func (g *grouping) isPartOfInnerRow(arg *expr.Expr) bool {
	if len(g.partial) == 0 || arg.Op != expr.Column || !g.binder.Columns[arg.Index].InInnerWholeRow {
		return false
	}
	id, found := g.keyFor(arg)
	return found && slices.Contains(g.partial, id)
}

func (g *grouping) rewriteAll(exprs []*expr.Expr) {
	for i, e := range exprs {
		exprs[i] = g.rewrite(e)
	}
}

func (g *grouping) rewrite(e *expr.Expr) *expr.Expr {
	return e.Rewrite(func(node *expr.Expr) *expr.Expr {
		if g.err == nil {
			g.err = g.binder.Meter.Step(len(g.node.Keys) * bind.CompareWork)
		}
		if node.Op == expr.Const || g.err != nil {
			return node
		}
		if id, found := g.keyFor(node); found {
			return expr.NewColumn(id, node.Type)
		}
		if node.Op == expr.Subquery && slices.ContainsFunc(node.Args, g.isPartOfInnerRow) {
			g.err = pgerr.Unsupported("a whole row in a subquery, if a grouping set lacks one of its columns,")
		}
		if node.Op != expr.Column {
			return nil
		}
		switch column := g.binder.Columns[node.Index]; {
		case column.Level != g.binder.Level || g.computed[node.Index]:
		case slices.Contains(g.dependent, node.Index):
			g.addKey(node)
		default:
			g.err = pgerr.New(pgerr.GroupingError,
				`column "%s.%s" must appear in the GROUP BY clause or be used in an aggregate function`, column.Relation, column.Name)
		}
		return node
	})
}

// convert returns column i of a result in the form that to gives it. If the column is a bare
// literal or parameter, it is converted where it is computed, since only there is it known as one.
func (b *Builder) convert(r *Result, i int, to func(*expr.Expr) (*expr.Expr, error)) (*expr.Expr, error) {
	if !r.Columns[i].Type.Is(datum.Unknown) {
		return to(b.column(r.IDs[i]))
	}
	e, err := to(r.targets.Exprs[i])
	if err != nil {
		return nil, err
	}
	r.targets.Exprs[i], r.Columns[i].Type, b.binder.Columns[r.IDs[i]].Type = e, e.Type, e.Type
	return b.column(r.IDs[i]), nil
}
