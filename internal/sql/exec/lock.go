package exec

import (
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
)

// lockBatchRows is how many rows are locked at once, if all of them are wanted and in no order.
const lockBatchRows = 256

// A locker is the operator of a plan.Lock. It finds each row again by its primary key. That way only
// values have to pass through joins and sorts, and no row is locked before it is about to be returned.
type locker struct {
	x        *Execution
	node     *plan.Lock
	input    operator
	want     demand
	batch    []lockedRow
	drained  bool
	computed int  // bytes reserved for the values that the last recheck has computed
	writes   bool // its rows go to an UPDATE or a DELETE

	listed      []datum.Datum // the values of the node's List for the batch's one row
	listedBytes int           // reserved for them
}

type lockedRow struct {
	values []datum.Datum
	target *table.Row    // of the last target that was locked
	others []table.Ref   // of the targets before that
	chosen []datum.Datum // the values at the snapshot, if any has changed since
}

func (x *Execution) lock(node *plan.Lock, want demand) (_ *locker, err error) {
	l := &locker{x: x, node: node, want: want, listed: make([]datum.Datum, len(node.List))}
	l.input, err = x.open(node.Input, want.expected())
	return l, err
}

func (l *locker) next() ([]datum.Datum, error) {
	row, err := l.nextLocked()
	if l.node.List == nil || row.values == nil || err != nil {
		return row.values, err
	}
	if row.chosen != nil {
		err = l.computeList(row.values)
	}
	return l.listed, err
}

func (l *locker) computeList(row []datum.Datum) error {
	return l.x.Env.EvalRow(l.listed, l.node.List, row, &l.listedBytes)
}

// isRewritten reports whether the statement, or a routine, has written any of the locked rows that make up a row.
func (l *locker) isRewritten(row lockedRow) bool {
	for i, ref := range row.others {
		if l.x.Statement.IsRewritten(l.node.Targets[i].Table, ref) {
			return true
		}
	}
	return l.x.Statement.IsRewritten(l.node.Targets[len(row.others)].Table, row.target.Ref)
}

func (l *locker) nextLocked() (lockedRow, error) {
	for len(l.batch) > 0 || !l.drained {
		if len(l.batch) == 0 {
			if err := l.fill(); err != nil {
				return lockedRow{}, err
			}
			continue
		}
		row := l.batch[0]
		l.batch = l.batch[1:]
		if !l.writes && l.isRewritten(row) {
			continue
		}
		if ok, err := l.recheck(row); ok || err != nil {
			return row, err
		}
	}
	return lockedRow{}, nil
}

func (l *locker) fill() error {
	most := lockBatchRows
	if l.node.OneByOne || l.x.lockable(l.want.expected(), 0) == 1 {
		most = 1
	}
	for bytes := 0; len(l.batch) < most && bytes < allowance; {
		row, err := l.input.next()
		if err != nil {
			return err
		}
		l.drained = row == nil
		if l.drained {
			break
		}
		l.batch, bytes = append(l.batch, lockedRow{values: cloneRow(row[:l.node.Width])}), bytes+sizeOf(row)
	}
	if l.node.List != nil && len(l.batch) > 0 {
		if err := l.computeList(l.batch[0].values); err != nil {
			return err
		}
	}
	for i := 0; i < len(l.node.Targets) && len(l.batch) > 0; i++ {
		if err := l.lockTarget(&l.node.Targets[i]); err != nil {
			return err
		}
	}
	return nil
}

// lockTarget locks the batch's rows of one table, and drops those that are gone or were skipped.
func (l *locker) lockTarget(target *plan.LockTarget) error {
	primary := target.Table.Primary()
	keyOf := func(value func(column int) datum.Datum) (key []datum.Datum) {
		for _, part := range primary.Keys {
			key = append(key, value(part.Expr.Index))
		}
		return key
	}
	s := &scanner{x: l.x, request: table.Scan{Table: target.Table, Index: primary}}
	s.request.Lock = &table.Locking{Mode: target.Mode, Wait: target.Wait, SkipsWritten: true, OnlyLocks: !l.writes}
	s.request.Lock.ReadsAll = !l.x.onlyWrites(l.node) && readsAll(target.Table, func(column int) bool { return target.Slots[column] >= 0 })
	waiting := map[string][]*lockedRow{}
	for i := range l.batch {
		row := &l.batch[i]
		key := keyOf(func(column int) datum.Datum { return row.values[target.Slots[column]] })
		name := string(appendKeys(nil, key))
		if row.target != nil {
			row.others = append(row.others, row.target.Ref)
		}
		row.target, waiting[name], s.request.Ranges = nil, append(waiting[name], row), append(s.request.Ranges, table.Range{Equal: key})
	}
	err := s.rows.Open(l.x.Statement, &s.request)
	for err == nil {
		var found *table.Row
		found, err = s.nextRow()
		if found == nil || err != nil {
			break
		}
		chosen, err := s.rows.Chosen()
		if err != nil {
			return err
		}
		locked := &table.Row{Values: slices.Clone(found.Values), Ref: found.Ref}
		for _, row := range waiting[string(appendKeys(nil, keyOf(func(column int) datum.Datum { return chosen[column] })))] {
			row.target = locked
			if row.chosen == nil && l.x.Statement.Changed(locked.Ref) {
				row.chosen = slices.Clone(row.values)
			}
			place(row.values, target.Slots, locked.Values)
		}
	}
	l.batch = slices.DeleteFunc(l.batch, func(row lockedRow) bool { return row.target == nil })
	return err
}

// onlyWrites reports whether a scan or a lock is that of an UPDATE or a DELETE without RETURNING.
func (x *Execution) onlyWrites(locking plan.Node) bool {
	if x.plan == nil || x.returns {
		return false
	}
	switch root := x.plan.Root.(type) {
	case *plan.Modify:
		return locking == plan.Node(root.Scan)
	case *plan.ModifyJoined:
		return locking == plan.Node(root.Input)
	}
	return false
}

func readsAll(t *catalog.Table, reads func(column int) bool) bool {
	for column := range t.Columns {
		if !t.Columns[column].Hidden && !reads(column) {
			return false
		}
	}
	return true
}

// place puts the values of a table's row into those slots of a joined row that have them.
func place(joined []datum.Datum, slots []int, values []datum.Datum) {
	for column, slot := range slots {
		if slot >= 0 {
			joined[slot] = values[column]
		}
	}
}

// recheck reports whether a row still qualifies. As in PostgreSQL, a row that has changed is
// tested with the same rows of the other tables that it was joined with at the snapshot.
func (l *locker) recheck(row lockedRow) (bool, error) {
	if row.chosen == nil {
		return true, nil
	}
	l.x.Env.Release(l.computed)
	held := l.x.Env.Held()
	ok, err := l.passes(row, l.node.Rechecks)
	l.computed = l.x.Env.Held() - held
	return ok, err
}

func (l *locker) passes(row lockedRow, rechecks []plan.Recheck) (bool, error) {
	for at, recheck := range rechecks {
		if recheck.Rerun != nil {
			return l.passesRerun(row, recheck.Rerun, rechecks[at+1:])
		}
		ok, err := l.passes(row, recheck.Within)
		if ok {
			ok, err = recheck.Condition.Keeps(&l.x.Env, slices.Concat(row.values, row.chosen))
		}
		for i := 0; i < len(recheck.Computes) && ok && err == nil; i++ {
			row.values[recheck.Computes[i].Slot], err = recheck.Computes[i].Value.Eval(&l.x.Env, row.values)
		}
		if err != nil || !ok && !recheck.Outer {
			return false, err
		}
		if !ok {
			for _, slot := range recheck.Nullable {
				row.values[slot] = datum.Null
			}
		}
	}
	return true, nil
}

func (x *Execution) modifyJoined(node *plan.ModifyJoined) (operator, error) {
	l, err := x.lock(node.Input, everything)
	l.writes = true
	target := &node.Input.Targets[0]
	updated := make([]datum.Datum, len(target.Slots))
	return operatorFunc(func() ([]datum.Datum, error) {
		for {
			row, err := l.nextLocked()
			if err != nil {
				return nil, err
			}
			if row.values == nil {
				return nil, x.finishWrites()
			}
			written, err := x.write(target.Table, row.target, node.Set, row.values, updated)
			if err != nil {
				return nil, err
			}
			if written != nil {
				place(row.values, target.Slots, written)
				return row.values, nil
			}
		}
	}), err
}
