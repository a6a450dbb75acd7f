package torture

import (
	"context"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/torture"
	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/nemesis"
)

// CI's other runs are light, or scenarios, so none of them tries the large write.
// Here the ordinary writers go on beside the experiments, as other users would.
func TestABuildNeitherDelaysNorRefusesAWrite(t *testing.T) {
	t.Parallel()
	testcluster.AwaitTurn(t, busyNodes)
	// longestScenario is for one wait. This scenario has one for each of its builds.
	const longest = 10 * time.Minute
	report := run(t, torture.Config{
		Seed: 1, Nodes: 3, Shards: shards, Lease: longLease, Retention: longRetention, Rate: torture.DefaultRate / 4, Light: true, Duration: longest,
		Scenario: func(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
			clients.Build(ctx, func(_, _ func()) { clients.Experiment(ctx, client.ExperimentOptions{Points: n, Large: true}) })
		},
	})
	if len(report.Violations) > 0 {
		t.Error("want no violation")
	}
	if report.Reached[client.PausedBuild] == 0 || report.Reached[client.LargeWrite] == 0 {
		t.Error("want a build that was paused, and a large write beside one")
	}
}
