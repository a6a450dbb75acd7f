package backfill

import (
	"context"
	"sync"
	"sync/atomic"

	"ledgerline/internal/fault"
)

// A crew is a task's worker and its helpers, who take parts of its work side by
// side. A helper needs a slot, as a task does, so memory has the same bound. It
// gets one only if no task wants it and the pace has a core for it: more workers
// than that would only take turns, and cool each other's caches.
type crew struct {
	chief   *worker
	ctx     context.Context
	fail    context.CancelCauseFunc
	shift   func(*worker) error
	helpers sync.WaitGroup
	grown   atomic.Bool
}

// withCrew calls shift for w, which holds a slot, and for each helper that is
// recruited. A shift takes parts until none is left or its worker is dismissed.
func (w *worker) withCrew(shift func(*worker) error) error {
	c := &crew{chief: w, shift: shift}
	outer, slot := w.ctx, w.slot
	c.ctx, c.fail = context.WithCancelCause(outer)
	defer c.fail(nil)
	w.ctx, w.crew = c.ctx, c
	c.work(w)
	w.ctx, w.crew = outer, nil
	if !c.grown.Load() {
		return context.Cause(c.ctx)
	}
	w.vacate() // the helpers may be paused, or need it to go on after a pause
	c.helpers.Wait()
	if err := context.Cause(c.ctx); err != nil {
		return err
	}
	return w.occupy(slot)
}

func (c *crew) work(w *worker) {
	if err := c.shift(w); err != nil {
		c.fail(err)
	}
}

// recruit starts a helper, if there is room for one. Call it when parts are left.
func (w *worker) recruit() {
	c, slot := w.crew, w.slot
	if len(slot.taken) >= w.cores() {
		return
	}
	select {
	case slot.taken <- struct{}{}:
	default:
		return
	}
	if w.job.resumed.Load() != nil { // the slot may be a paused member's, who keeps its memory
		<-slot.taken
		return
	}
	c.grown.Store(true)
	helper := &worker{Config: w.Config, ctx: c.ctx, job: w.job, shard: w.shard, pace: w.job.service.governor.NewWorker(), slot: slot, crew: c}
	c.helpers.Go(func() {
		defer helper.vacate()
		fault.Reach("backfill.helper")
		c.work(helper)
	})
}

// dismissed reports whether w is a helper that should take no further part. The
// share swings, so it may stay until that has halved.
func (w *worker) dismissed() bool {
	return w != w.crew.chief && (w.slot.waiting.Load() > 0 || len(w.slot.taken) > 2*w.cores())
}

// cores returns how many of the slots, of which w holds one, the pace can keep busy.
func (w *worker) cores() int {
	if w.job.fullPace.Load() {
		return cap(w.slot.taken)
	}
	return int(min(w.job.service.governor.Share(), float64(cap(w.slot.taken))))
}
