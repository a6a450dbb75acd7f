package change

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/backfill"
	"ledgerline/internal/control"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
)

// A step that fails is tried again for as long as it takes, at these intervals.
const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

var endedJobs = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "ledgerline_change_jobs_total", Help: "Schema changes that this node saw to their end."}, []string{"status"})

// A run takes one job through its steps.
type run struct {
	*owner
	waiting  wait
	reported *backfill.Progress // owner.report's
	laps     laps

	mu        sync.Mutex
	job       job  // the newest record seen
	step      step // the one under way
	interrupt context.CancelFunc
	built     backfill.Progress
}

func (r *run) drive(ctx context.Context) {
	// The record that began the run may be an old one, of a job that has ended.
	for err, delay := errStale, time.Duration(0); ctx.Err() == nil; {
		if err != nil {
			err = r.reload(ctx)
		}
		if j := r.current(); j.ended() || pgerr.Is(err, pgerr.UndefinedObject) {
			return
		}
		before := r.current().revision
		if err == nil {
			err = r.takeStep(ctx)
		}
		if err == nil || r.current().revision != before {
			delay = 0
			continue
		}
		if !errors.Is(err, errStale) {
			r.waiting.say(err.Error())
		}
		delay = min(max(2*delay, minRetryDelay), maxRetryDelay)
		control.Sleep(ctx, delay)
	}
}

// takeStep does the job's next step, unless the record comes to call for another.
func (r *run) takeStep(ctx context.Context) error {
	ctx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	r.mu.Lock()
	j := r.job
	r.step, r.interrupt = j.next(), interrupt
	r.mu.Unlock()

	var err error
	switch fault.Reach(j.faultPoint()); j.next() {
	case stepMove:
		err = r.move(ctx, j)
	case stepSnapshot:
		err = r.chooseSnapshot(ctx, j)
	case stepBackfill:
		err = r.backfill(ctx, j)
	case stepPublish:
		err = r.publish(ctx, j)
	case stepRest:
		r.waiting.set(nil)
		<-ctx.Done()
	case stepFinish:
		err = r.finish(ctx, j)
	}
	if err != nil && ctx.Err() != nil {
		return errStale
	}
	return err
}

// faultPoint names where the job stands, such as "change.up.write-only".
func (j *job) faultPoint() string {
	switch {
	case !j.started():
		return "change.queued"
	case !j.concernsIndex():
		return "change.table"
	case j.Kind == createIndex && j.Error == nil:
		return "change.up." + j.State.String()
	default:
		return "change.down." + j.State.String()
	}
}

func (r *run) move(ctx context.Context, j job) error {
	if j.Error != nil && j.Snapshot != 0 && j.State.Inserts() {
		r.Backfill.Discard(ctx, j.Index)
	}
	return r.propose(ctx, j)
}

// lapName names the move that the job has just made.
func (j *job) lapName() string {
	if j.concernsIndex() {
		return j.State.String()
	}
	return "publish"
}

// propose publishes the job's next move.
func (r *run) propose(ctx context.Context, j job, conditions ...clientv3.Cmp) error {
	r.waiting.set(r.publisher.waiting.String)
	defer r.waiting.set(nil)
	moved, err := r.publisher.propose(ctx, j, conditions)
	if err == nil {
		r.observe(moved)
	}
	// The watch may have told of the move first, and so interrupted the proposal.
	if now := r.current(); now.Version != j.Version {
		r.laps.end(now.lapName())
	}
	return err
}

// save changes the job's record without publishing a version.
func (r *run) save(ctx context.Context, j job, also ...clientv3.Op) (err error) {
	if j.revision, err = r.write(ctx, []clientv3.Cmp{j.unchanged()}, append(also, j.put())...); err == nil {
		r.observe(j)
	}
	return err
}

// insist ends a long step. It calls end with the newest record until that
// works, so that a change of pace or a slow etcd does not cost the step's work.
// It stops if the record calls for another step, which ends ctx.
func (r *run) insist(ctx context.Context, end func(job) error) error {
	for {
		j := r.current()
		if ctx.Err() != nil {
			return errStale
		}
		if end(j) == nil {
			return nil
		}
		for control.Sleep(ctx, minRetryDelay) && r.reload(ctx) != nil {
		}
	}
}

// fail has the job rolled back.
func (r *run) fail(ctx context.Context, cause *pgerr.Error, also ...clientv3.Op) error {
	return r.insist(ctx, func(j job) error {
		j.Error = cause
		return r.save(ctx, j, also...)
	})
}

// finish reports the job as ended, once that is true on every node.
func (r *run) finish(ctx context.Context, j job) error {
	if err := r.settle(ctx, j.Version, &r.waiting); err != nil {
		return err
	}
	// Whatever begins after the client has been told must qualify for the index.
	if err := r.Clock.WaitPast(ctx, j.ReadableAt); err != nil {
		return err
	}
	now, err := r.Clock.Now()
	if err != nil {
		return err
	}
	r.laps.end("settle")
	j.Profile = r.laps.after(j.Profile)
	j.FinishedAt, j.NewTable, j.NewIndex = now.Latest.Time(), nil, nil
	ops := append(j.gateOps(),
		clientv3.OpDelete(j.ID.key(activePrefix)),
		clientv3.OpDelete(j.ID.key(progressPrefix)),
		putJSON(j.ID.key(endedPrefix), j))
	if j.revision, err = r.write(ctx, []clientv3.Cmp{j.unchanged()}, ops...); err != nil {
		return err
	}
	r.observe(j)
	nudge(r.sweepNow)
	endedJobs.WithLabelValues(j.status()).Inc()
	slog.Info("schema change ended", "job", j.ID, "kind", j.Kind, "name", j.Name, "status", j.status(), "took", j.FinishedAt.Sub(j.StartedAt), "profile", j.Profile)
	return nil
}

func (r *run) reload(ctx context.Context) error {
	j, err := r.load(ctx, r.current().ID)
	if err == nil {
		r.observe(j)
	}
	return err
}

// observe takes in a record, from whatever source, if it is news.
func (r *run) observe(j job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if j.revision <= r.job.revision {
		return
	}
	r.job = j
	if r.interrupt != nil && (j.next() != r.step || j.ended()) {
		r.interrupt()
	}
}

func (r *run) current() job {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.job
}

func (r *run) progress() backfill.Progress {
	r.mu.Lock()
	progress := r.built
	r.mu.Unlock()
	progress.WaitingFor = cmp.Or(r.waiting.String(), progress.WaitingFor)
	return progress
}
