package membership

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// The third node votes in etcd and has its replicas, but the time quorum is still the other two.
func TestATimeQuorumOfTwoTakesInTheThirdNodeAfterALoss(t *testing.T) {
	for lost := 1; lost <= 2; lost++ {
		t.Run(fmt.Sprint("node ", lost), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
			c.Node(1).Connect().Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
			c.AddSecond()
			awaitVoters(t, c, c.Nodes...)
			for _, n := range c.Nodes {
				n.Point("clock.following").Hold()
			}
			add(c, c.Node(1)).Point("clock.following").Hold()
			for _, n := range c.Nodes {
				testcluster.Eventually(t, "three voters", func() error { return knowsVoters(n, c.Nodes...) })
			}
			awaitCopies(t, c)
			conn := c.Node(3).Connect()
			c.Node(lost).Kill()
			for _, n := range running(c) {
				n.Point("clock.following").Release()
			}
			testcluster.Eventually(t, "a write", func() error { return conn.Try("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING") })
			if rows := conn.Int("SELECT count(*) FROM t"); rows != 2 {
				t.Errorf("the table has %d rows", rows)
			}
		})
	}
}
