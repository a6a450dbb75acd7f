package backfill

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster/traffic"
)

func TestEveryNodeWorksAndSpills(t *testing.T) {
	c, conn := start(t, 6, "spool.spill")
	c.hold("backfill.scanned")
	c.hold("backfill.written")
	job := detach(conn)
	c.releaseTogether("backfill.scanned")
	c.releaseTogether("backfill.written")
	c.awaitJob(conn, job, "done")
	for _, n := range c.Nodes {
		for _, name := range []string{"ledgerline_backfill_scanned_rows_total", "ledgerline_backfill_loaded_entries_total"} {
			if done := n.Metric(name); done == 0 || done >= rows {
				t.Errorf("node %d: %s = %v of %d", n.ID, name, done, rows)
			}
		}
		if n.Metric("ledgerline_spool_spilled_bytes_total") == 0 {
			t.Errorf("node %d did not spill", n.ID)
		}
	}
	if got, want := conn.Text("SELECT rows_done, rows_total FROM ledgerline.jobs WHERE index_name = 'by_buyer'"), fmt.Sprint(rows, "|", rows); got != want {
		t.Errorf("rows_done|rows_total = %s, want %s", got, want)
	}
	traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
	c.auditLeaks()
}

// Each failure is clean: the error is clear, nothing is left, and the same
// build succeeds afterwards.
func TestFailuresLeaveNothing(t *testing.T) {
	c, conn := start(t, 4, "spool.spill")
	clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes})
	for fault, code := range map[string]pgerr.Code{
		"backfill.small-disk": pgerr.DiskFull,       // estimated beforehand
		"spool.disk-full":     pgerr.DiskFull,       // while scanning
		"backfill.disk-full":  pgerr.DiskFull,       // while receiving a copy
		"backfill.lose-entry": pgerr.IndexCorrupted, // a bug, for the verification to find
	} {
		t.Log(fault)
		c.setFault(fault, true)
		conn.Fails(code, createIndex)
		c.setFault(fault, false)
		c.auditLeaks()
	}
	conn.Do(createIndex)
	clients.Stop(conn)
	traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
}

func TestCancelAtEachStageLeavesNothing(t *testing.T) {
	c, conn := start(t, 4, "spool.spill")
	for _, point := range []string{"backfill.yield", "backfill.shuffle", "backfill.written", "backfill.ingest", "backfill.verify"} {
		t.Log(point)
		c.hold("change.pinned") // the sample before it has strides too
		job := detach(conn)
		c.hold(point)
		c.release("change.pinned")
		c.awaitHeld(point)
		conn.Do("SELECT ledgerline.cancel_job($1)", job)
		c.release(point)
		c.awaitJob(conn, job, "cancelled")
		c.auditLeaks()
	}
}

// A paused build must get no further, and must leave its slots to other jobs.
// With so little memory, each node has one.
func TestPausedBuildStandsAside(t *testing.T) {
	c, conn := start(t, 6)
	c.hold("backfill.scan")
	job := detach(conn)
	c.awaitHeld("backfill.scan")
	conn.Do("SELECT ledgerline.pause_job($1)", job)
	for _, n := range c.Nodes {
		n.Point("backfill.paused").AwaitHits(1)
	}
	c.release("backfill.scan")

	conn.Do("CREATE TABLE others (id int PRIMARY KEY, n int)")
	conn.Do("INSERT INTO others VALUES (1, 1), (2, 2), (3, 3)")
	conn.Do("CREATE INDEX ON others (n)")
	if scanned := c.metric("ledgerline_backfill_scanned_rows_total"); scanned >= rows {
		t.Errorf("%d rows were scanned during the pause", scanned)
	}
	conn.Do("SELECT ledgerline.set_pace($1, 'full')", job)
	conn.Do("SELECT ledgerline.resume_job($1)", job)
	c.awaitJob(conn, job, "done")
	traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
}
