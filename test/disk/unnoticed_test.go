package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/testcluster"
)

// loseABuild stops a lone node, whose shard has gone back to just before the build of by_buyer. Its catalog has not.
func loseABuild(t *testing.T, faults ...string) *testcluster.Node {
	return loseAJob(t, "CREATE INDEX by_buyer ON orders (buyer)", faults...)
}

func loseAJob(t *testing.T, statement string, faults ...string) *testcluster.Node {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Faults: append(faults, "replica.keep-epoch")}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int)")
	conn.Do("INSERT INTO orders SELECT n, n FROM generate_series(1, 1000) n")
	before := n.CopyDisk()
	conn.Do(statement)
	n.Kill()
	etcd, aside := filepath.Join(n.Dir, "etcd"), filepath.Join(t.TempDir(), "etcd")
	must(t, os.Rename(etcd, aside))
	n.RestoreDisk(before)
	must(t, os.RemoveAll(etcd))
	must(t, os.Rename(aside, etcd))
	return n
}

// missesRows returns an error if a query by buyer does not find a row that the table has.
func missesRows(t *testing.T, conn *testcluster.Conn) error {
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	conn.Do("SET enable_seqscan = off")
	if got, want := conn.Int("SELECT count(*) FROM orders WHERE buyer = 7"), conn.Int("SELECT count(*) FROM orders WHERE id = 7"); got != want {
		return fmt.Errorf("found %d rows by their buyer, and %d by their id", got, want)
	}
	return nil
}

// awaitRefusal starts a node whose shard has lost a job's work, and checks that the shard stays down.
func awaitRefusal(t *testing.T, n *testcluster.Node) {
	n.Restart()
	n.Connect().Fails(pgerr.CannotConnectNow, "SELECT count(*) FROM orders")
	awaitText(t, n, "a shard has acknowledged writes that this replica lacks")
}

func awaitText(t *testing.T, n *testcluster.Node, text string) {
	testcluster.Eventually(t, "the log to say: "+text, func() error {
		if !strings.Contains(n.Log(), text) {
			return os.ErrNotExist
		}
		return nil
	})
}

func TestAShardThatHasLostABuildWaitsForTheOperator(t *testing.T) {
	n := loseABuild(t)
	awaitRefusal(t, n)
	argv := n.Argv
	n.Argv = slices.Concat(argv, []string{"--trust-disk"})
	n.Restart()
	must(t, missesRows(t, n.Connect()))

	n.Argv = argv // the loss need be accepted only once
	n.Restart()
	must(t, missesRows(t, n.Connect()))
}

// The shard has nothing under the table's new primary index, so it would serve the table as empty.
func TestAShardThatHasLostARewriteWaitsForTheOperator(t *testing.T) {
	awaitRefusal(t, loseAJob(t, "ALTER TABLE orders ALTER buyer TYPE text"))
}

// Nodes 1 and 2 go back to old disks, node 3 was down, and node 4 loses its receipts. The shards that have
// a replica on node 4 keep their part of a commit, and the others lose theirs.
func TestNoIndexStaysInUseAfterALossThatNoReplicaNotices(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 4})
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
	c.Node(4).AwaitServing()
	conn = c.Node(4).Connect()
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	var bug error
	for deadline := time.Now().Add(15 * time.Second); bug == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		// The cluster's time may have gone back too, and hide the rows for a while.
		if rows, err := conn.TryRows("SELECT * FROM ledgerline.check_index('by_buyer')"); err == nil && !strings.HasSuffix(rows[0], "|0|0") {
			bug = fmt.Errorf("an index that is in use differs from its table: %s", rows[0])
		}
	}
	must(t, bug)
}

// Every shard loses a rewrite. The operator accepts that only for the shards of one node, and may yet find the last one's disks.
func TestTheAcceptedLossOfOneShardsBuildLeavesAnotherWaiting(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 4, Faults: []string{"replica.keep-epoch"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int)")
	conn.Do("INSERT INTO orders SELECT n, n FROM generate_series(1, 1000) n")
	var before []testcluster.Disk
	for _, n := range c.Nodes {
		before = append(before, n.CopyDisk())
	}
	conn.Do("ALTER TABLE orders ALTER buyer TYPE text")
	for _, n := range c.Nodes {
		n.Kill()
	}
	c.Node(1).Argv = append(c.Node(1).Argv, "--trust-disk")
	for i, n := range c.Nodes {
		restoreShards(t, n, before[i])
		n.Start()
	}
	c.Node(1).AwaitServing()
	awaitText(t, c.Node(1), "every secondary index needs a REINDEX")
	conn = c.Node(1).Connect()
	for range 2 {
		conn.Fails(pgerr.CannotConnectNow, "SELECT count(*) FROM orders")
	}

	c.Node(2).Argv = append(c.Node(2).Argv, "--trust-disk")
	c.Node(2).Kill()
	c.Node(2).Start()
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
}

// restoreShards gives a dead node an old disk, but for its member of etcd.
func restoreShards(t *testing.T, n *testcluster.Node, disk testcluster.Disk) {
	etcd, aside := filepath.Join(n.Dir, "etcd"), filepath.Join(t.TempDir(), "etcd")
	must(t, os.MkdirAll(etcd, 0o700)) // it may have no member
	must(t, os.Rename(etcd, aside))
	n.RestoreDisk(disk)
	must(t, os.RemoveAll(etcd))
	must(t, os.Rename(aside, etcd))
}

// A replica that was stopped cleanly skips its recovery, and so reads no receipt.
func TestACleanStopDoesNotReleaseAShardThatHasLostABuild(t *testing.T) {
	n := loseABuild(t)
	awaitRefusal(t, n)
	n.Stop()
	awaitRefusal(t, n)

	n.Stop()
	n.Argv = slices.Concat(n.Argv, []string{"--trust-disk"})
	n.Restart()
	must(t, missesRows(t, n.Connect()))
}

func TestStatusNamesAShardThatLacksAcknowledgedWrites(t *testing.T) {
	n := loseABuild(t)
	n.Restart()
	testcluster.Eventually(t, "status to name the shard and the way out", func() error {
		said := fmt.Sprint(admin.Diagnose(t.Context(), []string{n.DSN}).Problems)
		if !strings.Contains(said, "the shards [0] stay down") || !strings.Contains(said, "--trust-disk") {
			return fmt.Errorf("it says %s", said)
		}
		return nil
	})
}
