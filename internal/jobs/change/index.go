package change

import (
	"cmp"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/schema/catalog"
)

// indexState is the index that a job builds, drops or alters, as its last version has it.
type indexState struct {
	Index base.IndexID `json:",omitempty"`
	State catalog.State
	Round uint8 `json:",omitempty"` // of validation; here it may be one ahead
}

// An indexJob has what the jobs on one index share.
type indexJob struct {
	basicJob
	*indexState
}

func (j *job) asIndex() indexJob { return indexJob{j.asBasic(), &j.indexState} }

// lookUp finds the published index that the job names, and fails if that cannot be dropped or altered now.
func (j indexJob) lookUp(s *catalog.Schema) (*catalog.Table, *catalog.Index, error) {
	t, ix := s.Index(j.indexName())
	var err error
	switch {
	case ix == nil && s.Has(j.indexName()):
		err = pgerr.New(pgerr.WrongObjectType, "%q is not an index", j.Name)
	case ix == nil:
		err = pgerr.New(pgerr.UndefinedObject, "index %q does not exist", j.Name)
	case !ix.Published:
		err = catalog.InUse("cannot %s %q because it is being built", j.Kind, ix.Name)
	case j.Kind == dropIndex && (ix.Constraint || ix.Primary):
		err = pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop index %s because constraint %s on table %s requires it", ix.Name, ix.Name, t.Name)
	case ix.Primary:
		err = pgerr.New(pgerr.WrongObjectType, "cannot alter index %q because it holds the rows of table %q", ix.Name, t.Name)
	default:
		err = cmp.Or(t.CheckNotReindexed(ix), checkIdle(s, t, ix))
	}
	return t, ix, err
}

// indexIn returns the job's index, or errStale if the schema does not have it as the job left it.
func (j *indexState) indexIn(s *catalog.Schema) (*catalog.Table, *catalog.Index, error) {
	t, ix := s.IndexByID(j.Index)
	if ix == nil || ix.State != j.State {
		return nil, nil, errStale
	}
	return t, ix, nil
}

// putRound gives the index the job's round, and reports whether it lacked that. A round has a version of its own.
func (j indexJob) putRound(e *catalog.Edit, ix *catalog.Index) bool {
	if j.Round <= ix.Round {
		return false
	}
	e.SetIndex(j.Index, func(ix *catalog.Index) { ix.Round = j.Round })
	return true
}

// putState gives the index the job's state. If that is absent, it returns what is to be deleted from the shards.
func (j indexJob) putState(e *catalog.Edit, before *catalog.Index, now base.Timestamp) *gcRecord {
	e.SetIndex(j.Index, func(ix *catalog.Index) {
		ix.State = j.State
		if j.Kind != dropIndex { // a block that is older than the index looks for rivals from that time on
			ix.ReadableAt = j.ReadableAt
		}
	})
	if j.State != catalog.Absent {
		return nil
	}
	dropped := new(gcRecord)
	dropped.Indexes = append(dropped.Indexes, j.Index)
	if before.Published {
		dropped.ReadUntil = now
	}
	return dropped
}

func (indexJob) steerable() bool { return true }

func (j indexJob) describe(r *Report, _ backfill.Progress) {
	r.IndexName = j.Name
	if j.started() {
		r.IndexState = j.State.String()
	}
}

func (j indexJob) reachFaultPoint() {
	if j.started() {
		fault.Reach("change.down." + j.State.String())
	} else {
		j.basicJob.reachFaultPoint()
	}
}
