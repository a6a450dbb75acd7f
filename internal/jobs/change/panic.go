package change

import (
	"context"
	"errors"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/pgerr"
)

// A panic in a job would recur on each node that took the job over. So it fails the job, which is rolled back as if it
// had been cancelled. A job that is past cancelling, or is being rolled back, has only the way forward. It tries its
// step again and again, and shows the panic as what it waits for, until a corrected binary becomes the owner.

var errPastCancelling = errors.New("the job cannot be cancelled")

// abort fails the job for a panic, or else waits before the work that has panicked is tried again.
func (r *run) abort(ctx context.Context, cause *pgerr.Error) {
	err := contain.Run(func() error {
		return r.amend(ctx, r.current().ID, func(j *job) error {
			if j.Error != nil || j.ended() || j.Closing || !j.rules().cancellable() {
				return errPastCancelling
			}
			j.Error = cause
			return nil
		})
	})
	if err != nil {
		r.waiting.setText(cause.Error())
		async.Sleep(ctx, contain.RetryDelay)
	}
}

// beside starts work that runs beside the job's steps. Its panic counts as a step's, and it starts again, since a rollback may need it.
func (r *run) beside(ctx context.Context, work func(context.Context)) {
	r.working.Go(func() {
		for ctx.Err() == nil {
			cause := contain.Panic(contain.Do(func() { work(ctx) }))
			if cause == nil {
				return
			}
			r.abort(ctx, cause)
		}
	})
}

// blame answers the proposals of a version whose making has panicked. If there were several, they are to come again one by one.
func (p *publisher) blame(cause error) {
	if len(p.taken) > 1 {
		p.suspects, cause = len(p.taken), errStale
	}
	for _, m := range p.taken {
		select {
		case m.outcome <- cause:
		default: // it has had its answer
		}
	}
	p.left = nil
}
