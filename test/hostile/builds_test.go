package hostile

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestBuildsTakeTurnsToLogTheirFilesOnAShard(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn, marking := node.Connect(), node.Point("shard.marking")
	const builds = 3
	conn.Do(numbered(0, builds, "CREATE TABLE t# (id int PRIMARY KEY, n int)", ";"))
	conn.Do(numbered(0, builds, "INSERT INTO t# SELECT n, n FROM generate_series(1, 100) n", ";"))
	marking.Hold()
	var results []<-chan error
	for i := range builds {
		results = append(results, node.Connect().Go(fmt.Sprintf("CREATE INDEX ON t%d (n)", i)))
	}
	node.Point("shard.marking-put-off").AwaitHits(1)
	marking.Release()
	for _, result := range results {
		if err := <-result; err != nil {
			t.Error(err)
		}
	}
}
