package sql

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/plpgsql"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/table"
)

// This file has the SQL of a bulk job (change/bulk.go): its beginning, and the running of its batches.

const (
	// A batch holds its rows' locks until it commits. So it grows only while it holds them for less than half of
	// batchTime, and takes less than maxBatchTime in all. It shrinks below minBatchRows only after an error.
	minBatchRows, maxBatchRows = 128, 4096
	batchTime, maxBatchTime    = 40 * time.Millisecond, 2 * time.Second
	// batchLockTimeout ends a turn that waits for a lock, so that it frees its own and the job can say so.
	// No routine's handler gets that error: see comesOfBatching.
	batchLockTimeout = "1s"
)

// RunInBatches implements system.Session. The job is postponed: see called_jobs.go.
func (v *variables) RunInBatches(ctx context.Context, text string) (change.JobID, error) {
	s, b := v.session, v.block
	if err := b.checkWritable("run_in_batches()"); err != nil && (b.readOnly || !b.hasBulkJob()) { // it may have several
		return 0, err
	}
	if b.hasWritten() { // the job would not see those changes, and might wait for their locks
		return 0, pgerr.New(pgerr.ActiveTransaction, "a bulk job cannot share a transaction with other changes").WithHint("Commit them first.")
	}
	if err := checkNothingShadowed(v.Schema(), v.Path()); err != nil {
		return 0, err
	}
	job := &change.Statement{Text: text, User: v.user.Name, UserID: v.user.ID, Unverified: v.user.Unverified, Settings: s.settings.Portable(), Now: s.TransactionTime()}
	if err := s.engine.Jobs.CheckBulk(job); err != nil {
		return 0, err
	}
	target, footprint, err := s.engine.bindBulk(ctx, job)
	if err != nil {
		return 0, withoutPosition(err)
	}
	return b.callJob(ctx, true, func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) {
		return jobs.RunInBatches(ctx, job, target, footprint)
	})
}

// bindBulk checks a new job's statement, and returns its table and what it uses.
func (e *Engine) bindBulk(ctx context.Context, job *change.Statement) (*catalog.Table, change.Footprint, error) {
	r, err := e.openBulk(ctx, &change.Turn{Statement: job})
	if err != nil {
		return nil, change.Footprint{}, err
	}
	defer r.Close()
	schema, err := r.planner.schema(ctx)
	if err == nil {
		err = r.planner.replan(ctx, r.statement, schema) // the node may have a newer one by now
	}
	if err == nil {
		err = checkBulk(r.statement.plan, false)
	}
	if err == nil {
		err = e.Tables.MarkSweeps(ctx, r.statement.plan.needs.sweeps)
	}
	if err != nil {
		return nil, change.Footprint{}, err
	}
	f := r.calls.batch
	err = cmp.Or(f.noteStatement(schema, r.statement.plan), f.share(ctx, e.Jobs), f.check(schema))
	return targetOf(r.statement.plan.Plan).Table, f.known, err
}

// checkNothingShadowed fails if a name that means a temporary object to the session would mean another to a job.
// The job's functions may use any name.
func checkNothingShadowed(schema *catalog.Schema, path catalog.Path) error {
	if path.Temporary == "" {
		return nil
	}
	temporary := schema.Namespace(path, path.Temporary)
	path.Temporary = ""
	for _, t := range schema.Objects() {
		if temporary != nil && t.Namespace == temporary.ID && schema.Has(schema.FindParts(path, []string{t.Name})) {
			return pgerr.Unsupported("a bulk job, while the temporary %q hides another object of that name,", t.Name).WithHint("A job cannot see temporary tables.")
		}
	}
	return nil
}

// A bulkRunner is a session that has a job's statement. It has no temporary tables, and sends nothing to any client.
type bulkRunner struct {
	*Session
	statement *Statement
	now       time.Time
}

func (e *Engine) openBulk(ctx context.Context, turn *change.Turn) (_ *bulkRunner, err error) {
	job := turn.Statement
	r, params := &bulkRunner{now: job.Now}, map[string]string{
		"user": job.User, "lock_timeout": batchLockTimeout, "default_transaction_isolation": "read committed", "default_transaction_read_only": "off",
	}
	maps.Copy(params, job.Settings)
	login := Login{User: access.User{Name: job.User, ID: job.UserID, Unverified: job.Unverified}, Internal: true}
	if r.Session, err = e.Connect(login, params, silentClient{}); err != nil {
		return nil, err
	}
	r.calls.batch = newFootprinter(r.settings.Planner.Path, turn.Expiry != "", turn.Footprint)
	if r.statement, err = r.describeBulk(ctx, job.Text); err != nil {
		r.Close()
		return nil, err
	}
	r.statement.now = &r.now
	return r, nil
}

func (r *bulkRunner) describeBulk(ctx context.Context, text string) (*Statement, error) {
	errNoWrite := pgerr.New(pgerr.InvalidParameterValue, "a bulk job runs one UPDATE or DELETE")
	parts, err := syntax.Split(nil, text)
	if err != nil || len(parts) != 1 {
		return nil, cmp.Or(err, error(errNoWrite))
	}
	q, err := r.engine.plans.parse(parts[0].Text, nil)
	if err != nil {
		return nil, err
	}
	if q.tree.GetUpdateStmt() == nil && q.tree.GetDeleteStmt() == nil {
		return nil, errNoWrite
	}
	statement, err := r.describeRowByRow(ctx, q.text, q.tree)
	if err != nil {
		return nil, err
	}
	if err := checkBulk(statement.plan, r.calls.batch.isExpiry); err != nil || len(statement.plan.Subplans) == 0 {
		return statement, err
	}
	other, err := r.describeRowByRow(ctx, q.text, withCondition(q.tree, withLookups))
	if err == nil && costOfSubqueries(other.plan.Plan, minBatchRows) < costOfSubqueries(statement.plan.Plan, minBatchRows) {
		return other, nil
	}
	return statement, nil
}

func (r *bulkRunner) describeRowByRow(ctx context.Context, text string, tree *pg.Node) (*Statement, error) {
	statement, err := r.describe(ctx, &query{text: text, tree: tree})
	if err == nil && modifyOf(statement.plan.Plan) == nil {
		return r.describe(ctx, &query{text: text, tree: withCondition(tree, withoutSemiJoins)})
	}
	return statement, err
}

// modifyOf returns nil unless a plan writes the rows of one scan.
func modifyOf(p *plan.Plan) *plan.Modify {
	modify, _ := withoutProjects(p.Root).(*plan.Modify)
	return modify
}

// runTurn runs a task's batches for a while.
func (e *Engine) runTurn(ctx context.Context, turn *change.Turn) (result change.TurnResult, err error) {
	result.Cursor, err = e.Tables.ReadCursor(ctx, &turn.Task)
	if err != nil || result.Done {
		return result, err
	}
	r, err := e.openBulk(ctx, turn)
	if err == nil {
		defer r.Close()
		r.calls.isExpiry = turn.Expiry != ""
		err = r.runBatches(ctx, turn, &result)
	}
	switch {
	case err == nil, ctx.Err() != nil, contain.Panic(err) != nil:
	case err == errContends:
		err = nil
	case isBlocked(err):
		result.Blocked, err = true, nil
	case failsBulk(err), turn.Starved && pgerr.Is(err, pgerr.OutOfMemory):
		result.Failure, err = pgerr.From(withoutPosition(err)), nil
	}
	return result, err
}

// failsBulk reports whether an error would come again, however often its batch were tried.
func failsBulk(err error) bool {
	failure, isShown := errors.AsType[*pgerr.Error](err)
	if !isShown || errors.Is(err, plpgsql.ErrRaised) || errors.Is(err, table.ErrExpiryChanged) {
		return isShown
	}
	return !slices.Contains([]pgerr.Code{"08", "40", "53", "57", "58", "72"}, failure.Code[:2]) && failure.Code != pgerr.LockNotAvailable
}

func isBlocked(err error) bool {
	return pgerr.Is(err, pgerr.LockNotAvailable) && !errors.Is(err, plpgsql.ErrRaised)
}

// comesOfBatching reports whether an error may be due to the job's lock timeout, to its other tasks or to the size of
// a batch. The plain statement would not have had it, so a routine's handler that took it would skip work unawares.
func comesOfBatching(err error) bool {
	return !failsBulk(err) || pgerr.Is(err, pgerr.ProgramLimitExceeded)
}

// mayHandle reports whether a routine's handler may end an error in a batch. It may end the refusal of a NOWAIT, since
// the batch then commits only if the job has no other running, whose lock that could have been.
func (f *footprinter) mayHandle(err error) bool {
	if f.isShared && isBlocked(err) && strings.HasPrefix(pgerr.From(err).Message, "could not obtain lock") {
		f.own.TakeTurns()
		return true
	}
	return !comesOfBatching(err)
}

// errContends ends a turn that must not have others beside it, and may have.
var errContends = errors.New("sql: the job's batches must take turns")

func (r *bulkRunner) runBatches(ctx context.Context, turn *change.Turn, result *change.TurnResult) error {
	paced, most := r.engine.Backfill.NewPacedWorker(), maxBatchRows
	if fault.On("bulk.small-batches") {
		most = 4
	}
	result.Limit = min(cmp.Or(turn.Limit, minBatchRows), most)
	for end, waits := time.Now().Add(change.TurnLength), false; !result.Done && (waits || time.Now().Before(end)); {
		batch, began := &table.Batch{Task: &turn.Task, From: result.Cursor, Limit: result.Limit, Waits: waits, SkipsLocked: turn.SkipsLocked}, time.Now()
		if waits {
			batch.Limit = 1
		}
		bytes, err := r.runBatch(ctx, batch, turn.Alone)
		took := time.Since(began)
		// One row of many may be what is too large, or what cannot be deleted.
		isTooLarge := pgerr.Is(err, pgerr.ProgramLimitExceeded) || pgerr.Is(err, pgerr.OutOfMemory)
		isRefused := turn.Expiry != "" && (failsBulk(err) || turn.SkipsLocked && isBlocked(err) || turn.Starved && isTooLarge)
		switch {
		case err == nil:
			result.Cursor, waits, turn.Starved = batch.Committed(r.block.lastCommit), batch.Blocked, false
			result.Limit = min(nextLimit(result.Limit, batch, took), most)
		case batch.Rows == 0 || !isTooLarge && !isRefused || errors.Is(err, table.ErrExpiryChanged):
			return err
		case batch.Rows > 1:
			result.Limit, waits = max(batch.Rows/4, 1), false
			if turn.Starved { // the turn must come to a verdict
				end = time.Now().Add(change.TurnLength)
			}
		case !isRefused:
			return err
		default:
			waits = false
			if turn.Footprint != nil {
				result.Refusal = pgerr.From(withoutPosition(err))
			}
			if result.Cursor, err = r.passOver(ctx, batch); err != nil {
				return err
			}
		}
		if !batch.Waits {
			paced.Account(ctx, pace.Use{CPU: took, Written: int64(bytes)}, turn.FullPace)
		}
	}
	return nil
}

// nextLimit returns how many rows to take after a batch that has just committed.
func nextLimit(limit int, batch *table.Batch, took time.Duration) int {
	var held time.Duration
	if !batch.LockedAt.IsZero() {
		held = time.Since(batch.LockedAt)
	}
	switch {
	case held < batchTime/2 && took < maxBatchTime/2 && batch.Rows >= batch.Limit, limit < minBatchRows:
		return 2 * limit
	case (held > batchTime || took > maxBatchTime) && !batch.Waits:
		return max(limit/2, minBatchRows)
	}
	return limit
}

// runBatch runs and commits a batch, and returns about how many bytes it has written.
func (r *bulkRunner) runBatch(ctx context.Context, batch *table.Batch, isAlone bool) (bytes int, err error) {
	var p Portal
	defer func() {
		p.close()
		_ = r.block.rollback(nil) // which does nothing after a commit
		r.variables.giveBack()
		r.calls.used.forget()
	}()
	f := r.calls.batch
	r.block.enter()
	r.block.began, r.began, r.running, f.batch = r.now, r.now, append(r.running[:0], &p), batch
	p.bind(r.statement, nil, nil)
	if err := r.openPortal(ctx, &p, true); err != nil {
		return 0, err
	}
	if err := checkBulk(p.target.plan, f.isExpiry); err != nil {
		return 0, err
	}
	if err := batch.Task.Check(targetOf(p.choice.Plan).Table); err != nil {
		return 0, err
	}
	schema := p.run.Statement.Schema()
	if err := cmp.Or(f.noteStatement(schema, p.target.plan), f.check(schema)); err != nil {
		return 0, err
	}
	p.run.Statement.RunAs(batch)
	f.settings = r.settings.Values
	changed, failure := r.writeOpened(ctx, &p, false)
	if failure == nil {
		failure = f.checkSettings(r.Session)
	}
	if r.block.txn != nil && r.block.txn.HasDDL() {
		return 0, pgerr.Unsupported("DDL in a bulk job")
	}
	// A batch that has failed counts too. It may have lost a deadlock with another task, or seen the job's own writes.
	if err := cmp.Or(f.share(ctx, r.engine.Jobs), f.check(r.engine.Leases.Latest())); err != nil {
		return 0, err
	}
	if f.isShared && !isAlone && f.known.Contends() {
		return 0, errContends
	} else if failure != nil {
		return 0, failure
	}
	batch.To.Changed += changed
	if changed == 0 && f.isShared && r.block.hasWritten() {
		batch.To.Indirect++
	}
	bytes, _ = r.block.txn.Payload()
	fault.Reach("bulk.committing")
	return bytes, r.block.commit(ctx)
}

// passOver moves the cursor past the one row of a batch that has failed, and returns the cursor.
func (r *bulkRunner) passOver(ctx context.Context, batch *table.Batch) (table.Cursor, error) {
	batch.To.Changed, batch.To.Refused = batch.From.Changed, batch.From.Refused+1
	if _, err := r.engine.Tables.MoveCursor(ctx, batch.Task, batch.From, &batch.To); err != nil {
		return batch.From, err
	}
	return r.engine.Tables.ReadCursor(ctx, batch.Task)
}
