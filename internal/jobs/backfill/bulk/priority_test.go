package bulk

import "testing"

func TestIdlePriorityIsKeptUntilItStarvesOrHarms(t *testing.T) {
	var c priorityChooser
	for i, s := range []struct {
		observation
		checks int
		want   priority
	}{
		{observation{saturated: true}, 3, confined},
		{observation{}, 1, idle},
		{observation{saturated: true}, 50, idle},
		{observation{hungry: true}, hungryChecks - 1, idle},
		{observation{harmful: true}, harmfulChecks - 1, idle},
		{observation{hungry: true}, hungryChecks - 1, idle},
		{observation{hungry: true}, 1, confined},
		{observation{}, confinedChecks - 1, confined},
		{observation{harmful: true}, harmfulChecks, idle},
		{observation{harmful: true, saturated: true}, 2 * confinedChecks, confined},
		{observation{unlimited: true, saturated: true}, 1, unconfined},
		{observation{}, 1, idle},
	} {
		for check := range s.checks {
			if got := c.step(s.observation); got != s.want {
				t.Fatalf("step %d, check %d: the priority is %d, not %d", i, check, got, s.want)
			}
		}
	}
}
