package torture

import (
	"cmp"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/torture"
	"ledgerline/internal/tools/torture/check"
)

var keepSafeguards = flag.Bool("keep-safeguards", false, "play the scenarios with every safeguard on, and require them to pass")

// maxAttempts bounds the runs in which a missing safeguard must show. A
// scenario opens the window for a race, but the traffic has to run into it.
const maxAttempts = 2

const (
	shards = 3
	// longestScenario only ends one that hangs.
	longestScenario = 3 * time.Minute
	// longRetention keeps a late commit from being refused for the age of its snapshot.
	longRetention = time.Hour
	// longLease is for the scenarios that have no use for the end of a lease.
	longLease = 20 * time.Second
)

// A lost write shows in any of these, depending on who looks first.
var lossChecks = []string{"snapshot", "linearizable", "lost-write"}

var safeguards = []struct {
	name          string
	switches      []string
	scenario      scenario
	caughtBy      []string
	lease         time.Duration // short, unless it is set
	retention     time.Duration // likewise
	mayNotRecover bool          // replicas may diverge, so the cluster need not recover
	waits         bool          // the run has that variant
}{
	// A catch-up covers the delete-only state: it replays the removals that a node has missed.
	{name: "delete-only state", switches: []string{"table.skip-delete-only", "change.no-side-log"}, scenario: lagBehind, caughtBy: []string{"index"}, lease: longLease},
	{name: "catch-up", switches: []string{"catchup.skip"}, scenario: loadLate, caughtBy: []string{"index"}},
	{name: "two-version wait", scenario: skipVersions, caughtBy: []string{"two-versions"}, lease: longLease},
	{name: "deadline", switches: []string{"shard.no-deadline"}, scenario: commitWithoutLease, caughtBy: []string{"lease"}, retention: longRetention},
	// The deadline covers the fence: it refuses the same writes, by their time.
	{name: "deadline and fence", switches: []string{"shard.no-deadline", "shard.no-fence"}, scenario: commitLate, caughtBy: []string{"index"}, retention: longRetention},
	{name: "backfill at the snapshot timestamp", switches: []string{"backfill.late-timestamp"}, scenario: loadLate, caughtBy: []string{"index"}},
	// Reading ahead mostly covers the pin: it takes the side log before that is collected.
	{name: "pin", switches: []string{"shard.no-pin", "catchup.no-read-ahead"}, scenario: ingestLate, caughtBy: []string{"index"}},
	{name: "commit wait", switches: []string{"txn.no-commit-wait"}, scenario: widenClock, caughtBy: []string{"real-time"}, lease: longLease},
	{name: "mark of a rollback", switches: []string{"shard.no-release-mark"}, scenario: letWritesWait, caughtBy: []string{"real-time"}, lease: longLease, waits: true},
	{name: "leader lease", switches: []string{"shard.no-leader-lease"}, scenario: deposeLeader, caughtBy: lossChecks, lease: longLease, mayNotRecover: true},
	{name: "fsync", switches: []string{"raftlog.no-fsync"}, scenario: cutPower, caughtBy: lossChecks, mayNotRecover: true},
	{name: "lock on a unique value", switches: []string{"shard.no-unique-lock"}, scenario: raceOnSlowDisks, caughtBy: []string{"unique"}, lease: longLease},
	{name: "old-disk check", switches: []string{"replica.trust-disk"}, scenario: voteWithOldDisk, caughtBy: lossChecks, mayNotRecover: true},
}

func TestCatchesMissingSafeguard(t *testing.T) {
	t.Parallel()
	for _, safeguard := range safeguards {
		t.Run(safeguard.name, func(t *testing.T) {
			t.Parallel()
			testcluster.AwaitTurn(t, busyNodes)
			config := torture.Config{
				Seed: 1, Nodes: 3, Shards: shards, Lease: cmp.Or(safeguard.lease, 2*time.Second), Retention: safeguard.retention,
				Duration: longestScenario, Scenario: safeguard.scenario, Light: true, Waits: safeguard.waits,
			}
			if *keepSafeguards {
				if report := run(t, config); len(report.Violations) > 0 {
					t.Error(report)
				}
				return
			}
			if safeguard.mayNotRecover {
				config.WaitTimeout = 5 * time.Second
			}
			config.Switches = safeguard.switches
			for ; config.Seed <= maxAttempts; config.Seed++ {
				report := run(t, config)
				if !safeguard.mayNotRecover && slices.ContainsFunc(report.Violations, isLeak) {
					t.Error("the missing safeguard is no excuse for a leak")
				}
				if slices.ContainsFunc(report.Violations, func(v check.Violation) bool { return slices.Contains(safeguard.caughtBy, v.Check) }) {
					return
				}
			}
			t.Errorf("none of %v noticed, in %d runs", safeguard.caughtBy, maxAttempts)
		})
	}
}

func isLeak(v check.Violation) bool { return strings.Contains(v.Detail, torture.Leak) }
