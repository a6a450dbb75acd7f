package sql

import (
	"cmp"
	"context"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
)

const (
	// submitGrace is how long a job's submission may go on after its statement is
	// cancelled. Giving up at once could leave a running job whose id nobody knows.
	submitGrace = 5 * time.Second

	// rollbackTimeout is how long a cancelled statement waits for its job to be rolled back.
	rollbackTimeout = time.Minute
)

// A submitFunc records a schema-change job in the control plane.
type submitFunc func(context.Context, *change.Jobs) (change.JobID, error)

// A schemaChange is a DDL statement that has been checked. It has one job for each
// object that the statement names, and runs them one after another.
type schemaChange struct {
	jobs    *change.Jobs
	notices notifier
	detach  bool // do not wait for the jobs to finish

	command string
	submits []submitFunc
	skipOn  pgerr.Code // the error that IF EXISTS or IF NOT EXISTS turns into a notice

	confirmSkip func(context.Context) error // comes before that notice
}

// run runs the jobs, and calls report for each that has finished or been detached.
func (c *schemaChange) run(ctx context.Context, report func(change.JobID) error) error {
	changed := false
	for i, submit := range c.submits {
		id, err := c.runJob(ctx, submit)
		if err == nil {
			err = report(id)
		} else if pgerr.Is(err, c.skipOn) {
			err = cmp.Or(c.confirmSkip(ctx), err)
		}
		switch {
		case err == nil:
			changed = true
		case pgerr.Is(err, c.skipOn):
			c.notices.notice(pgerr.New(c.skipOn, "%v, skipping", err))
		case changed: // the error's own code would tell the client that nothing was done
			return pgerr.New(pgerr.CompletionUnknown, "%s stopped after %d of its %d objects: %v", c.command, i, len(c.submits), err)
		default:
			return err
		}
	}
	return nil
}

// runJob submits a job and waits for its outcome. A cancel request or a timeout rolls
// the job back. Whatever else ends the wait, such as a lost connection, leaves it running.
func (c *schemaChange) runJob(ctx context.Context, submit submitFunc) (change.JobID, error) {
	if err := context.Cause(ctx); err != nil {
		return 0, err
	}
	submitting, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { time.AfterFunc(submitGrace, func() { cancel(context.Cause(ctx)) }) })()
	id, err := submit(submitting, c.jobs)
	if err != nil || c.detach && ctx.Err() == nil {
		return id, err
	}

	err = c.jobs.Wait(ctx, id)
	cause := context.Cause(ctx)
	if err == nil || !pgerr.Is(cause, pgerr.QueryCanceled) {
		return id, err
	}
	rollingBack, stop := context.WithTimeout(context.WithoutCancel(ctx), rollbackTimeout)
	defer stop()
	return id, c.jobs.Abandon(rollingBack, id, pgerr.From(cause))
}
