package plan

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plpgsql"
	"ledgerline/internal/value/expr"
)

// lockableScan returns the table of a node whose rows the scan itself can lock, and its conditions.
func (p *planner) lockableScan(node logical.Node) (*logical.Scan, []*expr.Expr) {
	scan, where := tableOf(node)
	if slices.ContainsFunc(where, p.isSemiJoin) || p.callsAsItReads(node) {
		return nil, nil
	}
	return scan, where
}

// choosesRows reports whether an outer query's condition joins those of a subquery with FOR UPDATE, as it does
// in PostgreSQL. Then the rows that it rejects are not locked, and it is checked again on a row that has changed.
func (p *planner) choosesRows(e *expr.Expr) bool { return p.isMovable(e) && !runsSubqueryPerRow(e) }

// lockAboveList returns the FOR UPDATE of a select list that may reach a routine, or nil. A routine can tell when it is
// called, so the list must be computed where PostgreSQL computes it: beneath the lock.
func (p *planner) lockAboveList(node *logical.Project) *logical.Lock {
	lock, _ := node.Input.(*logical.Lock)
	if len(p.plan.Routines) == 0 || !slices.ContainsFunc(node.Exprs, logical.MayReachRoutine) {
		return nil
	}
	return lock
}

// lockListed plans FOR UPDATE with its select list beneath it.
func (p *planner) lockListed(node *logical.Lock, n need, ids []int, list []*expr.Expr) relation {
	r := p.lock(node, n, true)
	lock := r.node.(*Lock)
	r = p.compute(r, ids, list)
	if project, computes := r.node.(*Project); computes {
		lock.List, lock.OneByOne = project.Exprs, true
	}
	return r.with(lock)
}

// callsAsItReads reports whether taking a row from a tree may call a routine that writes, or that sees the latest writes.
func (p *planner) callsAsItReads(node logical.Node) bool {
	return len(p.plan.Routines) > 0 && logical.IsUnsteady(node, p.subqueries) &&
		slices.ContainsFunc(p.plan.Routines, func(t *catalog.Table) bool { return !plpgsql.OnlyComputes(p.Schema, t.Routine) })
}

// lock plans FOR UPDATE. Unless a list is to come between them, a scan locks the rows as it reads them, if it
// yields just the rows that are wanted, in their order.
func (p *planner) lock(node *logical.Lock, n need, hasList bool) relation {
	input, order := node.Input, []expr.SortKey(nil)
	if sort, ok := input.(*logical.Sort); ok {
		input, order = sort.Input, sort.Keys
	}
	if len(n.where) > 0 {
		where := n.where
		if filter, ok := input.(*logical.Filter); ok {
			input, where = filter.Input, slices.Concat(filter.Condition.Conjuncts(), where)
		}
		input = &logical.Filter{Input: input, Condition: expr.NewAnd(where...)}
	}
	if scan, where := p.lockableScan(input); scan != nil && !hasList {
		r, path, kept := p.scanPath(scan, need{columns: n.columns, where: where, order: order, limit: n.limit}, true)
		if r.sorted && len(kept) == 0 {
			path.scan.Locks, path.scan.Mode, path.scan.Wait, r.sorted = true, node.Targets[0].Mode, node.Targets[0].Wait, false
			return r
		}
	}
	return p.lockJoined(input, order, node.Targets, n)
}

// mayLock reports whether taking a row from a plan may lock one.
func mayLock(node Node) bool {
	switch node := node.(type) {
	case *Scan:
		return node.Locks
	case *Lock:
		return true
	case *CTEScan:
		return node.Of.Node != nil && logical.Describe(node.Of.Node).Locks
	}
	return slices.ContainsFunc(node.Inputs(), mayLock)
}

// lockJoined chooses rows at the snapshot, sorts them, and then locks them by their primary keys.
func (p *planner) lockJoined(input logical.Node, order []expr.SortKey, targets []logical.LockTarget, n need) relation {
	input, rechecks := p.rechecksOf(input)
	below := readBy(rechecks, need{columns: n.columns, limit: n.limit})
	for _, target := range targets {
		for _, slot := range target.Scan.Table.Primary().Columns() {
			below = below.reading(p.column(target.Scan.IDs[slot]))
		}
	}
	r := p.narrow(p.sorted(input, order, below), below.columns)
	lock := &Lock{Input: r.node, Width: r.width, OneByOne: len(order) > 0 || p.callsAsItReads(input)}
	for _, target := range targets {
		slots := slices.Repeat([]int{-1}, len(target.Scan.IDs))
		for column, id := range target.Scan.IDs {
			if slot, ok := r.slots[id]; ok {
				slots[column] = slot
			}
		}
		lock.Targets = append(lock.Targets, LockTarget{target.Scan.Table, target.Mode, target.Wait, slots})
		noteLaterLock(r.node, target)
	}
	lock.Rechecks = p.lowerRechecks(rechecks, r, nil)
	r.Cost, r.sorted = r.Cost+r.Rows*float64(len(targets))*lookupCost, false
	return r.with(lock)
}

// noteLaterLock marks the scans of a target beneath its Lock. It passes only
// nodes that yield the other rows unchanged if a scan leaves one out.
func noteLaterLock(node Node, target logical.LockTarget) {
	switch node := node.(type) {
	case *Scan:
		if node.ID.Scan == target.Scan.IDs[0] && !node.Locks {
			node.LockedLater, node.Mode, node.Wait = true, target.Mode, target.Wait
		}
	case *Sort, *Project, *Filter, *Join, *Hedge: // no target is on the nullable side of a join
	default:
		return
	}
	for _, input := range node.Inputs() {
		noteLaterLock(input, target)
	}
}

func (p *planner) modify(node *logical.Modify, n need) relation {
	mode := txn.Exclusive
	if len(node.Set) == 0 {
		mode = txn.ForUpdate
	}
	scan, where := p.lockableScan(node.Input)
	if scan == nil {
		if len(n.columns) == 0 { // otherwise its RETURNING has done that
			postponed, _ := p.postponed(node, nil)
			node = postponed.(*logical.Modify)
		}
		below := need{columns: n.columns}.reading(logical.Assigned(node.Set)...)
		r := p.lockJoined(node.Input, nil, []logical.LockTarget{{Scan: node.Target, Mode: mode}}, below)
		return r.with(&ModifyJoined{Input: r.node.(*Lock), Set: p.lowerAssignments(node.Set, r.slots)})
	}
	r, path, kept := p.scanPath(scan, need{columns: scan.IDs, where: where}, true)
	path.scan.Locks, path.scan.Mode, r.sorted = true, mode, false
	modify := &Modify{Scan: path.scan, Condition: p.lower(expr.NewAnd(kept...), r.slots), Set: p.lowerAssignments(node.Set, r.slots), Single: path.single}
	// A pushed-down update commits by itself, so it must be all that the statement does.
	modify.ByKey = path.single && path.scan.Index.Primary && len(kept) == 0 && every(logical.Assigned(modify.Set), pushable) &&
		len(p.subqueries) == 0 && !p.hasWith && len(scan.Table.Triggers)+len(p.plan.Routines) == 0 && !regenerates(scan.Table, node.Set)
	return r.with(modify)
}

// regenerates reports whether an update needs a generated column computed, which a shard does not do.
func regenerates(t *catalog.Table, set []logical.Assignment) bool {
	return slices.ContainsFunc(set, func(a logical.Assignment) bool {
		return t.Columns[a.Slot].Generated != nil || t.GeneratedFrom(a.Slot) != nil
	})
}

func (p *planner) lowerAssignments(set []logical.Assignment, slots layout) []logical.Assignment {
	set = slices.Clone(set)
	for i := range set {
		set[i].Value = p.lower(set[i].Value, slots)
	}
	return set
}

// checkReturning keeps an update from being pushed down if its RETURNING could fail, since it would have committed by then.
func (p *planner) checkReturning(root Node, result logical.Result) {
	var returned []*expr.Expr
	for slot, column := range result.Columns {
		returned = append(returned, expr.NewColumn(slot, column.Type))
	}
	if project, ok := root.(*Project); ok {
		root, returned = project.Input, project.Exprs
	}
	if modify, ok := root.(*Modify); ok {
		modify.ByKey = modify.ByKey && cannotFail(returned)
	}
}

// cannotFail reports whether a list computes nothing, and needs no memory beyond
// the row's. A repeated column needs a copy, and an array is charged for its text.
func cannotFail(list []*expr.Expr) bool {
	returned := map[int]bool{}
	return every(list, func(e *expr.Expr) bool {
		if size := e.Type.Size(); 0 < size && size <= 8 {
			return e.Op == expr.Column || e.Op == expr.Const || e.Op == expr.Param
		}
		repeated := returned[e.Index]
		returned[e.Index] = true
		return e.Op == expr.Column && !e.Type.Array && !repeated
	})
}

func (p *planner) insert(node *logical.Insert) relation {
	input := p.build(node.Input, need{}.reading(node.Row...))
	insert := &Insert{Input: input.node, Table: node.Target.Table, Row: p.lowerAll(node.Row, input.slots), Xmax: node.Xmax != nil}
	if c := node.Conflict; c != nil {
		slots := layoutOf(slices.Concat(node.Target.IDs, c.Excluded))
		arbiters, err := p.arbiters(insert.Table, c)
		if slices.ContainsFunc(arbiters, func(index *catalog.Index) bool { return index.Deferrable }) {
			err = pgerr.New(pgerr.NotInPrerequisiteState, "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters")
		}
		p.fail(err)
		insert.Conflict = &Conflict{arbiters, p.lowerAssignments(c.Set, slots), p.lower(c.Where, slots)}
	}
	return newRelation(insert, slices.Concat(node.Target.IDs, node.Xmax), input.Estimate)
}

// arbiters returns the unique indexes that an ON CONFLICT clause is about.
func (p *planner) arbiters(t *catalog.Table, c *logical.Conflict) ([]*catalog.Index, error) {
	// An index that is being built never refuses a write. One that is being dropped does, until it is delete-only.
	enforced := slices.DeleteFunc(slices.Clone(t.Indexes), func(index *catalog.Index) bool {
		return !index.Unique || !index.Published || index.ForTarget || !index.State.Inserts()
	})
	if c.Constraint != "" {
		at := slices.IndexFunc(enforced, func(index *catalog.Index) bool { return index.Constraint && index.Name == c.Constraint })
		if at < 0 {
			return nil, pgerr.New(pgerr.UndefinedObject, "constraint %q for table %q does not exist", c.Constraint, t.Name)
		}
		// During a REINDEX two indexes enforce the constraint, and a row that meets one meets the other.
		named := enforced[at]
		return slices.DeleteFunc(enforced, func(index *catalog.Index) bool {
			return index != named && (index.Predicate != nil || index.UniqueOptions != named.UniqueOptions || !p.hasKeys(index, p.keysOf(named)))
		}), nil
	}
	if len(c.Keys) == 0 {
		return enforced, nil
	}
	var keys []*expr.Expr
	for _, key := range c.Keys {
		keys = append(keys, p.simplify(key).Revised(wire.Newest))
	}
	given := p.simplify(c.Predicate.Rewrite(p.valueOfParameter)).Revised(wire.Newest)
	enforced = slices.DeleteFunc(enforced, func(index *catalog.Index) bool {
		switch {
		case !p.hasKeys(index, keys):
			return true
		case implies(given.Conjuncts(), p.simplify(index.Predicate).Revised(wire.Newest)):
			return false
		case given.Contains(func(e *expr.Expr) bool { return e.Op == expr.Param }):
			p.plan.Sensitive = true // so this plan never runs: each execution makes its own, with the arguments
			return p.Values != nil
		}
		return true
	})
	if len(enforced) == 0 {
		return nil, pgerr.New(pgerr.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification")
	}
	return enforced, nil
}

// keysOf returns the keys Revised, so that ON CONFLICT finds an index that still calls Former functions.
func (p *planner) keysOf(index *catalog.Index) (keys []*expr.Expr) {
	for _, key := range index.Keys {
		keys = append(keys, p.simplify(key.Expr).Revised(wire.Newest))
	}
	return keys
}

// hasKeys reports whether an index has just the given keys, in any order.
func (p *planner) hasKeys(index *catalog.Index, wanted []*expr.Expr) bool {
	keys := p.keysOf(index)
	within := func(a, b []*expr.Expr) bool {
		return every(a, func(e *expr.Expr) bool { return slices.ContainsFunc(b, e.Equal) })
	}
	return within(keys, wanted) && within(wanted, keys)
}
