package tuning

import "testing"

func TestAPostponedCycleKeepsItsGoalAfterTheJob(t *testing.T) {
	var e extension
	for i, s := range []struct {
		building   bool
		cyclesDone uint64
		want       bool
	}{{false, 7, false}, {true, 7, true}, {true, 8, true}, {false, 8, true}, {false, 9, false}} {
		if got := e.applies(s.building, s.cyclesDone); got != s.want {
			t.Errorf("step %d: %v", i, got)
		}
	}
}
