package torture

import (
	"flag"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/torture"
	"ledgerline/internal/torture/check"
)

var keepSafeguards = flag.Bool("keep-safeguards", false, "play the scenarios with every safeguard on, and require them to pass")

// mostAttempts bounds the runs in which a missing safeguard must show. A
// scenario opens the window for a race, but the traffic has to run into it.
const mostAttempts = 2

var safeguards = []struct {
	name     string
	switches []string
	scenario scenario
	caughtBy []string
}{
	{"delete-only state", []string{"table.skip-delete-only"}, lagBehind, []string{"index"}},
	{"two-version wait", nil, skipVersions, []string{"two-versions"}},
	// The deadline covers the fence: it refuses the same writes, by their time.
	{"deadline and fence", []string{"shard.no-deadline", "shard.no-fence"}, commitLate, []string{"index"}},
	{"deadline", []string{"shard.no-deadline"}, commitWithoutLease, []string{"lease"}},
	{"stamping at the snapshot", []string{"backfill.stamp-late"}, ingestLate(0), []string{"index"}},
	{"pin", []string{"shard.no-pin"}, ingestLate(4 * time.Second), []string{"index"}},
	{"commit wait", []string{"txn.no-commit-wait"}, widenClock, []string{"real-time"}},
	{"leader lease", []string{"shard.no-leader-lease"}, deposeLeader, []string{"snapshot", "linearizable"}},
	{"fsync", []string{"raftlog.no-fsync"}, cutPower, []string{"snapshot", "linearizable", "lost-write"}},
	{"lock on a unique value", []string{"shard.no-unique-lock"}, slowDisks, []string{"unique"}},
	{"old-disk check", []string{"replica.trust-disk"}, voteWithOldDisk, []string{"snapshot", "linearizable", "lost-write"}},
}

func TestCatchesMissingSafeguard(t *testing.T) {
	for _, safeguard := range safeguards {
		t.Run(safeguard.name, func(t *testing.T) {
			t.Parallel()
			config := torture.Config{
				Seed: 1, Nodes: 3, Shards: 3, Lease: 2 * time.Second, Duration: time.Minute, Scenario: safeguard.scenario,
			}
			if *keepSafeguards {
				if report := run(t, config); len(report.Violations) > 0 {
					t.Error(report)
				}
				return
			}
			// A cluster without a safeguard need not recover, and is not waited for.
			config.Patience = 15 * time.Second
			config.Switches = safeguard.switches
			for ; config.Seed <= mostAttempts; config.Seed++ {
				report := run(t, config)
				if slices.ContainsFunc(report.Violations, func(v check.Violation) bool { return slices.Contains(safeguard.caughtBy, v.Check) }) {
					return
				}
			}
			t.Errorf("none of %v noticed, in %d runs", safeguard.caughtBy, mostAttempts)
		})
	}
}
