package backfill

import (
	"context"
	"sync"
	"sync/atomic"

	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
)

// A workerPool is the worker that runs a task, and the helpers that take parts of that task in
// parallel. A helper needs a slot, as a task does, so helpers do not raise the bound on memory. It
// gets one only if no task is waiting and the CPU share has a core for it. More workers than that
// would only take turns, and evict each other's cache lines.
type workerPool struct {
	primary *worker
	ctx     context.Context
	fail    context.CancelCauseFunc
	loop    func(*worker) error
	helpers sync.WaitGroup
	grown   atomic.Bool
}

// withPool calls loop for w, which must hold a slot, and for each helper that is added. The loop
// takes parts of the task until none is left or its worker should stop. If there were helpers, w
// gives up its slot while it waits for them, and acquires one again.
func (w *worker) withPool(loop func(*worker) error) error {
	p := &workerPool{primary: w, loop: loop}
	outer, slot := w.ctx, w.slot
	p.ctx, p.fail = context.WithCancelCause(outer)
	defer p.fail(nil)
	w.ctx, w.pool = p.ctx, p
	p.work(w)
	w.ctx, w.pool = outer, nil
	if !p.grown.Load() {
		return context.Cause(p.ctx)
	}
	w.releaseSlot() // a helper that was paused may need this slot to finish
	p.helpers.Wait()
	if err := context.Cause(p.ctx); err != nil {
		return err
	}
	return w.acquireSlot(slot)
}

func (p *workerPool) work(w *worker) {
	if err := contain.Run(func() error { return p.loop(w) }); err != nil {
		p.fail(err)
	}
}

// addHelper starts a helper if w is in a pool, and a slot and a core are free. Call it
// when the task has parts left.
func (w *worker) addHelper() {
	p, slot := w.pool, w.slot
	if p == nil || len(slot.taken) >= w.cores() {
		return
	}
	select {
	case slot.taken <- struct{}{}:
	default:
		return
	}
	// While the job is paused, its workers give up their slots but keep their buffers. A helper
	// that took such a slot would allocate buffers of its own, beyond the memory budget.
	if w.local.resumed.Load() != nil {
		<-slot.taken
		return
	}
	p.grown.Store(true)
	helper := &worker{Config: w.Config, ctx: p.ctx, local: w.local, shard: w.shard, pace: w.local.service.governor.NewWorker(), slot: slot, pool: p}
	helper.companions, helper.partitions = w.companions, w.partitions
	p.helpers.Go(func() {
		defer helper.releaseSlot()
		fault.Reach("backfill.helper")
		p.work(helper)
	})
}

// shouldStop reports whether w is a helper that should take no further part of the task: another
// task waits for its slot, or the CPU share has fallen. The share fluctuates, so it must have
// halved.
func (w *worker) shouldStop() bool {
	return w.pool != nil && w != w.pool.primary && (w.slot.waiting.Load() > 0 || len(w.slot.taken) > 2*w.cores())
}

// cores returns how many workers of w's kind the CPU share can keep busy. w must hold a slot.
func (w *worker) cores() int { return w.coresFor(w.slot) }

func (w *worker) coresFor(s *slots) int {
	if w.local.fullPace.Load() {
		return cap(s.taken)
	}
	return int(min(w.local.service.workers.Cores(), float64(cap(s.taken))))
}
