package cli

import (
	"strconv"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

const loadedOrders = "SELECT count(*), min(order_id), max(order_id) FROM orders"

// loadPart returns the arguments for one of the three parts of a load.
func loadPart(dsn string, part int) []string {
	return []string{
		"workload", "load", "--dsn", dsn, "--rows", "10001", "--batch", "300", "--seed", "7", "--connections", "2",
		"--parts", "3", "--part", strconv.Itoa(part),
	}
}

func spawnPart(t *testing.T, dsn string, part int) process {
	return spawn(t, append([]string{testcluster.Binary(t)}, loadPart(dsn, part)...)...)
}

func TestPartsOfALoadStartInAnyOrder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	succeeds(t, "workload", "load", "--dsn", cluster.Nodes[0].DSN, "--rows", "2000") // to be replaced
	early, first := spawnPart(t, cluster.Nodes[1].DSN, 1), spawnPart(t, cluster.Nodes[0].DSN, 0)
	if err := early.Wait(); err != nil {
		t.Fatal(err)
	}

	// Run again, a part finds its batches there.
	node := cluster.Nodes[2]
	succeeds(t, loadPart(node.DSN, 1)...)
	const wide = `ledgerline_txn_commits_total{shards="several"}`
	before := node.Metric(wide)
	succeeds(t, loadPart(node.DSN, 2)...)
	if n := node.Metric(wide) - before; n > 0 {
		t.Errorf("%v of the batches spanned shards", n)
	}
	if err := first.Wait(); err != nil {
		t.Fatal(err)
	}
	conn := node.Connect()
	contains(t, conn.Text(loadedOrders), "10001|1|10001")
	contains(t, conn.Text("SELECT * FROM orders_workload"), "7|10001|0")
	contains(t, conn.Text("SELECT * FROM ledgerline.check_index('orders_seller')"), "10001|0|0")
}

func TestLoadOutlivesABatchOfUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	doomed, other := cluster.Nodes[2], cluster.Nodes[0]
	doomed.Point("txn.after-prepare").KillNode()
	parts := []process{spawnPart(t, other.DSN, 0), spawnPart(t, other.DSN, 1), spawnPart(t, doomed.DSN, 2)}
	doomed.AwaitExit()
	doomed.Start()
	for _, part := range parts {
		if err := part.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	contains(t, other.Connect().Text(loadedOrders), "10001|1|10001")
}

func TestALoadAfterASplit(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	succeeds(t, "shards", "split", "--dsn", node.DSN, "--to", "2")
	succeeds(t, "workload", "load", "--dsn", node.DSN, "--rows", "2000")
	if got := node.Connect().Rows(loadedOrders); got[0] != "2000|1|2000" {
		t.Errorf("got %v", got)
	}
}
