package backfill

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// One disk of three hangs, and stays so until the jobs are done. The switch disk.hung stops only syncs.
// A point that goes on holding that node stands for any other call to its disk.
func TestJobsEndWhileADiskHangs(t *testing.T) {
	c, conn := start(t, 3)
	c.hangInADelivery(conn, c.Nodes[1])
	c.hangAtEachStep(conn, c.Nodes[2])
	c.hangInASplit(conn, c.Nodes[1])
	traffic.CheckIndex(t, conn, "by_buyer", byBuyer)
}

func (c *cluster) awaitLeading(conn *testcluster.Conn, n *testcluster.Node) {
	c.t.Helper()
	c.eventually("the node to lead a shard", func() bool { return conn.Int("SELECT count(*) FROM ledgerline.shards WHERE leader = $1", n.ID) > 0 })
}

// The victim led every shard when the senders looked, and the files are on their way.
func (c *cluster) hangInADelivery(conn *testcluster.Conn, victim *testcluster.Node) {
	for _, n := range c.Nodes {
		n.SetFault("node.cannot-lead", n != victim)
	}
	c.awaitLeaders(conn, fmt.Sprint("leader = ", victim.ID))
	victim.Point("backfill.ingest").Hold()
	job := detach(conn)
	c.eventually("every shard's files to arrive", func() bool { return victim.Point("backfill.ingest").Held() >= 3 })
	victim.Point("shard.apply").Hold() // so its shards are not told when Raft deposes them
	defer victim.Point("shard.apply").Release()
	c.eventually("every shard to stop applying", func() bool { return victim.Point("shard.apply").Held() >= 3 })
	c.setFault("node.cannot-lead", false)
	victim.SetFault("disk.hung", true)
	defer victim.SetFault("disk.hung", false)
	c.release("backfill.ingest")
	c.awaitJob(conn, job, "done")
}

// Each step has a job and a table of its own, so that one hang meets them all.
func (c *cluster) hangAtEachStep(conn *testcluster.Conn, victim *testcluster.Node) {
	const (
		index      = "CREATE INDEX @_built ON @ (n)"
		unique     = "CREATE UNIQUE INDEX @_built ON @ (n)"
		rewrite    = "ALTER TABLE @ ALTER n TYPE text"
		foreignKey = "ALTER TABLE @ ADD FOREIGN KEY (n) REFERENCES @"
		volatile   = "ALTER TABLE @ ADD r float8 DEFAULT random()"
	)
	steps := []struct{ point, statement string }{
		{"change.logging", index}, {"change.pinned", index}, {"backfill.scan", rewrite}, {"backfill.load", index},
		{"backfill.shuffle", index}, {"backfill.written", rewrite}, {"backfill.ingest", unique}, {"shard.ingested", index},
		{"backfill.ingested", index}, {"backfill.verify", index}, {"catchup.read", index}, {"backfill.duplicates", unique},
		{"change.scanning-shard", foreignKey}, {"change.filling", volatile},
	}
	forStep := func(i int, sql string) string { return strings.ReplaceAll(sql, "@", fmt.Sprint("t", i)) }
	for i := range steps {
		conn.Do(forStep(i, "CREATE TABLE @ (id int PRIMARY KEY, n int)"))
		conn.Do(forStep(i, "INSERT INTO @ SELECT i, i FROM generate_series(1, 60) i"))
	}
	c.awaitLeading(conn, victim)
	jobs := make([]int64, len(steps))
	conn.Do("SET ledgerline.detach = on")
	for i, step := range slices.Backward(steps) {
		c.hold(step.point)
		jobs[i] = conn.Int(forStep(i, step.statement))
		c.awaitHeld(step.point)
	}
	conn.Do("SET ledgerline.detach = off")

	victim.SetFault("disk.hung", true)
	for _, step := range steps {
		for _, n := range c.Nodes {
			if n != victim || strings.HasPrefix(step.point, "change.") { // the owner's steps use no disk
				n.Point(step.point).Release()
			}
		}
	}
	for i, job := range jobs {
		c.t.Log("the job that was at", steps[i].point)
		c.awaitJob(conn, job, "done")
	}
	victim.SetFault("disk.hung", false)
	for _, step := range steps {
		victim.Point(step.point).Release()
	}
	for i, step := range steps {
		if step.statement != index && step.statement != unique {
			continue
		}
		if got := conn.Text(forStep(i, "SELECT missing, extra FROM ledgerline.check_index('@_built')")); got != "0|0" {
			c.t.Errorf("after a hang at %s, missing|extra = %s", step.point, got)
		}
	}
}

func (c *cluster) hangInASplit(conn *testcluster.Conn, victim *testcluster.Node) {
	c.awaitLeading(conn, victim)
	c.hold("split.begun")
	job := conn.Int("SELECT ledgerline.split_shards(6)")
	c.eventually("the new shards, which take all their nodes to found", func() bool {
		return c.hits("split.founded") >= 3 && c.hits("split.begun") >= 3
	})
	victim.SetFault("disk.hung", true)
	defer victim.SetFault("disk.hung", false)
	c.release("split.begun")
	c.awaitJob(conn, job, "done")
}
