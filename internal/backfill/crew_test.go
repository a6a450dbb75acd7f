package backfill

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"ledgerline/internal/pace"
)

// newChief returns a worker at full pace that holds one of the slots.
func newChief(t *testing.T, s *slots) *worker {
	governor := pace.NewGovernor(t.Context())
	w := &worker{ctx: t.Context(), job: &job{service: &Service{governor: governor}}, pace: governor.NewWorker()}
	w.job.fullPace.Store(true)
	must(t, w.occupy(s))
	return w
}

// labour is a shift that never runs out of parts.
func labour(w *worker) error {
	for !w.dismissed() {
		w.recruit()
		if err := w.yield(); err != nil {
			return err
		}
		runtime.Gosched()
	}
	return nil
}

// Each wait here would hang if it failed.
func TestACrewFillsTheSlotsAndGivesWay(t *testing.T) {
	s := newSlots(3)
	chief := newChief(t, s)
	ctx, cancel := context.WithCancel(t.Context())
	chief.ctx = ctx
	var working atomic.Int32
	ended := make(chan error)
	go func() {
		ended <- chief.withCrew(func(w *worker) error {
			if working.Add(1) > 3 {
				t.Error("more workers than slots")
			}
			defer working.Add(-1)
			return labour(w)
		})
	}()
	awaitFull := func() {
		for working.Load() < 3 {
			runtime.Gosched()
		}
	}
	awaitFull()
	others := []*worker{newChief(t, s), newChief(t, s)} // take the helpers' slots
	for _, w := range others {
		w.vacate()
	}
	awaitFull()

	chief.job.steer(Steering{Paused: true, FullPace: true})
	for _, w := range []*worker{newChief(t, s), newChief(t, s), newChief(t, s)} { // and now the chief's too
		w.vacate()
	}
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) || working.Load() != 0 || len(s.taken) != 0 {
		t.Errorf("%v, with %d workers and %d slots left", err, working.Load(), len(s.taken))
	}
}

// The part that a helper took is lost with it, even if the chief has seen nothing amiss.
func TestAHelpersFailureIsTheTasks(t *testing.T) {
	chief, broken := newChief(t, newSlots(2)), errors.New("broken")
	err := chief.withCrew(func(w *worker) error {
		if w != chief {
			return broken
		}
		w.recruit()
		return nil
	})
	if err != broken {
		t.Errorf("the task ended with %v", err)
	}
}
