package workload

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestTheMixKeepsItsProportions(t *testing.T) {
	const draws = 200_000
	for _, writes := range []int{TallowWrites, 80} {
		random := rand.New(rand.NewPCG(1, 2))
		var drawn [len(mix)]float64
		for range draws {
			drawn[drawKind(random, writes)] += 100.0 / draws
		}
		for kind, request := range mix {
			want := float64(request.percent*(100-writes)) / (100 - TallowWrites)
			if request.write {
				want = float64(request.percent*writes) / TallowWrites
			}
			if math.Abs(drawn[kind]-want) > 0.3 {
				t.Errorf("with %d%% writes, request %d is %.1f%% of the mix, want %.1f%%", writes, kind, drawn[kind], want)
			}
		}
	}
}
