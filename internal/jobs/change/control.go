package change

import (
	"context"
	"errors"
	"reflect"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/table/gate"
)

// rereadInterval is the fallback for a change that a watch fails to report.
const rereadInterval = time.Second

// Wait returns nil once the job is done on every node, or its error once it has
// been rolled back. If ctx ends first, the job goes on.
func (js *Jobs) Wait(ctx context.Context, id JobID) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan struct{}, 1)
	go js.Plane.Signal(watching, id.key(endedPrefix), func() { wake(ended) })
	for heard := time.Now(); ; {
		switch j, err := js.load(ctx, id); {
		case err == nil && j.ended() && j.Error != nil:
			return j.Error
		case err == nil && j.ended():
			return nil
		case err == nil:
			heard = time.Now()
		case pgerr.Is(err, pgerr.UndefinedObject):
			return err
		case time.Since(heard) > outageTimeout:
			return errOutcomeUnknown(id)
		}
		select {
		case <-ended:
		case <-time.After(rereadInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// LockedIndex returns the primary index whose rows a job is now locking, to change them or to give them a volatile default.
// It returns 0 if there is none, or if that cannot be learned just now.
func (js *Jobs) LockedIndex(ctx context.Context, id JobID) base.IndexID {
	j, err := js.load(ctx, id)
	if err != nil || j.Phase != filling && j.next() != stepBatches {
		return 0
	}
	schema, err := js.Leases.Newest(ctx)
	if err != nil || schema.TableByID(j.Table) == nil {
		return 0
	}
	return schema.TableByID(j.Table).Primary().ID
}

// AwaitCommit is Wait for a job whose transaction's rows may have committed, so that it is too late to cancel it.
func (js *Jobs) AwaitCommit(ctx context.Context, id JobID) error {
	err := js.Wait(ctx, id)
	if err != nil && ctx.Err() != nil {
		return errOutcomeUnknown(id)
	}
	return err
}

var errClosing = errors.New("the job is closing its gate")

// Cancel has a job rolled back. It does not wait for that, but it does wait for a
// build that is closing its gate, since only then is it known whether it is too late.
func (js *Jobs) Cancel(ctx context.Context, id JobID) error {
	for {
		if err := js.tryCancel(ctx, id); !errors.Is(err, errClosing) {
			return err
		}
		if !async.Sleep(ctx, minRetryDelay) {
			return context.Cause(ctx)
		}
	}
}

func (js *Jobs) tryCancel(ctx context.Context, id JobID) error {
	return js.amend(ctx, id, func(j *job) error {
		switch {
		case j.cancelled():
			return nil
		case gate.IsInconclusive(j.Error) && !j.ended(): // it is being rolled back, but would then start again
		case j.Error != nil && !j.ended():
			j.SkipSearch = true
			return nil
		case j.ended():
			return errEnded(id)
		case j.Closing:
			return errClosing
		case !j.rules().cancellable():
			return pgerr.New(pgerr.NotInPrerequisiteState, "job %d has gone too far to be cancelled", id)
		}
		j.Error = pgerr.New(pgerr.QueryCanceled, "job %d was cancelled", id)
		return nil
	})
}

// Abandon cancels a job for a client that has stopped waiting, and returns what
// to tell it. That is cause only if the job is certain to be rolled back: it may
// be too late, or etcd may be out of reach until ctx ends.
func (js *Jobs) Abandon(ctx context.Context, id JobID, cause *pgerr.Error) error {
	err := js.Cancel(ctx, id)
	for pgerr.Is(err, pgerr.CannotConnectNow) && async.Sleep(ctx, minRetryDelay) {
		err = js.Cancel(ctx, id)
	}
	doomed := err == nil
	switch err := js.Wait(ctx, id); {
	case pgerr.Is(err, pgerr.QueryCanceled):
		return cause
	case err == nil || ctx.Err() == nil && !pgerr.Is(err, pgerr.CompletionUnknown):
		return err // the job has succeeded, or failed for another reason
	case doomed:
		return cause.WithDetail("Job %d has not ended yet: see ledgerline.jobs.", id)
	}
	return errOutcomeUnknown(id)
}

func (j *header) cancelled() bool { return j.Error != nil && j.Error.Code == pgerr.QueryCanceled }

// Pause stops an index job where it is, unless its index would go on refusing
// writes there without being readable. A rollback goes on regardless.
func (js *Jobs) Pause(ctx context.Context, id JobID) error {
	return js.amendIndexJob(ctx, id, func(j *job) { j.Paused = true })
}

// Resume undoes Pause.
func (js *Jobs) Resume(ctx context.Context, id JobID) error {
	return js.amendIndexJob(ctx, id, func(j *job) { j.Paused = false })
}

// SetPace says whether a build yields to the traffic ("auto") or not ("full").
func (js *Jobs) SetPace(ctx context.Context, id JobID, pace string) error {
	if pace != "auto" && pace != "full" {
		return pgerr.New(pgerr.InvalidParameterValue, "unknown pace %q", pace).WithHint("Use 'auto' or 'full'.")
	}
	return js.amendIndexJob(ctx, id, func(j *job) { j.FullPace = pace == "full" })
}

func (js *Jobs) amendIndexJob(ctx context.Context, id JobID, change func(*job)) error {
	return js.amend(ctx, id, func(j *job) error {
		switch {
		case j.ended():
			return errEnded(id)
		case !j.rules().steerable():
			return pgerr.New(pgerr.NotInPrerequisiteState, "job %d is not an index change", id)
		}
		change(j)
		return nil
	})
}

func errEnded(id JobID) error {
	return pgerr.New(pgerr.NotInPrerequisiteState, "job %d has already ended", id)
}

// amend changes a job's record by compare-and-swap. It goes round again if the
// record has changed meanwhile, which may be by its own unconfirmed write.
func (js *Jobs) amend(ctx context.Context, id JobID, change func(*job) error) error {
	for {
		before, err := js.load(ctx, id)
		if err != nil {
			return err
		}
		after := before
		if err := change(&after); err != nil || reflect.DeepEqual(after, before) {
			return err
		}
		reply, err := control.RetryIdempotent(js.Plane.Txn(ctx).If(before.unchanged()).Then(after.put()).Commit)
		if err != nil || reply.Succeeded {
			return err
		}
	}
}

// wake signals the one receiver of a channel of capacity 1, without blocking.
func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
