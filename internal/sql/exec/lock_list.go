package exec

import (
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// projectLocked computes the select list of a FOR UPDATE, and skips each row that a routine has written by then.
// PostgreSQL does so because it computes the list before it locks.
func (x *Execution) projectLocked(node *plan.Project, want demand) (operator, error) {
	source, err := x.operatorFor(node.Input, want.expected())
	if err != nil {
		return nil, err
	}
	source, isRewritten := x.watchLocked(source)
	list := &projector{x: x, exprs: node.Exprs, input: x.counted(node.Input, source), out: make([]datum.Datum, len(node.Exprs))}
	return operatorFunc(func() ([]datum.Datum, error) {
		for {
			if row, err := list.next(); row == nil || err != nil || !isRewritten() {
				return row, err
			}
		}
	}), nil
}

// watchLocked passes an operator's rows on, and tells whether a routine has written the last one.
func (x *Execution) watchLocked(source operator) (_ operator, isRewritten func() bool) {
	switch source := source.(type) {
	case *lockingScan:
		return source, func() bool { return x.Statement.RoutineHasWritten(source.scanner.request.Table, source.last.Ref) }
	case *locker:
		var last lockedRow
		next := func() (_ []datum.Datum, err error) {
			last, err = source.nextLocked()
			return last.values, err
		}
		return operatorFunc(next), func() bool {
			for i, ref := range append(last.others, last.target.Ref) {
				if x.Statement.RoutineHasWritten(source.node.Targets[i].Table, ref) {
					return true
				}
			}
			return false
		}
	}
	return source, func() bool { return false }
}
