package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/sql/bind"
)

// query plans a SELECT or a VALUES. For into, see resolve.
func (p *planner) query(s *pg.SelectStmt, into []*catalog.Column) (result, error) {
	c, err := p.resolve(s, into)
	if err != nil {
		return result{}, err
	}
	// Grouping is the better DISTINCT, since it runs on the shards and can
	// spill, unless the query may stop early.
	if len(c.distinct) > 0 && !c.grouped() && c.count == nil && c.distinctOnAll() && every(c.targets, pushable) {
		c.groupBy, c.distinct = slices.Clone(c.targets), nil
	}
	var node Node
	switch {
	case c.locks:
		node = p.lockedRows(c)
	case c.grouped():
		if node, err = p.groups(c); err != nil {
			return result{}, err
		}
		node = c.finish(node, false)
	default:
		node = c.finish(p.rows(c.source, c.where, c.demand()))
	}
	if c.count != nil || c.offset != nil {
		node = &Limit{node, c.count, c.offset}
	}
	return result{node, c.columns}, nil
}

func (c *clauses) distinctOnAll() bool {
	for target := range c.targets {
		if !slices.Contains(c.distinct, target) {
			return false
		}
	}
	return true
}

func (c *clauses) demand() demand {
	d := demand{columns: columnsOf(c.targets), limited: c.count != nil, whole: c.locks}
	for _, item := range c.orderBy {
		d.order = append(d.order, SortKey{c.targets[item.target], item.order})
	}
	return d
}

// rows returns the rows of a source that satisfy where, and whether they are in the order demanded.
func (p *planner) rows(from source, where *expr.Expr, d demand) (node Node, sorted bool) {
	if from.table == nil {
		return filtered(from.node, where), false
	}
	path, rest := p.scan(from.table, where, d)
	return filtered(path.scan, rest), path.sorted
}

// scan returns a path through a table, and the part of where that is left to the gateway.
func (p *planner) scan(t *catalog.Table, where *expr.Expr, d demand) (path, *expr.Expr) {
	var kept []*expr.Expr
	for _, condition := range where.Conjuncts() {
		if pushable(condition) {
			d.where = append(d.where, condition)
		} else {
			kept = append(kept, condition)
		}
	}
	d.columns = slices.Concat(d.columns, columnsOf(kept))
	slices.Sort(d.columns)
	d.columns = slices.Compact(d.columns)
	return p.access(t, d), expr.NewAnd(kept...)
}

// finish computes the targets, and then sorts them and drops duplicates.
func (c *clauses) finish(node Node, sorted bool) Node {
	node = projected(node, c.targets)
	slot := func(target int) *expr.Expr { return expr.NewColumn(target, c.targets[target].Type) }
	if len(c.orderBy) > 0 && !sorted {
		sort := &Sort{Input: node}
		for _, item := range c.orderBy {
			sort.Keys = append(sort.Keys, SortKey{slot(item.target), item.order})
		}
		node = sort
	}
	if len(c.distinct) > 0 {
		distinct := &Distinct{Input: node}
		for _, target := range c.distinct {
			distinct.Keys = append(distinct.Keys, slot(target))
		}
		node = distinct
	}
	return node
}

// projected leaves the projection out if the rows begin with the targets already.
func projected(node Node, targets []*expr.Expr) Node {
	for slot, target := range targets {
		if target.Op != expr.Column || target.Index != slot {
			return &Project{node, targets}
		}
	}
	return node
}

// lockedRows plans FOR UPDATE. Only rows that are returned may be locked, and
// in the order that was asked for: people rely on it to avoid deadlocks.
func (p *planner) lockedRows(c *clauses) Node {
	d := c.demand()
	d.columns = append(d.columns, c.table.Primary().Columns()...)
	path, rest := p.scan(c.table, c.where, d)
	path.scan.Wait = c.wait
	if path.sorted && rest == nil {
		path.scan.Locks = true
		return projected(path.scan, c.targets)
	}
	node := filtered(path.scan, rest)
	if !path.sorted {
		node = &Sort{node, d.order}
	}
	return projected(&Lock{node, path.scan}, c.targets)
}

// groups plans grouping and HAVING, and makes the targets read the groups.
func (p *planner) groups(c *clauses) (Node, error) {
	aggregate := &Aggregate{Keys: c.groupKeys(), Aggregates: c.aggregates, Mergeable: true}
	inputs := slices.Clone(aggregate.Keys)
	for _, call := range c.aggregates {
		aggregate.Mergeable = aggregate.Mergeable && call.Mergeable()
		_, _ = call.Map(func(e *expr.Expr) (*expr.Expr, error) {
			inputs = append(inputs, e)
			return e, nil
		})
	}
	d := demand{columns: columnsOf(inputs)}
	if aggregate.Input = p.extreme(c, d); aggregate.Input == nil {
		aggregate.Input, _ = p.rows(c.source, c.where, d)
	}
	_, overScan := aggregate.Input.(*Scan)
	aggregate.Pushed = overScan && aggregate.Mergeable && every(inputs, pushable)

	for i, target := range c.targets {
		var err error
		if c.targets[i], err = bind.Grouped(target, aggregate.Keys, c.scope); err != nil {
			return nil, err
		}
	}
	having, err := bind.Grouped(c.having, aggregate.Keys, c.scope)
	return filtered(aggregate, having), err
}

// groupKeys adds the columns that a query may use because it groups by the primary key.
func (c *clauses) groupKeys() []*expr.Expr {
	keys := c.groupBy
	isKey := func(e *expr.Expr) bool { return slices.ContainsFunc(keys, e.Equal) }
	if c.table == nil || !every(c.table.Primary().Keys, func(key catalog.Key) bool { return isKey(key.Expr) }) {
		return keys
	}
	for _, slot := range columnsOf(append(slices.Clip(c.targets), c.having)) {
		if column := expr.NewColumn(slot, c.table.Columns[slot].Type); !isKey(column) {
			keys = append(keys, column)
		}
	}
	return keys
}

var one = expr.NewConst(datum.NewInt(1), datum.Int8.Type())

// extreme returns the one row that decides a lone min or max, if an index leads to it.
func (p *planner) extreme(c *clauses, d demand) Node {
	if c.table == nil || len(c.groupBy) > 0 || len(c.aggregates) != 1 {
		return nil
	}
	call := c.aggregates[0]
	if call.Name != "min" && call.Name != "max" || call.Filter != nil || !pushable(call.Args[0]) {
		return nil
	}
	d.order, d.limited = []SortKey{{call.Args[0], datum.Order{Desc: call.Name == "max"}}}, true
	before := p.plan
	node, sorted := p.rows(c.source, expr.NewAnd(c.where, isNotNull(call.Args[0])), d)
	if !sorted {
		p.plan.Indexes = before.Indexes
		return nil
	}
	return &Limit{Input: node, Count: one}
}
