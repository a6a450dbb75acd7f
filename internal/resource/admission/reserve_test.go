package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/quota"
)

func TestLargeRequestsReserveMemoryInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := quota.New(100)
		enter := func(ctx context.Context, bytes int64, working bool) chan error {
			result := make(chan error, 1)
			go func() { result <- Reserve(ctx, memory, "thing", bytes, working) }()
			synctest.Wait()
			return result
		}
		expect := func(who string, result chan error, running bool) {
			t.Helper()
			synctest.Wait()
			if running != (len(result) == 1) || running && <-result != nil {
				t.Fatalf("%s: inside should be %v", who, running)
			}
		}
		if err := <-enter(t.Context(), 101, true); !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
			t.Errorf("more than the quota: %v", err)
		}
		expect("the first", enter(t.Context(), 40, false), true)
		cancellable, cancel := context.WithCancel(t.Context())
		cancelled := enter(cancellable, 20, false)
		small := enter(t.Context(), 10, false)
		expect("one that fits, behind one that does not", small, false)
		expect("a transaction at work", enter(t.Context(), 60, true), true)
		memory.Release(60)
		cancel()
		if <-cancelled == nil {
			t.Error("a cancelled request got in")
		}
		expect("the one behind it", small, true)

		large := enter(t.Context(), 90, false)
		memory.Release(40)
		expect("a large one, in company", large, false)
		memory.Release(10)
		expect("a large one, alone", large, true)

		began := time.Now()
		if err := <-enter(t.Context(), 20, true); !pgerr.Is(err, pgerr.OutOfMemory) || time.Since(began) != reserveTimeout {
			t.Errorf("in a full quota: %v after %v", err, time.Since(began))
		}
		memory.Release(90)
		if memory.Used() != 0 {
			t.Errorf("%d bytes were never given back", memory.Used())
		}
	})
}
