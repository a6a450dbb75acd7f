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
}

func (f *fixture) room() int     { return int(f.free.Load()) }
func (f *fixture) lagging() bool { return f.lags.Load() }

func inBubble(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{gate: gate{places: 2, patience: maxWait}}
		f.cores = f
		test(t, f)
		time.Sleep(2 * maxWait) // the watcher must end by itself
	})
}

// arrive returns once the statement is inside or in line. It never leaves.
func (f *fixture) arrive(ctx context.Context) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := f.enter(ctx)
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

func TestOnlyALongLineIsRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.push()
		f.push()
		began := time.Now()
		first, second, third := f.arrive(t.Context()), f.arrive(t.Context()), f.arrive(t.Context())
		if err := <-first; !pgerr.Is(err, pgerr.InsufficientResources) || time.Since(began) < maxWait {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
		if err := errors.Join(<-second, <-third); err != nil {
			t.Fatalf("the last two: %v", err)
		}
	})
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
