package backfill

import (
	"context"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"ledgerline/internal/fault"
	"ledgerline/internal/pace"
	"ledgerline/internal/store"
)

// stride is how many entries a worker handles between looks at the clock.
const stride = 512

// slots bounds the workers that hold memory at one time.
type slots struct {
	taken   chan struct{}
	waiting atomic.Int32
}

func newSlots(n int) *slots { return &slots{taken: make(chan struct{}, n)} }

// A worker runs one task, or helps with one, on one goroutine at a time.
type worker struct {
	*Config
	ctx    context.Context
	job    *job
	shard  store.ShardID
	pace   *pace.Worker
	slot   *slots   // where it holds one, if it does
	crew   *crew    // nil unless it is in one
	untold int64    // entries not yet added to the job's tally
	found  findings // by its sweep
	spent  spent

	// Workers are made together, and each counts every entry. Side by side
	// in memory, they would take one cache line from each other's cores.
	_ cpu.CacheLinePad
}

// occupy waits for a slot. The worker must vacate it.
func (w *worker) occupy(s *slots) error {
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	select {
	case s.taken <- struct{}{}:
		w.slot = s
		return nil
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
}

func (w *worker) vacate() {
	if w.slot != nil {
		<-w.slot.taken
		w.slot = nil
	}
}

// count notes one entry of progress, and now and then yields.
func (w *worker) count(progress *atomic.Int64) error {
	if w.untold++; w.untold < stride {
		return nil
	}
	progress.Add(w.untold)
	w.untold = 0
	return w.yield()
}

// yield keeps to the pace, and waits while the job is paused. It fails once the
// task has ended.
func (w *worker) yield() error {
	fault.Reach("backfill.stride")
	w.pace.Yield(w.job.fullPace.Load())
	if resumed := w.job.resumed.Load(); resumed != nil {
		// A paused job must not hold up the others.
		slot := w.slot
		w.vacate()
		select {
		case <-*resumed:
		case <-w.ctx.Done():
		}
		if slot != nil {
			return w.occupy(slot)
		}
	}
	return context.Cause(w.ctx)
}
