package backfill

import (
	"runtime"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// One shard is large enough for several files, runs and ranges, so the worker pool gives its
// tasks helpers.
func TestHelpersShareALargeShard(t *testing.T) {
	if runtime.GOMAXPROCS(0) < 2 {
		t.Skip("a helper needs a second core")
	}
	const large, batch = 60_000, 5000
	t.Parallel()
	c := &cluster{t: t, Cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "1GB"}})}
	node := c.Nodes[0]
	conn := node.Connect()
	conn.Do("CREATE TABLE orders (id bigint PRIMARY KEY, buyer bigint, note text)")
	note := "''" + strings.Repeat(" || gen_random_uuid()::text", 20)
	for first := 0; first < large; first += batch {
		conn.Do("INSERT INTO orders SELECT n, n * 7919 % 1000, "+note+" FROM generate_series($1::bigint, $2::bigint) AS n", first, first+batch-1)
	}

	c.hold("backfill.scan")
	job := detach(conn)
	c.awaitHeld("backfill.scan")
	conn.Do("SELECT ledgerline.set_pace($1, 'full')", job)
	conn.Do("SELECT ledgerline.pause_job($1)", job)
	node.Point("backfill.paused").AwaitHits(1) // so the node has heard of the pace too
	c.release("backfill.scan")
	conn.Do("SELECT ledgerline.resume_job($1)", job)
	c.awaitJob(conn, job, "done")

	// A key range that every scan left out would escape the build's own verification.
	if found := conn.Int("SELECT rows_total FROM ledgerline.jobs WHERE id = $1", job); found != large {
		t.Errorf("the build found %d rows of %d", found, large)
	}
	if got := conn.Text("SELECT * FROM ledgerline.check_index('by_buyer')"); got != "60000|0|0" {
		t.Errorf("rows|missing|extra = %s", got)
	}
	if c.hits("backfill.helper") == 0 {
		t.Error("no task had a helper")
	}
	c.auditLeaks()
}
