package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestStatusIsNotHealthyWhileWritesFail(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	first, last := c.Node(1), c.Node(3)
	conn := first.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE)")

	for _, n := range c.Nodes {
		n.SetFault("disk.hung", true)
	}
	awaitStatus(t, first.DSN, 1, "has a disk that hangs")
	for _, n := range c.Nodes {
		n.SetFault("disk.hung", false)
	}
	awaitStatus(t, first.DSN, 0)

	last.Stop()
	conn.Do("INSERT INTO t VALUES (1, 1)")
	for _, n := range c.Nodes[:2] {
		n.Kill()
		for _, part := range []string{"store", "raft"} {
			if err := os.RemoveAll(filepath.Join(n.Dir, part)); err != nil {
				t.Fatal(err)
			}
		}
	}
	usual := first.Argv
	first.Argv = append(usual, "--trust-disk")
	for _, n := range c.Nodes {
		n.Start()
	}
	advice := awaitStatus(t, last.DSN, 1, "a shard has lost writes", "REINDEX TABLE")
	for _, n := range c.Nodes {
		n.AwaitReady()
	}
	first.Argv = usual
	first.Restart()
	first.AwaitReady()
	awaitStatus(t, last.DSN, 1, "a shard has lost writes")
	conn = last.Connect()
	conn.Fails(pgerr.IndexCorrupted, "INSERT INTO t VALUES (2, 2)")
	conn.Do("REINDEX TABLE " + conn.Text(regexp.MustCompile("SELECT .*").FindString(advice)))
	awaitStatus(t, last.DSN, 0)
	conn.Do("INSERT INTO t VALUES (2, 2)")
}

func TestStatusLeadsOutOfTheLossOfTwoNodesOfFive(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 5, Shards: 10})
	first, lost := c.Node(1), c.Nodes[3:]
	conn := first.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)")
	for _, n := range lost {
		n.Kill()
		n.WipeDisk()
	}
	if advice := awaitStatus(t, first.DSN, 2, "3 of 5 nodes are live", "have no leader"); strings.Contains(advice, "node remove") {
		t.Errorf("status advises a removal that cannot help:\n%s", advice)
	}

	for _, n := range lost {
		testcluster.Eventually(t, "the removal", func() error { return conn.Try("SELECT ledgerline.remove_node($1)", n.ID) })
	}
	for _, n := range lost {
		awaitStatus(t, first.DSN, 2, fmt.Sprintf("node %d (%s) has been removed, but", n.ID, n.Address()), "an empty directory")
	}
	for _, n := range lost {
		n.Start()
	}
	testcluster.Eventually(t, "their copies to be rebuilt elsewhere", func() error {
		if left := conn.Int("SELECT count(*) FROM ledgerline.nodes WHERE state = 'removed' AND replicas + moving > 0"); left > 0 {
			return fmt.Errorf("%d nodes have some", left)
		}
		return nil
	})
	for _, n := range lost {
		n.Kill()
	}
	awaitStatus(t, first.DSN, 0)
	answers(t, first.DSN, "SELECT count(*) FROM t", "100")
}

func TestStatusIsNotHealthyWhileARemovedNodeVotes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	conn := c.Node(1).Connect()
	c.Node(3).Kill()
	testcluster.Eventually(t, "the removal", func() error { return conn.Try("SELECT ledgerline.remove_node(3)") })
	awaitStatus(t, c.Node(1).DSN, 1, "is still a member of etcd", "Add a node")
}

func TestStatusCorrectsTheJoinOfAnEmptyNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 5, Shards: 1})
	gone, emptied := c.Node(4), c.Node(5)
	gone.Kill()
	emptied.Kill()
	emptied.WipeDisk()
	emptied.Argv[slices.Index(emptied.Argv, "--join")+1] = gone.Address()
	emptied.Start()
	awaitStatus(t, c.Node(1).DSN, 1, "start it again with --join "+c.Node(1).Address())
}
