package shard

import (
	"testing"
	"time"

	"ledgerline/internal/clock"
)

// Capital letters are transactions, and small ones rewrites. A transaction has the
// lock for 0.6 of gatherTime, and a rewrite for no time.
func TestTurnsAtALock(t *testing.T) {
	for _, c := range []struct{ name, line, later, want string }{
		{"a short line is in order", "AbCdEfG", "", "AbCdEfG"},
		{"a long one gathers its rewrites", "aBCDeFGHIj", "", "BCaejDFGHI"},
		{"and so does it with later ones", "aBCDEFGHIJK", "x", "BCaxDEFGHIJK"},
	} {
		var waiting line
		var now time.Time
		var arrivals clock.Timestamp
		join := func(names string) {
			for _, name := range names {
				arrivals++
				waiting.join(&waiter{txn: ID{Sequence: uint64(name)}, since: arrivals, brief: name >= 'a', joined: now})
			}
		}
		join(c.line)
		got := ""
		for len(waiting.waiters) > 0 {
			w := waiting.next(now)
			if got += string(rune(w.txn.Sequence)); len(got) == 1 {
				join(c.later)
			}
			if !w.brief {
				now = now.Add(gatherTime * 6 / 10)
			}
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s", c.name, got, c.want)
		}
	}
}

func TestALongLineRarelyReturnsToItsGateways(t *testing.T) {
	var waiting line
	returnsPerSecond := 0.0
	for i := range 2000 {
		patience := waiting.join(&waiter{since: clock.Timestamp(i)})
		if returnsPerSecond += 1 / patience.Seconds(); i == 0 && patience != lockPatience {
			t.Errorf("the first waits for %v", patience)
		}
	}
	if returnsPerSecond > 500 {
		t.Errorf("%.0f returns a second", returnsPerSecond)
	}
}
