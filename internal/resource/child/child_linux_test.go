package child

import (
	"math"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAChildGetsTheLastOfTheParentsCores(t *testing.T) {
	parent := []int{2, 3, 4, 9, 10, 11, 70}
	var all unix.CPUSet
	for _, core := range parent {
		all.Set(core)
	}
	for part, count := range map[float64]int{0.01: 1, 1.9 / 7: 1, 3.0 / 7: 3, 1: 7, math.Inf(1): 7} {
		cores := lastCores(all, part)
		got := slices.DeleteFunc(slices.Clone(parent), func(core int) bool { return !cores.IsSet(core) })
		if want := parent[len(parent)-count:]; !slices.Equal(got, want) || cores.Count() != count {
			t.Errorf("a part of %.2f gives the cores %v, not %v", part, got, want)
		}
	}
}
