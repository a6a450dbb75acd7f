package disk

import (
	"net/http"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// writeThroughABystander commits a row to the only shard, through a node that has no replica of it. It kills
// the three that have, and returns them with copies of their disks from before that row.
func writeThroughABystander(t *testing.T) (gateway *testcluster.Node, replicas []*testcluster.Node, old []testcluster.Disk) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1, Faults: []string{"replica.keep-epoch"}})
	gateway = c.Node(int(c.Node(1).Connect().Int("SELECT n.id FROM ledgerline.shards s, ledgerline.nodes n WHERE n.id <> ALL (s.replicas)")))
	conn := gateway.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY)")
	conn.Do("INSERT INTO t VALUES (1)")
	for _, n := range c.Nodes {
		if n != gateway {
			replicas, old = append(replicas, n), append(old, n.CopyDisk())
		}
	}
	awaitCode(t, conn, "", "INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET id = 2")
	for _, n := range replicas {
		n.Kill()
	}
	return gateway, replicas, old
}

func TestTheReceiptOfANodeThatIsStartingKeepsAShardDown(t *testing.T) {
	gateway, replicas, old := writeThroughABystander(t)
	gateway.Kill()
	gateway.Start()
	testcluster.Eventually(t, "the gateway to listen", func() error {
		_, err := gateway.Request(http.MethodGet, "/pid", time.Minute)
		return err
	})
	gateway.SetFault("cut-etcd", true) // so it does not get beyond joining
	for i, n := range replicas {
		restoreShards(t, n, old[i])
		n.Start()
	}
	replicas[0].AwaitServing()
	replicas[0].Connect().Fails(pgerr.CannotConnectNow, "SELECT count(*) FROM t")
	awaitText(t, replicas[0], "a shard has acknowledged writes that this replica lacks")
	if gateway.Serves() {
		t.Error("the gateway has started")
	}
}

// The start on the old copies advances each node's disk epoch, which makes its real disk count as old too.
func TestKnownBugRealDisksCountAsOldAfterAStartOnCopies(t *testing.T) {
	gateway, replicas, old := writeThroughABystander(t)
	var newest []testcluster.Disk
	for i, n := range replicas {
		newest = append(newest, n.CopyDisk())
		restoreShards(t, n, old[i])
		n.Start()
	}
	for _, n := range replicas {
		n.AwaitServing()
	}
	for _, n := range replicas {
		n.Kill()
	}
	for i, n := range replicas {
		restoreShards(t, n, newest[i])
		n.Start()
	}
	for _, n := range append(replicas, gateway) {
		n.AwaitServing()
	}
	rows, bug := gateway.Connect().TryRows("SELECT id FROM t")
	if bug == nil && len(rows) != 2 || bug != nil && testcluster.Code(bug) != pgerr.CannotConnectNow {
		t.Fatal(rows, bug)
	}
	knownbug.Expect(t, bug)
}
