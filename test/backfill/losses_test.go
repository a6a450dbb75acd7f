package backfill

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// One build loses two disks, one after the other. The second is the owner's,
// and history has had time to be collected after each.
func TestBuildOutlastsTwoLostDisks(t *testing.T) {
	c, conn := start(t, 6, "spool.spill")
	clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes, Faults: true})
	c.hold("backfill.scanned")
	c.hold("backfill.written")
	job := detach(conn)

	first := c.awaitHeld("backfill.scanned")
	conn = c.replaceDisk(first)
	first.Point("backfill.written").Hold()
	clients.AwaitWrites(50)
	c.awaitSafePoint(conn)
	c.release("backfill.scanned")

	c.awaitHeld("backfill.written")
	var second *testcluster.Node
	c.eventually("an owner", func() bool {
		for _, n := range c.Nodes {
			if n.Metric("ledgerline_change_owner") == 1 {
				second = n
			}
		}
		return second != nil
	})
	conn = c.replaceDisk(second)
	clients.AwaitWrites(50)
	c.awaitSafePoint(conn)
	c.release("backfill.written")

	c.awaitJob(conn, job, "done")
	clients.Stop(conn)
	for _, n := range c.Nodes {
		c.checkReplica(n)
	}
}

// replaceDisk brings a node back with nothing. It returns a connection to it
// once it has every shard again, which it shows by leading them all.
func (c *cluster) replaceDisk(lost *testcluster.Node) *testcluster.Conn {
	c.t.Helper()
	lost.Kill()
	lost.WipeDisk()
	lost.Restart()
	for _, n := range c.Nodes {
		n.SetFault("node.cannot-lead", n != lost)
	}
	conn := lost.Connect()
	c.awaitLeaders(conn, fmt.Sprint("leader = ", lost.ID))
	c.setFault("node.cannot-lead", false)
	return conn
}

// Every replica of one node moves to a newcomer between the scan and the ingest.
func TestShardsMoveDuringABuild(t *testing.T) {
	c, conn := start(t, 4)
	c.hold("backfill.between-phases")
	job := detach(conn)
	owner := c.awaitHeld("backfill.between-phases")
	leaving := c.other(owner)
	clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: []*testcluster.Node{owner}, Faults: true})

	newcomer := c.Add(owner)
	newcomer.Restart()
	leaving.Kill()
	conn = owner.Connect()
	testcluster.Eventually(t, "the node's removal", func() error { return conn.Try("SELECT ledgerline.remove_node($1)", leaving.ID) })
	c.awaitLeaders(conn, fmt.Sprintf("%d = ANY (replicas) AND %d <> ALL (replicas)", newcomer.ID, leaving.ID))
	c.release("backfill.between-phases")

	c.awaitJob(conn, job, "done")
	clients.Stop(conn)
	c.checkReplica(newcomer)
}
