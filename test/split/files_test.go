package split

import (
	"errors"
	"slices"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// Small pages make many parts, whose ends would fall among the versions of one key.
func TestEveryReplicaGetsItsParentsHistory(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Faults: []string{"split.small-pages"}, Flags: []string{"--retention", "1h"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE items (id int PRIMARY KEY, n int)")
	const all = "SELECT id || ':' || n FROM items ORDER BY id"
	history := map[string][]string{}
	for _, change := range []string{
		"INSERT INTO items SELECT i, 0 FROM generate_series(1, 40) i", "UPDATE items SET n = 1", "DELETE FROM items WHERE id % 3 = 0",
	} {
		conn.Do(change)
		history[conn.Text("SELECT ledgerline.snapshot()")] = conn.Rows(all)
	}

	// Node 3 is down from before the first part until the files are gone.
	await, _ := holdAt(t, c, "split.begun")
	job := beginSplit(conn, 2)
	await()
	c.Node(3).Kill()
	for _, node := range c.Nodes[:2] {
		node.Point("split.begun").Release()
	}
	testcluster.Eventually(t, "the copy", func() error {
		if c.Node(1).Point("split.copied").Hits()+c.Node(2).Point("split.copied").Hits() == 0 {
			return errors.New("it has not ended")
		}
		return nil
	})
	c.Node(3).Restart()
	conn.Do("SELECT ledgerline.wait_job($1)", job)
	testcluster.Eventually(t, "each node to lead a new shard", func() error {
		if conn.Int("SELECT count(DISTINCT leader) FROM ledgerline.shards WHERE leader > 0") < 3 {
			return errors.New("not yet")
		}
		return nil
	})
	for snapshot, want := range history {
		conn.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + snapshot + "'")
		if got := conn.Rows(all); !slices.Equal(got, want) {
			t.Errorf("the rows were %v, and are %v", want, got)
		}
		conn.Do("COMMIT")
	}
	const snapshotsInstalled = "ledgerline_replica_snapshots_installed_total"
	// A slow machine may have rolled the split back, and made it again with all three.
	if c.Node(3).Point("shard.fetched-part").Hits() == 0 && conn.Int("SELECT min(id) FROM ledgerline.shards") == 1 && c.Node(3).Metric(snapshotsInstalled) == 0 {
		t.Error("node 3 has caught up from the logs alone")
	}
}
