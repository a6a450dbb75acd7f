package backfill

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster/traffic"
)

// Four builds, at four snapshots between which rows change, read the table once. One of them has an
// entry that is too long, and fails alone.
func TestBuildsShareAScanAndFailAlone(t *testing.T) {
	c, conn := startLarge(t, 3, 6)
	conn.Do("INSERT INTO orders VALUES (0, 1, 0, repeat('x', 10000))")
	clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes})
	c.hold("backfill.scan")
	conn.Do("SET ledgerline.detach = on")
	var jobs []int64
	for i, definition := range []string{"(buyer)", "(code)", "(note, code) WITH (route_by = 'code')", "(code, buyer)"} {
		jobs = append(jobs, conn.Int(fmt.Sprintf("CREATE INDEX i%d ON orders %s", i, definition)))
		c.eventually("the build to reach the nodes", func() bool { return c.hits("change.pinned") == len(jobs) })
		clients.AwaitWrites(50)
	}
	for _, n := range c.Nodes { // two more polls, so that one has named all the companions
		poll := n.Point("backfill.companions")
		poll.AwaitHits(poll.Hits() + 2)
	}
	c.release("backfill.scan")
	for i, want := range []string{"done", "done", "failed", "done"} {
		c.awaitJob(conn, jobs[i], want)
	}
	// The build that fails may have scanned all but one shard again.
	if scanned := c.metric("ledgerline_backfill_scanned_rows_total"); scanned > 5*rows/2 {
		t.Errorf("%d rows were scanned, in a table of about %d", scanned, rows)
	}
	conn.Do("DELETE FROM orders WHERE id = 0")
	clients.Stop(conn)
	for _, index := range []string{"i0", "i1", "i3"} {
		if got := conn.Text("SELECT missing, extra FROM ledgerline.check_index($1)", index); got != "0|0" {
			t.Errorf("%s: missing|extra = %s", index, got)
		}
	}
	c.auditLeaks()
}
