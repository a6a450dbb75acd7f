package change

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

// A dropJob takes an index down to absent, one state with each version. A REINDEX ends as one.
type dropJob struct{ indexJob }

func newDrop(statement string, index catalog.Name) job {
	j := newJob(dropIndex, statement)
	j.Namespace, j.Name = index.Namespace, index.Local
	return j
}

// DropIndex begins DROP INDEX.
func (js *Jobs) DropIndex(ctx context.Context, statement string, index catalog.Name) (JobID, error) {
	return js.submit(ctx, newDrop(statement, index))
}

// CheckDropIndex returns the error that DropIndex would give under that schema, if any.
func CheckDropIndex(schema *catalog.Schema, index catalog.Name) error {
	return tryStart(newDrop("", index), schema)
}

func (j dropJob) next() step {
	if !j.isOver() && j.State == catalog.WriteOnly {
		return stepTransition // even if paused: the index refuses writes until it is delete-only
	}
	return j.indexJob.next()
}

func (j dropJob) transition(e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	if err := j.checkUnreserved(e.Schema()); err != nil {
		return nil, err
	}
	if !j.started() {
		t, ix, err := j.lookUp(e.Schema())
		if err != nil {
			return nil, err
		}
		if err := checkUnreferenced(e.Schema(), t, ix); err != nil {
			return nil, err
		}
		j.Table, j.Index, j.State = t.ID, ix.ID, ix.State
	}
	_, ix, err := j.indexIn(e.Schema())
	if err != nil || j.putRound(e, ix) {
		return nil, err
	}
	j.advanceState()
	return j.putState(e, ix, now), nil
}

// advanceState moves the index one state down. It may then miss a write, so a drop that has started cannot be cancelled.
func (j dropJob) advanceState() {
	j.State = j.State.Down()
	j.InFinalState = j.State == catalog.Absent
}

func (dropJob) removes() bool { return true }
