package membership

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// It also shows the remedy: an empty directory at that address.
func TestKnownBugAColdStartWaitsForTheOnlyOtherNode(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Shards: 1})
	members := slices.Clone(c.Nodes)
	lost := add(c, members[0])
	for _, n := range members {
		awaitRecordOf(t, n, lost)
	}
	l.write(members[0])
	for _, n := range append(members, lost) { // in this order, no member can see that the last is dead
		n.Kill()
	}
	lost.WipeDisk()
	for _, n := range members {
		n.Start()
	}
	namesIt := func(n *testcluster.Node) bool {
		return strings.Contains(n.Log(), "most of the other nodes; if they are gone for good, see --trust-disk silent=["+lost.Address()+"]")
	}
	var bug error
	testcluster.Eventually(t, "a member to serve, or to name the lost node", func() error {
		if slices.ContainsFunc(members, namesIt) { // one with a shorter log waits for that member
			bug = errors.New("three sound nodes of four serve nothing")
		} else if !members[0].Serves() {
			return os.ErrNotExist
		}
		return nil
	})
	knownbug.Expect(t, bug)
	lost.Start()
	members[0].AwaitReady()
	l.check(members[0])
}

// awaitRecordOf waits until a member's disk lists the other node.
func awaitRecordOf(t *testing.T, member, other *testcluster.Node) {
	t.Helper()
	testcluster.Eventually(t, "a member to record the other node", func() error {
		if recorded, _ := os.ReadFile(filepath.Join(member.Dir, "nodes.json")); !strings.Contains(string(recorded), other.Address()) {
			return os.ErrNotExist
		}
		return nil
	})
}

func TestTrapFormerMembersAskANodeThatWasDrained(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Shards: 1})
	founders := slices.Clone(c.Nodes)
	drained := add(c, founders[0])
	runNode(t, drained, "drain", drained.ID)
	var old []testcluster.Disk
	for _, n := range founders {
		testcluster.Eventually(t, "a member to record the drain", func() error {
			recorded, _ := os.ReadFile(filepath.Join(n.Dir, "nodes.json"))
			if _, leaving, _ := strings.Cut(string(recorded), "Leaving"); !strings.Contains(leaving, drained.Address()) {
				return os.ErrNotExist
			}
			return nil
		})
		old = append(old, n.CopyDisk())
	}
	successors := []*testcluster.Node{add(c, drained), add(c, drained), add(c, drained)}
	for _, n := range founders {
		runNode(t, successors[0], "drain", n.ID)
	}
	awaitVoters(t, c, successors...)
	testcluster.Eventually(t, "the drained node to know the new members", func() error {
		if slices.ContainsFunc(successors, func(n *testcluster.Node) bool { return !slices.Contains(control.KnownNodes(drained.Dir), n.Address()) }) {
			return os.ErrNotExist
		}
		return nil
	})
	l.write(successors[0])
	for _, n := range slices.Concat(founders, successors) {
		n.Kill()
	}
	logged := len(founders[0].Log())
	for i, n := range founders {
		n.RestoreDisk(old[i])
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
	crashAndRestart(successors...)
	founders[0].AwaitReady()
	l.check(founders[0])
}
