package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const (
	lostItsPart     = "shards have lost their part of a commit"
	delayComparison = "txn.delay-comparison"
)

// awaitLeaders waits until a condition on the aggregates of ledgerline.shards holds.
func awaitLeaders(t *testing.T, conn *testcluster.Conn, condition string) {
	t.Helper()
	testcluster.Eventually(t, condition, func() error {
		if got, err := conn.TryRows("SELECT count(*) FROM ledgerline.shards HAVING " + condition); len(got) == 0 {
			return fmt.Errorf("not yet (%v)", err)
		}
		return nil
	})
}

// commitOnEveryShard fills the table orders, and waits until node 4 has the outcome in the logs of its three shards.
func commitOnEveryShard(t *testing.T, c *testcluster.Cluster, conn *testcluster.Conn) {
	t.Helper()
	shared := c.Node(4).Point("shard.shared")
	before := shared.Hits()
	awaitCode(t, conn, "", "INSERT INTO orders SELECT n, 1000 + n FROM generate_series(1, 200) n ON CONFLICT DO NOTHING")
	shared.AwaitHits(before + 3)
}

// Nodes 1 and 2 go back to old disks, and node 3 was down. Node 4, whose shards have kept their part
// of the commit, returns only after the shard that it has no replica of has gone on without its own.
func TestALossIsNoticedWhenThePartnersReturnLater(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 4, Faults: []string{"replica.keep-epoch"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int)")
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	c.Node(3).Kill()
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	first, second := c.Node(1).CopyDisk(), c.Node(2).CopyDisk()
	commitOnEveryShard(t, c, conn)
	for _, n := range c.Nodes {
		n.Kill()
	}
	c.Node(1).RestoreDisk(first)
	c.Node(2).RestoreDisk(second)
	must(t, os.RemoveAll(filepath.Join(c.Node(4).Dir, "raft", "RECEIPTS")))
	for _, n := range c.Nodes[:3] {
		must(t, os.RemoveAll(filepath.Join(n.Dir, "nodes.json"))) // or etcd would wait for node 4, and hide the case
		n.Start()
	}
	c.Node(1).AwaitServing()
	conn = c.Node(1).Connect()
	id := 0
	testcluster.Eventually(t, "a shard to serve, though its partners are down", func() error {
		id++
		conn.Do("SET statement_timeout = 300")
		return conn.Try(fmt.Sprint("SELECT * FROM orders WHERE id = ", id))
	})
	conn.Do("RESET statement_timeout")

	c.Node(4).Start()
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	conn.Fails(pgerr.IndexCorrupted, "SELECT * FROM ledgerline.check_index('by_buyer')")
	if !slices.ContainsFunc(c.Nodes, func(n *testcluster.Node) bool { return strings.Contains(n.Log(), lostItsPart) }) {
		t.Error("no node says what has happened")
	}
}

func TestAPowerCutInTheMiddleOfCommitsLeavesTheIndexesInUse(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 8, Faults: []string{"disk.volatile"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int)")
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	var committed atomic.Int64
	var writers sync.WaitGroup
	for w := range 8 {
		conn := c.Nodes[w%4].Connect()
		writers.Go(func() {
			for i := w * 1e7; conn.Try(fmt.Sprintf("INSERT INTO orders SELECT n, n FROM generate_series(%d, %d) n", i, i+w)) == nil; i += 10 {
				committed.Add(1)
			}
		})
	}
	for deadline := time.Now().Add(10 * time.Second); committed.Load() < 200 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	for _, n := range c.Nodes {
		n.Kill()
	}
	writers.Wait()
	for _, n := range c.Nodes {
		n.Start()
	}
	c.Node(1).AwaitServing()
	conn = c.Node(1).Connect()
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	awaitCode(t, conn, "", "SELECT * FROM ledgerline.check_index('by_buyer')")
	if rows := conn.Rows("SELECT * FROM ledgerline.check_index('by_buyer')"); !strings.HasSuffix(rows[0], "|0|0") {
		t.Errorf("the index differs from its table: %s", rows[0])
	}
}

// loseACommitBehindNodeThree has node 3 miss a commit without a restart, and starts nodes 1 and 2 on disks from before it.
// Node 3 gets the faults first.
func loseACommitBehindNodeThree(t *testing.T, c *testcluster.Cluster, faults ...string) {
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int)")
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	for _, name := range faults {
		c.Node(3).SetFault(name, true)
	}
	c.Node(3).Pause()
	time.Sleep(12 * time.Second) // for its peers to drop their connections, in which the commit would wait for it
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	first, second := c.Node(1).CopyDisk(), c.Node(2).CopyDisk()
	commitOnEveryShard(t, c, conn)
	restarted := []*testcluster.Node{c.Node(1), c.Node(2), c.Node(4)}
	for _, n := range restarted {
		n.Kill()
	}
	c.Node(1).RestoreDisk(first)
	c.Node(2).RestoreDisk(second)
	must(t, os.RemoveAll(filepath.Join(c.Node(4).Dir, "raft", "RECEIPTS")))
	c.Node(3).Resume()
	for _, n := range restarted {
		n.Start()
	}
}

// The trap: the check begins before the loss is announced, and node 3 misses the commit without a restart.
func TestTrapNoIndexIsReadUntilALossIsAnnounced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 4, Faults: []string{"replica.keep-epoch"}})
	loseACommitBehindNodeThree(t, c)
	c.Node(4).AwaitServing()
	conn := c.Node(4).Connect()
	for began, verdicts := time.Now(), 0; verdicts == 0 || time.Since(began) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
		switch rows, err := conn.TryRows("SELECT * FROM ledgerline.check_index('by_buyer')"); {
		case testcluster.Code(err) == pgerr.IndexCorrupted:
			return
		case err == nil && !strings.HasSuffix(rows[0], "|0|0"):
			t.Fatalf("an index that is in use differs from its table: %s", rows[0])
		case err == nil:
			verdicts++
		case time.Since(began) > testcluster.WaitTimeout:
			t.Fatalf("the index was neither checked nor refused: %v", err)
		}
	}
}

// The trap: node 3 has missed the commit without a restart, and leads the shard that has lost it.
func TestTrapAReplicaHoldsItsShardWhenItsPeersRestartTogether(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 4, Faults: []string{"replica.keep-epoch", "node.cannot-announce"}})
	loseACommitBehindNodeThree(t, c, delayComparison) // until the partners have leaders: a comparison passes over those that have none
	for _, n := range c.Nodes {
		n.AwaitServing()
	}
	conn := c.Node(3).Connect()
	awaitLeaders(t, conn, "count(leader) = 4")
	c.Node(3).SetFault(delayComparison, false)
	for _, n := range c.Nodes {
		n.SetFault("node.cannot-lead", n.ID < 3)
	}
	testcluster.Eventually(t, "node 3 to lead the shard that node 4 has no replica of", func() error {
		rows, err := conn.TryRows("SELECT leader FROM ledgerline.shards WHERE 4 <> ALL (replicas)")
		if err == nil && !slices.Equal(rows, []string{"3"}) {
			err = fmt.Errorf("its leader is %v", rows)
		}
		return err
	})
	conn.Do("SET statement_timeout = 300")
	for buyer := 1001; buyer <= 1030; buyer++ {
		if rows, err := conn.TryRows(fmt.Sprint("SELECT buyer FROM orders WHERE buyer = ", buyer)); err == nil && len(rows) == 0 {
			t.Fatalf("the index has lost buyer %d, and is read before that is announced", buyer)
		}
	}
	conn.Do("RESET statement_timeout")
	for _, n := range c.Nodes {
		n.SetFault("node.cannot-announce", false)
	}
	awaitCode(t, conn, pgerr.IndexCorrupted, "SELECT * FROM ledgerline.check_index('by_buyer')")
}

// The partners remember the lost commit until the cluster forgets its outcome, and each node that starts asks for it.
func TestAStartSoonAfterALossDoesNotAnnounceItAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 4, Faults: []string{"replica.keep-epoch"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int)")
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	c.Node(3).Kill()
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	first, second := c.Node(1).CopyDisk(), c.Node(2).CopyDisk()
	commitOnEveryShard(t, c, conn)
	for _, n := range c.Nodes {
		n.Kill()
	}
	c.Node(1).RestoreDisk(first)
	c.Node(2).RestoreDisk(second)
	must(t, os.RemoveAll(filepath.Join(c.Node(4).Dir, "raft", "RECEIPTS")))
	for _, n := range c.Nodes {
		n.Start()
	}
	const announcement = "a shard goes on without acknowledged writes"
	announced := false
	for _, n := range c.Nodes {
		n.AwaitServing()
		n.Point("txn.compared").AwaitHits(1)
		announced = announced || strings.Contains(n.Log(), announcement)
	}
	t.Logf("the loss was announced: %v", announced) // not if no partner had logged the outcome
	conn = c.Node(4).Connect()
	const check = "SELECT * FROM ledgerline.check_index('by_buyer')"
	testcluster.Eventually(t, "the index to be rebuilt", func() error {
		if err := conn.Try("REINDEX TABLE orders"); err != nil {
			return err
		}
		return conn.Try(check)
	})

	c.Node(1).Stop()
	earlier := len(c.Node(1).Log())
	c.Node(1).Start()
	c.Node(1).AwaitServing()
	c.Node(1).Point("txn.compared").AwaitHits(1)
	if strings.Contains(c.Node(1).Log()[earlier:], announcement) {
		t.Error("an index that was rebuilt after the loss is suspect again")
	}
	awaitCode(t, conn, "", check) // a suspect index stays so
}

// A comparison takes seconds while some other shard is down. Here it takes for as long as the test likes.
func TestARestartedNodeIsNotHandedShardsThatItStillHolds(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 3, Faults: []string{delayComparison, "replica.long-election-timeout"}})
	for _, n := range c.Nodes {
		n.SetFault(delayComparison, false)
	}
	conn := c.Node(2).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY)")
	conn.Do("INSERT INTO orders SELECT generate_series(1, 100)")
	c.Node(1).Stop()
	awaitLeaders(t, conn, "count(*) FILTER (WHERE leader > 1) = 3")
	c.Node(1).Restart()
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) { // a slow machine only makes the test miss
		conn.Do("SELECT count(*) FROM orders")
	}
	c.Node(1).SetFault(delayComparison, false)
	awaitLeaders(t, conn, "count(*) FILTER (WHERE leader = 1) > 0")
}
