package torture

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/torture"
	"ledgerline/internal/tools/torture/check"
	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/nemesis"
)

// busyNodes is the turn that a run takes. Its nodes are never idle, so each of three counts twice.
const busyNodes = 6

var allSeeds = flag.Bool("all-seeds", false, "run every seed that ever failed, at its full length")

const (
	fullLog      = "a node exited when its Raft log met a full disk"
	fullManifest = "a node panicked when its store met a full disk"
	changedValue = "a changed byte in one etcd member's database spread to all, and no job could be read"
	builtAnyway  = "a build that was reported as cancelled went on, and made its index"
	corruptStore = "a node with a corrupt file in its store panicked at every start"
	lostLeader   = "a replica that could not load its store left Raft, and its shard never elected another leader"
	briefLease   = "the checker took a lease that a clean stop had cut short for none at all"
	slowTransfer = "on a starved machine, a clean stop of etcd's leader cost another node its lease"
	earlyDrain   = "the checker drained a node that had not yet joined, and took the refusal for a bug"
	noTime       = "on a starved machine, the nodes did not agree on the time again"
)

// seeds lists every seed that ever failed, each with the plan in testdata that it produced
// then. Those marked early failed before more kinds of fault were added, and again afterwards,
// on another plan.
var seeds = []struct {
	plan  string
	found string
	short time.Duration // if set, it always runs, for this long
}{
	{plan: "1", found: fullManifest, short: 20 * time.Second},
	{plan: "2", found: fullLog},
	{plan: "2-early", found: fullLog},
	{plan: "3", found: fullLog},
	{plan: "3-early", found: fullLog},
	{plan: "4", found: fullLog},
	{plan: "4-early", found: fullLog},
	{plan: "5", found: corruptStore},
	{plan: "5-early", found: fullLog},
	{plan: "6", found: fullLog},
	{plan: "7", found: corruptStore},
	{plan: "7-early", found: fullLog},
	{plan: "8", found: fullLog},
	{plan: "9", found: fullLog},
	{plan: "10", found: corruptStore},
	{plan: "12", found: corruptStore, short: 20 * time.Second},
	{plan: "14", found: fullLog},
	{plan: "15", found: fullLog},
	{plan: "16", found: fullLog},
	{plan: "109", found: builtAnyway},
	{plan: "508", found: builtAnyway},
	{plan: "2002", found: changedValue},
	{plan: "9103", found: lostLeader},
	{plan: "11029", found: briefLease},
	{plan: "16026", found: slowTransfer},
	{plan: "16034", found: earlyDrain},
	{plan: "16035", found: noTime},
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	for _, kept := range seeds {
		// Every plan is read, so that a fault cannot be renamed from under one.
		plan, err := torture.LoadPlan(filepath.Join("testdata", kept.plan+".plan"))
		if err != nil {
			t.Fatal(err)
		}
		duration := kept.short
		if *allSeeds {
			duration = 90 * time.Second
		} else if duration == 0 {
			continue
		}
		t.Run(kept.plan, func(t *testing.T) {
			t.Parallel()
			testcluster.AwaitTurn(t, busyNodes)
			if report := run(t, torture.Config{Plan: plan, Duration: duration, Light: !*allSeeds}); !report.Passed {
				t.Errorf("it did not pass; once it found this: %s", kept.found)
			}
		})
	}
}

func TestClusterOfSomeoneElse(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Flags: []string{"--lease", "2s"}})
	config := torture.Config{Seed: 1, Duration: 8 * time.Second, DSNs: cluster.DSNs(), Dir: t.TempDir(), Light: true}
	var report *torture.Report
	var err error
	var running sync.WaitGroup
	running.Go(func() { report, err = torture.Run(t.Context(), config) })
	t.Cleanup(running.Wait)

	victim := cluster.Node(2)
	victim.Point("table.commit").AwaitHits(30)
	victim.Kill()
	victim.WipeDisk()
	victim.Start()
	running.Wait()
	if err != nil || len(report.Violations) > 0 {
		t.Fatal(report, err)
	}
}

// A paused cluster closes no connections, so only the checker can end its requests.
func TestAClusterThatNeverComesBackFails(t *testing.T) {
	t.Parallel()
	testcluster.AwaitTurn(t, busyNodes)
	report := run(t, torture.Config{
		Seed: 1, Nodes: 3, Shards: shards, Light: true, Duration: longestScenario, WaitTimeout: time.Second,
		Scenario: func(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) {
			clients.AwaitWrites(ctx, 10)
			for _, node := range n.Nodes {
				node.Suspend()
			}
		},
	})
	if !slices.ContainsFunc(report.Violations, func(v check.Violation) bool { return v.Check == "settles" }) {
		t.Error("want a violation of settles")
	}
}

// run does a run, and keeps its history and logs if the test fails.
func run(t *testing.T, config torture.Config) *torture.Report {
	t.Helper()
	dir, err := os.MkdirTemp("", "ledgerline-torture-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the history and the logs are in", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	config.Dir, config.Binary = dir, testcluster.Binary(t)
	report, err := torture.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	return report
}
