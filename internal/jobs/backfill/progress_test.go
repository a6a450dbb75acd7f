package backfill

import (
	"math"
	"testing"
	"time"
)

func TestProgressNeverGoesBackOrPastTheEnd(t *testing.T) {
	now := time.Unix(0, 0)
	m := newProgressMeter(now, 500) // half of the truth
	var last Progress
	read := func(done counters) {
		t.Helper()
		now = now.Add(pollInterval)
		p := m.read(now, done)
		if p.RowsDone < last.RowsDone || p.RowsDone > p.RowsTotal {
			t.Fatalf("%+v follows %+v", p, last)
		}
		last = p
	}
	for _, scanned := range []int64{0, 400, 900, 300 /* a node restarted */, 1300 /* and redid its share */} {
		read(counters{Scanned: scanned})
	}
	m.scanned(1000, 1000)
	for _, handled := range []int64{0, 2000, 1000, 4000} {
		read(counters{Handled: handled})
	}
	if last.RowsDone != 1000 || last.RowsTotal != 1000 {
		t.Errorf("ended at %+v", last)
	}
}

func TestSecondsLeftFollowsTheSpeed(t *testing.T) {
	now := time.Unix(0, 0)
	m := newProgressMeter(now, 1e6)
	if p := m.read(now, counters{}); p.SecondsLeft >= 0 {
		t.Errorf("a guess before any work: %+v", p)
	}
	var p Progress
	for second := range int64(10) { // the scans will take 40 s, and so the whole 100
		p = m.read(now.Add(time.Duration(second+1)*time.Second), counters{Scanned: (second + 1) * 25_000})
	}
	if want := 40/scanWeight - 10; math.Abs(p.SecondsLeft-want) > 1 {
		t.Errorf("%.1f seconds left, want %.1f", p.SecondsLeft, want)
	}
}
