package backfill

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// A machine is lost at each stage of a build, and stays away until it is done.
// The others redo its share and keep their own. Then it comes back, and leads.
func TestMachineLostDuringBuild(t *testing.T) {
	t.Parallel()
	const shards = 6
	scanOf := func(shard int) string { return fmt.Sprint("backfill.scanned.", shard) }
	kill, pause := (*testcluster.Node).Kill, (*testcluster.Node).Pause
	wipe := func(n *testcluster.Node) { n.Kill(); n.WipeDisk() }
	for name, loss := range map[string]struct {
		point string
		lose  func(*testcluster.Node)
	}{
		"killed while scanning":       {"backfill.scanned", kill},
		"paused while shuffling":      {"backfill.shuffle", pause},
		"owner killed after scanning": {"backfill.between-phases", kill},
		"killed before ingesting":     {"backfill.ingest", kill},
		"killed while ingesting":      {"shard.ingested", kill},
		"wiped before logging":        {"backfill.ingested", wipe},
	} {
		t.Run(name, func(t *testing.T) {
			c, conn := start(t, shards, "spool.spill")
			clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes, Faults: true})
			c.hold(loss.point)
			c.hold("change.pinned")
			job := detach(conn)
			c.awaitHeld("change.pinned")
			clients.AwaitWrites(50) // for the build to race
			c.release("change.pinned")
			victim := c.awaitHeld(loss.point)
			var scansKept [shards]int
			for shard := range shards {
				scansKept[shard] = c.hits(scanOf(shard)) - victim.Point(scanOf(shard)).Hits()
			}
			loss.lose(victim)
			c.release(loss.point)

			conn = c.other(victim).Connect()
			c.awaitJob(conn, job, "done")
			// A queued scan that is stolen just as it begins runs twice, so the scans are counted by shard.
			var kept, again int
			for shard, scans := range scansKept {
				kept, again = kept+scans, again+min(c.hits(scanOf(shard))-scans, 1)
			}
			if kept > 0 && again == shards {
				t.Errorf("the shards had these scans: %v, and then each had another: the build started over", scansKept)
			}
			if kept+again == 0 {
				t.Error("no scan was counted")
			}
			if victim.Running() {
				victim.Resume()
				victim.Point(loss.point).Release()
			} else {
				victim.Start()
			}
			clients.AwaitWrites(50)
			clients.Stop(conn)
			c.checkReplica(victim)
			if loss.point != "backfill.shuffle" { // a paused node keeps its temporary data until that counts as orphaned
				c.auditLeaks()
			}
		})
	}
}

// A machine answers every call, but its tasks never get anywhere.
func TestSlowMachineIsOvertaken(t *testing.T) {
	c, conn := start(t, 6)
	slow := c.Nodes[1]
	c.hold("backfill.scan")
	slow.Point("backfill.load").Hold()
	job := detach(conn)
	slow.Point("backfill.scan").AwaitHeld() // or the others might finish before it has heard of the build
	c.Nodes[0].Point("backfill.scan").Release()
	c.Nodes[2].Point("backfill.scan").Release()
	c.awaitJob(conn, job, "done")
	slow.Point("backfill.scan").Release()
	slow.Point("backfill.load").Release()
	c.checkReplica(slow)
	c.auditLeaks()
}

// The owner dies when every shard has its entries. Its successor verifies them,
// and writes none again.
func TestSuccessorKeepsIngestedSSTs(t *testing.T) {
	c, conn := start(t, 3)
	c.hold("change.built")
	job := detach(conn)
	owner := c.awaitHeld("change.built")
	owner.Kill()
	loaded := c.metric("ledgerline_backfill_loaded_entries_total")
	c.release("change.built")
	conn = c.other(owner).Connect()
	c.awaitJob(conn, job, "done")
	if again := c.metric("ledgerline_backfill_loaded_entries_total") - loaded; again > 0 {
		t.Errorf("%d entries were written again", again)
	}
	traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
	c.auditLeaks()
}

// An ingest writes no log of its own, so the files must be durable by themselves.
func TestIndexSurvivesACrashOfEveryNode(t *testing.T) {
	c, conn := start(t, 3)
	clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes, Faults: true})
	conn.Do(createIndex)
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range c.Nodes {
		n.Start()
	}
	clients.AwaitWrites(50)
	c.Nodes[0].AwaitReady()
	clients.Stop(c.Nodes[0].Connect())
	for _, n := range c.Nodes {
		c.checkReplica(n)
	}
}

// With hundreds of nodes, the owner speaks to most through others. Here node 2
// is the relay for node 1, and is lost between the scans and the loads.
func TestBuildOutlastsItsRelay(t *testing.T) {
	c, conn := start(t, 6, "relay.always")
	c.hold("backfill.load")
	job := detach(conn)
	c.Nodes[0].Point("backfill.load").AwaitHeld()
	c.Nodes[1].Kill()
	c.release("backfill.load")
	c.awaitJob(conn, job, "done")
	traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
	if profile := conn.Text("SELECT profile FROM ledgerline.jobs WHERE id = $1", job); !strings.Contains(profile, "verify") {
		t.Errorf("the job's profile is %q", profile)
	}
	c.auditLeaks()
}
