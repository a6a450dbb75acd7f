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

	"ledgerline/internal/pgerr"
)

// A fixture is a gate with two places, on cores whose room the test sets. Time
// is package synctest's, so every wait is exact.
type fixture struct {
	gate
	free atomic.Int64
	lags atomic.Bool
	born time.Time
	// The process has one part in so many of a core.
	sharers time.Duration
}

func (f *fixture) room() int     { return int(f.free.Load()) }
func (f *fixture) lagging() bool { return f.lags.Load() }

func (f *fixture) used() time.Duration { return time.Since(f.born) / f.sharers }

func inBubble(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{gate: gate{places: 2, maxRefusals: 3}, born: time.Now(), sharers: 1}
		f.cores = f
		test(t, f)
		time.Sleep(2 * grace) // the watcher must end by itself
	})
}

// arrive returns once the statement is inside or in line. It never leaves.
func (f *fixture) arrive(ctx context.Context) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := f.enter(ctx, new(Turn))
		outcome <- err
	}()
	synctest.Wait()
	return outcome
}

func TestPlacesPassOnInOrder(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		first, _ := f.push(), f.push()
		third, fourth := f.arrive(t.Context()), f.arrive(t.Context())
		if len(third) > 0 {
			t.Fatal("a third statement came in")
		}
		first.Leave()
		if synctest.Wait(); len(third) == 0 || <-third != nil || len(fourth) > 0 {
			t.Fatal("the place did not go to the first in line, and to it alone")
		}
	})
}

// queue fills the places, and puts so many statements in line.
func (f *fixture) queue(ctx context.Context, length int) (line []<-chan error) {
	f.push()
	f.push()
	for range length {
		line = append(line, f.arrive(ctx))
	}
	return line
}

func TestOnlyALongLineThatStandsIsRefused(t *testing.T) {
	for sharers, want := range map[time.Duration]time.Duration{1: grace, 4: 4 * grace, 1000: maxSlowdown * grace} {
		inBubble(t, func(t *testing.T, f *fixture) {
			f.sharers = sharers
			line := f.queue(t.Context(), 3)
			err := <-line[0]
			if took := time.Since(f.born); !pgerr.Is(err, pgerr.InsufficientResources) || took != want {
				t.Fatalf("with 1/%d of a core, after %v: %v", sharers, took, err)
			}
			if err := errors.Join(<-line[1], <-line[2]); err != nil {
				t.Fatalf("the last two: %v", err)
			}
		})
	}
}

func TestEachBacklogHasItsGrace(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.free.Store(0)
			line := f.queue(t.Context(), 20)
			time.Sleep(grace - maxWait)
			f.free.Store(1)
			for _, outcome := range line {
				if err := <-outcome; err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}

func TestALineIsWokenAFewAtATime(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.queue(t.Context(), 8)
		time.Sleep(grace - watchInterval/2)
		for look, want := range []int{8, 5, 2, 1, 0} { // three are refused, or one creeps in
			f.mu.Lock()
			got := len(f.arrivals)
			f.mu.Unlock()
			if got != want {
				t.Errorf("%d wait after %d looks, not %d", got, look, want)
			}
			time.Sleep(watchInterval)
		}
	})
}

func TestATurnCoversAFewStatementsWhileOthersAreRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		var turn Turn
		first, _ := f.enter(t.Context(), &turn)
		first.Leave()
		<-f.queue(t.Context(), 100)[0]
		refused := time.Now()
		for i := range followers + 1 {
			ticket, _ := f.enter(t.Context(), &turn)
			ticket.Leave()
			if waited := time.Since(refused) > 0; waited != (i == followers) {
				t.Errorf("follower %d waited: %v", i, waited)
			}
		}
	})
}

func TestAStintOfCostlyStepsEndsSoon(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var stint Stint
	for range 10 * minStride {
		time.Sleep(stintLength)
		if err := stint.Step(ctx); err != nil {
			t.Fatal(err)
		}
	}
	cancel()
	for range minStride {
		if stint.Step(ctx) != nil {
			return
		}
	}
	t.Error("it did not look up from its work")
}

func TestNobodyComesInWhileTheCoresLag(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.lags.Store(true)
		first, second := f.push(), f.arrive(t.Context())
		first.Leave()
		if time.Sleep(maxWait / 2); len(second) > 0 {
			t.Fatal("a free place was enough")
		}
		f.lags.Store(false)
		if f.free.Store(1); <-second != nil {
			t.Fatal("it was not let in afterwards")
		}
	})
}

func TestStalledStatementsKeepNobodyOut(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.free.Store(1)
		stalled := f.push()
		for i := range 100 {
			if err := <-f.arrive(t.Context()); err != nil {
				t.Fatalf("with %d stalled: %v", i, err)
			}
		}
		f.free.Store(0)
		f.push()
		f.push()
		last := f.arrive(t.Context())
		stalled.Leave()
		if synctest.Wait(); len(last) > 0 {
			t.Fatal("a statement that was written off gave its place up twice")
		}
	})
}

func TestACancelledStatementTakesNoPlace(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		first, _ := f.push(), f.push()
		ctx, cancel := context.WithCancel(t.Context())
		cancelled, next := f.arrive(ctx), f.arrive(t.Context())
		if cancel(); !errors.Is(<-cancelled, context.Canceled) {
			t.Fatal("the wait was not cancelled")
		}
		if first.Leave(); <-next != nil {
			t.Fatal("the place was lost")
		}
	})
}

func TestLongWorkCreepsOnWhileTheCoresAreCrowded(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		var done atomic.Int64
		for range 100 {
			go func() {
				if f.yield(t.Context()) == nil {
					done.Add(1)
				}
			}()
		}
		if time.Sleep(10*watchInterval + watchInterval/2); done.Load() != 10 {
			t.Errorf("%d went on in ten looks", done.Load())
		}
		f.free.Store(100)
		if time.Sleep(watchInterval); done.Load() != 100 {
			t.Errorf("%d went on once there was room", done.Load())
		}
	})
}

func TestAFullHeapRefusesUntilItIsFree(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(64 << 20))
	go WatchMemory(t.Context())
	await := func(full bool) {
		for deadline := time.Now().Add(time.Minute); pgerr.Is(awaitMemory(t.Context(), &gate{inside: fewStatements}), pgerr.OutOfMemory) != full; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("full never became %v", full)
			}
		}
	}
	held := make([]byte, 60<<20)
	runtime.GC()
	await(true)
	if err := awaitMemory(t.Context(), &gate{inside: fewStatements - 1}); err != nil {
		t.Errorf("a few statements were refused: %v", err)
	}
	runtime.KeepAlive(held)
	await(false) // with no allocation to start a collection
}
