package replication

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// Of five members no reply has a vote, so keys are read beside a round, and here far ahead of their snapshot.
// That pushes the commits ahead too, and most reads find a version that is newer than their snapshot.
func TestKeysThatAreReadAheadOfASnapshotAgreeWithIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 5, Shards: 2, Faults: []string{"clock.long-lead"}})
	writer := c.Node(1).Connect()
	writer.Do("CREATE TABLE pair (id int PRIMARY KEY, v int)")
	const firstOnShard = "SELECT min(i) FROM generate_series(1, 50) i WHERE ledgerline.shard_of('pair', i) = $1"
	a, b := writer.Int(firstOnShard, 0), writer.Int(firstOnShard, 1)
	writer.Do("INSERT INTO pair VALUES ($1, 0), ($2, 0)", a, b)
	for _, node := range c.Nodes {
		reader := node.Connect()
		for range 5 {
			updated := writer.Go("UPDATE pair SET v = v + 1")
			for len(updated) == 0 {
				if apart := reader.Int("SELECT (SELECT v FROM pair WHERE id = $1) - (SELECT v FROM pair WHERE id = $2)", a, b); apart != 0 {
					t.Errorf("node %d finds the rows %d apart", node.ID, apart)
				}
			}
			if err := <-updated; err != nil {
				t.Fatal(err)
			}
		}
	}
}
