//go:build acceptance

package acceptance

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// The old binary is this one under the switch version.oldest. It then supports only the oldest version, and
// cannot decode a later one. What an older binary really wrote is in test/format.
//
// One build is begun by the old binary, and stands paused in its backfill until the upgrade is over.
// Others run throughout, unique ones too, so each mix of binaries builds and drops some.
func TestAnUpgradeUnderTrafficFailsNothingOnTheOtherNodes(t *testing.T) {
	t.Parallel()
	const rows = 20_000
	// With this switch no shard holds an election for half a minute. So requests fail if a node
	// stops without transferring its leadership, but not because the machine is slow.
	const noElections = "replica.long-election-timeout"
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 8, Faults: []string{"version.oldest", noElections}})
	setup := c.Node(1).Connect()
	if version := setup.Int("SELECT max(cluster_version) FROM ledgerline.nodes"); version != int64(wire.Oldest) {
		t.Fatalf("the cluster was founded with version %d", version)
	}
	traffic.Load(setup, rows)
	setup.Do("CREATE INDEX from_before ON orders (buyer)")
	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes})
	paused := beginAndPause(c, "CREATE INDEX throughout ON orders (buyer, note)")

	built := 0
	for i, n := range c.Nodes {
		other := c.Nodes[(i+1)%len(c.Nodes)].Connect()
		if i == len(c.Nodes)-1 {
			other.Fails(pgerr.NotInPrerequisiteState, "CREATE USER early") // the old node could not read it
		}
		stopBuilding := async.Spawn(func(ctx context.Context) {
			for first := true; first || ctx.Err() == nil; first = false {
				built++
				create := fmt.Sprintf("CREATE UNIQUE INDEX by_code%d ON orders (code)", built)
				for _, statement := range []string{create, fmt.Sprint("DROP INDEX IF EXISTS by_code", built-1)} {
					if err := other.Try(statement); err != nil {
						t.Errorf("%s, while node %d is upgraded: %v", statement, n.ID, err)
						return
					}
				}
			}
		})
		load.Excuse(n, func() {
			n.Stop()
			n.Argv = slices.Concat([]string{must(exec.LookPath("env")), fault.Variable + "=" + noElections}, n.Argv)
			n.Start()
			n.AwaitReady()
		})
		load.AwaitWrites(200)
		stopBuilding()
	}

	audit := c.Node(1).Connect()
	audit.Do("SELECT ledgerline.resume_job($1)", paused)
	testcluster.Eventually(t, "the cluster version to rise", func() error {
		if version := audit.Int("SELECT max(cluster_version) FROM ledgerline.nodes"); version != int64(wire.Newest) {
			return fmt.Errorf("it is %d", version)
		}
		return nil
	})
	audit.Do("SELECT ledgerline.wait_job($1)", paused)
	audit.Do("CREATE INDEX afterwards ON orders (note, buyer); CREATE USER late")
	load.AwaitWrites(200)
	must(backup.Backup(t.Context(), backup.Options{DSNs: c.DSNs(), Dir: t.TempDir(), RetryTimeout: time.Minute, Progress: io.Discard, ResumeFor: time.Minute}))
	load.Stop(audit)
	for _, index := range []string{"from_before", "throughout", "afterwards", fmt.Sprint("by_code", built)} {
		if got := audit.Text("SELECT missing, extra FROM ledgerline.check_index($1)", index); got != "0|0" {
			t.Errorf("%s has %s entries missing and extra", index, got)
		}
	}
	traffic.CheckIndex(t, audit, "from_before", traffic.ByBuyer)
	t.Logf("%d unique indexes were built meanwhile; the slowest statement took %v", built, load.Slowest())
}

// beginAndPause returns the job of a build that has taken its snapshot.
func beginAndPause(c *testcluster.Cluster, statement string) (job int64) {
	for _, n := range c.Nodes {
		n.Point("backfill.scan").Hold()
		defer n.Point("backfill.scan").Release()
	}
	conn := c.Node(2).Connect()
	conn.Do("SET ledgerline.detach = on")
	job = conn.Int(statement)
	c.Node(1).Point("backfill.scan").AwaitHeld()
	conn.Do("SELECT ledgerline.pause_job($1)", job)
	return job
}
