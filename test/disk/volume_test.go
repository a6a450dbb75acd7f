package disk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestAStartWithoutItsStoreLeavesTheLogAlone(t *testing.T) {
	c, current := startAndLeaveOneBehind(t, 3)
	storeOf := func(n *testcluster.Node) string { return filepath.Join(n.Dir, "store") }
	for _, n := range current {
		must(t, errors.Join(os.Rename(storeOf(n), n.Dir+".volume"), os.Mkdir(storeOf(n), 0o700)))
	}
	c.Node(3).Start()
	for _, n := range current {
		testcluster.Eventually(t, "the node to refuse to start", func() error {
			for _, member := range current { // etcd needs both, and the first to exit takes it down
				if !member.Running() {
					member.Start()
				}
			}
			if !strings.Contains(n.Log(), "is a volume not mounted") {
				return os.ErrNotExist
			}
			return nil
		})
	}
	killAll(c)
	for _, n := range current {
		must(t, errors.Join(os.RemoveAll(storeOf(n)), os.Rename(n.Dir+".volume", storeOf(n))))
	}
	startAll(c)
	checkPayments(t, c)

	// A store that is gone for good is filled again by sound peers, unasked, although they have crashed too.
	for _, n := range c.Nodes {
		n.AwaitReady()
	}
	emptied := c.Node(3)
	killAll(c)
	must(t, os.RemoveAll(storeOf(emptied)))
	startAll(c)
	testcluster.Eventually(t, "the emptied node to serve", func() error {
		if !emptied.Running() { // it exits if a peer is slow to answer
			emptied.Start()
		}
		if !emptied.Serves() {
			return os.ErrNotExist
		}
		return nil
	})
	emptied.AwaitReady()
	checkPayments(t, c)
}
