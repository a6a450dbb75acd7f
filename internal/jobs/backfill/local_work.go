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

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/storage/spool"
)

// orphanTimeout is how long a node keeps a job that no dispatcher polls. It outlasts the election of a
// new dispatcher, who can then use the finished tasks.
const orphanTimeout = 30 * time.Second

// maxWorkerLosses is how often a task begins on one node because the worker process has ended.
// Then it fails, and goes to another replica.
const maxWorkerLosses = 3

var (
	errNoJob      = errors.New("the job is not running on this node")
	errStaleMap   = errors.New("this node has yet to learn of a split")
	errSuperseded = errors.New("another node has finished the task")

	jobsGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_backfill_jobs", Help: "Builds and checks that this node holds work for."})
	scannedRows = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_backfill_scanned_rows_total", Help: "Table rows read by finished scans."})
	loadedEntries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_backfill_loaded_entries_total", Help: "Index entries that this node wrote into files."})
)

// A localWork is one node's part of a job. Its tasks outlive the polls that started them, and
// their results are kept until the job ends.
type localWork struct {
	service *Service
	id      jobID
	began   time.Time
	primary base.IndexID
	target  bulk.Target
	unique  *Uniqueness       // see jobSpec
	layout  *hashspace.Layout // the dispatcher's, so that all nodes route the entries alike
	// incarnation is random. It tells this localWork from an earlier one for the same job, which
	// the node has forgotten and whose scans may have had other block boundaries.
	incarnation uint64

	ctx     context.Context
	cancel  context.CancelCauseFunc
	orphan  *time.Timer
	cleaned chan struct{} // closed once the job has ended and holds nothing

	// These are reported to the dispatcher: see counters.
	scanned, handled, polls, pulls, pulledBytes, copiedBytes atomic.Int64
	scanTime, loadTime                                       atomic.Int64
	workedBefore                                             time.Duration

	waiting     atomic.Int32  // its workers that wait for a slot
	sorts       atomic.Int32  // that have begun and not ended
	nextSort    chan struct{} // a semaphore, held by the task whose sort is next to begin
	sortEnded   chan struct{} // wakes that task
	fullPace    atomic.Bool
	resumed     atomic.Pointer[chan struct{}] // nil unless paused
	unreachable atomic.Pointer[[]base.NodeID] // as of the last poll
	companions  atomic.Pointer[[]jobID]       // likewise

	mu        sync.Mutex
	tasks     map[taskID]*task
	exchanges map[base.NodeID]*exchange
}

type taskID struct {
	kind  taskKind
	shard base.ShardID
}

// A task is running, or has ended. One that has failed is started again by the
// next try.
type task struct {
	try        uint64 // the dispatcher's latest; under localWork.mu
	cancel     context.CancelCauseFunc
	done       chan struct{}
	queued     atomic.Bool // it waits for its first slot
	delivering atomic.Bool // it has written its files, and waits for the replicas to have them
	result     result
	entries    *partition // what a scan made
	err        error
}

// join returns this node's part of the job that a jobSpec names, and starts it if need be.
func (s *Service) join(poll context.Context, o *jobSpec) (*localWork, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if local := s.jobs[o.ID]; local != nil && local.target.Hashing != o.Hashing {
		local.cancel(errNoJob) // its digests are of no use to this dispatcher
	} else if local != nil && local.ctx.Err() == nil {
		local.orphan.Reset(orphanTimeout)
		return local, nil
	}
	// A dispatcher cancels its polls before it discards the job. One whose handler runs late must not
	// start the job again, which would then stay for orphanTimeout.
	if s.ctx.Err() != nil || poll.Err() != nil {
		return nil, errNoJob
	}
	own, layout := s.config.Placement.Layout(), o.Layout
	if layout == nil {
		layout = hashspace.Even(own.Founded())
	}
	if own.Splits() < layout.Splits() {
		return nil, errStaleMap
	}
	local := &localWork{
		service:      s,
		id:           o.ID,
		began:        time.Now(),
		primary:      o.Table.Primary().ID,
		target:       bulk.Target{Table: o.Table, Index: o.ID.Index, Snapshot: o.ID.Snapshot, Hashing: o.Hashing},
		unique:       o.Unique,
		layout:       layout,
		incarnation:  rand.Uint64(),
		workedBefore: s.governor.Worked(),
		exchanges:    make(map[base.NodeID]*exchange),
		cleaned:      make(chan struct{}),
		nextSort:     make(chan struct{}, 1),
		sortEnded:    make(chan struct{}, 1),
		tasks:        make(map[taskID]*task),
	}
	local.ctx, local.cancel = context.WithCancelCause(s.ctx)
	local.orphan = time.AfterFunc(orphanTimeout, func() { local.cancel(errNoJob) })
	local.setControls(o.Controls)
	s.jobs[o.ID] = local
	jobsGauge.Inc()
	s.background.Go(local.cleanUp)
	return local, nil
}

// cleanUp waits for the job to end, and frees what it holds.
func (local *localWork) cleanUp() {
	<-local.ctx.Done()
	local.orphan.Stop()
	local.mu.Lock()
	tasks := slices.Collect(maps.Values(local.tasks)) // no more will start
	local.mu.Unlock()
	for _, t := range tasks {
		<-t.done
		if t.entries != nil {
			t.entries.close()
		}
	}
	s := local.service
	s.mu.Lock()
	if s.jobs[local.id] == local { // and not a later job with the same id
		delete(s.jobs, local.id)
	}
	s.mu.Unlock()
	jobsGauge.Dec()
	close(local.cleaned)
}

func (s *Service) find(id jobID) *localWork {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.jobs[id]
}

func (local *localWork) setControls(controls Controls) {
	local.fullPace.Store(controls.FullPace)
	if controls.Paused {
		defer fault.Reach("backfill.paused")
		local.resumed.CompareAndSwap(nil, new(make(chan struct{})))
	} else if resumed := local.resumed.Swap(nil); resumed != nil {
		close(*resumed)
	}
}

// start returns the wanted tasks of one kind, and starts those that are neither running nor done.
// It starts them under one hold of local.mu, so that the first pull of any of them can ask for the
// others' entries too.
func (local *localWork) start(kind taskKind, wanted []assignment, scanners []base.NodeID) ([]*task, error) {
	local.mu.Lock()
	defer local.mu.Unlock()
	if local.ctx.Err() != nil {
		return nil, errNoJob
	}
	tasks := make([]*task, len(wanted))
	for i, a := range wanted {
		id := taskID{kind, a.Shard}
		t := local.tasks[id]
		if t == nil || t.ended() && t.err != nil && (a.Try == 0 || a.Try != t.try) {
			ctx, cancel := context.WithCancelCause(local.ctx)
			t = &task{cancel: cancel, done: make(chan struct{})}
			local.tasks[id] = t
			go local.run(ctx, id, t, a.HasSSTSet, scanners)
		}
		t.try = cmp.Or(a.Try, t.try)
		tasks[i] = t
	}
	return tasks, nil
}

// abandon cancels the tasks of some tries. If such a task is asked for later, it starts again.
func (local *localWork) abandon(tries []uint64) {
	local.mu.Lock()
	defer local.mu.Unlock()
	for _, t := range local.tasks {
		if slices.Contains(tries, t.try) {
			t.cancel(errSuperseded)
		}
	}
}

func (local *localWork) run(ctx context.Context, id taskID, t *task, hasSSTSet bool, scanners []base.NodeID) {
	defer close(t.done)
	defer t.cancel(nil)
	began := time.Now()
	w := &worker{Config: &local.service.config, ctx: ctx, local: local, shard: id.shard, pace: local.service.governor.NewWorker(), task: t}
	for range maxWorkerLosses {
		t.result = result{}
		t.err = spool.Explain(w.perform(id.kind, t, hasSSTSet, scanners))
		if !errors.Is(t.err, bulk.ErrLost) || !async.Sleep(ctx, retryPause) {
			break
		}
	}
	w.times.Took = time.Since(began)
	w.times.Throttled += w.pace.Throttled()
	t.result.Times = w.times
	w.times.export(id.kind)
	slog.Debug("backfill: a task ended", "index", local.id.Index, "kind", id.kind.String(), "shard", id.shard, "times", w.times, "error", t.err)
	if id.kind == loadTask && t.err == nil {
		local.verifyEarly(id.shard, t.result.HasSSTSet)
	}
	if t.err != nil && ctx.Err() == nil && !isRoutine(t.err) {
		slog.Warn("backfill: a task failed", "index", local.id.Index, "shard", id.shard, "error", t.err)
	}
}

// verifyEarly begins the verification of a shard that this node loads. The dispatcher will ask for it, but only after the last load.
func (local *localWork) verifyEarly(shard base.ShardID, hasSSTSet bool) {
	_, _ = local.start(verifyTask, []assignment{{Shard: shard, HasSSTSet: hasSSTSet}}, nil)
}

// isRoutine reports whether a task's error is not worth logging: the dispatcher asked the wrong
// replica, which is how it finds the right one, or the build has ended.
func isRoutine(err error) bool {
	routine := []error{shard.ErrRedirected, shard.ErrNoReplica, errBehind, shard.ErrNotPinned}
	return slices.ContainsFunc(routine, func(target error) bool { return errors.Is(err, target) })
}

func (w *worker) perform(kind taskKind, t *task, hasSSTSet bool, scanners []base.NodeID) (err error) {
	defer contain.Catch(&err)
	switch kind {
	case scanTask:
		t.entries, err = w.scan(&t.result)
	case loadTask:
		t.result.HasSSTSet, err = w.load(scanners)
	case verifyTask:
		err = w.verify(hasSSTSet, &t.result)
	case compareTask:
		err = w.compare(scanners, &t.result)
	case duplicatesTask:
		t.result.Duplicates, err = w.findDuplicates()
	case sampleTask:
		err = w.sample(&t.result)
	default:
		err = fmt.Errorf("unknown step %d", kind)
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
	var ended []*localWork
	s.mu.Lock()
	for id, local := range s.jobs {
		if id.Index == request.Index && id.ReadOnlyID == request.ReadOnlyID {
			local.cancel(errNoJob)
			ended = append(ended, local)
		}
	}
	s.mu.Unlock()
	for _, local := range ended {
		select {
		case <-local.cleaned:
		case <-ctx.Done():
		}
	}
	return &wire.Empty{}, nil
}

// isPermanent reports whether an error would recur on any replica at any time. A full
// disk counts as permanent, so that a build fails and frees its space instead of waiting.
func isPermanent(err error) bool {
	e, ok := errors.AsType[*pgerr.Error](err)
	if !ok {
		return false
	}
	switch e.Code {
	case pgerr.CannotConnectNow, pgerr.AdminShutdown, pgerr.QueryCanceled, pgerr.SerializationFailure, pgerr.CompletionUnknown,
		pgerr.InsufficientResources:
		return false
	}
	return true
}
