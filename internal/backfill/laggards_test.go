package backfill

import (
	"testing"
	"time"

	"ledgerline/internal/transport"
)

func TestOnlyASlowNodeLags(t *testing.T) {
	began := time.Unix(0, 0)
	for _, c := range []struct {
		name     string
		finished int // of four tasks, each after one second
		work     int64
		after    time.Duration
		paused   bool
		lags     bool
	}{
		{name: "slow", finished: 2, work: 100, after: time.Minute, lags: true},
		{name: "at a quarter of the speed", finished: 3, work: 300, after: 4 * time.Second, lags: true},
		{name: "late, but nearly done", finished: 3, work: 900, after: 4 * time.Second},
		{name: "stuck late", finished: 3, work: 900, after: time.Minute, lags: true},
		{name: "stuck", finished: 3, work: 0, after: time.Minute, lags: true},
		{name: "busy with a large shard", finished: 3, work: 5000, after: time.Minute},
		{name: "briefly slow", finished: 3, work: 100, after: 3 * time.Second},
		{name: "nobody is faster", finished: 1, work: 100, after: time.Minute},
		{name: "paused", finished: 3, work: 100, after: time.Minute, paused: true},
	} {
		// What node 3 did in an earlier phase is no excuse.
		tallies := map[transport.NodeID]tally{3: {Scanned: 1e6}}
		var l laggards
		l.begin(began, 4, tallies)
		for i := range c.finished {
			node := transport.NodeID(1 + i%2)
			tallies[node] = tally{Handled: 1000}
			l.finished(began.Add(time.Second), node)
		}
		tallies[3] = tally{Scanned: 1e6, Handled: c.work}
		now := began.Add(c.after)
		if c.paused {
			l.excuse(now.Add(-time.Second))
		}
		if got := l.judge(now, 3, tallies); got != c.lags || l.known[3] != c.lags {
			t.Errorf("%s: lags = %v", c.name, got)
		}
	}
}
