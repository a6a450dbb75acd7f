package membership

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestServiceOutlastsANodeThatLeadsEtcdAndKeepsTheTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ fail, recover func(*testcluster.Node) }{
		"killed":  {func(n *testcluster.Node) { n.Kill() }, (*testcluster.Node).Start},
		"stopped": {func(n *testcluster.Node) { n.Stop() }, (*testcluster.Node).Start},
		"paused":  {(*testcluster.Node).Pause, (*testcluster.Node).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, l := start(t, testcluster.Options{})
			victim := holder(t, cluster.Nodes, timekeeper)
			makeEtcdLeader(t, cluster, victim)
			survivors := []*testcluster.Node{after(cluster, victim), after(cluster, after(cluster, victim))}

			c.fail(victim)
			l.write(survivors[0])
			holder(t, survivors, timekeeper)
			l.write(survivors[1])

			c.recover(victim)
			victim.AwaitServing()
			l.write(victim)
			for _, n := range cluster.Nodes {
				if n.Metric("ledgerline_clock_contradictions_total") > 0 {
					t.Errorf("node %d saw time run backwards", n.ID)
				}
			}
		})
	}
}

// The trap: a deposed timekeeper goes on answering. Cut off from etcd alone, it
// cannot learn that it was deposed, and the others can still reach it.
func TestTrapTimekeeperCutOffFromEtcd(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{})
	deposed := holder(t, c.Nodes, timekeeper)
	others := []*testcluster.Node{after(c, deposed), after(c, after(c, deposed))}
	deposed.SetFault("cut-etcd", true)
	holder(t, others, timekeeper)
	l.write(others[0])
	l.write(others[1])
	deposed.SetFault("cut-etcd", false)
	l.write(deposed)
}

func TestAllNodesRestartTogether(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Nodes: 5})
	for _, n := range c.Nodes {
		n.Kill()
	}
	c.Node(1).WipeDisk() // the one member that may found a cluster
	for _, n := range c.Nodes {
		n.Start()
	}
	for _, n := range c.Nodes {
		n.AwaitServing()
		l.check(n)
	}
	l.write(c.Node(1))
	awaitMembers(t, c.Nodes)
}
