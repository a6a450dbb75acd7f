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
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

const lostItsPart = "shards have lost their part of a commit"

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
	awaitCode(t, conn, "", "INSERT INTO orders SELECT n, 1000 + n FROM generate_series(1, 200) n ON CONFLICT DO NOTHING")
	time.Sleep(2 * time.Second) // for every shard to log the outcome
	for _, n := range c.Nodes {
		n.Kill()
	}
	c.Node(1).RestoreDisk(first)
	c.Node(2).RestoreDisk(second)
	must(t, os.RemoveAll(filepath.Join(c.Node(4).Dir, "raft", "RECEIPTS")))
	for _, n := range c.Nodes[:3] {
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

// The check begins before the loss is announced. Node 3 misses the commit without a restart, so it holds no shard either.
func TestKnownBugAnIndexIsReadUntilALossIsAnnounced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 4, Faults: []string{"replica.keep-epoch"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int)")
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	c.Node(3).Pause()
	time.Sleep(12 * time.Second) // for its peers to drop their connections, in which the commit would wait for it
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	first, second := c.Node(1).CopyDisk(), c.Node(2).CopyDisk()
	awaitCode(t, conn, "", "INSERT INTO orders SELECT n, 1000 + n FROM generate_series(1, 200) n ON CONFLICT DO NOTHING")
	time.Sleep(2 * time.Second) // for every shard to log the outcome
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
	c.Node(4).AwaitServing()
	conn = c.Node(4).Connect()
	var bug error
	for deadline := time.Now().Add(30 * time.Second); bug == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		rows, err := conn.TryRows("SELECT * FROM ledgerline.check_index('by_buyer')")
		if testcluster.Code(err) == pgerr.IndexCorrupted {
			break
		} else if err == nil && !strings.HasSuffix(rows[0], "|0|0") {
			bug = fmt.Errorf("an index that is in use differs from its table: %s", rows[0])
		}
	}
	knownbug.Intermittent(t, bug)
	if bug != nil {
		awaitCode(t, conn, pgerr.IndexCorrupted, "SELECT * FROM ledgerline.check_index('by_buyer')")
	}
}

// The partners remember the lost commit until the cluster forgets its outcome, and each node that starts asks for it.
func TestKnownBugAStartSoonAfterALossAnnouncesItAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 4, Faults: []string{"replica.keep-epoch"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int)")
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	c.Node(3).Kill()
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	first, second := c.Node(1).CopyDisk(), c.Node(2).CopyDisk()
	awaitCode(t, conn, "", "INSERT INTO orders SELECT n, 1000 + n FROM generate_series(1, 200) n ON CONFLICT DO NOTHING")
	time.Sleep(2 * time.Second) // for every shard to log the outcome
	for _, n := range c.Nodes {
		n.Kill()
	}
	c.Node(1).RestoreDisk(first)
	c.Node(2).RestoreDisk(second)
	must(t, os.RemoveAll(filepath.Join(c.Node(4).Dir, "raft", "RECEIPTS")))
	for _, n := range c.Nodes {
		n.Start()
	}
	c.Node(4).AwaitServing()
	conn = c.Node(4).Connect()
	const check = "SELECT * FROM ledgerline.check_index('by_buyer')"
	testcluster.Eventually(t, "the index to be rebuilt", func() error {
		if err := conn.Try("REINDEX TABLE orders"); err != nil {
			return err
		}
		return conn.Try(check)
	})

	c.Node(1).Stop()
	c.Node(1).Start()
	c.Node(1).AwaitServing()
	var bug error
	for deadline := time.Now().Add(5 * time.Second); bug == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if err := conn.Try(check); testcluster.Code(err) == pgerr.IndexCorrupted {
			bug = fmt.Errorf("an index that was rebuilt after the loss is suspect again: %w", err)
		}
	}
	knownbug.Intermittent(t, bug)
}

// Node 1 gets its leaderships back while it still holds its shards, and waits for one that has no leader.
func TestKnownBugARestartStallsSoundShardsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 6, Shards: 6})
	conn := c.Node(2).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY)")
	conn.Do("INSERT INTO orders SELECT generate_series(1, 100)")
	time.Sleep(time.Second) // for every shard to log the outcome
	c.Node(4).Pause()
	c.Node(6).Pause()
	time.Sleep(3 * time.Second) // for the other shards to elect leaders
	conn.Do("SET statement_timeout = 300")
	var served []string
	for id := range 40 {
		if query := fmt.Sprint("SELECT * FROM orders WHERE id = ", id); conn.Try(query) == nil {
			served = append(served, query)
		}
	}
	conn.Do("SET statement_timeout = 1000")
	c.Node(1).Stop()
	c.Node(1).Start()
	var bug error
	for deadline := time.Now().Add(15 * time.Second); bug == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for _, query := range served {
			if err := conn.Try(query); err != nil {
				bug = fmt.Errorf("a shard that has all its replicas did not answer in a second: %w", err)
			}
		}
	}
	knownbug.Intermittent(t, bug)
}
