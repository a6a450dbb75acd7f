package balance

import (
	"errors"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// One shard cannot keep three nodes busy. The switches set the load that each reports.
func TestAShardThatSaturatesItsLeaderSplits(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Faults: []string{"node.idle", "replica.hasty-splits"}})
	conn := c.Node(1).Connect() // a gateway that reported no load would seem able to take the whole shard
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
	setBusy := func(id int64) {
		for _, node := range c.Nodes {
			node.SetFault("node.busy", int64(node.ID) == id)
		}
	}
	testcluster.Eventually(t, "a split", func() error {
		// After a lull in the traffic the shard seems to fit elsewhere, and moves. Its load goes with it.
		setBusy(conn.Int("SELECT coalesce(max(leader), 0) FROM ledgerline.shards"))
		for id := range 100 {
			if found := conn.Int("SELECT count(*) FROM t WHERE id = $1", id+1); found != 1 {
				t.Fatalf("row %d is there %d times", id+1, found)
			}
		}
		if conn.Int("SELECT count(*) FROM ledgerline.jobs WHERE statement LIKE '%too busy%' AND status = 'done'") == 0 {
			return errors.New("there has been none")
		}
		return nil
	})
	setBusy(0)
	testcluster.Eventually(t, "a second node to lead", func() error {
		return conn.QueryRow(t.Context(), "SELECT 1 FROM ledgerline.shards WHERE leader > 0 HAVING count(DISTINCT leader) > 1").Scan(new(int))
	})
}
