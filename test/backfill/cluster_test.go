package backfill

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const (
	rows        = 6000
	createIndex = "CREATE INDEX by_buyer ON orders (buyer) INCLUDE (note)"
	// byBuyer reads the covered column too, so that its values are compared.
	byBuyer = "SELECT buyer, id, note FROM orders WHERE buyer >= 0"
)

// A cluster is three nodes that hold the table orders. Leases are short, and
// old versions are collected almost at once.
type cluster struct {
	*testcluster.Cluster
	t *testing.T
}

func start(t *testing.T, shards int, faults ...string) (*cluster, *testcluster.Conn) {
	t.Parallel()
	c := &cluster{t: t, Cluster: testcluster.Start(t, testcluster.Options{
		Shards: shards, Faults: faults, Flags: []string{"--lease", "2s", "--retention", "1s", "--memory", "128MB"},
	})}
	conn := c.Nodes[0].Connect()
	traffic.Load(conn, rows)
	return c, conn
}

// startLarge is start with enough memory for worker processes.
func startLarge(t *testing.T, nodes, shards int) (*cluster, *testcluster.Conn) {
	t.Parallel()
	c := &cluster{t: t, Cluster: testcluster.Start(t, testcluster.Options{
		Nodes: nodes, Shards: shards, Flags: []string{"--lease", "2s", "--retention", "1s", "--memory", "512MB"},
	})}
	conn := c.Nodes[0].Connect()
	traffic.Load(conn, rows)
	return c, conn
}

func (c *cluster) eventually(what string, condition func() bool) {
	c.t.Helper()
	testcluster.Eventually(c.t, what, func() error {
		if !condition() {
			return fmt.Errorf("not yet")
		}
		return nil
	})
}

// sum adds up a number over the nodes that are running.
func (c *cluster) sum(of func(*testcluster.Node) int) (total int) {
	for _, n := range c.Nodes {
		if n.Running() && !n.Paused() {
			total += of(n)
		}
	}
	return total
}

func (c *cluster) metric(name string) int {
	return c.sum(func(n *testcluster.Node) int { return int(n.Metric(name)) })
}

func (c *cluster) hits(point string) int {
	return c.sum(func(n *testcluster.Node) int { return n.Point(point).Hits() })
}

func (c *cluster) setFault(name string, on bool) {
	for _, n := range c.Nodes {
		n.SetFault(name, on)
	}
}

func (c *cluster) hold(point string) {
	for _, n := range c.Nodes {
		n.Point(point).Hold()
	}
}

// awaitHeld returns a node that is held at a point.
func (c *cluster) awaitHeld(point string) (held *testcluster.Node) {
	c.t.Helper()
	c.eventually("a node to reach "+point, func() bool {
		for _, n := range c.Nodes {
			if n.Point(point).Held() > 0 {
				held = n
			}
		}
		return held != nil
	})
	return held
}

func (c *cluster) release(point string) {
	for _, n := range c.Nodes {
		if n.Running() && !n.Paused() {
			n.Point(point).Release()
		}
	}
}

// releaseTogether lets the nodes go on once each is held at a point. Until then none counts as a straggler, however late it is.
func (c *cluster) releaseTogether(point string) {
	c.t.Helper()
	for _, n := range c.Nodes {
		n.Point(point).AwaitHeld()
	}
	c.release(point)
}

// other returns the node after n.
func (c *cluster) other(n *testcluster.Node) *testcluster.Node { return c.Nodes[n.ID%len(c.Nodes)] }

// awaitSafePoint returns once everything written so far is old enough to have
// been collected, but for a pin. The second round gives the shards a whole
// retention period to act on the first.
func (c *cluster) awaitSafePoint(conn *testcluster.Conn) {
	c.t.Helper()
	for range 2 {
		setSnapshot := fmt.Sprintf("SET TRANSACTION SNAPSHOT '%d'", conn.Int("SELECT ledgerline.snapshot()"))
		c.eventually("the GC safe point to pass", func() bool {
			conn.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
			defer conn.Do("ROLLBACK")
			return testcluster.Code(conn.Try(setSnapshot)) == pgerr.SnapshotTooOld
		})
	}
}

// awaitLeaders waits until no shard has a leader for which the condition fails.
func (c *cluster) awaitLeaders(conn *testcluster.Conn, condition string) {
	c.t.Helper()
	c.eventually("every shard's "+condition, func() bool {
		return conn.Int("SELECT count(*) FROM ledgerline.shards WHERE leader IS NULL OR NOT ("+condition+")") == 0
	})
}

// checkReplica makes a node lead every shard, so that its own copy of the
// index is the one compared with the table.
func (c *cluster) checkReplica(leader *testcluster.Node) {
	c.t.Helper()
	leader.AwaitReady()
	for _, n := range c.Nodes {
		if n.Running() {
			n.SetFault("node.cannot-lead", n != leader)
		}
	}
	conn := leader.Connect()
	c.awaitLeaders(conn, fmt.Sprint("leader = ", leader.ID))
	traffic.CheckIndex(c.t, conn, "by_buyer", byBuyer)
}

// auditLeaks waits until no node holds anything for a job.
func (c *cluster) auditLeaks() {
	c.t.Helper()
	testcluster.Eventually(c.t, "temporary data to go", func() error {
		for _, name := range []string{"ledgerline_backfill_jobs", "ledgerline_temporary_bytes"} {
			if held := c.metric(name); held != 0 {
				return fmt.Errorf("%s = %d", name, held)
			}
		}
		for _, n := range c.Nodes {
			if files, err := os.ReadDir(filepath.Join(n.Dir, "backfill")); err != nil || len(files) > 0 {
				return fmt.Errorf("node %d has %v (%v)", n.ID, files, err)
			}
		}
		return nil
	})
}

// detach starts the build, and returns the job's id.
func detach(conn *testcluster.Conn) int64 {
	conn.Do("SET ledgerline.detach = on")
	defer conn.Do("SET ledgerline.detach = off")
	return conn.Int(createIndex)
}

// awaitJob waits for a job to end, and fails the test unless it ended as given.
func (c *cluster) awaitJob(conn *testcluster.Conn, job int64, want string) {
	c.t.Helper()
	var status, cause string
	testcluster.Eventually(c.t, "the job to end", func() error {
		err := conn.QueryRow(c.t.Context(), "SELECT status, coalesce(error, waiting_for, '') FROM ledgerline.jobs WHERE id = $1", job).Scan(&status, &cause)
		if err == nil && (status == "running" || status == "paused") {
			return fmt.Errorf("%s: %s", status, cause)
		}
		return err
	})
	if status != want {
		c.t.Fatalf("the job is %s (%s), want %s", status, cause, want)
	}
}
