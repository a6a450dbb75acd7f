package torture

import (
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/torture"
	"ledgerline/internal/tools/torture/operator"
)

// This is short, to keep CI cheap. seeds.sh runs the variants at their full length.
func TestAFleetGrowsWhileNodesAreKilled(t *testing.T) {
	t.Parallel()
	testcluster.AwaitTurn(t, 2*busyNodes)
	report := run(t, torture.Config{
		Seed: 1, Nodes: 3, Shards: 4, Lease: 3 * time.Second,
		Duration: 5 * time.Second, Faults: []string{"kill"}, Light: true, Fleet: true,
	})
	if len(report.Violations) > 0 || report.Reached[operator.Joined] == 0 {
		t.Error("want no violation, and a node that joined")
	}
}
