package membership

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/tools/testcluster"
)

// A grown cluster began with one or two founders, and has three members of etcd by now.
type grown struct {
	*testcluster.Cluster
	*ledger
	founder *testcluster.Node
	others  []*testcluster.Node
	// forget gives the dead founder a disk that says that it is the only member.
	forget func()
	// startAlone has it serve from that disk. An empty one takes an operator's mistaken init.
	startAlone func()
}

// withGrownClusters runs a test with each kind of disk that the founder may return with.
func withGrownClusters(t *testing.T, founders int, test func(*testing.T, grown)) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c, l := start(t, testcluster.Options{Nodes: founders, Shards: 1})
			g := grown{Cluster: c, ledger: l, founder: c.Node(1), forget: c.Node(1).WipeDisk, startAlone: c.Node(1).Found}
			if disk == "old" {
				alone := g.founder.CopyDisk()
				g.forget, g.startAlone = func() { g.founder.RestoreDisk(alone) }, g.founder.Restart
			}
			argv := g.founder.Argv
			if founders == 1 {
				c.AddSecond()
			}
			add(c, g.founder)
			g.others = slices.Clone(c.Nodes[1:])
			awaitVoters(t, c, c.Nodes...)
			if founders == 1 { // as in a cluster that grew in an earlier release
				g.founder.Argv = slices.Concat([]string{"/usr/bin/env", fault.Variable + "=control.join-is-optional"}, argv)
				g.founder.Restart()
				g.founder.Argv = argv
			}
			awaitCopies(t, c)
			l.write(c.Node(2))
			test(t, g)
		})
	}
}

// startsAndWaits starts the founder, and fails if it serves before it has said why it waits.
func (g grown) startsAndWaits(t *testing.T) {
	logged := len(g.founder.Log())
	g.founder.Start()
	var refusal error
	testcluster.Eventually(t, "the founder to serve, or to say that it waits", func() error {
		_, refusal = g.founder.Dial(t.Context())
		if refusal != nil && !strings.Contains(g.founder.Log()[logged:], " WARN ") {
			return refusal
		}
		return nil
	})
	if testcluster.Code(refusal) != pgerr.CannotConnectNow {
		t.Fatalf("a client of the founder got %v", refusal)
	}
}

// waitsWhileCutOff restarts the founder while no other node can be heard.
func (g grown) waitsWhileCutOff(t *testing.T) {
	g.founder.Kill()
	g.forget()
	for _, n := range g.others {
		n.Pause()
	}
	g.startsAndWaits(t)
	for _, n := range g.others {
		n.Resume()
	}
	g.founder.AwaitReady()
	g.write(g.founder)
	g.check(g.Node(2))
}

// The trap: the founder's --join is what its old disk remembers, so it asked nobody.
func TestTrapTheFirstOfTwoFoundersWaitsForTheSecond(t *testing.T) {
	withGrownClusters(t, 2, func(t *testing.T, g grown) { g.waitsWhileCutOff(t) })
}

func TestALoneFounderWaitsOnceItsJoinNamesOthers(t *testing.T) {
	withGrownClusters(t, 1, func(t *testing.T, g grown) {
		awaitLog(t, g.founder, "set this node's --join")
		g.founder.Argv = append(g.founder.Argv, "--join", fmt.Sprint(g.Node(2).Address(), ",", g.Node(3).Address()))
		g.waitsWhileCutOff(t)
	})
}

// The trap: members that are waiting to start dial nobody through Raft.
func TestTrapALoneFounderHearsFromMembersThatWaitToStart(t *testing.T) {
	withGrownClusters(t, 1, func(t *testing.T, g grown) {
		for _, n := range g.Nodes {
			n.Kill()
		}
		g.forget()
		earlier := len(g.Node(2).Log())
		g.Node(2).Start()
		awaitLogAfter(t, g.Node(2), earlier, "etcd waits for its other members")
		g.startsAndWaits(t)
		g.Node(3).Start()
		g.founder.AwaitReady()
		g.check(g.founder)
	})
}

// The trap: Raft does not dial a node that is not an etcd member, and etcd's leader called it
// only once it had been absent for five seconds.
func TestTrapALoneFounderThatIsNoLongerAnEtcdMemberIsCalled(t *testing.T) {
	withGrownClusters(t, 1, func(t *testing.T, g grown) {
		successors := append(g.others, add(g.Cluster, g.founder))
		runNode(t, successors[0], "drain", g.founder.ID)
		awaitVoters(t, g.Cluster, successors...)
		g.founder.Kill()
		g.forget()
		g.founder.Restart()
		g.check(g.founder)
	})
}

// With no other node in its --join and none to be heard, the founder cannot tell
// that it is not a whole database. It must not go on once it can.
func TestALoneFounderThatStartedUnheardStopsWhenItIsCalled(t *testing.T) {
	withGrownClusters(t, 1, startUnheardUntilCalled)
}

// The trap: the shard's leader is heard before etcd's call, and counts on entries that the old disk lacks.
func TestTrapALoneFounderThatStartedUnheardIgnoresItsShardsLeader(t *testing.T) {
	withGrownClusters(t, 1, func(t *testing.T, g grown) {
		g.founder.SetFault("node.cannot-lead", true)
		conn := g.Node(2).Connect()
		testcluster.Eventually(t, "another node to lead", func() error {
			if leader := conn.Int("SELECT coalesce(max(leader), 0) FROM ledgerline.shards"); leader < 2 {
				return fmt.Errorf("the leader is %d", leader)
			}
			return nil
		})
		g.write(g.Node(2))
		startUnheardUntilCalled(t, g)
	})
}

func startUnheardUntilCalled(t *testing.T, g grown) {
	for _, n := range g.others {
		n.Pause()
	}
	g.founder.Kill()
	g.forget()
	g.startAlone()
	for _, n := range g.others {
		n.Resume()
	}
	g.founder.AwaitExit()
	awaitLog(t, g.founder, "second cluster")
	g.founder.WipeDisk()
	g.founder.Restart()
	g.write(g.founder)
}

// The trap: after a power cut the founder starts first, and is the only etcd that the others can reach.
func TestTrapSoundNodesDoNotFollowAFounderThatStartedUnheard(t *testing.T) {
	withGrownClusters(t, 1, func(t *testing.T, g grown) {
		for _, n := range g.Nodes {
			n.Kill()
		}
		g.forget()
		g.startAlone()
		// Its members' calls would end the founder before these nodes had met it.
		g.founder.Point("member.fork-check").Hold()
		for _, n := range g.others {
			n.Start()
		}
		for _, n := range g.others {
			testcluster.Eventually(t, "a sound node to wait", func() error {
				if !n.Running() || n.Serves() {
					t.Fatalf("node %d has taken the founder for its cluster", n.ID)
				}
				if !strings.Contains(n.Log(), "waiting to join the cluster") {
					return os.ErrNotExist
				}
				return nil
			})
		}
		g.founder.Kill()
		g.founder.WipeDisk()
		g.founder.Argv = append(g.founder.Argv, "--join", g.Node(2).Address())
		g.founder.Restart()
		g.Node(2).AwaitReady()
		g.check(g.Node(2))
	})
}

// The trap: if only one of two nodes ran etcd, its disk alone would decide which tables exist.
func TestTrapOneBadDiskOfTwoLosesNoTable(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Nodes: 2, Shards: 1})
	first := c.Node(1)
	old := first.CopyDisk()
	for _, forget := range []func(){func() { first.RestoreDisk(old) }, first.WipeDisk} {
		l.write(c.Node(2))
		first.Kill()
		forget()
		first.Restart()
		l.check(first)
	}
}

func TestAWholeDatabaseTakesNoNodeUntilItsJoinNamesOne(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Nodes: 1, Shards: 1})
	first := c.Node(1)
	alone := first.CopyDisk()
	second := c.Add(first)
	second.Start()
	testcluster.Eventually(t, "the second node to say why it waits", func() error {
		if second.Serves() {
			t.Fatal("it has joined a node whose command line says that it is alone")
		}
		if !strings.Contains(second.Log(), "is a whole database") {
			return os.ErrNotExist
		}
		return nil
	})
	first.Argv = append(first.Argv, "--join", second.Address())
	first.Restart()
	second.AwaitReady()
	awaitCopies(t, c)

	for _, forget := range []func(){func() { first.RestoreDisk(alone) }, first.WipeDisk} {
		l.write(second)
		first.Kill()
		second.Kill()
		forget()
		grown{founder: first}.startsAndWaits(t)
		second.Restart()
		first.AwaitReady()
		l.check(first)
	}
}

func TestANodeOfSeveralRefusesToRunWithoutItsJoin(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Nodes: 1, Shards: 1})
	second := c.AddSecond()
	testcluster.Eventually(t, "the first node to record that etcd has grown", func() error {
		if !slices.Contains(control.KnownNodes(c.Node(1).Dir), second.Address()) {
			return os.ErrNotExist
		}
		return nil
	})
	for _, n := range c.Nodes {
		argv := n.Argv
		n.Kill()
		n.Argv = []string{argv[0], "start", "--dir", n.Dir, "--listen", n.Address()}
		n.Start()
		n.AwaitExit()
		awaitLog(t, n, "--join must name another")
		n.Argv = argv
		n.Restart()
	}
	l.write(c.Node(1))
}

// The trap: an operator has taken the founder's --join away together with its disk, and no peer calls it.
func TestTrapAFounderWithoutJoinWaitsWhileItsPeersAreDown(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Nodes: 1, Shards: 1})
	founder := c.Node(1)
	bare := founder.Argv
	second := c.AddSecond()
	awaitCopies(t, c)
	second.Kill()
	founder.Argv = bare
	startEmpty(founder)
	stayEmpty(t, founder)
	second.Restart()
	founder.AwaitReady()
	l.check(founder)
}

// This is a limit of the fault model: nothing outside its directory knows what a node that is alone has acknowledged.
func TestLimitALoneNodeServesAnOldCopyOfItsDirectory(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Nodes: 1, Shards: 1})
	n := c.Node(1)
	old := n.CopyDisk()
	l.write(n)
	n.Kill()
	n.RestoreDisk(old)
	n.Restart()
	l.checkLacksLastTable(n)
}
