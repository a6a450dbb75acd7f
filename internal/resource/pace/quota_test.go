package pace

import "testing"

func TestWorkersStayWithinAQuotaThatTheyShare(t *testing.T) {
	const quota = 4
	for _, nodes := range []float64{1, 3} {
		for _, traffic := range []float64{0.5, 2} {
			var each float64
			for range 20 {
				each = shareOfQuota(quota, traffic+nodes*each, each)
				if traffic+nodes*each > 1.2*quota {
					t.Fatalf("%v workers take %.2f cores each, beside %v of traffic", nodes, each, traffic)
				}
			}
			if all := traffic + nodes*each; all < 0.6*quota || all > quota {
				t.Errorf("%v workers settle at %.2f cores each, beside %v of traffic", nodes, each, traffic)
			}
		}
	}
	if share := shareOfQuota(quota, quota, 0); share <= 0 {
		t.Errorf("under full load the share is %v", share)
	}
}
