package torture

import (
	"context"
	"testing"
	"time"

	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/torture"
	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/nemesis"
)

// The other runs that CI makes have light traffic, to keep them cheap.
func TestLargeCommitsSurviveAPowerCut(t *testing.T) {
	t.Parallel()
	testcluster.AwaitTurn(t, busyNodes)
	report := run(t, torture.Config{
		Seed: 1, Nodes: 3, Shards: shards, Lease: 3 * time.Second, Retention: longRetention, Rate: torture.DefaultRate / 4,
		Duration: longestScenario, Scenario: cutPowerAfterFiles,
	})
	if len(report.Violations) > 0 || report.Files == 0 {
		t.Error("want no violation, and files made from large commits")
	}
}

// cutPowerAfterFiles kills all nodes just after one has applied a large commit by bulk ingest,
// and waits for the next bulk ingest. It holds off builds, during which nodes do not use bulk
// ingest.
func cutPowerAfterFiles(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	madeSST := func() bool {
		metrics, _ := scrape.Metrics(ctx, n.Nodes[0].HTTP)
		return metrics[torture.BulkFiles] > 0
	}
	clients.Build(ctx, func(_, _ func()) {
		nemesis.Await(ctx, madeSST)
		n.KillAll()
		for _, node := range n.Nodes {
			node.EnsureRunning()
		}
		nemesis.Await(ctx, madeSST)
	})
}
