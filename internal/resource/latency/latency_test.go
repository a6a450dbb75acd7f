package latency

import (
	"testing"
	"time"
)

func TestTheP99OfTwoNodesIsThatOfAllTheirStatements(t *testing.T) {
	var fast, slow History
	now := time.Unix(1_800_000_000, 0)
	slow.Observe(now.Add(-Window), time.Hour) // in the slot that now will reuse
	for i := range time.Duration(1000) {
		fast.Observe(now, time.Millisecond)
		slow.Observe(now, (i+1)*100*time.Microsecond)
	}
	series := fast.Since(0)
	series.Add(slow.Since(0))
	all := series[now.Unix()]
	if p99 := all.Quantile(0.99); len(series) != 1 || all.Count() != 2000 || p99 < 90*time.Millisecond || p99 > 108*time.Millisecond {
		t.Errorf("%d seconds and %d statements, with a p99 of %v instead of 98 ms", len(series), all.Count(), p99)
	}
}
