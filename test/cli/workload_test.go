package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/workload/report"
)

// shortRun returns the arguments of a run that is too short to say anything
// about speed. These tests look only at whether it is right.
func shortRun(dsn string, more ...string) []string {
	return append([]string{
		"workload", "run", "--dsn", dsn, "--rate", "100", "--connections", "6",
		"--warm-up", "100ms", "--before", "500ms", "--after", "1s",
	}, more...)
}

func TestWorkloadInEveryVariant(t *testing.T) {
	t.Parallel()
	dsn := strings.Join(testcluster.Start(t, testcluster.Options{}).DSNs(), ",")
	fails(t, "workload load", shortRun(dsn)...)
	succeeds(t, "workload", "load", "--dsn", dsn, "--rows", "12000")

	plot := filepath.Join(t.TempDir(), "plot.svg")
	for variant, audits := range map[string]int{"plain": 3, "unique": 3, "duplicates": 2, "empty": 2} {
		text := succeeds(t, shortRun(dsn, "--variant", variant, "--processes", "2", "--json", "--plot", plot)...)
		r := decode[report.Run](t, text)
		if !r.Correct || len(r.Audited) != audits || r.BuildSeconds == 0 || (r.BuildError != "") != (variant == "duplicates") {
			t.Errorf("%s: %s", variant, text)
		}
		for _, phase := range r.Phases {
			if phase.Failed > 0 || phase.Reads.Count+phase.Writes.Count == 0 {
				t.Errorf("%s: %+v", variant, phase)
			}
		}
	}
	svg, _ := os.ReadFile(plot)
	contains(t, string(svg), "<svg", "during")
}

func TestWorkloadFollowsTheDropUntilItsSpaceIsFree(t *testing.T) {
	t.Parallel()
	const shards = 2
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: shards, Flags: []string{"--retention", "2s"}}).Nodes[0]
	succeeds(t, "workload", "load", "--dsn", node.DSN, "--rows", "2000")
	text := succeeds(t, shortRun(node.DSN, "--warm-up", "2100ms", "--json")...)
	if r := decode[report.Run](t, text); !r.Correct || r.Phase(report.Free) == nil || r.FreeSeconds < 2 {
		t.Error(text)
	}
	if freed := node.Metric("ledgerline_store_discards_total"); freed < shards {
		t.Errorf("the run ended when %v replicas had freed the index", freed)
	}
}

func TestWorkloadNoticesWritesThatWereNotItsOwn(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0]
	succeeds(t, "workload", "load", "--dsn", node.DSN, "--rows", "2000")
	// To the benchmark, this is a database that has lost a row. The order is
	// one that the traffic never deletes.
	node.Connect().Do("DELETE FROM orders WHERE order_id = 2")
	fails(t, "order 2 is missing", shortRun(node.DSN)...)
}

func TestDemo(t *testing.T) {
	t.Parallel()
	testcluster.Binary(t)
	testcluster.AwaitTurn(t, 3)
	contains(t, succeeds(t, "demo", "--rows", "10000"),
		"until it was readable", "as it should", "every acknowledged write", "index orders_buyer equals the table", "before", "during",
		"ms  SELECT * FROM orders WHERE buyer_id = $1", "CREATE INDEX orders_buyer_id_idx ON orders (buyer_id)", "DROP INDEX orders_promo", "times as fast")
}
