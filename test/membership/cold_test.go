package membership

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestAnEmptyDirectoryEndsAColdStartsWaitForALostNode(t *testing.T) {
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
	testcluster.Eventually(t, "a member to name the lost node", func() error {
		if !slices.ContainsFunc(members, namesIt) { // one with a shorter log waits for that member
			return os.ErrNotExist
		}
		return nil
	})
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
