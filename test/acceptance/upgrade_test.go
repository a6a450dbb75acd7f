//go:build acceptance

package acceptance

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// The old binary is each release beside which this one serves, built from git's history. Stored data of all releases is in test/format.
//
// One build is begun by the old binary, and stands paused in its backfill until the upgrade is over.
// Others run throughout, unique ones too, so each mix of binaries builds and drops some.
func TestAnUpgradeUnderTrafficFailsNothingOnTheOtherNodes(t *testing.T) {
	t.Parallel()
	for release, version := range map[string]wire.Version{testcluster.FormatSix: wire.OldestServed, testcluster.LastRelease: wire.Newest - 1} {
		t.Run(release, func(t *testing.T) { upgradeUnderTraffic(t, release, version) })
	}
}

func upgradeUnderTraffic(t *testing.T, release string, founded wire.Version) {
	const rows = 20_000
	// With this switch no shard holds an election for half a minute. So requests fail if a node
	// stops without transferring its leadership, but not because the machine is slow.
	const noElections = "replica.long-election-timeout"
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 8, Release: release, Faults: []string{noElections}})
	setup := c.Node(1).Connect()
	if version := c.Node(1).Version(); version != founded {
		t.Fatalf("the cluster was founded with version %d", version)
	}
	traffic.Load(setup, rows)
	setup.Do("CREATE INDEX from_before ON orders (buyer)")
	setup.Do(`CREATE UNIQUE INDEX computed ON orders (regexp_replace(code::text, '\W', '', 'g'))`)
	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes})
	paused := beginAndPause(c, "CREATE INDEX throughout ON orders (buyer, note)")

	built := 0
	for i, n := range c.Nodes {
		other := c.Nodes[(i+1)%len(c.Nodes)].Connect()
		stopBuilding := async.Spawn(func(ctx context.Context) {
			for first := true; first || ctx.Err() == nil; first = false {
				built++
				create := fmt.Sprintf("CREATE UNIQUE INDEX by_code%d ON orders (code)", built)
				for _, statement := range append([]string{create, fmt.Sprint("DROP INDEX IF EXISTS by_code", built-1)}, migration(built)...) {
					if err := other.Try(statement); err != nil {
						t.Errorf("%s, while node %d is upgraded: %v", statement, n.ID, err)
						return
					}
				}
			}
		})
		load.Excuse(n, func() {
			n.Stop()
			n.Upgrade()
			n.Start()
			n.AwaitReady()
		})
		load.AwaitWrites(200)
		stopBuilding()
	}

	audit := c.Node(1).Connect()
	audit.Do("SELECT ledgerline.resume_job($1)", paused)
	c.AwaitNewest()
	audit.Do("SELECT ledgerline.wait_job($1)", paused)
	testcluster.Eventually(t, "the migration", func() error {
		return audit.Try("SELECT 1 / count(*) FROM ledgerline.jobs WHERE statement LIKE 'use the functions%' AND status = 'done'")
	})
	audit.Do("CREATE INDEX afterwards ON orders (note, buyer); CREATE USER late")
	load.AwaitWrites(200)
	must(backup.Backup(t.Context(), backup.Options{DSNs: c.DSNs(), Dir: t.TempDir(), RetryTimeout: time.Minute, Progress: io.Discard, ResumeFor: time.Minute}))
	load.Stop(audit)
	for _, index := range []string{"from_before", "computed", "throughout", "afterwards", fmt.Sprint("by_code", built)} {
		if got := audit.Text("SELECT missing, extra FROM ledgerline.check_index($1)", index); got != "0|0" {
			t.Errorf("%s has %s entries missing and extra", index, got)
		}
	}
	for n := 1; n <= built; n++ {
		want := fmt.Sprintf("20|20|%d|20", 20*n)
		if got := audit.Text(fmt.Sprintf("SELECT count(DISTINCT id), count(DISTINCT code::int), sum(added), count(parent) FROM view%d", n)); got != want {
			t.Errorf("migration %d has left %s, not %s", n, got, want)
		}
	}
	traffic.CheckIndex(t, audit, "from_before", traffic.ByBuyer)
	t.Logf("%d unique indexes were built meanwhile; the slowest statement took %v", built, load.Slowest())
}

// migration returns statements that use each kind of job on a table of their own.
func migration(n int) []string {
	return strings.Split(strings.ReplaceAll(`CREATE TABLE t# (id serial PRIMARY KEY, code int, parent int); INSERT INTO t# (code) VALUES (0)
		TRUNCATE t#
		INSERT INTO t# (code) SELECT generate_series(1, 20)
		ALTER TABLE t# ADD added int DEFAULT #
		ALTER TABLE t# ALTER code TYPE text
		ALTER TABLE t# ADD FOREIGN KEY (parent) REFERENCES t#
		UPDATE t# SET parent = id
		CREATE VIEW view# AS TABLE t#; CREATE ROLE reader#; GRANT SELECT ON view# TO reader#
		SELECT setval('t#_id_seq', 1000)`, "#", fmt.Sprint(n)), "\n")
}

// beginAndPause returns the job of a build that has taken its snapshot.
func beginAndPause(c *testcluster.Cluster, statement string) (job int64) {
	scans := c.Points("backfill.scan")
	scans.Hold()
	defer scans.Release()
	conn := c.Node(2).Connect()
	conn.Do("SET ledgerline.detach = on")
	job = conn.Int(statement)
	scans.AwaitHeld()
	conn.Do("SELECT ledgerline.pause_job($1)", job)
	return job
}
