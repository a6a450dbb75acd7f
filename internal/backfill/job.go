package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/fault"
	"ledgerline/internal/shard"
	"ledgerline/internal/spool"
	"ledgerline/internal/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// orphanPatience is how long a node keeps a job that no owner asks about. It
// outlasts the election of a new owner, who can then use what is done.
const orphanPatience = 30 * time.Second

var (
	errNoJob  = errors.New("the job is not running on this node")
	errBeaten = errors.New("another node has finished the task")

	jobsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_backfill_jobs", Help: "Builds and checks that this node holds work for."})
	scannedRows = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_backfill_scanned_rows_total", Help: "Table rows read by finished scans."})
	loadedEntries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_backfill_loaded_entries_total", Help: "Index entries that this node wrote into files."})
)

// A job is one node's share of a build or a query. Its tasks outlive the calls
// that started them, and their results are kept until the job ends.
type job struct {
	service *Service
	id      jobID
	began   time.Time
	primary store.IndexID
	index   *codec.Index
	// edition tells this job's blocks from those of one with the same id that
	// the node has forgotten, and that may have been cut elsewhere.
	edition uint64

	ctx     context.Context
	cancel  context.CancelCauseFunc
	orphan  *time.Timer
	cleaned chan struct{} // closed once the job has ended and holds nothing

	// See tally.
	scanned, handled, polls, pulls, pulledBytes, copiedBytes atomic.Int64
	workedBefore                                             time.Duration

	fullPace atomic.Bool
	resumed  atomic.Pointer[chan struct{}]      // nil unless paused
	silent   atomic.Pointer[[]transport.NodeID] // as of the last poll

	mu        sync.Mutex
	tasks     map[taskID]*task
	exchanges map[transport.NodeID]*exchange
}

type taskID struct {
	step  step
	shard store.ShardID
}

// A task is running, or has ended. One that has failed is started again by the
// next try.
type task struct {
	try     uint64 // the owner's latest; under job.mu
	cancel  context.CancelCauseFunc
	done    chan struct{}
	result  result
	entries *partition // what a scan made
	err     error
}

// join returns the job that an order names, and starts it if need be.
func (s *Service) join(o *order) (*job, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if j := s.jobs[o.ID]; j != nil && j.ctx.Err() == nil {
		j.orphan.Reset(orphanPatience)
		return j, nil
	}
	if s.ctx.Err() != nil {
		return nil, errNoJob
	}
	j := &job{
		service:      s,
		id:           o.ID,
		began:        time.Now(),
		primary:      o.Table.Primary().ID,
		index:        codec.NewTable(o.Table).Index(o.ID.Index),
		edition:      rand.Uint64(),
		workedBefore: s.governor.Worked(),
		exchanges:    make(map[transport.NodeID]*exchange),
		cleaned:      make(chan struct{}),
		tasks:        make(map[taskID]*task),
	}
	j.ctx, j.cancel = context.WithCancelCause(s.ctx)
	j.orphan = time.AfterFunc(orphanPatience, func() { j.cancel(errNoJob) })
	j.steer(o.Steering)
	s.jobs[o.ID] = j
	jobsGauge.Inc()
	s.background.Go(j.cleanUp)
	return j, nil
}

// cleanUp waits for the job to end, and frees what it holds.
func (j *job) cleanUp() {
	<-j.ctx.Done()
	j.orphan.Stop()
	j.mu.Lock()
	tasks := slices.Collect(maps.Values(j.tasks)) // no more will start
	j.mu.Unlock()
	for _, t := range tasks {
		if <-t.done; t.entries != nil {
			t.entries.close()
		}
	}
	j.service.forget(j)
	jobsGauge.Dec()
	close(j.cleaned)
}

func (s *Service) forget(j *job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.jobs[j.id] == j {
		delete(s.jobs, j.id)
	}
}

func (s *Service) find(id jobID) *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.jobs[id]
}

func (j *job) steer(steering Steering) {
	j.fullPace.Store(steering.FullPace)
	if steering.Paused {
		defer fault.Reach("backfill.paused")
		j.resumed.CompareAndSwap(nil, new(make(chan struct{})))
	} else if resumed := j.resumed.Swap(nil); resumed != nil {
		close(*resumed)
	}
}

// start returns the tasks of one step, and starts those that are neither running
// nor done. It does so all at once, so that they find each other.
func (j *job) start(step step, wanted []assignment, scanners []transport.NodeID) ([]*task, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.ctx.Err() != nil {
		return nil, errNoJob
	}
	tasks := make([]*task, len(wanted))
	for i, a := range wanted {
		id := taskID{step, a.Shard}
		t := j.tasks[id]
		if t == nil || t.ended() && t.err != nil && (a.Try == 0 || a.Try != t.try) {
			ctx, cancel := context.WithCancelCause(j.ctx)
			t = &task{cancel: cancel, done: make(chan struct{})}
			j.tasks[id] = t
			go j.run(ctx, id, t, a.Installed, scanners)
		}
		t.try = cmp.Or(a.Try, t.try)
		tasks[i] = t
	}
	return tasks, nil
}

// abandon stops the tasks of some tries. One that is wanted after all starts again.
func (j *job) abandon(tries []uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, t := range j.tasks {
		if slices.Contains(tries, t.try) {
			t.cancel(errBeaten)
		}
	}
}

func (j *job) run(ctx context.Context, id taskID, t *task, installed bool, scanners []transport.NodeID) {
	defer close(t.done)
	defer t.cancel(nil)
	began := time.Now()
	w := &worker{Config: &j.service.config, ctx: ctx, job: j, shard: id.shard, pace: j.service.governor.NewWorker()}
	t.err = spool.Explain(w.perform(id.step, t, installed, scanners))
	w.spent.Took, w.spent.Resting = time.Since(began), w.pace.Rested()
	t.result.Spent = w.spent
	if t.err != nil && ctx.Err() == nil && !isRoutine(t.err) {
		slog.Warn("backfill: a task failed", "index", j.id.Index, "shard", id.shard, "error", t.err)
	}
}

// isRoutine reports whether a task failed only for being asked of the wrong
// replica, which is how an owner finds the right one, or for outliving its build.
func isRoutine(err error) bool {
	routine := []error{shard.ErrRedirected, shard.ErrNoReplica, errBehind, shard.ErrNotPinned}
	return slices.ContainsFunc(routine, func(target error) bool { return errors.Is(err, target) })
}

func (w *worker) perform(step step, t *task, installed bool, scanners []transport.NodeID) (err error) {
	switch step {
	case scanStep:
		t.entries, err = w.scan(&t.result)
	case loadStep:
		t.result.Installed, err = w.load(scanners)
	case verifyStep:
		t.result.Digest, err = w.verify(installed)
	case compareStep:
		err = w.compare(scanners, &t.result)
	case duplicatesStep:
		t.result.Clashes, err = w.findClashes()
	case sampleStep:
		err = w.sample(&t.result)
	default:
		err = fmt.Errorf("unknown step %d", step)
	}
	return err
}

func (t *task) wait(ctx context.Context) error {
	select {
	case <-t.done:
		return t.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (t *task) ended() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

func (s *Service) handleDiscard(ctx context.Context, request *discardRequest) (*wire.Empty, error) {
	var ended []*job
	s.mu.Lock()
	for id, j := range s.jobs {
		if id.Index == request.Index && id.Query == request.Query {
			j.cancel(errNoJob)
			ended = append(ended, j)
		}
	}
	s.mu.Unlock()
	for _, j := range ended {
		select {
		case <-j.cleaned:
		case <-ctx.Done():
		}
	}
	return &wire.Empty{}, nil
}
