package admission

import (
	"context"
	"errors"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/base/pgerr"
)

// A fixture is a controller with two slots, on cores whose spare capacity the test sets. Time is
// package synctest's, so every wait is exact.
type fixture struct {
	controller
	free atomic.Int64
	lags atomic.Bool
	born time.Time
	// The process has one part in so many of a core.
	sharers time.Duration
}

func (f *fixture) spare() int    { return int(f.free.Load()) }
func (*fixture) awaitIdle()      { runtime.Gosched() }
func (f *fixture) lagging() bool { return f.lags.Load() }

func (f *fixture) used() time.Duration { return time.Since(f.born) / f.sharers }

func inBubble(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{controller: controller{slots: 2, maxRefusals: 3}, born: time.Now(), sharers: 1}
		f.cores = f
		test(t, f)
		time.Sleep(2 * grace) // the monitor must end by itself
	})
}

// arrive returns once the statement is admitted or queued. It never leaves.
func (f *fixture) arrive(ctx context.Context) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := f.enter(ctx, new(Credit))
		outcome <- err
	}()
	synctest.Wait()
	return outcome
}

func TestSlotsPassOnInOrder(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		first, _ := f.force(), f.force()
		third, fourth := f.arrive(t.Context()), f.arrive(t.Context())
		if len(third) > 0 {
			t.Fatal("a third statement came in")
		}
		first.Leave()
		synctest.Wait()
		if len(third) == 0 || <-third != nil || len(fourth) > 0 {
			t.Fatal("the slot did not go to the first in the queue, and to it alone")
		}
	})
}

func TestLockHoldersAreFavoredOnlyWhileTheRunQueueIsLong(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.slots = 10
		f.favorLockHolders()
		held := f.arrive(t.Context())
		if len(held) > 0 {
			t.Fatal("a statement joined a long run queue")
		}
		f.free.Store(1)
		<-held
		if len(f.arrive(t.Context())) == 0 {
			t.Fatal("a statement waits although the run queue is short")
		}
		f.free.Store(0)
		time.Sleep(favorPeriod + 1)
		if len(f.arrive(t.Context())) == 0 {
			t.Fatal("a statement waits although nobody has queued for a lock lately")
		}
	})
}

// queue fills the slots, and queues the given number of statements.
func (f *fixture) queue(ctx context.Context, length int) (queued []<-chan error) {
	f.force()
	f.force()
	for range length {
		queued = append(queued, f.arrive(ctx))
	}
	return queued
}

func TestOnlyALongStandingQueueIsRefused(t *testing.T) {
	for sharers, want := range map[time.Duration]time.Duration{1: grace, 4: 4 * grace, 1000: maxSlowdown * grace} {
		inBubble(t, func(t *testing.T, f *fixture) {
			f.sharers = sharers
			queued := f.queue(t.Context(), 3)
			err := <-queued[0]
			if took := time.Since(f.born); !pgerr.Is(err, pgerr.InsufficientResources) || took != want {
				t.Fatalf("with 1/%d of a core, after %v: %v", sharers, took, err)
			}
			if err := errors.Join(<-queued[1], <-queued[2]); err != nil {
				t.Fatalf("the last two: %v", err)
			}
		})
	}
}

func TestEachBacklogHasItsGrace(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.free.Store(0)
			queued := f.queue(t.Context(), 20)
			time.Sleep(grace - maxWait)
			f.free.Store(1)
			for _, outcome := range queued {
				if err := <-outcome; err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}

func TestAQueueIsWokenAFewAtATime(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.queue(t.Context(), 8)
		time.Sleep(grace - monitorInterval/2)
		for look, want := range []int{8, 5, 2, 1, 0} { // three are refused, or one is admitted
			f.mu.Lock()
			got := len(f.arrivals)
			f.mu.Unlock()
			if got != want {
				t.Errorf("%d wait after %d checks, not %d", got, look, want)
			}
			time.Sleep(monitorInterval)
		}
	})
}

// refusedAtFirst returns how many of the statements are refused at the first check that refuses any.
func refusedAtFirst(queued []<-chan error) int {
	<-queued[0]
	synctest.Wait()
	refused := 1
	for _, outcome := range queued {
		refused += len(outcome)
	}
	return refused
}

func TestRefusalsLeaveTheCoresToLongWork(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 3 {
			go func() {
				for f.yield(ctx) == nil {
				}
			}()
		}
		if refused := refusedAtFirst(f.queue(t.Context(), 8)); refused != 1 {
			t.Errorf("%d were refused at once", refused)
		}
	})
}

func TestClientsGiveWayToALateCall(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		expect := func(when string, want bool) {
			before := time.Now()
			f.giveWay(t.Context())
			if waited := time.Since(before) > 0; waited != want {
				t.Errorf("%s, a request waited: %v", when, waited)
			}
		}
		f.prioritize()()
		done := f.prioritize()
		expect("before the call was late", false)
		time.Sleep(lateAfter + 1)
		expect("once it was late", true)
		f.free.Store(1)
		expect("with cores to spare", false)
		f.free.Store(0)
		if refused := refusedAtFirst(f.queue(t.Context(), 8)); refused != 1 {
			t.Errorf("%d were refused at once", refused)
		}
		done()
		expect("after the call", false)
	})
}

func TestALateCallLetsInOneStatementAtATime(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		defer f.prioritize()()
		time.Sleep(lateAfter)
		f.slots = 10
		f.lags.Store(true)
		f.free.Store(readyPerCore)
		first, second := f.arrive(t.Context()), f.arrive(t.Context())
		<-first
		synctest.Wait()
		if len(second) > 0 {
			t.Error("two came in at once")
		}
	})
}

func TestAnAdmissionCoversAFewStatementsWhileOthersAreRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		var credit Credit
		first, _ := f.enter(t.Context(), &credit)
		first.Leave()
		<-f.queue(t.Context(), 100)[0]
		refused := time.Now()
		for i := range followUpStatements + 1 {
			ticket, _ := f.enter(t.Context(), &credit)
			ticket.Leave()
			if waited := time.Since(refused) > 0; waited != (i == followUpStatements) {
				t.Errorf("follow-up statement %d waited: %v", i, waited)
			}
		}
	})
}

// It would otherwise reach the front just when refusals begin, and the first statement would be wasted.
func TestAFollowUpSkipsALongQueueThatIsOverdue(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		var credit Credit
		first, _ := f.enter(t.Context(), &credit)
		first.Leave()
		f.queue(t.Context(), 100)
		time.Sleep(2 * maxWait)
		before := time.Now()
		if _, err := f.enter(t.Context(), &credit); err != nil || time.Since(before) > 0 {
			t.Errorf("after %v: %v", time.Since(before), err)
		}
	})
}

func TestATimeSliceOfCostlyStepsEndsSoon(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var slice TimeSlice
	for range 10 * minStride {
		time.Sleep(sliceLength)
		if err := slice.Step(ctx); err != nil {
			t.Fatal(err)
		}
	}
	cancel()
	for range minStride {
		if slice.Step(ctx) != nil {
			return
		}
	}
	t.Error("it did not notice the cancellation")
}

func TestNobodyComesInWhileTheCoresLag(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.lags.Store(true)
		first, second := f.force(), f.arrive(t.Context())
		first.Leave()
		time.Sleep(maxWait / 2)
		if len(second) > 0 {
			t.Fatal("a free slot was enough")
		}
		f.lags.Store(false)
		f.free.Store(1)
		if <-second != nil {
			t.Fatal("it was not let in afterwards")
		}
	})
}

func TestStalledStatementsKeepNobodyOut(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.free.Store(1)
		stalled := f.force()
		for i := range 100 {
			if err := <-f.arrive(t.Context()); err != nil {
				t.Fatalf("with %d stalled: %v", i, err)
			}
		}
		f.free.Store(0)
		f.force()
		f.force()
		last := f.arrive(t.Context())
		stalled.Leave()
		synctest.Wait()
		if len(last) > 0 {
			t.Fatal("a statement whose slot was reclaimed gave it up twice")
		}
	})
}

func TestACancelledStatementTakesNoSlot(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		first, _ := f.force(), f.force()
		ctx, cancel := context.WithCancel(t.Context())
		cancelled, next := f.arrive(ctx), f.arrive(t.Context())
		cancel()
		if !errors.Is(<-cancelled, context.Canceled) {
			t.Fatal("the wait was not cancelled")
		}
		first.Leave()
		if <-next != nil {
			t.Fatal("the slot was lost")
		}
	})
}

func TestLongWorkProgressesWhileTheCoresAreSaturated(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		var done atomic.Int64
		for range 100 {
			go func() {
				if f.yield(t.Context()) == nil {
					done.Add(1)
				}
			}()
		}
		time.Sleep(10*monitorInterval + monitorInterval/2)
		if done.Load() != 10 {
			t.Errorf("%d went on in ten checks", done.Load())
		}
		f.free.Store(100)
		time.Sleep(monitorInterval)
		if done.Load() != 100 {
			t.Errorf("%d went on once there were spare cores", done.Load())
		}
	})
}

func TestAFullHeapRefusesUntilItIsFree(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(64 << 20))
	go WatchMemory(t.Context())
	await := func(full bool) {
		for deadline := time.Now().Add(time.Minute); pgerr.Is(awaitMemory(t.Context(), &controller{running: fewStatements}), pgerr.OutOfMemory) != full; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("full never became %v", full)
			}
		}
	}
	held := make([]byte, 60<<20)
	runtime.GC()
	await(true)
	if err := awaitMemory(t.Context(), &controller{running: fewStatements - 1}); err != nil {
		t.Errorf("a few statements were refused: %v", err)
	}
	runtime.KeepAlive(held)
	await(false) // with no allocation to start a collection
}
