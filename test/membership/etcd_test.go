package membership

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const etcdVoter = `ledgerline_role{role="etcd-voter"}`

// awaitVoters waits until these nodes are etcd's voters, and every running node
// has that on its disk. It also waits for the time quorum, which follows about a second later.
func awaitVoters(t *testing.T, c *testcluster.Cluster, voters ...*testcluster.Node) {
	t.Helper()
	for _, n := range running(c) {
		testcluster.Eventually(t, fmt.Sprint("the voters known to node ", n.ID), func() error {
			if err := knowsVoters(n, voters...); err != nil {
				return err
			}
			if votes := n.Metric(etcdVoter) == 1; votes != slices.Contains(voters, n) {
				return fmt.Errorf("that it votes is %v", votes)
			}
			if member := n.Metric("ledgerline_clock_member") == 1; member != slices.Contains(voters, n) {
				return fmt.Errorf("that it is in the time quorum is %v", member)
			}
			return nil
		})
	}
}

// knowsVoters returns an error unless those are the voters that a node has saved.
func knowsVoters(n *testcluster.Node, voters ...*testcluster.Node) error {
	var want []string
	for _, voter := range voters {
		want = append(want, voter.Address())
	}
	slices.Sort(want)
	var saved struct{ Members []string }
	data, err := os.ReadFile(filepath.Join(n.Dir, control.IdentityFiles[0]))
	if err != nil || json.Unmarshal(data, &saved) != nil || !slices.Equal(slices.Sorted(slices.Values(saved.Members)), want) {
		return fmt.Errorf("it has %v, want %v (%v)", saved.Members, want, err)
	}
	return nil
}

func running(c *testcluster.Cluster) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *testcluster.Node) bool { return !n.Running() })
}

func add(c *testcluster.Cluster, through *testcluster.Node, flags ...string) *testcluster.Node {
	n := c.Add(through, flags...)
	n.Restart()
	return n
}

// tell runs a statement of an operator's until it is accepted.
func tell(t *testing.T, n *testcluster.Node, sql string, args ...any) {
	t.Helper()
	conn := n.Connect()
	testcluster.Eventually(t, sql, func() error { return conn.Try(sql, args...) })
}

// awaitCopies waits until no replica is moving, and the running nodes have them all.
func awaitCopies(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	nodes := running(c)
	var ids []int
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	conn := nodes[len(nodes)-1].Connect()
	testcluster.Eventually(t, "the replicas to settle", func() error {
		var astray int
		const query = "SELECT count(*) FROM ledgerline.nodes WHERE moving > 0 OR (replicas > 0) <> (id = ANY($1))"
		err := conn.QueryRow(t.Context(), query, ids).Scan(&astray)
		if err == nil && astray > 0 {
			err = fmt.Errorf("%d nodes have yet to get or give up replicas", astray)
		}
		return err
	})
}

func crashAndRestart(nodes ...*testcluster.Node) {
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		n.Start()
	}
	for _, n := range nodes {
		n.AwaitReady()
	}
}

func TestEtcdGrowsWithTheCluster(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Nodes: 1})
	founder := c.Node(1)
	alone := founder.CopyDisk()
	argv := founder.Argv
	c.AddSecond()
	founder.Argv = argv
	add(c, founder)
	awaitVoters(t, c, c.Nodes...)
	awaitCopies(t, c)
	l.write(c.Node(2))

	// Its command line says that it is a cluster of one, and so do these disks.
	for _, tamper := range []func(){func() { founder.RestoreDisk(alone) }, founder.WipeDisk} {
		founder.Kill()
		l.write(c.Node(3))
		tamper()
		founder.Restart()
		l.check(founder)
	}

	add(c, c.Node(2))
	add(c, c.Node(3))
	awaitVoters(t, c, c.Nodes...)
	crashAndRestart(c.Nodes...)
	l.write(c.Node(5))
}

func TestEveryFounderIsReplaced(t *testing.T) {
	t.Parallel()
	const rows = 1000
	flags := []string{"--dead-after", "2s"}
	c, l := start(t, testcluster.Options{Flags: flags})
	dead, drained, removed := c.Node(1), c.Node(2), c.Node(3)
	traffic.Load(dead.Connect(), rows)
	old := drained.CopyDisk()
	successor := add(c, dead, flags...) // each is told only of the founder that it succeeds
	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: []*testcluster.Node{successor, successor, removed}, Faults: true})
	settle := func() {
		t.Helper()
		awaitVoters(t, c, running(c)...)
		awaitCopies(t, c)
		load.AwaitWrites(20)
		l.write(successor)
	}
	awaitCopies(t, c)
	dead.Kill()
	settle()

	add(c, drained, flags...)
	if node := runNode(t, successor, "drain", drained.ID); node.Etcd {
		t.Errorf("after a drain: %+v", node)
	}
	drained.Stop()
	settle()

	add(c, removed, flags...)
	awaitCopies(t, c)
	removed.Kill()
	tell(t, successor, "SELECT ledgerline.remove_node($1)", removed.ID)
	settle()

	successors := running(c)
	crashAndRestart(successors...)
	settle()

	// The first knows no address at which anyone answers.
	stale := dead.CopyDisk()
	dead.Restart()
	l.check(dead)
	dead.Kill()

	// Two of these disks say that the founders are still etcd's members.
	dead.RestoreDisk(stale)
	drained.RestoreDisk(old)
	crashAndRestart(dead, drained, removed)
	l.write(successor)
	dead.Kill()
	dead.WipeDisk()
	dead.Restart()
	for _, n := range c.Nodes {
		l.check(n)
		if n.Metric("ledgerline_clock_contradictions_total") > 0 {
			t.Errorf("node %d has heard of a second timekeeper", n.ID)
		}
	}
	load.Stop(dead.Connect())
	for _, n := range successors {
		holder(t, []*testcluster.Node{n}, etcdVoter)
	}
}

// The founders cannot tell these disks from their own, and know of no other node.
func TestTrapASecondClusterEndsWhenTheFirstCalls(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Shards: 1})
	founders := slices.Clone(c.Nodes)
	var old []testcluster.Disk
	for _, n := range founders {
		old = append(old, n.CopyDisk())
	}
	successors := []*testcluster.Node{add(c, founders[0]), add(c, founders[0]), add(c, founders[0])}
	for _, n := range founders {
		runNode(t, successors[0], "drain", n.ID)
	}
	awaitVoters(t, c, successors...)
	l.write(successors[0])

	for _, n := range successors {
		n.Pause()
	}
	for i, n := range founders {
		n.Kill()
		n.RestoreDisk(old[i])
	}
	crashAndRestart(founders...)
	for _, n := range successors {
		n.Resume()
	}
	// The last may be left without a majority before it has found out.
	var ended []*testcluster.Node
	testcluster.Eventually(t, "the second cluster to end", func() error {
		ended = slices.DeleteFunc(slices.Clone(founders), (*testcluster.Node).Running)
		if len(ended) < 2 {
			return errors.New("most of it runs")
		}
		return nil
	})
	ended[0].Start()
	ended[0].AwaitExit()
	if !strings.Contains(ended[0].LogTail(3), "second cluster") {
		t.Errorf("it did not say why it stays down:\n%s", ended[0].LogTail(3))
	}
	for _, n := range founders {
		n.Kill()
	}
	l.write(successors[1])
	l.check(successors[2])
}

func TestAReplacementOutlastsACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"member.added", "member.starting-learner", "member.removing", "member.promoting", "member.promoted"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			c, l := start(t, testcluster.Options{Shards: 1})
			add(c, c.Node(1))
			c.Node(3).Kill()
			rest := running(c)
			for _, n := range rest {
				n.Point(step).Hold()
			}
			tell(t, c.Node(1), "SELECT ledgerline.remove_node(3)")
			testcluster.Eventually(t, step, func() error {
				if !slices.ContainsFunc(rest, func(n *testcluster.Node) bool { return n.Point(step).Held() > 0 }) {
					return os.ErrNotExist
				}
				return nil
			})
			for _, n := range rest {
				n.Kill()
			}
			c.Node(4).WipeDisk()
			c.Node(3).Start() // until it has been removed from etcd, the others wait to hear from it
			crashAndRestart(rest...)
			c.Node(3).Kill()
			awaitVoters(t, c, rest...)
			l.write(c.Node(4))
		})
	}
}

// The trap: every member that the old disks list answers, as after a power cut. But those disks know of
// other nodes, of which the first to return is no member, and only knows who is.
func TestTrapFormerMembersWaitForTheOtherNodesThatTheyKnowOf(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Shards: 1})
	founders := slices.Clone(c.Nodes)
	known := add(c, founders[0])
	var old []testcluster.Disk
	for _, n := range founders {
		awaitRecordOf(t, n, known)
		old = append(old, n.CopyDisk())
	}
	successors := []*testcluster.Node{add(c, known), add(c, known), add(c, known)}
	for _, n := range append(founders, known) {
		runNode(t, successors[0], "drain", n.ID)
	}
	awaitVoters(t, c, successors...)
	testcluster.Eventually(t, "the fourth node to know the new members", func() error {
		if members := control.KnownNodes(known.Dir)[len(founders):]; len(members) != 3 || slices.ContainsFunc(successors, func(n *testcluster.Node) bool { return !slices.Contains(members, n.Address()) }) {
			return fmt.Errorf("it knows of %v", members)
		}
		return nil
	})
	l.write(successors[0])
	for _, n := range c.Nodes {
		n.Kill()
	}
	for i, n := range founders {
		n.RestoreDisk(old[i])
	}
	for _, returning := range [][]*testcluster.Node{founders, {known}} {
		logged := len(founders[0].Log())
		for _, n := range returning {
			n.Start()
		}
		testcluster.Eventually(t, "the former members to wait", func() error {
			if slices.ContainsFunc(founders, (*testcluster.Node).Serves) {
				t.Fatal("former members serve from old disks")
			}
			if strings.Count(founders[0].Log()[logged:], "WARN waiting to join the cluster") < 3 { // which outlasts a cold start
				return os.ErrNotExist
			}
			return nil
		})
	}
	crashAndRestart(successors...)
	founders[0].AwaitReady()
	l.check(founders[0])
}

// This is a limit of the fault model. Former members on disks from before any other node joined, and cut off from
// all others, see exactly what a restart of the whole cluster would show them. They must serve after that.
func TestLimitFormerMembersThatKnowOfNoOtherNodeServeTheirOldDisks(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Shards: 1})
	founders := slices.Clone(c.Nodes)
	var old []testcluster.Disk
	for _, n := range founders {
		old = append(old, n.CopyDisk())
	}
	successors := []*testcluster.Node{add(c, founders[0]), add(c, founders[0]), add(c, founders[0])}
	for _, n := range founders {
		runNode(t, successors[0], "drain", n.ID)
	}
	awaitVoters(t, c, successors...)
	l.write(successors[0])
	for _, n := range c.Nodes {
		n.Kill()
	}
	for i, n := range founders {
		n.RestoreDisk(old[i])
	}
	crashAndRestart(founders...)
	l.checkLacksLastTable(founders[0])
}
