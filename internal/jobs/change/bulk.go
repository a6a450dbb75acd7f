package change

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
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
// Nothing is rolled back. A job that has failed says how many rows it has changed.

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
	r.Pace = j.pace()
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
func (js *Jobs) RunInBatches(ctx context.Context, statement *Statement, t *catalog.Table) (JobID, error) {
	return js.recordBulk(ctx, statement, t, "")
}

func (js *Jobs) recordBulk(ctx context.Context, statement *Statement, t *catalog.Table, expiry string) (JobID, error) {
	if js.Plane.Version() < wire.V7 {
		return 0, pgerr.Unsupported("a bulk job, before every node is upgraded,")
	}
	if len(encode(statement)) > maxStatementBytes {
		return 0, pgerr.New(pgerr.ProgramLimitExceeded, "the statement of a bulk job can take at most %d KB, with the session's settings", maxStatementBytes>>10).
			WithHint("Put a long list of values in a table.")
	}
	rows, err := js.Router.Route(ctx, t, catalog.EmptyIndex(base.IndexID(t.ID)), func(*pgerr.Error) {}) // for its estimate
	if err != nil {
		return 0, err
	}
	j := newJob(bulk, statement.Text)
	j.Table, j.Rows, j.Bulk, j.Primary, j.Expiry = t.ID, rows, statement, t.Primary().ID, expiry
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
	turns, passed := make([]Turn, len(j.Firsts)), make([]int64, len(j.Firsts))
	err := onTasks(ctx, j, func(ctx context.Context, i int, t *table.Task) error {
		c, err := r.Tables.ReadCursor(ctx, t)
		turns[i], passed[i] = Turn{Task: *t, Statement: j.Bulk}, c.Passed
		return err
	})
	if err == nil {
		err = r.runTasks(ctx, "changing rows", turns, passed)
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
	j.Counts, j.Bulk = new(table.Counts), nil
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
	if j.Error != nil {
		j.Error = j.Error.WithHint("The job has changed %d rows, and those stay changed.", j.Counts.Changed)
	}
	return r.save(ctx, j)
}

func (r *run) deleteCursors(ctx context.Context, j job) error {
	if err := onTasks(ctx, j, func(ctx context.Context, _ int, t *table.Task) error { return r.Tables.DeleteCursor(ctx, t) }); err != nil {
		return err
	}
	j.InFinalState, j.Firsts = true, nil
	return r.save(ctx, j)
}
