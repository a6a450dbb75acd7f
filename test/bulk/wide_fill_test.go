package bulk

import (
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// The loader meets the memory of its own batches that are committing, and does not wait for them.
func TestKnownBugAFillOfWideRowsRunsOutOfMemory(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "512MB"}}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, body text)")
	commits := n.Point("table.loading")
	commits.Hold()
	filled := conn.Go("INSERT INTO t SELECT i, repeat('x', 4000000) FROM generate_series(1, 25) i")
	commits.AwaitHeld()
	time.Sleep(time.Second) // a loader that has not caught up by then meets the commits of later rows
	commits.Release()
	err := <-filled
	if err != nil && testcluster.Code(err) != pgerr.OutOfMemory {
		t.Fatal(err)
	}
	knownbug.Expect(t, err)
}
