package backfill

import (
	"math"
	"testing"
	"time"

	"ledgerline/internal/jobs/backfill/bulk"
)

func TestProgressNeverGoesBackOrPastTheEnd(t *testing.T) {
	now := time.Unix(0, 0)
	m := newProgressMeter(now, 500) // half of the truth
	var last Progress
	read := func(done counters) {
		t.Helper()
		now = now.Add(pollInterval)
		p := m.read(now, done, false)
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
	const rows, seconds = 1_000_000, 100
	for _, scanSeconds := range []int64{10, 40, 99} { // of long keys, of numbers, and of a costly expression
		now := time.Unix(0, 0)
		m := newProgressMeter(now, rows)
		if p := m.read(now, counters{}, false); p.SecondsLeft >= 0 {
			t.Errorf("a guess before any work: %+v", p)
		}
		var done counters
		for second := int64(1); second < seconds; second++ {
			for paused := 0; second%30 == 0 && paused < 60; paused++ {
				now = now.Add(time.Second)
				m.read(now, done, true)
			}
			if second <= scanSeconds {
				took := time.Duration(second) * time.Second
				done = counters{Scanned: rows * second / scanSeconds, ScanTime: took, LoadTime: took * time.Duration(seconds-scanSeconds) / time.Duration(scanSeconds)}
			} else {
				m.scanned(rows, rows)
				done.Handled = bulk.LoadUnits * rows * (second - scanSeconds) / (seconds - scanSeconds)
			}
			now = now.Add(time.Second)
			if left := m.read(now, done, false).SecondsLeft; math.Abs(left-float64(seconds-second)) > 1 {
				t.Fatalf("with scans of %d s, %.1f seconds are left after %d of %d", scanSeconds, left, second, seconds)
			}
		}
	}
}
