package membership

import (
	"errors"
	"strings"
	"testing"

	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/testcluster"
)

// awaitTurnedAway starts a node that must end, and say why.
func awaitTurnedAway(t *testing.T, n *testcluster.Node, why string) {
	t.Helper()
	n.Start()
	testcluster.Eventually(t, "the node to end", func() error {
		if strings.Contains(n.Log(), "node started") {
			t.Fatal("the node has joined")
		} else if n.Running() {
			return errors.New("it runs")
		}
		return nil
	})
	if !strings.Contains(n.Log(), why) {
		t.Errorf("the node has not said %q", why)
	}
}

func TestTheFoundersOfASecondClusterDoNotJoinTheFirstThroughItsEtcd(t *testing.T) {
	t.Parallel()
	etcd := []string{"--etcd", "http://" + controltest.Start(t).Address}
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: etcd})
	founders := []*testcluster.Node{c.Add(c.Node(1)), c.Add(c.Node(1))}
	for _, n := range founders {
		n.Argv = append([]string{n.Argv[0], "start", "--dir", n.Dir, "--listen", n.Address(), "--join", founders[0].Address() + "," + founders[1].Address()}, etcd...)
		awaitTurnedAway(t, n, "a second cluster needs an etcd of its own")
	}
	lone := c.Add(c.Node(1))
	lone.Argv = append([]string{lone.Argv[0], "start", "--dir", lone.Dir, "--listen", lone.Address()}, etcd...)
	awaitTurnedAway(t, lone, "as in --join "+c.Node(1).Address())
	if got := c.Node(1).Connect().Int("SELECT count(*) FROM ledgerline.nodes"); got != 1 {
		t.Errorf("the first cluster has %d nodes", got)
	}
}

func TestANodeDoesNotTakeAnAddressAtWhichAnotherAnswers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 2, Shards: 1})
	awaitTurnedAway(t, c.Add(c.Node(1), "--advertise", c.Node(2).Address()), "another node answers at "+c.Node(2).Address())
	c.Node(2).Connect().Do("CREATE TABLE t (id int PRIMARY KEY)")
}
