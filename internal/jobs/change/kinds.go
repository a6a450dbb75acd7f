package change

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/schema/catalog"
)

// A kind of job has a file with two types. Its state is a part of the job's record. Its rules are the methods of
// a view, which points to the header and to the parts that the kind may use, and so can reach no other.
// To add a kind, embed its state in job, embed basicJob in its view, and name the view in job.rules.

type kind string

const (
	changeTables kind = "change tables"
	createIndex  kind = "create index"
	dropIndex    kind = "drop index"
	alterIndex   kind = "alter index"
	splitShards  kind = "split shards"
	changeRole   kind = "change role"
	setval       kind = "setval"
	noteLoss     kind = "note loss"
	revise       kind = "revise"     // since wire.V6: see migrate.go
	swapIndex    kind = "swap index" // likewise
	bulk         kind = "bulk"       // since wire.V7
)

// The rules of a kind of job. They do no I/O, so the models check the shipped ones.
type rules interface {
	// next returns the step that the record calls for, and action how the owner takes a step.
	next() step
	action(step) action
	// transition is the kind's part of job.transition.
	transition(e *catalog.Edit, now base.Timestamp) (dropped *gcRecord, err error)

	// queued reports whether the job has yet to reserve or change anything.
	queued() bool
	cancellable() bool
	// steerable reports whether it may be paused, and given a pace.
	steerable() bool

	// removes reports whether the job leaves less in etcd than it found.
	removes() bool
	// extraBytes estimates what the next transition writes besides the job's record and its table.
	extraBytes(*catalog.Schema) int
	// objects bounds the definitions that the next transition writes.
	objects() int

	// describe adds the kind's own columns to a report.
	describe(*Report, backfill.Progress)
	// reachFaultPoint says where the job stands, such as at "change.up.write-only".
	reachFaultPoint()
}

// rules returns the view of the job's kind, through which the record is changed in place.
func (j *job) rules() rules {
	switch { // these take the kinds changeTables and createIndex in turns
	case j.Holder != 0:
		return stagedJob{j.asAlter(), &j.stageState}
	case j.Spare != 0:
		return j.asAlter()
	}
	switch j.Kind {
	case changeTables:
		return j.asCommit()
	case createIndex:
		return j.asBuild()
	case dropIndex:
		return dropJob{j.asIndex()}
	case swapIndex:
		return swapJob{j.asIndex()}
	case alterIndex:
		return visibilityJob{j.asIndex(), &j.visibilityState}
	case splitShards:
		return splitJob{j.asBasic(), &j.splitState}
	case changeRole:
		return roleJob{j.asBasic(), &j.roleState}
	case setval:
		return setvalJob{j.asBasic(), &j.setvalState}
	case noteLoss:
		return lossJob{j.asBasic()}
	case bulk:
		return bulkJob{j.asBasic(), &j.bulkState}
	case revise:
		return reviseJob{j.asBasic(), &j.reviseState}
	}
	return unknownJob{j.asBasic()}
}

// A basicJob has the rules of a job that publishes one version, but for its transition. Other kinds override them.
type basicJob struct{ *header }

func (j *job) asBasic() basicJob { return basicJob{&j.header} }

func (j basicJob) next() step {
	switch {
	case j.isOver():
		return stepFinish
	case j.Paused && j.Error == nil:
		return stepPaused
	}
	return stepTransition
}

func (basicJob) action(s step) action {
	switch s {
	case stepPaused:
		return (*run).pause
	case stepFinish:
		return (*run).finish
	case stepTransition:
		return (*run).transition
	}
	panic("change: a job's kind has no action for its step " + s)
}

func (j basicJob) queued() bool                      { return !j.started() }
func (j basicJob) cancellable() bool                 { return !j.InFinalState && !j.started() }
func (basicJob) steerable() bool                     { return false } // paused, it could leave a table offline
func (basicJob) removes() bool                       { return false }
func (basicJob) extraBytes(*catalog.Schema) int      { return 0 }
func (basicJob) objects() int                        { return 1 }
func (basicJob) describe(*Report, backfill.Progress) {}

func (j basicJob) reachFaultPoint() {
	if j.started() {
		fault.Reach("change.table")
	} else {
		fault.Reach("change.queued")
	}
}

// An unknownJob is of a kind that this release lacks, as the history may be. It is listed, but changes nothing.
type unknownJob struct{ basicJob }

func (j unknownJob) transition(*catalog.Edit, base.Timestamp) (*gcRecord, error) {
	if j.started() {
		return nil, errStale
	}
	return nil, pgerr.Unsupported("a job of the kind %q", j.Kind)
}
