package logical

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// clauses is a SELECT with its names resolved. Its expressions read the source's rows.
type clauses struct {
	source
	statement *pg.SelectStmt
	untyped   bool // see untypedQuery
	recursive bool // it reads the previous rows of a recursive query

	columns       []Column
	targets       []*expr.Expr // the columns, then what only ORDER BY and DISTINCT ON need
	where, having *expr.Expr
	groupBy       []*expr.Expr
	groupingSets  []groupingSet // one, for a plain GROUP BY
	groupings     []groupingCall
	windows       []*Window
	windowCalls   int
	sets          []targetSet
	distinct      []int // positions in targets
	orderBy       []sortItem
	count, offset *expr.Expr
	locks         []LockTarget

	subqueries []listedSubquery
	listing    bool     // the select list is being bound
	key        *pg.Node // the key, or the HAVING, that is being bound
}

type sortItem struct {
	target int
	order  datum.Order
}

func (c *clauses) grouped(b *Builder) bool {
	return len(c.groupingSets)+len(c.groupings) > 0 || len(b.binder.Level.Aggregates) > 0 || c.having != nil
}

var errOrderUsing = pgerr.Unsupported("ORDER BY ... USING")

// resolve binds the clauses of s.
func (b *Builder) resolve(c *clauses, s *pg.SelectStmt) error {
	if s.IntoClause != nil {
		return pgerr.Unsupported("SELECT INTO")
	}
	for _, resolve := range [...]func(*Builder, *clauses, *pg.SelectStmt) error{
		(*Builder).resolveSource, (*Builder).resolveTargets, (*Builder).resolveConditions, (*Builder).resolveOrder, (*Builder).resolveGroups,
		(*Builder).resolveDistinct, (*Builder).resolveLimit, (*Builder).checkWindows, (*Builder).resolveLocking,
	} {
		if err := resolve(b, c, s); err != nil {
			return err
		}
	}
	// A key stands for each expression that equals it. That shows if computing it again gives another value.
	if len(c.groupBy)+len(c.orderBy)+len(c.distinct) > 0 && (len(c.sets) > 0 || slices.ContainsFunc(slices.Concat(c.targets, c.groupBy), isVolatile)) {
		b.binder.NeedsLiterals = true
	}
	if len(c.orderBy)+len(c.distinct)+len(c.windows) > 0 && slices.ContainsFunc(b.callArguments(c), isVolatile) {
		b.binder.NeedsLiterals = true
	}
	if c.recursive && len(b.binder.Level.Aggregates) > 0 {
		return pgerr.New(pgerr.InvalidRecursion, "aggregate functions are not allowed in a recursive query's recursive term")
	}
	return nil
}

// callArguments returns all that a query's aggregates and window functions read.
func (b *Builder) callArguments(c *clauses) (exprs []*expr.Expr) {
	for _, call := range b.binder.Level.Aggregates {
		exprs = append(exprs, call.Exprs()...)
	}
	for _, window := range c.windows {
		exprs = append(exprs, window.Exprs()...)
	}
	return exprs
}

func isVolatile(e *expr.Expr) bool { return e.Volatility() == expr.Volatile }

// resolveSource takes VALUES and a set operation for the source of a SELECT *.
func (b *Builder) resolveSource(c *clauses, s *pg.SelectStmt) (err error) {
	var inner Result
	name := ""
	switch {
	case isSetOperation(s):
		inner, err = b.setOperation(s)
	case len(s.ValuesLists) > 0:
		name = "*VALUES*"
		inner, err = b.values(s.ValuesLists)
	default:
		c.source, err = b.from(source{}, s.FromClause, func(before bind.Scope) bind.Scope { return before })
		return err
	}
	if err == nil {
		c.source, err = b.derived(inner, name, nil)
	}
	return err
}

// StarTarget is the parse tree of * in a select list.
var StarTarget = pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, -1), -1)

// outputClause returns a clause that is computed along with the select list.
func outputClause(name string) bind.Clause {
	return bind.Clause{Name: name, Aggregates: true, Windows: true, Sets: true}
}

func (b *Builder) resolveTargets(c *clauses, s *pg.SelectStmt) error {
	list, clause := s.TargetList, outputClause("SELECT")
	if isSetOperation(s) || len(s.ValuesLists) > 0 {
		list = []*pg.Node{StarTarget}
	}
	c.columns, c.listing = make([]Column, 0, len(list)), true
	defer func() { c.listing = false }()
	for i, item := range list {
		var (
			targets []bind.Target
			err     error
		)
		if value := item.GetResTarget().Val; c.untyped && mayLackType(value) {
			targets = []bind.Target{{Name: cmp.Or(item.GetResTarget().Name, bind.ColumnName(value))}}
			targets[0].Expr, err = b.binder.Untyped(value, c.scope, clause)
		} else {
			targets, err = b.binder.Targets(list[i:i+1], c.scope, clause)
		}
		if err != nil {
			return err
		}
		for _, target := range targets {
			c.targets = append(c.targets, target.Expr)
			c.columns = append(c.columns, Column{Name: target.Name, Type: target.Expr.Type})
		}
		if len(c.targets) > bind.MaxTargets {
			return bind.ErrTooManyTargets
		}
	}
	return nil
}

// settle makes a target text if it still lacks a type. Rows cannot be compared by it otherwise.
func (b *Builder) settle(c *clauses, position int) (err error) {
	if c.targets[position].Type.Is(datum.Unknown) {
		c.columns[position].Type = datum.Text.Type()
		c.targets[position], err = b.binder.Coerce(c.targets[position], datum.Text.Type())
	}
	return err
}

func (b *Builder) resolveConditions(c *clauses, s *pg.SelectStmt) (err error) {
	if c.where, err = b.binder.Condition(s.WhereClause, c.scope, bind.Clause{Name: "WHERE"}); err == nil {
		c.key = s.HavingClause
		c.having, err = b.binder.Condition(s.HavingClause, c.scope, bind.Clause{Name: "HAVING", Aggregates: true})
		c.key = nil
	}
	return err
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

// key binds what a query sorts or groups by.
func (b *Builder) key(c *clauses, n *pg.Node, clause bind.Clause) (*expr.Expr, error) {
	c.key = n
	defer func() { c.key = nil }()
	return b.binder.Expr(n, c.scope, clause)
}

// target returns the position of n among the targets, adding it if need be.
func (b *Builder) target(c *clauses, n *pg.Node, clause string) (int, error) {
	switch position, err := c.output(n, clause); {
	case err != nil:
		return 0, err
	case position >= 0:
		return position, b.settle(c, position)
	}
	e, err := b.key(c, n, outputClause(clause))
	if err != nil {
		return 0, err
	}
	if isSetOperation(c.statement) {
		return 0, pgerr.New(pgerr.FeatureNotSupported, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause").AsInPostgres().
			WithDetail("Only result column names can be used, not expressions or functions.")
	}
	if err := b.binder.Meter.Step(len(c.targets) * bind.CompareWork); err != nil {
		return 0, err
	}
	if position := slices.IndexFunc(c.targets, e.Equal); position >= 0 {
		return position, nil
	}
	if len(c.targets) == bind.MaxTargets {
		return 0, bind.ErrTooManyTargets
	}
	c.targets = append(c.targets, e)
	return len(c.targets) - 1, nil
}

func (b *Builder) resolveOrder(c *clauses, s *pg.SelectStmt) error {
	for _, item := range s.SortClause {
		by := item.GetSortBy()
		if by.SortbyDir == pg.SortByDir_SORTBY_USING {
			return errOrderUsing
		}
		target, err := b.target(c, by.Node, "ORDER BY")
		if err != nil {
			return err
		}
		// A second key on one target could never break a tie.
		if !slices.ContainsFunc(c.orderBy, func(item sortItem) bool { return item.target == target }) {
			c.orderBy = append(c.orderBy, sortItem{target, bind.SortOrder(by.SortbyDir, by.SortbyNulls)})
		}
	}
	return nil
}

// groupKey differs from target in that a column of the source outranks one of the result.
func (b *Builder) groupKey(c *clauses, n *pg.Node) (*expr.Expr, error) {
	if name := bareName(n); name == "" || !c.scope.HasColumn(name) {
		switch position, err := c.output(n, "GROUP BY"); {
		case err != nil:
			return nil, err
		case position >= 0:
			if err := b.settle(c, position); err != nil {
				return nil, err
			}
			return c.targets[position], b.checkGroupKey(c, c.targets[position])
		}
	}
	return b.key(c, n, bind.Clause{Name: "GROUP BY", Sets: true})
}

// checkGroupKey refuses a target that is computed after the grouping.
func (b *Builder) checkGroupKey(c *clauses, key *expr.Expr) error {
	read := key.Columns()
	for _, set := range slices.Backward(c.sets) {
		if slices.Contains(read, set.id) {
			read = append(read, ColumnsOf(set.Args)...)
		}
	}
	if slices.ContainsFunc(b.binder.Level.Aggregates, func(call bind.Aggregate) bool { return slices.Contains(read, call.ID) }) {
		return pgerr.New(pgerr.GroupingError, "aggregate functions are not allowed in GROUP BY")
	}
	if slices.ContainsFunc(c.groupings, func(call groupingCall) bool { return slices.Contains(read, call.id) }) {
		return pgerr.New(pgerr.GroupingError, "grouping operations are not allowed in GROUP BY")
	}
	for _, window := range c.windows {
		if slices.ContainsFunc(window.Calls, func(call WindowCall) bool { return slices.Contains(read, call.ID) }) {
			return pgerr.New(pgerr.WindowingError, "window functions are not allowed in GROUP BY")
		}
	}
	return nil
}

func (b *Builder) resolveDistinct(c *clauses, s *pg.SelectStmt) error {
	if len(s.DistinctClause) == 0 {
		return nil
	}
	if s.DistinctClause[0].GetNode() == nil { // plain DISTINCT
		if len(c.targets) > len(c.columns) {
			return pgerr.New(pgerr.InvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		}
		for i := range c.columns {
			if err := b.settle(c, i); err != nil {
				return err
			}
			c.distinct = append(c.distinct, i)
		}
		return nil
	}
	for _, item := range s.DistinctClause {
		target, err := b.target(c, item, "DISTINCT ON")
		if err != nil {
			return err
		}
		if !slices.Contains(c.distinct, target) {
			c.distinct = append(c.distinct, target)
		}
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

func (b *Builder) resolveLimit(c *clauses, s *pg.SelectStmt) (err error) {
	if s.LimitOffset != nil {
		c.offset, err = b.constantOf(s.LimitOffset, c.scope, "OFFSET")
	}
	if s.LimitCount.GetAConst().GetIsnull() && s.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		return pgerr.New(pgerr.InvalidRowCountInLimit, "row count cannot be null in FETCH FIRST ... WITH TIES clause")
	}
	if s.LimitCount != nil && err == nil {
		c.count, err = b.constantOf(s.LimitCount, c.scope, "LIMIT")
	}
	return err
}

// constantOf binds a bigint that has one value for all rows of the current query.
func (b *Builder) constantOf(n *pg.Node, scope bind.Scope, clause string) (*expr.Expr, error) {
	e, err := b.binder.Typed(n, scope, bind.Clause{Name: clause}, datum.Int8.Type())
	if err != nil {
		return nil, err
	}
	return e, b.checkConstant(e, clause)
}

func (b *Builder) checkConstant(e *expr.Expr, clause string) error {
	if slices.ContainsFunc(e.Columns(), func(id int) bool { return b.binder.Columns[id].Level == b.binder.Level }) {
		return pgerr.New(pgerr.InvalidColumnReference, "argument of %s must not contain variables", clause)
	}
	return nil
}

func (b *Builder) resolveLocking(c *clauses, s *pg.SelectStmt) error {
	for _, item := range s.LockingClause {
		clause := item.GetLockingClause()
		switch {
		case isSetOperation(s):
			return errLockedSetOperation
		case c.grouped(b), len(c.distinct)+len(c.windows)+len(c.sets)+len(s.ValuesLists) > 0:
			return pgerr.New(pgerr.FeatureNotSupported, "FOR UPDATE is not allowed with DISTINCT, GROUP BY, VALUES, or aggregate, window or set-returning functions").AsInPostgres()
		}
		items, err := c.lockedItems(clause.LockedRels)
		if err != nil {
			return err
		}
		for _, item := range items {
			if err := b.lockItem(c, item, clause); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *clauses) lockedItems(names []*pg.Node) (items []fromItem, err error) {
	if len(names) == 0 {
		return c.items, nil
	}
	for _, of := range names {
		name := of.GetRangeVar()
		i := slices.IndexFunc(c.items, func(item fromItem) bool { return item.name == name.Relname })
		if i < 0 {
			return nil, bind.At(pgerr.New(pgerr.UndefinedTable, "relation %q in FOR UPDATE clause not found in FROM clause", name.Relname), name.Location)
		}
		items = append(items, c.items[i])
	}
	return items, nil
}

// lockModes has the mode for each pg.LockClauseStrength, of which the weakest comes first.
var lockModes = []txn.LockMode{
	pg.LockClauseStrength_LCS_FORKEYSHARE - weakestLock:    txn.ForKeyShare,
	pg.LockClauseStrength_LCS_FORSHARE - weakestLock:       txn.ForShare,
	pg.LockClauseStrength_LCS_FORNOKEYUPDATE - weakestLock: txn.Exclusive,
	pg.LockClauseStrength_LCS_FORUPDATE - weakestLock:      txn.ForUpdate,
}

const weakestLock = pg.LockClauseStrength_LCS_FORKEYSHARE

// lockItem applies a clause to a table. If several do, the strongest mode counts, and the least patient policy.
func (b *Builder) lockItem(c *clauses, item fromItem, clause *pg.LockingClause) error {
	policy, named := clause.WaitPolicy, len(clause.LockedRels) > 0
	switch {
	case item.derived, item.scan == nil && named:
		return pgerr.Unsupported("FOR UPDATE of anything but a table")
	case item.scan == nil:
		return nil
	case item.nullable:
		return pgerr.New(pgerr.FeatureNotSupported, "FOR UPDATE cannot be applied to the nullable side of an outer join")
	}
	i := slices.IndexFunc(c.locks, func(target LockTarget) bool { return target.Scan == item.scan })
	if i < 0 {
		i, c.locks = len(c.locks), append(c.locks, LockTarget{Scan: item.scan, Mode: lockModes[0]})
		b.Uses[item.use].Access |= Updates
		b.Writes = cmp.Or(b.Writes, LocksRows)
	}
	target := &c.locks[i]
	target.Mode = lockModes[max(slices.Index(lockModes, target.Mode), int(clause.Strength-weakestLock))]
	switch {
	case policy == pg.LockWaitPolicy_LockWaitError:
		target.Wait = txn.NoWait
	case policy == pg.LockWaitPolicy_LockWaitSkip && target.Wait != txn.NoWait:
		target.Wait = txn.SkipLocked
	}
	return nil
}
