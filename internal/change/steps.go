// Package change alters the schema while the traffic goes on. Start with
// steps.go; catalog/state.go and lease/rule.go are the other two parts of the idea.
//
// Any node records a change as a job in etcd. One elected owner drives all
// jobs, side by side. It keeps nothing that matters in memory: a job's next
// step follows from its record alone, and every step can be repeated.
//
// Invariants:
//
//   - A version is published only when the cluster has settled on the one
//     before, and it moves an index by at most one state.
//   - A step commits together with the job's record, and only if the record and
//     the owner's term are unchanged. So a cancellation, a deposed owner and a
//     step can race, and exactly one wins.
//   - A job is reported as ended only when no lease on an earlier version is left.
//   - An index that does not become readable never refuses a write (unique.go).
//   - A rollback is a drop, by id.
package change

import "ledgerline/internal/catalog"

// A step is what the owner does next for a job.
type step uint8

const (
	// Publish a version in which the job has moved one state on (edit.go).
	stepMove step = iota
	// Wait until every node writes the index, fence out the writes of those that
	// did not, and record a snapshot above everything that they wrote.
	stepSnapshot
	// Pin that snapshot, add the entries of its rows, and move to backfilled.
	stepBackfill
	// Show that a unique index holds no duplicate, and move to readable.
	stepPublish
	// Do nothing until the job is resumed or cancelled.
	stepRest
	// Wait until every node has the last version, and report the job as ended.
	stepFinish
)

func (j *job) next() step {
	building := j.Kind == createIndex && j.Error == nil
	switch {
	case j.Arrived, j.Error != nil && !j.started():
		return stepFinish
	case building && j.State == catalog.WriteOnly && j.Snapshot != 0:
		return stepBackfill // which pauses in place, and so keeps its work
	case j.Paused && j.Error == nil:
		return stepRest
	case building && j.State == catalog.WriteOnly:
		return stepSnapshot
	case building && j.State == catalog.Backfilled:
		return stepPublish
	default:
		return stepMove
	}
}

// climb moves the job's index one state: up for a build, and down for a drop
// or for a build that has failed.
func (j *job) climb() {
	if j.Kind == createIndex && j.Error == nil {
		j.State = j.State.Up()
	} else {
		j.State = j.State.Down()
	}
	j.Arrived = j.State == catalog.Readable || j.State == catalog.Absent
}

// undoable reports whether the job may still be given an error. A published
// index may have refused a write, and a dropped one may have missed one, so
// neither can be taken back.
func (j *job) undoable() bool {
	return !j.Arrived && (j.Kind == createIndex || !j.started())
}
