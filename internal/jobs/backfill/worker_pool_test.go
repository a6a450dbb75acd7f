package backfill

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
)

// newPrimary returns a worker at full pace that holds one of the slots.
func newPrimary(t *testing.T, s *slots) *worker {
	w := newWorker(t, &localWork{service: newService(t, Config{}, 0)}, 0)
	must(t, w.acquireSlot(s))
	return w
}

// workForever is a worker's loop that never runs out of parts.
func workForever(w *worker) error {
	for !w.shouldStop() {
		w.addHelper()
		if err := w.yield(); err != nil {
			return err
		}
		runtime.Gosched()
	}
	return nil
}

// Each wait here would hang if it failed.
func TestAWorkerPoolFillsTheSlotsAndGivesThemUp(t *testing.T) {
	s := newSlots(3)
	primary := newPrimary(t, s)
	ctx, cancel := context.WithCancel(t.Context())
	primary.ctx = ctx
	var working atomic.Int32
	ended := make(chan error)
	go func() {
		ended <- primary.withPool(func(w *worker) error {
			if working.Add(1) > 3 {
				t.Error("more workers than slots")
			}
			defer working.Add(-1)
			return workForever(w)
		})
	}()
	awaitFull := func() {
		for working.Load() < 3 {
			runtime.Gosched()
		}
	}
	awaitFull()
	others := []*worker{newPrimary(t, s), newPrimary(t, s)} // take the helpers' slots
	for _, w := range others {
		w.releaseSlot()
	}
	awaitFull()

	primary.local.setControls(Controls{Paused: true, FullPace: true})
	for _, w := range []*worker{newPrimary(t, s), newPrimary(t, s), newPrimary(t, s)} { // and now the primary's too
		w.releaseSlot()
	}
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) || working.Load() != 0 || len(s.taken) != 0 {
		t.Errorf("%v, with %d workers and %d slots left", err, working.Load(), len(s.taken))
	}
}

// The part that a helper took is lost when it fails, even if the primary worker has met no error.
func TestAHelperThatFailsFailsTheTask(t *testing.T) {
	primary, broken := newPrimary(t, newSlots(2)), errors.New("broken")
	err := primary.withPool(func(w *worker) error {
		if w != primary {
			return broken
		}
		w.addHelper()
		return nil
	})
	if err != broken {
		t.Errorf("the task ended with %v", err)
	}
}
