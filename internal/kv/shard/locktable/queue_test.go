package locktable

import (
	"testing"

	"ledgerline/internal/base"
)

// Capital letters are transactions, and small ones pushed-down updates.
func TestTheOrderInWhichWaitersAreServed(t *testing.T) {
	for _, c := range []struct{ name, queue, later, want string }{
		{"a short queue is served in order", "AbCdEfG", "", "AbCdEfG"},
		{"a long one batches its pushed-down updates", "aBCDeFGHIj", "", "aejBCDFGHI"},
		{"a transaction goes between two batches", "aBCDEFGHIJK", "x", "aBxCDEFGHIJK"},
	} {
		var waiting queue[rune]
		var arrivals base.Timestamp
		join := func(names string) {
			for _, name := range names {
				arrivals++
				waiting.join(&Waiter[rune]{Request: Request[rune]{Txn: name, Since: arrivals, PushedDown: name >= 'a'}})
			}
		}
		join(c.queue)
		got := ""
		for len(waiting.waiters) > 0 {
			w := waiting.front()
			waiting.admit()
			got += string(w.Txn)
			if len(got) == 1 {
				join(c.later)
			}
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s", c.name, got, c.want)
		}
	}
}

func TestWaitersInALongQueueRarelyTimeOut(t *testing.T) {
	var waiting queue[int]
	timeoutsPerSecond := 0.0
	for i := range 2000 {
		timeout := waiting.join(&Waiter[int]{Request: Request[int]{Since: base.Timestamp(i)}})
		timeoutsPerSecond += 1 / timeout.Seconds()
		if i == 0 && timeout != waitTimeout {
			t.Errorf("the first waits for %v", timeout)
		}
	}
	if timeoutsPerSecond > 500 {
		t.Errorf("%.0f timeouts a second", timeoutsPerSecond)
	}
}
