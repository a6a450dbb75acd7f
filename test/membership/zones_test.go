package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/testcluster"
)

func awaitRows(t *testing.T, n *testcluster.Node, query string, want ...string) {
	t.Helper()
	conn := n.Connect()
	testcluster.Eventually(t, query, func() error {
		if got, err := conn.TryRows(query); err != nil || !slices.Equal(got, want) {
			return fmt.Errorf("got %v (%v), want %v", got, err, want)
		}
		return nil
	})
}

func TestEtcdsMembersSpreadOverTheZones(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Zones: "aabc", Shards: 1})
	last := c.Node(4)
	awaitRows(t, last, "SELECT zone FROM ledgerline.nodes WHERE etcd ORDER BY zone", "a", "b", "c")
	voter := c.Node(int(last.Connect().Int("SELECT min(id) FROM ledgerline.nodes WHERE etcd")))
	awaitVoters(t, c, voter, c.Node(3), last)
	c.Node(1).Kill()
	c.Node(2).Kill()
	l.write(last)
}

// stopWithProof stops a node while another is down. A starved machine may run out of time for the proof, and then
// it takes the other node to try again.
func stopWithProof(t *testing.T, n, down *testcluster.Node) {
	t.Helper()
	for range 3 {
		earlier := len(n.Log())
		n.Stop()
		if log := n.Log()[earlier:]; strings.Contains(log, "hold the proof") && !strings.Contains(log, "was not recorded") {
			return
		}
		down.Start()
		n.Restart()
		down.AwaitReady()
		down.Kill()
	}
	t.Fatal("a clean stop leaves no proof")
}

// The trap: a copy of the disk that is made after a clean stop is just what the proof describes.
func TestTrapTheProofOfACleanStopServesOnce(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Shards: 1})
	witness, n, down := c.Node(1), c.Node(2), c.Node(3)
	waitsOn := func(disk testcluster.Disk) {
		n.Kill()
		n.RestoreDisk(disk)
		earlier := len(n.Log())
		n.Start()
		awaitLogAfter(t, n, earlier, "etcd waits for its other members")
		if n.Point("member.starting").Hits() > 0 {
			t.Fatal("the member has started on an old disk")
		}
		n.Kill()
	}
	awaitMembers(t, c.Nodes)
	older := n.CopyDisk()
	down.Kill()
	l.write(witness)
	stopWithProof(t, n, down)
	last := n.CopyDisk()
	waitsOn(older)

	n.RestoreDisk(last)
	n.Restart()
	l.write(n)

	waitsOn(last)
	down.Start()
	n.Restart()
	l.check(n)
}

// With the operator's etcd, only the shards' own recovery is in question.
func TestNodesCrashInTurnWhileAZoneIsLost(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Zones: "abc", Shards: 2, Flags: []string{"--etcd", controltest.Start(t).Address}})
	old := c.Node(1).CopyDisk()
	c.Node(3).Kill()
	l.write(c.Node(1))
	for _, n := range c.Nodes[:2] {
		testcluster.Eventually(t, "the lost node to be excused", func() error {
			if excused := n.Metric(`ledgerline_replica_excused{peer="3"}`); excused != 2 {
				return fmt.Errorf("it is in %v shards", excused)
			}
			return nil
		})
	}
	for i, forget := range []func(){func() { c.Node(1).RestoreDisk(old) }, c.Node(2).WipeDisk} {
		c.Nodes[i].Kill()
		forget()
		c.Nodes[i].Restart()
		l.write(c.Nodes[i])
	}
}
