package change

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
)

// A bulk job runs an UPDATE or a DELETE in small transactions (table/batch.go). It publishes no catalog version.
//
//  1. The owner stores a cursor for each task, on the task's shard.
//  2. It runs the tasks (tasks.go), until all are done, one fails, or the job is cancelled.
//  3. It ends the cursors, after which no batch commits, and records their counts.
//  4. It deletes them.
//
// Nothing is rolled back. A job has the result of its plain statement (footprint.go), or fails and says how many rows it has changed.

// maxStatementBytes bounds a Statement, which each turn carries.
const maxStatementBytes = 128 << 10

// A Statement is what a node needs to run a client's UPDATE or DELETE as that client would.
type Statement struct {
	Text       string
	User       string
	UserID     uint32            `json:",omitzero"`
	Unverified bool              `json:",omitzero"`
	Settings   map[string]string // as in a startup message
	Now        time.Time
}

// bulkState is what a bulk job has, since wire.V7.
type bulkState struct {
	Bulk      *Statement     `json:",omitzero"` // until the counts are recorded
	Primary   base.IndexID   `json:",omitzero"`
	Expiry    string         `json:",omitzero"` // see table.Task
	Firsts    []uint64       `json:",omitzero"` // the first hash of each task, in order
	CursorsAt base.Timestamp `json:",omitzero"`
	Counts    *table.Counts  `json:",omitzero"` // once the cursors have ended
	Footprint *Footprint     `json:",omitzero"` // for as long as Bulk; since wire.V8
}

// A bulkJob runs an UPDATE or a DELETE.
type bulkJob struct {
	basicJob
	*bulkState
}

const (
	stepMakeCursors   step = "make cursors"
	stepBatches       step = "batches" // it pauses by itself
	stepEndCursors    step = "end cursors"
	stepDeleteCursors step = "delete cursors"
)

func (j bulkJob) next() step {
	switch {
	case j.InFinalState:
		return stepFinish
	case j.Counts != nil:
		return stepDeleteCursors
	case j.Error != nil:
		return stepEndCursors
	case j.CursorsAt == 0:
		return stepMakeCursors
	}
	return stepBatches
}

func (j bulkJob) action(s step) action {
	switch s {
	case stepMakeCursors:
		return (*run).makeCursors
	case stepBatches:
		return (*run).runBulk
	case stepEndCursors:
		return (*run).endCursors
	case stepDeleteCursors:
		return (*run).deleteCursors
	}
	return j.basicJob.action(s)
}

func (j bulkJob) transition(*catalog.Edit, base.Timestamp) (*gcRecord, error) {
	invariant.Violated("job %d changes rows, and would publish a version", j.ID)
	return nil, errStale
}

func (j bulkJob) cancellable() bool { return j.Counts == nil }
func (bulkJob) steerable() bool     { return true }
func (bulkJob) reachFaultPoint()    { fault.Reach("change.bulk") }

func (j bulkJob) describe(r *Report, p backfill.Progress) {
	r.Pace, r.RowsChanged = j.pace(), &p.RowsChanged
	if j.Counts != nil {
		r.RowsChanged = &j.Counts.Changed
	}
	switch {
	case j.Counts != nil && j.Error == nil:
		r.RowsDone, r.RowsTotal = j.Counts.Passed, j.Counts.Passed
	case j.Counts != nil:
		r.RowsDone, r.RowsTotal = j.Counts.Passed, max(j.Rows, j.Counts.Passed)
	case p.Phase != "":
		r.Phase, r.RowsDone, r.RowsTotal, r.SecondsLeft = p.Phase, p.RowsDone, p.RowsTotal, p.SecondsLeft
	}
}

// RunInBatches begins a bulk job, whose statement writes a table.
func (js *Jobs) RunInBatches(ctx context.Context, statement *Statement, t *catalog.Table, known Footprint) (JobID, error) {
	return js.recordBulk(ctx, statement, t, known, "")
}

// CheckBulk returns the error for which no bulk job could have a statement, if any.
func (js *Jobs) CheckBulk(statement *Statement) error {
	if js.Plane.Version() < wire.V7 {
		return pgerr.Unsupported("a bulk job, before every node is upgraded,")
	}
	if len(encode(statement)) > maxStatementBytes {
		return pgerr.New(pgerr.ProgramLimitExceeded, "the statement of a bulk job can take at most %d KB, with the session's settings", maxStatementBytes>>10).
			WithHint("Put a long list of values in a table.")
	}
	return nil
}

func (js *Jobs) recordBulk(ctx context.Context, statement *Statement, t *catalog.Table, known Footprint, expiry string) (JobID, error) {
	if err := js.CheckBulk(statement); err != nil {
		return 0, err
	}
	rows, err := js.Router.Route(ctx, t, catalog.EmptyIndex(base.IndexID(t.ID)), func(*pgerr.Error) {}) // for its estimate
	if err != nil {
		return 0, err
	}
	j := newJob(bulk, statement.Text)
	j.Table, j.Rows, j.Bulk, j.Primary, j.Expiry = t.ID, rows, statement, t.Primary().ID, expiry
	if js.Plane.Version() >= wire.V8 {
		j.Footprint = &known
	}
	layout := js.Txns.Layout()
	for _, id := range layout.Live() {
		j.Firsts = append(j.Firsts, layout.Range(id).First)
	}
	slices.Sort(j.Firsts)
	return js.record(ctx, j)
}

// tasks returns those of a bulk job.
func (j *job) tasks() []table.Task {
	tasks := make([]table.Task, len(j.Firsts))
	for i, first := range j.Firsts {
		hashes := hashspace.Range{First: first, Last: math.MaxUint64}
		if i+1 < len(j.Firsts) {
			hashes.Last = j.Firsts[i+1] - 1
		}
		tasks[i] = table.Task{Job: int64(j.ID), Hashes: hashes, Primary: j.Primary, Began: base.StoredTimestamp(j.StartedAt), CursorsAt: j.CursorsAt, Expiry: j.Expiry}
	}
	return tasks
}

// onTasks calls a function for each of a job's tasks, many at once.
func onTasks(ctx context.Context, j job, do func(context.Context, int, *table.Task) error) error {
	group, ctx := contain.WithContext(ctx)
	group.SetLimit(maxShardCalls)
	for i, task := range j.tasks() {
		group.Go(func() error { return do(ctx, i, &task) })
	}
	return group.Wait()
}

func (r *run) makeCursors(ctx context.Context, j job) error {
	// A row that moves after its batch must count as new, however far the gateway's time was ahead.
	if err := r.Clock.WaitPast(ctx, base.StoredTimestamp(j.StartedAt)); err != nil {
		return err
	}
	if err := onTasks(ctx, j, func(ctx context.Context, _ int, t *table.Task) error { return r.Tables.MakeCursor(ctx, t) }); err != nil {
		return err
	}
	var mu sync.Mutex
	err := onTasks(ctx, j, func(ctx context.Context, _ int, t *table.Task) error {
		c, err := r.Tables.ReadCursor(ctx, t)
		mu.Lock()
		defer mu.Unlock()
		j.CursorsAt = max(j.CursorsAt, c.Version())
		return err
	})
	if err != nil {
		return err
	}
	return r.save(ctx, j)
}

func (r *run) runBulk(ctx context.Context, j job) error {
	turns, counts := make([]Turn, len(j.Firsts)), make([]table.Counts, len(j.Firsts))
	err := onTasks(ctx, j, func(ctx context.Context, i int, t *table.Task) error {
		c, err := r.Tables.ReadCursor(ctx, t)
		turns[i], counts[i] = Turn{Task: *t, Statement: j.Bulk}, c.Counts
		return err
	})
	if err == nil {
		err = r.runTasks(ctx, "changing rows", turns, counts)
	}
	if failure, ok := errors.AsType[taskFailure](err); ok {
		return r.retryWithLatest(ctx, func(j job) error {
			j.Error = failure.cause
			return r.save(ctx, j)
		})
	} else if err != nil {
		return err
	}
	r.times.end("batches")
	return r.endCursors(ctx, r.current())
}

func (r *run) endCursors(ctx context.Context, j job) error {
	var mu sync.Mutex
	j.Counts, j.Bulk, j.Footprint = new(table.Counts), nil, nil
	err := onTasks(ctx, j, func(ctx context.Context, _ int, t *table.Task) error {
		counts, err := r.Tables.EndCursor(ctx, t)
		mu.Lock()
		defer mu.Unlock()
		j.Counts.Add(counts)
		return err
	})
	if err != nil {
		return err
	}
	j.Profile = fmt.Sprintf("%d rows changed", j.Counts.Changed)
	if j.Counts.Refused > 0 {
		j.Profile += fmt.Sprintf(", %d could not be deleted", j.Counts.Refused)
	}
	if j.Error == nil && j.Counts.Refused > 0 && j.Counts.Changed == 0 {
		cause := cmp.Or(r.refusal.Load(), pgerr.New(pgerr.NotInPrerequisiteState, "they are locked, or an error protects them"))
		j.Error = pgerr.New(pgerr.NotInPrerequisiteState, "none of the %d expired rows could be deleted", j.Counts.Refused).WithDetail("%s", cause.Message)
	}
	if j.Error != nil {
		j.Error = j.Error.WithHint("%s", strings.TrimSpace(DescribeChanged(j.Counts.Changed)+" "+j.Error.Hint))
	}
	return r.save(ctx, j)
}

// DescribeChanged says what a bulk job leaves behind.
func DescribeChanged(rows int64) string {
	return fmt.Sprintf("The job has changed %d rows, and those stay changed.", rows)
}

// Stop cancels a job that a failed statement has begun, and waits for its end. It returns a sentence on what the job has
// done, or "" if that is certainly nothing.
func (js *Jobs) Stop(ctx context.Context, id JobID) (effects string) {
	_ = js.Abandon(ctx, id, pgerr.New(pgerr.QueryCanceled, "")) // the record says more
	switch j, err := js.load(ctx, id); {
	case err != nil || !j.ended():
		return fmt.Sprintf("job %d may have done a part of its work, and may still be running", id)
	case j.Counts == nil:
		return fmt.Sprintf("job %d has ended as %s, and what it has done stays", id, j.status())
	case j.Counts.Changed+j.Counts.Indirect > 0:
		return fmt.Sprintf("job %d has changed %d rows, and has ended as %s", id, j.Counts.Changed, j.status())
	}
	return ""
}

func (r *run) deleteCursors(ctx context.Context, j job) error {
	if err := onTasks(ctx, j, func(ctx context.Context, _ int, t *table.Task) error { return r.Tables.DeleteCursor(ctx, t) }); err != nil {
		return err
	}
	j.InFinalState, j.Firsts = true, nil
	return r.save(ctx, j)
}
