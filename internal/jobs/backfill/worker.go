package backfill

import (
	"context"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/resource/pace"
)

// slots bounds the workers that hold memory at one time.
type slots struct {
	taken   chan struct{}
	waiting atomic.Int32
}

func newSlots(n int) *slots { return &slots{taken: make(chan struct{}, n)} }

// A worker runs one task, or helps with one, on one goroutine at a time.
type worker struct {
	*Config
	ctx   context.Context
	local *localWork
	shard base.ShardID
	pace  *pace.Worker
	slot  *slots      // where it holds one, if it does
	pool  *workerPool // nil unless it is in a pool
	times taskTimes
	task  *task // nil for a helper

	session   *bulk.Session // nil until it is needed
	exprBytes int64         // that the session's expressions are charged
	// Of a scan:
	companions []*localWork
	partitions []*partition // its own, and then those of its companions
	blockFiles []*blockFile // the session's, one of each
}

// queue marks a task that has done nothing yet as waiting, until the returned function is called.
// Meanwhile the dispatcher may give the task to another node.
func (w *worker) queue() (done func()) {
	began := time.Now()
	w.task.queued.Store(true)
	return func() {
		w.task.queued.Store(false)
		addSince(&w.times.Queued, began)
	}
}

// acquireFirstSlot is acquireSlot for a task that has done nothing yet.
func (w *worker) acquireFirstSlot(s *slots) error {
	defer w.queue()()
	return w.acquireSlot(s)
}

// acquireSlot waits for a slot, which the worker must release.
func (w *worker) acquireSlot(s *slots) error {
	if w.slot != nil {
		invariant.Violated("a worker for shard %d waits for a slot while it holds one", w.shard)
	}
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	w.local.waiting.Add(1)
	defer w.local.waiting.Add(-1)
	select {
	case s.taken <- struct{}{}:
		w.slot = s
		return nil
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
}

func (w *worker) releaseSlot() {
	if w.slot != nil {
		<-w.slot.taken
		w.slot = nil
	}
}

// openSession gives the worker a session, unless it has one.
func (w *worker) openSession() (err error) {
	if w.session != nil {
		return nil
	}
	setup := bulk.Setup{Shard: w.shard, Layout: *w.local.layout, Targets: []bulk.Target{w.local.target}, JobAge: time.Since(w.local.began)}
	for _, c := range w.companions {
		setup.Targets = append(setup.Targets, c.target)
	}
	w.blockFiles = nil
	for _, entries := range w.partitions {
		f := entries.newFile()
		w.blockFiles, setup.BlockFiles = append(w.blockFiles, f), append(setup.BlockFiles, f.path)
	}
	w.session, err = w.local.service.workers.Open(setup, w.supervise)
	return err
}

func (w *worker) closeSession() {
	if w.session != nil {
		w.session.Close()
		w.session = nil
		w.chargeExpressions(0)
	}
}

// supervise is the bulk.Supervisor of the worker's session.
func (w *worker) supervise(p *bulk.Progress) (fullPace bool, err error) {
	w.local.scanned.Add(p.Rows)
	for _, c := range w.companions {
		c.scanned.Add(p.Rows)
	}
	w.local.scanTime.Add(int64(p.ScanTime))
	w.local.loadTime.Add(int64(p.LoadTime))
	w.local.handled.Add(p.Entries)
	w.times.Throttled += p.Throttled
	w.chargeExpressions(p.ExprBytes)
	written := p.Written
	for _, b := range p.Blocks {
		if b.Extent != nil {
			w.partitions[b.Target].note(b.Destination, w.blockFiles[b.Target], *b.Extent)
			continue
		}
		spilled, err := w.partitions[b.Target].put(b.Destination, b.Data)
		if err != nil {
			return false, err
		}
		written += spilled
	}
	// A slow row must not hold up other jobs.
	if slot := w.slot; p.SlowRow && slot.waiting.Load() > w.local.waiting.Load() {
		w.releaseSlot()
		if err := w.acquireSlot(slot); err != nil {
			return false, err
		}
	}
	w.pace.Account(w.ctx, pace.Use{WorkerCPU: p.Worked, Written: written}, w.local.fullPace.Load())
	err = w.yield()
	return w.local.fullPace.Load(), err
}

// chargeExpressions makes the node's quota show what the session holds in the worker process.
func (w *worker) chargeExpressions(bytes int64) {
	if w.ExprMemory != nil && bytes > w.exprBytes {
		w.ExprMemory.Charge(bytes - w.exprBytes)
	} else if w.ExprMemory != nil && bytes < w.exprBytes {
		w.ExprMemory.Release(w.exprBytes - bytes)
	}
	w.exprBytes = bytes
}

// yield waits while the job is paused, and releases the worker's slot meanwhile. It fails once the
// task has been cancelled.
func (w *worker) yield() error {
	fault.Reach("backfill.yield")
	if resumed := w.local.resumed.Load(); resumed != nil {
		// A paused job must not hold up the others.
		slot := w.slot
		w.releaseSlot()
		select {
		case <-*resumed:
		case <-w.ctx.Done():
		}
		if slot != nil {
			return w.acquireSlot(slot)
		}
	}
	return context.Cause(w.ctx)
}
