package torture

import (
	"context"
	"testing"
	"time"

	"ledgerline/internal/scrape"
	"ledgerline/internal/testcluster"
	"ledgerline/internal/torture"
	"ledgerline/internal/torture/client"
	"ledgerline/internal/torture/nemesis"
)

// The other runs that CI makes have light traffic, to keep them cheap.
func TestLargeCommitsSurviveAPowerCut(t *testing.T) {
	t.Parallel()
	testcluster.AwaitTurn(t)
	report := run(t, torture.Config{
		Seed: 1, Nodes: 3, Shards: shards, Lease: 3 * time.Second, Retention: longRetention, Rate: torture.DefaultRate / 4,
		Duration: longestScenario, Scenario: cutPowerAfterFiles,
	})
	if len(report.Violations) > 0 || report.Files == 0 {
		t.Error("want no violation, and files made from large commits")
	}
}

// cutPowerAfterFiles kills all nodes just after one has made a file from a large
// commit, and waits for the next such file. A build would keep it from making any.
func cutPowerAfterFiles(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
	filed := func() bool {
		metrics, _ := scrape.Metrics(ctx, n.Nodes[0].HTTP)
		return metrics[torture.BulkFiles] > 0
	}
	clients.Build(ctx, func(_, _ func()) {
		nemesis.Await(ctx, filed)
		n.KillAll()
		for _, node := range n.Nodes {
			node.Revive()
		}
		nemesis.Await(ctx, filed)
	})
}
