package backfill

import (
	"testing"
	"time"

	"ledgerline/internal/base"
)

func TestOnlyASlowNodeIsAStraggler(t *testing.T) {
	began := time.Unix(0, 0)
	for _, c := range []struct {
		name      string
		finished  int // of four tasks, each after one second
		work      int64
		after     time.Duration
		paused    bool
		straggler bool
	}{
		{name: "slow", finished: 2, work: 100, after: time.Minute, straggler: true},
		{name: "at a quarter of the speed", finished: 3, work: 300, after: 4 * time.Second, straggler: true},
		{name: "late, but nearly done", finished: 3, work: 900, after: 4 * time.Second},
		{name: "stuck late", finished: 3, work: 900, after: time.Minute, straggler: true},
		{name: "stuck", finished: 3, work: 0, after: time.Minute, straggler: true},
		{name: "busy with a large shard", finished: 3, work: 5000, after: time.Minute},
		{name: "briefly slow", finished: 3, work: 100, after: 3 * time.Second},
		{name: "nobody is faster", finished: 1, work: 100, after: time.Minute},
		{name: "paused", finished: 3, work: 100, after: time.Minute, paused: true},
	} {
		// What node 3 did in an earlier phase must not count in this one.
		nodeCounters := map[base.NodeID]counters{3: {Scanned: 1e6}}
		var l stragglerDetector
		l.begin(began, 4, nodeCounters)
		for i := range c.finished {
			node := base.NodeID(1 + i%2)
			nodeCounters[node] = counters{Handled: 1000}
			l.finished(began.Add(time.Second), node)
		}
		nodeCounters[3] = counters{Scanned: 1e6, Handled: c.work}
		now := began.Add(c.after)
		if c.paused {
			l.restartClock(now.Add(-time.Second))
		}
		if got := l.isStraggler(now, 3, false, nodeCounters); got != c.straggler || l.known[3] != c.straggler {
			t.Errorf("%s: straggler = %v", c.name, got)
		}
	}
}
