package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/pgerr"
)

func TestARoomIsEnteredInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := NewRoom("thing", 100)
		enter := func(ctx context.Context, bytes int64, working bool) chan error {
			result := make(chan error, 1)
			go func() { result <- room.Enter(ctx, bytes, working) }()
			synctest.Wait()
			return result
		}
		expect := func(who string, result chan error, inside bool) {
			t.Helper()
			if synctest.Wait(); inside != (len(result) == 1) || inside && <-result != nil {
				t.Fatalf("%s: inside should be %v", who, inside)
			}
		}
		if err := <-enter(t.Context(), 101, true); !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
			t.Errorf("more than the room: %v", err)
		}
		expect("the first", enter(t.Context(), 40, false), true)
		impatient, cancel := context.WithCancel(t.Context())
		cancelled := enter(impatient, 20, false)
		small := enter(t.Context(), 10, false)
		expect("one that fits, behind one that does not", small, false)
		expect("a transaction at work", enter(t.Context(), 60, true), true)
		room.Leave(60)
		if cancel(); <-cancelled == nil {
			t.Error("a cancelled request got in")
		}
		expect("the one behind it", small, true)

		large := enter(t.Context(), 90, false)
		room.Leave(40)
		expect("a large one, in company", large, false)
		room.Leave(10)
		expect("a large one, alone", large, true)

		began := time.Now()
		if err := <-enter(t.Context(), 20, true); !pgerr.Is(err, pgerr.OutOfMemory) || time.Since(began) != roomPatience {
			t.Errorf("in a full room: %v after %v", err, time.Since(began))
		}
		if room.Leave(90); room.used != 0 {
			t.Errorf("%d bytes were never given back", room.used)
		}
	})
}
