package workload

import "testing"

func TestTheSearchEndsJustBelowThePeak(t *testing.T) {
	const peak = 10_000
	for _, c := range []struct {
		name    string
		start   float64
		stallAt int // the stage that fails whatever its rate
	}{{"from below", 4000, -1}, {"from above", 30_000, -1}, {"despite one stall", 4000, 1}, {"despite a cold start", 4000, 0}} {
		var s search
		stages := 0
		for rate := c.start; rate > 0 && stages < 100; stages++ {
			rate = s.next(rate, rate <= peak && stages != c.stallAt)
		}
		if s.held > peak || s.held < peak/rampPrecision || stages > 10 {
			t.Errorf("%s: found %v in %d stages", c.name, s.held, stages)
		}
	}
}
