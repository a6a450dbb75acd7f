package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// The shard has all its replicas, and the gateway reaches two of them.
func TestKnownBugOneCutLinkFailsStatements(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 5, Shards: 1, Faults: []string{"replica.long-election-timeout"}})
	observer := c.Node(1).Connect()
	observer.Do("CREATE TABLE t (id int PRIMARY KEY)")
	const placement = "SELECT s.leader, n.id FROM ledgerline.shards s, ledgerline.nodes n WHERE s.leader > 0 AND n.id <> ALL (s.replicas) AND n.id <> $1 LIMIT 1"
	var bug error
	testcluster.Eventually(t, "a read that needs the cut link", func() error {
		// A leader that is cut off from the timekeeper loses its lease, and so hands the shard on.
		timekeeper := 1 + slices.IndexFunc(c.Nodes, func(n *testcluster.Node) bool { return n.Metric(`ledgerline_role{role="timekeeper"}`) == 1 })
		var leader, gateway, later int
		if err := observer.QueryRow(t.Context(), placement, timekeeper).Scan(&leader, &gateway); err != nil {
			return err
		}
		conn := c.Node(gateway).Connect()
		cut := func(on bool) {
			c.Node(gateway).SetFault(fmt.Sprint("cut-to/", leader), on)
			c.Node(gateway).SetFault(fmt.Sprint("cut-from/", leader), on)
		}
		cut(true)
		bug = conn.Try("SELECT count(*) FROM t")
		cut(false)
		if bug != nil {
			return nil
		}
		if err := observer.QueryRow(t.Context(), placement, timekeeper).Scan(&later, &gateway); err != nil || later != leader {
			return cmp.Or(err, errors.New("the leader has changed"))
		}
		return nil
	})
	if bug != nil && testcluster.Code(bug) != pgerr.CannotConnectNow {
		t.Fatal(bug)
	}
	knownbug.Expect(t, bug)
}
