package sql

import (
	"context"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/table"
)

// Two functions begin a job: run_in_batches and split_shards. A client takes an ordinary error to mean that nothing was
// done, and may well try again. So the call only reserves the job's id, and the job begins with the commit.
//
// It begins sooner if the transaction waits for it or steers it. Should that statement then fail, for whatever reason,
// it stops the job. Unless the job has certainly done nothing, the error becomes PartlyDone, and says what stays.

// A calledJob is one that a function of the block has asked for.
type calledJob struct {
	id     change.JobID
	isBulk bool
	begin  func(context.Context) error // nil once it has begun
}

// SplitShards implements system.Session.
func (v *variables) SplitShards(ctx context.Context, to int) (change.JobID, error) {
	if err := v.session.engine.Jobs.CheckSplit(ctx, to); err != nil {
		return 0, err
	}
	return v.block.callJob(ctx, false, func(ctx context.Context, jobs *change.Jobs) (change.JobID, error) { return jobs.SplitShards(ctx, to) })
}

// callJob postpones a job, and returns the id that it will have.
func (b *txnBlock) callJob(ctx context.Context, isBulk bool, submit submitFunc) (change.JobID, error) {
	jobs, id, err := b.jobs().Detached().Numbered(ctx)
	if err != nil {
		return 0, err
	}
	b.called = append(b.called, &calledJob{id, isBulk, func(ctx context.Context) error {
		_, err := submit(ctx, jobs)
		return err
	}})
	return id, nil
}

func (b *txnBlock) hasWritten() bool { return b.txn != nil && b.txn.WroteSince(table.Savepoint{}) }

func (b *txnBlock) hasBulkJob() bool {
	return slices.ContainsFunc(b.called, func(j *calledJob) bool { return j.isBulk })
}

// BeginJob implements system.Session. A bulk job changes rows, so no rollback and no handler may follow its beginning.
func (v *variables) BeginJob(ctx context.Context, id change.JobID) error {
	s, b := v.session, v.block
	at := slices.IndexFunc(b.called, func(j *calledJob) bool { return j.id == id && j.begin != nil })
	if at < 0 {
		return nil
	}
	if b.called[at].isBulk && !s.isInLastQuery() {
		return pgerr.New(pgerr.ActiveTransaction, "job %d begins only when this transaction commits", id).
			WithHint("Commit first, or use a lone SELECT outside any block and function.")
	}
	if err := b.called[at].begin(ctx); err != nil {
		return err
	}
	b.called[at].begin, s.begun = nil, append(s.begun, id)
	v.NoteEffect()
	return nil
}

// isInLastQuery reports whether the running statement is the client's own, ends its transaction, and has nothing to commit.
func (s *Session) isInLastQuery() bool {
	if s.block.kind != implicit || len(s.running) != 1 || s.calls.env != nil || !s.running[0].last {
		return false
	}
	planned := s.running[0].target.plan
	return planned != nil && planned.Writes == "" && !s.block.hasWritten()
}

// beginCalled follows the block's commit. Once that has had effects, a cancel request comes too late.
func (b *txnBlock) beginCalled(ctx context.Context, hasEffects bool) error {
	for _, j := range b.called {
		if j.begin == nil {
			continue
		}
		if err := j.beginAfterCommit(ctx, hasEffects); err != nil {
			return err
		}
		hasEffects = true
	}
	return nil
}

func (j *calledJob) beginAfterCommit(ctx context.Context, hasEffects bool) error {
	if !hasEffects {
		return j.begin(ctx)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), submitGrace)
	defer cancel()
	if err := j.begin(ctx); err != nil {
		return errPartlyDone(err, "the transaction has committed, and any earlier job of it has begun").WithHint("See whether ledgerline.jobs has job %d.", j.id)
	}
	return nil
}

// stopBegunJobs is deferred by each statement. A session that is ending leaves its jobs running, so that all is written in the end.
func (s *Session) stopBegunJobs(ctx context.Context, err *error) {
	begun := s.begun
	s.begun = nil
	if len(begun) == 0 || *err == nil || pgerr.Is(*err, pgerr.ConnectionFailure) || pgerr.Is(*err, pgerr.AdminShutdown) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rollbackTimeout)
	defer cancel()
	var effects []string
	for _, id := range slices.Backward(begun) {
		if effect := s.engine.Jobs.Stop(ctx, id); effect != "" {
			effects = append(effects, effect)
		}
	}
	if len(effects) > 0 {
		*err = errPartlyDone(*err, strings.Join(effects, "; ")).WithHint("Nothing of that is undone, so the same statement would do it a second time.")
	}
}

func errPartlyDone(cause error, effects string) *pgerr.Error {
	failure := *pgerr.From(cause)
	failure.Code, failure.Message = pgerr.PartlyDone, failure.Message+" (SQLSTATE "+string(failure.Code)+"), but "+effects
	return &failure
}
