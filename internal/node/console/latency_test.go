package console

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"ledgerline/internal/resource/latency"
)

func TestALargeClustersRateIsScaledFromASample(t *testing.T) {
	for _, nodes := range []int{0, 3, 16, 17, 400} {
		var live []string
		for i := range nodes {
			live = append(live, fmt.Sprint(i))
		}
		answers := map[string]histories{}
		chart := sampleLatency(live, 5, 7, func(addresses []string) []histories {
			for _, address := range addresses {
				answers[address] = histories{Reads: latency.Series{6: {20: 70}}, Writes: latency.Series{6: {30: 30}}}
			}
			return slices.Collect(maps.Values(answers))
		})
		p := chart["points"].(map[int64]point)[6]
		if len(answers) != min(nodes, maxSampledNodes) || chart["sampled"] != len(answers) || p.Statements != uint64(100*nodes) {
			t.Errorf("of %d nodes, %d were asked, and gave %v", nodes, len(answers), chart)
		}
	}
}
