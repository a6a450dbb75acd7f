package sql

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/plpgsql"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/table"
)

// This file has the SQL of a bulk job (change/bulk.go): the check of its statement, and the running of its batches.

const (
	// A batch holds its rows' locks until it commits. So it grows only while it takes less than half of batchTime.
	// It shrinks below minBatchRows only after an error.
	minBatchRows, maxBatchRows = 128, 4096
	batchTime                  = 40 * time.Millisecond
	// batchLockTimeout ends a turn that waits for a lock, so that the job can say so.
	batchLockTimeout = "1s"
)

// RunInBatches implements system.Session. The job begins with the commit, unless the call is in the client's own
// statement and the transaction ends with that. It can then be awaited in the same statement.
func (v *variables) RunInBatches(ctx context.Context, text string) (id change.JobID, err error) {
	s, b := v.session, v.block
	if err := b.checkWritable("run_in_batches()"); err != nil {
		return 0, err
	}
	if b.txn.WroteSince(table.Savepoint{}) { // the job would not see those changes, and might wait for their locks
		return 0, pgerr.New(pgerr.ActiveTransaction, "a bulk job cannot share a transaction with other changes").WithHint("Commit them first.")
	}
	if err := checkNothingShadowed(v.Schema(), v.Path()); err != nil {
		return 0, err
	}
	job := &change.Statement{Text: text, User: v.user.Name, UserID: v.user.ID, Unverified: v.user.Unverified, Settings: s.settings.Portable(), Now: s.TransactionTime()}
	runner, err := s.engine.openBulk(ctx, job)
	if err != nil {
		return 0, withoutPosition(err)
	}
	defer runner.Close()
	target := modifyOf(runner.statement.plan.Plan).Scan.Table
	submit := func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) {
		return jobs.RunInBatches(ctx, job, target)
	}
	if b.kind == implicit && len(s.running) == 1 && s.running[0].last {
		return submit(ctx, s.jobs().Detached())
	}
	err = b.postpone(ctx, schemaChange{jobs: s.jobs().Detached(), notices: s.notices, detach: true, submits: []submitFunc{submit}}, func(numbered change.JobID) error {
		id = numbered
		return nil
	})
	return id, err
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

func (e *Engine) openBulk(ctx context.Context, job *change.Statement) (_ *bulkRunner, err error) {
	r, params := &bulkRunner{now: job.Now}, map[string]string{
		"user": job.User, "lock_timeout": batchLockTimeout, "default_transaction_isolation": "read committed", "default_transaction_read_only": "off",
	}
	maps.Copy(params, job.Settings)
	login := Login{User: access.User{Name: job.User, ID: job.UserID, Unverified: job.Unverified}, Internal: true}
	if r.Session, err = e.Connect(login, params, silentClient{}); err != nil {
		return nil, err
	}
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
	statement, err := r.describe(ctx, &query{text: q.text, tree: q.tree})
	if err == nil && modifyOf(statement.plan.Plan) == nil {
		statement, err = r.describe(ctx, &query{text: q.text, tree: withoutSemiJoins(q.tree)})
	}
	if err != nil {
		return nil, err
	}
	return statement, checkBulk(statement.plan.Plan)
}

// withoutSemiJoins returns an UPDATE or a DELETE whose condition the planner leaves to be tested for each row.
func withoutSemiJoins(tree *pg.Node) *pg.Node {
	tree = proto.CloneOf(tree)
	var where **pg.Node
	if update := tree.GetUpdateStmt(); update != nil {
		where = &update.WhereClause
	} else {
		where = &tree.GetDeleteStmt().WhereClause
	}
	if *where != nil {
		*where = &pg.Node{Node: &pg.Node_CoalesceExpr{CoalesceExpr: &pg.CoalesceExpr{Args: []*pg.Node{*where, {Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}}}}}}
	}
	return tree
}

// modifyOf returns nil unless a plan writes the rows of one scan.
func modifyOf(p *plan.Plan) *plan.Modify {
	modify, _ := withoutProjects(p.Root).(*plan.Modify)
	return modify
}

// checkBulk refuses a plan whose outcome would depend on where its batches end.
func checkBulk(p *plan.Plan) error {
	modify := modifyOf(p)
	if modify == nil || p.Columns != nil || len(p.Parameters) > 0 {
		return pgerr.Unsupported("WITH, FROM, USING, RETURNING or a parameter in a bulk job").WithHint("Read other tables with a subquery.")
	}
	t, uses := modify.Scan.Table, 0
	for _, use := range p.Uses {
		if use.Table != nil && use.Table.ID == t.ID {
			uses++
		}
	}
	if uses > 1 {
		return pgerr.Unsupported("a subquery on the table that a bulk job writes").WithHint("Keep its result in another table first.")
	}
	if slices.ContainsFunc(modify.Set, func(set logical.Assignment) bool { return slices.Contains(t.Primary().Columns(), set.Slot) }) {
		return pgerr.Unsupported("changing the primary key in a bulk job")
	}
	return nil
}

// runTurn runs a task's batches for a while.
func (e *Engine) runTurn(ctx context.Context, turn *change.Turn) (result change.TurnResult, err error) {
	result.Cursor, err = e.Tables.ReadCursor(ctx, &turn.Task)
	if err != nil || result.Done {
		return result, err
	}
	r, err := e.openBulk(ctx, turn.Statement)
	if err == nil {
		defer r.Close()
		r.calls.isExpiry = turn.Expiry != ""
		err = r.runBatches(ctx, turn, &result)
	}
	switch {
	case err == nil, ctx.Err() != nil, contain.Panic(err) != nil:
	case pgerr.Is(err, pgerr.LockNotAvailable) && !errors.Is(err, plpgsql.ErrRaised):
		result.Blocked, err = true, nil
	case failsBulk(err):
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

func (r *bulkRunner) runBatches(ctx context.Context, turn *change.Turn, result *change.TurnResult) error {
	paced, most := r.engine.Backfill.NewPacedWorker(), maxBatchRows
	if fault.On("bulk.small-batches") {
		most = 4
	}
	result.Limit = min(cmp.Or(turn.Limit, minBatchRows), most)
	for end, waits := time.Now().Add(change.TurnLength), false; !result.Done && (waits || time.Now().Before(end)); {
		batch, began := &table.Batch{Task: &turn.Task, From: result.Cursor, Limit: result.Limit, Waits: waits}, time.Now()
		if waits {
			batch.Limit = 1
		}
		bytes, err := r.runBatch(ctx, batch)
		took := time.Since(began)
		// One row of many may be what is too large, or what cannot be deleted.
		mayPass := batch.Rows > 0 && (pgerr.Is(err, pgerr.ProgramLimitExceeded) || pgerr.Is(err, pgerr.OutOfMemory) || turn.Expiry != "" && failsBulk(err))
		switch {
		case err == nil:
			result.Cursor, waits = batch.Committed(r.block.lastCommit), batch.Blocked
			if took < batchTime/2 && batch.Rows >= batch.Limit || result.Limit < minBatchRows {
				result.Limit = min(2*result.Limit, most)
			} else if took > batchTime && !batch.Waits {
				result.Limit = min(max(result.Limit/2, minBatchRows), most)
			}
		case !mayPass || errors.Is(err, table.ErrExpiryChanged):
			return err
		case batch.Rows > 1:
			result.Limit, waits = max(batch.Rows/4, 1), false
		case turn.Expiry == "" || !failsBulk(err):
			return err
		default:
			if result.Cursor, err = r.passOver(ctx, batch); err != nil {
				return err
			}
			waits = false
		}
		if !batch.Waits {
			paced.Account(ctx, pace.Use{CPU: took, Written: int64(bytes)}, turn.FullPace)
		}
	}
	return nil
}

// runBatch runs and commits a batch, and returns about how many bytes it has written.
func (r *bulkRunner) runBatch(ctx context.Context, batch *table.Batch) (bytes int, err error) {
	var p Portal
	defer func() {
		p.close()
		_ = r.block.rollback(nil) // which does nothing after a commit
		r.variables.giveBack()
		r.calls.used.forget()
	}()
	r.block.enter()
	r.block.began, r.began, r.running = r.now, r.now, append(r.running[:0], &p)
	p.bind(r.statement, nil, nil)
	if err := r.openPortal(ctx, &p, true); err != nil {
		return 0, err
	}
	if err := checkBulk(p.choice.Plan); err != nil {
		return 0, err
	}
	if err := batch.Task.Check(modifyOf(p.choice.Plan).Scan.Table); err != nil {
		return 0, err
	}
	p.run.Statement.RunAs(batch)
	changed, err := r.writeOpened(ctx, &p, false)
	if err != nil {
		return 0, err
	}
	if r.block.txn.HasDDL() {
		return 0, pgerr.Unsupported("DDL in a bulk job")
	}
	batch.To.Changed += changed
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
