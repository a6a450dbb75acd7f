package exec

import (
	"slices"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// passesRerun joins a changed row with one of the rows that a LATERAL query now yields for it, and that passes the later
// rechecks. PostgreSQL takes the first, and so repeats that for each of the old ones. We prefer the one in the old one's place.
func (l *locker) passesRerun(row lockedRow, rerun *plan.Rerun, later []plan.Recheck) (bool, error) {
	former, err := l.formerPlace(row, rerun)
	if err != nil {
		return false, err
	}
	var best []datum.Datum
	err = l.rerun(rerun, row.values, func(at int, yielded []datum.Datum) (bool, error) {
		if best != nil && at != former {
			return true, nil
		}
		joined := lockedRow{values: slices.Clone(row.values), chosen: row.chosen}
		place(joined.values, rerun.Slots, yielded)
		ok, err := l.passes(joined, later)
		if ok {
			best = cloneRow(joined.values)
		}
		return best == nil || at < former, err
	})
	copy(row.values, best)
	return best != nil && err == nil, err
}

// formerPlace returns which of the query's rows was joined at the snapshot, or -1 if a left join found none.
func (l *locker) formerPlace(row lockedRow, rerun *plan.Rerun) (int, error) {
	former := -1
	err := l.rerun(rerun, row.chosen, func(at int, yielded []datum.Datum) (bool, error) {
		for i, slot := range rerun.Slots {
			if yielded[i] != row.chosen[slot] {
				return true, nil
			}
		}
		former = at
		return false, nil
	})
	return former, err
}

func (l *locker) rerun(rerun *plan.Rerun, outer []datum.Datum, visit func(at int, row []datum.Datum) (more bool, _ error)) (err error) {
	for _, binding := range rerun.Bindings {
		if l.x.Env.Params[binding.Param], err = binding.Value.Eval(&l.x.Env, outer); err != nil {
			return err
		}
	}
	at := -1
	return new(run).each(l.x, rerun.Root, demand{}, func(row []datum.Datum) (bool, error) {
		at++
		return visit(at, row)
	})
}
