package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/txn"
)

// maxTargets is PostgreSQL's limit, and keeps a row within the protocol's 16-bit count.
const maxTargets = 1664

// clauses is a SELECT with its names resolved. Its expressions read the source's rows.
type clauses struct {
	source
	columns       []Column
	targets       []*expr.Expr // the columns, then what only ORDER BY and DISTINCT ON need
	where, having *expr.Expr
	groupBy       []*expr.Expr
	aggregates    []expr.Aggregate
	distinct      []int // positions in targets
	orderBy       []sortItem
	count, offset *expr.Expr
	locks         bool
	wait          txn.Wait
}

type sortItem struct {
	target int
	order  datum.Order
}

func (c *clauses) grouped() bool {
	return len(c.groupBy) > 0 || len(c.aggregates) > 0 || c.having != nil
}

func checkSupported(s *pg.SelectStmt) error {
	switch {
	case s.Op != pg.SetOperation_SETOP_NONE:
		return pgerr.Unsupported("UNION, INTERSECT or EXCEPT")
	case s.WithClause != nil:
		return pgerr.Unsupported("WITH")
	case s.IntoClause != nil:
		return pgerr.Unsupported("SELECT INTO")
	case len(s.WindowClause) > 0:
		return pgerr.Unsupported("WINDOW")
	case s.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES:
		return pgerr.Unsupported("FETCH FIRST ... WITH TIES")
	case slices.ContainsFunc(s.GroupClause, func(n *pg.Node) bool { return n.GetGroupingSet() != nil }):
		return pgerr.Unsupported("GROUPING SETS, ROLLUP or CUBE")
	}
	return nil
}

// resolve binds the clauses of s. If the rows are to be inserted, into has their
// columns, which give a type to bare literals and parameters.
func (p *planner) resolve(s *pg.SelectStmt, into []*catalog.Column) (*clauses, error) {
	if err := checkSupported(s); err != nil {
		return nil, err
	}
	c := &clauses{}
	targets, err := p.resolveSource(c, s)
	if err != nil {
		return nil, err
	}
	outer := p.binder.Aggregates
	p.binder.Aggregates = nil
	defer func() { p.binder.Aggregates = outer }()

	if err := p.resolveTargets(c, targets, into); err != nil {
		return nil, err
	}
	if c.where, err = p.binder.Condition(s.WhereClause, c.scope, bind.Clause{Name: "WHERE"}); err != nil {
		return nil, err
	}
	if c.having, err = p.binder.Condition(s.HavingClause, c.scope, bind.Clause{Name: "HAVING", Aggregates: true}); err != nil {
		return nil, err
	}
	for _, resolve := range []func(*clauses, *pg.SelectStmt) error{p.resolveOrder, p.resolveGroups, p.resolveDistinct, p.resolveLimit} {
		if err := resolve(c, s); err != nil {
			return nil, err
		}
	}
	c.aggregates = p.binder.Aggregates
	return c, p.resolveLocking(c, s)
}

// resolveSource returns the select list that goes with the source.
func (p *planner) resolveSource(c *clauses, s *pg.SelectStmt) (targets []*pg.Node, err error) {
	targets = s.TargetList
	set := slices.IndexFunc(targets, func(n *pg.Node) bool { return p.returnsSet(n.GetResTarget().Val) })
	switch {
	case len(s.ValuesLists) > 0:
		targets = []*pg.Node{starTarget}
		c.source, err = p.valuesSource(s.ValuesLists)
	case set < 0:
		c.source, err = p.from(s.FromClause)
	case len(s.FromClause) == 0:
		c.source, targets, err = p.setInTargets(targets, set)
	default:
		err = pgerr.Unsupported("a set-returning function in the select list of a query with FROM")
	}
	return targets, err
}

var starTarget = pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, -1), -1)

func (p *planner) resolveTargets(c *clauses, list []*pg.Node, into []*catalog.Column) error {
	clause := bind.Clause{Name: "SELECT", Aggregates: true}
	c.columns = make([]Column, 0, len(list))
	for i, item := range list {
		var (
			targets []bind.Target
			err     error
		)
		if value := item.GetResTarget().Val; len(c.targets) < len(into) && mayLackType(value) {
			column := into[len(c.targets)]
			targets = []bind.Target{{Name: item.GetResTarget().Name}}
			targets[0].Expr, err = p.binder.Assign(value, c.scope, clause, column.Name, column.Type)
		} else {
			targets, err = p.binder.Targets(list[i:i+1], c.scope, clause)
		}
		if err != nil {
			return err
		}
		for _, target := range targets {
			c.targets = append(c.targets, target.Expr)
			c.columns = append(c.columns, Column{target.Name, target.Expr.Type})
		}
		if len(c.targets) > maxTargets {
			return pgerr.New(pgerr.TooManyColumns, "target lists can have at most %d entries", maxTargets)
		}
	}
	return nil
}

func mayLackType(n *pg.Node) bool {
	return n.GetParamRef() != nil || n.GetAConst().GetIsnull() || n.GetAConst().GetSval() != nil
}

// bareName returns the name in an unqualified column reference, or "".
func bareName(n *pg.Node) string {
	if fields := n.GetColumnRef().GetFields(); len(fields) == 1 {
		return fields[0].GetString_().GetSval()
	}
	return ""
}

// output returns the column that n refers to by number or by name, or -1.
func (c *clauses) output(n *pg.Node, clause string) (int, error) {
	if constant := n.GetAConst(); constant != nil {
		position := int(constant.GetIval().GetIval())
		switch {
		case constant.GetIval() == nil:
			return 0, bind.At(pgerr.New(pgerr.SyntaxError, "non-integer constant in %s", clause), constant.Location)
		case position < 1 || position > len(c.columns):
			err := pgerr.New(pgerr.InvalidColumnReference, "%s position %d is not in select list", clause, position)
			return 0, bind.At(err, constant.Location)
		}
		return position - 1, nil
	}
	found, name := -1, bareName(n)
	for i, column := range c.columns {
		if name == "" || column.Name != name {
			continue
		}
		if found >= 0 && !c.targets[found].Equal(c.targets[i]) {
			return 0, bind.At(pgerr.New(pgerr.AmbiguousColumn, "%s %q is ambiguous", clause, name), n.GetColumnRef().Location)
		}
		found = i
	}
	return found, nil
}

// target returns the position of n among the targets, adding it if need be.
func (p *planner) target(c *clauses, n *pg.Node, clause string) (int, error) {
	if position, err := c.output(n, clause); position >= 0 || err != nil {
		return position, err
	}
	e, err := p.binder.Expr(n, c.scope, bind.Clause{Name: clause, Aggregates: true})
	if err != nil {
		return 0, err
	}
	if position := slices.IndexFunc(c.targets, e.Equal); position >= 0 {
		return position, nil
	}
	c.targets = append(c.targets, e)
	return len(c.targets) - 1, nil
}

func (p *planner) resolveOrder(c *clauses, s *pg.SelectStmt) error {
	for _, item := range s.SortClause {
		by := item.GetSortBy()
		if by.SortbyDir == pg.SortByDir_SORTBY_USING {
			return pgerr.Unsupported("ORDER BY ... USING")
		}
		target, err := p.target(c, by.Node, "ORDER BY")
		if err != nil {
			return err
		}
		c.orderBy = append(c.orderBy, sortItem{target, bind.SortOrder(by.SortbyDir, by.SortbyNulls)})
	}
	return nil
}

func (p *planner) resolveGroups(c *clauses, s *pg.SelectStmt) error {
	for _, item := range s.GroupClause {
		items := []*pg.Node{item}
		if row := item.GetRowExpr(); row != nil {
			items = row.Args
		}
		for _, item := range items {
			key, err := p.groupKey(c, item)
			if err != nil {
				return err
			}
			c.groupBy = append(c.groupBy, key)
		}
	}
	return nil
}

// groupKey differs from target in that a column of the source outranks one of the result.
func (p *planner) groupKey(c *clauses, n *pg.Node) (*expr.Expr, error) {
	name := bareName(n)
	inSource := slices.ContainsFunc(c.scope, func(relation bind.Relation) bool {
		return slices.ContainsFunc(relation.Columns, func(column bind.Column) bool { return column.Name == name })
	})
	if !inSource {
		switch position, err := c.output(n, "GROUP BY"); {
		case err != nil:
			return nil, err
		case position >= 0 && contains(c.targets[position], func(e *expr.Expr) bool { return e.Op == expr.AggregateRef }):
			return nil, pgerr.New(pgerr.GroupingError, "aggregate functions are not allowed in GROUP BY")
		case position >= 0:
			return c.targets[position], nil
		}
	}
	return p.binder.Expr(n, c.scope, bind.Clause{Name: "GROUP BY"})
}

func (p *planner) resolveDistinct(c *clauses, s *pg.SelectStmt) error {
	if len(s.DistinctClause) == 0 {
		return nil
	}
	if s.DistinctClause[0].GetNode() == nil { // plain DISTINCT
		if len(c.targets) > len(c.columns) {
			return pgerr.New(pgerr.InvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		}
		for i := range c.columns {
			c.distinct = append(c.distinct, i)
		}
		return nil
	}
	for _, item := range s.DistinctClause {
		target, err := p.target(c, item, "DISTINCT ON")
		if err != nil {
			return err
		}
		c.distinct = append(c.distinct, target)
	}
	unsorted := slices.Clone(c.distinct)
	for _, item := range c.orderBy {
		if len(unsorted) > 0 && !slices.Contains(c.distinct, item.target) {
			return pgerr.New(pgerr.InvalidColumnReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		}
		unsorted = slices.DeleteFunc(unsorted, func(target int) bool { return target == item.target })
	}
	return nil
}

func (p *planner) resolveLimit(c *clauses, s *pg.SelectStmt) (err error) {
	if s.LimitOffset != nil {
		c.offset, err = p.binder.Typed(s.LimitOffset, nil, bind.Clause{Name: "OFFSET"}, datum.Int8.Type())
	}
	if s.LimitCount != nil && err == nil {
		c.count, err = p.binder.Typed(s.LimitCount, nil, bind.Clause{Name: "LIMIT"}, datum.Int8.Type())
	}
	return err
}

func (p *planner) resolveLocking(c *clauses, s *pg.SelectStmt) error {
	for _, item := range s.LockingClause {
		clause := item.GetLockingClause()
		switch {
		case clause.Strength == pg.LockClauseStrength_LCS_FORSHARE, clause.Strength == pg.LockClauseStrength_LCS_FORKEYSHARE:
			return pgerr.Unsupported("FOR SHARE")
		case c.grouped(), len(c.distinct) > 0:
			return pgerr.New(pgerr.FeatureNotSupported, "FOR UPDATE is not allowed with DISTINCT, GROUP BY or aggregate functions")
		case c.table == nil && len(c.scope) > 0:
			return pgerr.Unsupported("FOR UPDATE of anything but a table")
		}
		for _, of := range clause.LockedRels {
			if name := of.GetRangeVar(); c.table == nil || name.Relname != c.scope[0].Name {
				err := pgerr.New(pgerr.UndefinedTable, "relation %q in FOR UPDATE clause not found in FROM clause", name.Relname)
				return bind.At(err, name.Location)
			}
		}
		switch {
		case clause.WaitPolicy == pg.LockWaitPolicy_LockWaitError:
			c.wait = txn.NoWait
		case clause.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip && c.wait != txn.NoWait:
			c.wait = txn.SkipLocked
		}
		c.locks = c.table != nil
	}
	if c.locks && p.plan.Writes == "" {
		p.plan.Writes = LocksRows
	}
	return nil
}
