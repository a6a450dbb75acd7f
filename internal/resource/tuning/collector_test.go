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

func TestTheGarbageAllowedOutlastsOnlyAShortLull(t *testing.T) {
	values := []uint64{5, 9, 1, 1, 9, 2, 2, 2, 1, 3}
	for periods, want := range map[int][]uint64{0: values, 2: {5, 9, 9, 9, 9, 9, 9, 2, 2, 3}} {
		h := highWater{periods: periods}
		for i, value := range values {
			if got := h.next(value); got != want[i] {
				t.Errorf("with %d periods, step %d gave %d, want %d", periods, i, got, want[i])
			}
		}
	}
}
