package change

import (
	"cmp"
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/gate"
)

// buildState is what a build has beside its indexState.
type buildState struct {
	NewIndex *catalog.Index `json:",omitempty"` // until it is in the catalog
	// SideLog says that the backfill runs while the index is absent, and a catch-up follows. Without
	// one, as for a new primary key, it runs in the write-only state.
	SideLog bool `json:",omitzero"`
	// Replaces makes a build a REINDEX. Once the new index is readable, it takes the name
	// of this one, and the job goes on as a drop of this one.
	Replaces base.IndexID `json:",omitzero"`

	Snapshot   base.Timestamp `json:",omitempty"` // of the backfill
	CaughtUp   base.Timestamp `json:",omitzero"`  // the index has the entries of all writes up to it; 0 until the backfill is done
	Duplicated []base.ShardID `json:",omitzero"`  // the shards on which a unique index had duplicates at Snapshot
	Closing    bool           `json:",omitempty"` // the last scan was clean, so the gate may be closed
	Restarts   int            `json:",omitzero"`  // after an inconclusive failure
}

// A buildJob is a CREATE INDEX or a REINDEX. The package's comment follows one through its steps.
type buildJob struct {
	indexJob
	*buildState
}

func (j *job) asBuild() buildJob { return buildJob{j.asIndex(), &j.buildState} }

const (
	// Record a snapshot, above which every write is in a side log or maintains the index.
	stepSnapshot step = "snapshot"
	// Pin that snapshot, and add the entries of its rows.
	stepBackfill step = "backfill"
	// Add the entries of the writes since then until few are left, and move to delete-only.
	stepCatchUp step = "catch-up"
	// Wait until every node writes the index, fence out the writes of those that did
	// not, add the entries of all that they wrote, and move to backfilled.
	stepFinalCatchUp step = "final catch-up"
	// Show that a unique index holds no duplicate, and record that the gate may close.
	stepValidate step = "validate"
	// Close the index's gate and move to readable, unless a write has objected.
	stepPublish step = "publish"
)

// CreateIndex begins CREATE INDEX, and takes over ix. It samples the table
// first, to refuse a build that the disks cannot hold and to choose the routing.
func (js *Jobs) CreateIndex(ctx context.Context, statement string, table catalog.TableID, ix *catalog.Index, notice func(*pgerr.Error)) (JobID, error) {
	if err := ix.Validate(); err != nil {
		return 0, err
	}
	ix.MarkCurrent()
	j := newJob(createIndex, statement)
	j.Name, j.Table, j.NewIndex = ix.Name, table, ix
	return js.build(ctx, j, notice)
}

// Reindex begins REINDEX of a secondary index.
func (js *Jobs) Reindex(ctx context.Context, statement string, index catalog.Name, notice func(*pgerr.Error)) (JobID, error) {
	return js.reindex(ctx, statement, index, 0, false, notice)
}

// reindex builds with the functions that statements call, or else with those of a later revision.
// The job then leaves both indexes readable, for a swapJob.
func (js *Jobs) reindex(ctx context.Context, statement string, index catalog.Name, revision wire.Version, keepsDuplicates bool, notice func(*pgerr.Error)) (JobID, error) {
	hold, err := js.Leases.Hold(ctx)
	if err != nil {
		return 0, err
	}
	hold.Release()
	t, old := hold.Schema.Index(index)
	if err := hold.Schema.CheckReindex(index); err != nil {
		return 0, err
	}
	next := old.Successor(hold.Schema)
	next.InheritLocks(old)
	if revision > hold.Schema.Revision() {
		next.SinceRevision = revision
	}
	next.Revise(min(max(revision, hold.Schema.Revision()), js.Plane.Version()))
	next.MarkCurrent()
	next.KeepsDuplicates = keepsDuplicates
	j := newJob(createIndex, statement)
	j.Namespace, j.Name, j.Table, j.NewIndex, j.Replaces = index.Namespace, index.Local, t.ID, next, old.ID
	return js.build(ctx, j, notice)
}

func (js *Jobs) build(ctx context.Context, j job, notice func(*pgerr.Error)) (JobID, error) {
	j.SideLog = !fault.On("change.no-side-log")
	schema, err := js.dryRun(ctx, j)
	if err != nil {
		return 0, err
	}
	sampling := stepTimes{last: time.Now()}
	if j.Rows, err = js.Router.Route(ctx, schema.TableByID(j.Table), j.NewIndex, notice); err != nil {
		return 0, err
	}
	sampling.end("sample")
	j.Profile = sampling.after("")
	return js.record(ctx, j)
}

func (j buildJob) next() step {
	backfilling := j.State == j.backfillState() && j.CaughtUp == 0
	switch {
	case j.InFinalState || j.Error != nil || !j.started():
		return j.indexJob.next()
	case backfilling && j.Snapshot != 0:
		return stepBackfill // the backfill pauses by itself, and so keeps its work
	case j.Closing:
		return stepPublish // even if paused: the index may be refusing writes already
	case j.Paused:
		return stepPaused
	case backfilling:
		return stepSnapshot
	case j.State == catalog.Absent:
		return stepCatchUp
	case j.State == catalog.WriteOnly:
		return stepFinalCatchUp
	case j.State == catalog.Backfilled:
		return stepValidate
	default:
		return stepTransition
	}
}

func (j buildJob) action(s step) action {
	switch s {
	case stepSnapshot:
		return (*run).chooseSnapshot
	case stepBackfill:
		return (*run).backfill
	case stepCatchUp:
		return (*run).catchUp
	case stepFinalCatchUp:
		return (*run).finalCatchUp
	case stepValidate:
		return (*run).validate
	case stepPublish:
		return (*run).closeGate
	}
	return j.indexJob.action(s)
}

// firstState returns the state in which a new index enters the catalog.
func (j *buildState) firstState() catalog.State { return min(j.backfillState(), catalog.DeleteOnly) }

// backfillState returns the state in which a new index is backfilled.
func (j *buildState) backfillState() catalog.State {
	if j.SideLog {
		return catalog.Absent
	}
	return catalog.WriteOnly
}

// isSwapDue reports whether the job is a REINDEX whose new index has become readable. Every node has that
// version before the next is published, so each can read one of the two indexes at all times.
func (j buildJob) isSwapDue() bool {
	return j.Replaces != 0 && j.State == catalog.Readable
}

// beginNextRound makes the job's next transition start a new round of validation, and leave the state as it is.
func (j buildJob) beginNextRound() { j.Round, j.Closing = j.Round+1, false }

// cancellable is false once the gate may be closed, since the index may then have refused a write.
func (j buildJob) cancellable() bool { return !j.InFinalState && !j.Closing && !j.isSwapDue() }

func (j buildJob) transition(e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	if err := j.checkUnreserved(e.Schema()); err != nil {
		return nil, err
	}
	if !j.started() {
		return nil, j.addIndex(e)
	}
	t, ix, err := j.indexIn(e.Schema())
	if err != nil || j.putRound(e, ix) {
		return nil, err
	}
	if j.isSwapDue() {
		j.swap(e, ix)
	} else {
		j.advanceState(now)
	}
	if j.isSwapDue() && ix.SinceRevision != 0 {
		e.SetIndex(j.Replaces, func(old *catalog.Index) { old.UntilRevision = ix.SinceRevision })
		j.InFinalState = true
	}
	dropped := j.putState(e, ix, now)
	if j.State == catalog.Absent && j.mayRestart() {
		j.restart(e, t, *ix)
	}
	return dropped, nil
}

// advanceState moves the index one state up or, if the build has failed, down.
func (j buildJob) advanceState(now base.Timestamp) {
	if j.Error == nil {
		j.State = j.State.Up()
	} else {
		j.State = j.State.Down()
	}
	if j.State == catalog.Readable {
		j.ReadableAt = max(j.ReadableAt, j.Snapshot, now)
	}
	j.InFinalState, j.Closing = j.State == catalog.Readable && j.Replaces == 0 || j.State == catalog.Absent, false
}

// addIndex is the first transition. It reserves the name, and detects a conflict with another job.
func (j buildJob) addIndex(e *catalog.Edit) error {
	t := e.Schema().TableByID(j.Table)
	if t == nil {
		return errTableGone
	}
	if j.Replaces != 0 {
		if _, old := e.Schema().Index(j.indexName()); old == nil {
			return pgerr.New(pgerr.UndefinedObject, "index %q has been dropped", j.Name)
		} else if old.ID != j.Replaces { // as if the job that this one has waited for had begun a moment earlier
			return catalog.InUse("cannot reindex %q because another job has just replaced it", j.Name)
		}
		if err := e.Schema().CheckReindex(j.indexName()); err != nil {
			return err
		}
	}
	if err := e.Schema().CheckFree(t.Sibling(j.NewIndex.Name)); err != nil {
		return err
	}
	if e.Schema().Reserved(nil, []catalog.Name{t.Sibling(j.NewIndex.Name)}) {
		return catalog.ErrBusy
	}
	if !j.NewIndex.FitsColumnsOf(t) {
		return catalog.ErrConflict(t.Name)
	}
	add := func(copied *catalog.Edit) catalog.TableID {
		copied.AddIndex(t.ID, j.NewIndex, catalog.DeleteOnly)
		return t.ID
	}
	if err := e.Schema().CheckLimits(add); err != nil {
		return err
	}
	if err := checkIdle(e.Schema(), t, t.Primary()); err != nil {
		return err
	}
	j.State = j.firstState()
	ix := e.AddIndex(t.ID, j.NewIndex, j.State)
	j.Index, j.Namespace, j.Name, j.NewIndex = ix.ID, t.Namespace, cmp.Or(j.Name, ix.Name), nil
	return nil
}

var errTableGone = pgerr.New(pgerr.UndefinedTable, "the table to be indexed has been dropped")

// mayRestart reports whether the build has failed inconclusively (package gate). Each such failure takes a new write, so there is no limit.
// An ALTER TABLE needs new ids, which its gateway must know if it waits for the job. So that starts a new job, unless it is detached.
func (j buildJob) mayRestart() bool {
	return gate.IsInconclusive(j.Error) && !j.SkipSearch
}

// restart begins a build again, in the version that removes its index. So nobody else can take the name.
func (j buildJob) restart(e *catalog.Edit, t *catalog.Table, definition catalog.Index) {
	definition.Round, definition.ReadableAt = 0, 0
	j.State = j.firstState()
	j.Index = e.AddIndex(t.ID, &definition, j.State).ID
	j.Snapshot, j.CaughtUp, j.Duplicated, j.ReadableAt, j.Round = 0, 0, nil, 0, 0
	j.Error, j.InFinalState, j.Restarts = nil, false, j.Restarts+1
}

func (j buildJob) describe(r *Report, p backfill.Progress) {
	r.Building, r.Pace, r.IndexName, r.IndexState = !j.ended(), j.pace(), j.Name, j.State.String()
	switch {
	case j.State >= catalog.Backfilled || j.CaughtUp != 0:
		r.RowsDone = j.Rows
	case j.next() == stepBackfill && p.Phase != "":
		r.Phase, r.RowsDone, r.RowsTotal = "building index: "+p.Phase, p.RowsDone, p.RowsTotal
		r.Task, r.Shards = p.Task, p.Shards
		if !j.Paused {
			r.SecondsLeft = p.SecondsLeft
		}
	}
}

func (j buildJob) reachFaultPoint() {
	switch {
	case !j.started() || j.Error != nil:
		j.indexJob.reachFaultPoint()
	case j.Closing:
		fault.Reach("change.closing")
	default:
		fault.Reach("change.up." + j.State.String())
	}
}
