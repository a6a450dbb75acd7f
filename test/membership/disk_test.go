package membership

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestEtcdsLeaderComesBackWhateverItsDisk(t *testing.T) {
	t.Parallel()
	for name, tamper := range map[string]func(*testcluster.Node, testcluster.Disk){
		"empty": func(n *testcluster.Node, _ testcluster.Disk) { n.WipeDisk() },
		"old":   (*testcluster.Node).RestoreDisk,
		"corrupt": func(n *testcluster.Node, _ testcluster.Disk) {
			files, _ := filepath.Glob(filepath.Join(n.Dir, "etcd", "member", "*", "*"))
			for _, file := range files {
				os.WriteFile(file, []byte(strings.Repeat("rot", 5000)), 0o600)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, l := start(t, testcluster.Options{})
			victim := c.Node(1)
			old := victim.CopyDisk()
			makeEtcdLeader(t, c, victim)
			l.write(victim)
			victim.Kill()
			tamper(victim, old)
			victim.Start()
			victim.AwaitServing()
			l.write(victim)

			// Now etcd's majority needs the member that came back.
			awaitMembers(t, c.Nodes)
			c.Node(2).Kill()
			conn := victim.Connect()
			l.retry(conn, "CREATE TABLE IF NOT EXISTS afterwards (n int)")
			var ids string
			l.retry(conn, "SELECT count(*) || ' up to ' || max(id) FROM ledgerline.nodes", &ids)
			if ids != "3 up to 3" {
				t.Errorf("the nodes are %s", ids)
			}
		})
	}
}

// forgetATable leaves all three nodes dead. The table "fragile" was committed
// by etcd's members 1 and 2, and the disk of 2 is a copy from before that.
func forgetATable(t *testing.T) (*testcluster.Cluster, *ledger) {
	c, l := start(t, testcluster.Options{})
	awaitMembers(t, c.Nodes)
	old := c.Node(2).CopyDisk()
	c.Node(3).Kill()
	l.retry(c.Node(1).Connect(), "CREATE TABLE IF NOT EXISTS fragile (n int)")
	c.Node(1).Kill()
	c.Node(2).Kill()
	c.Node(2).RestoreDisk(old)
	return c, l
}

func awaitLog(t *testing.T, n *testcluster.Node, text string) {
	t.Helper()
	awaitLogAfter(t, n, 0, text)
}

// awaitLogAfter ignores the first bytes of the log, in which an earlier start may have said the same.
func awaitLogAfter(t *testing.T, n *testcluster.Node, earlier int, text string) {
	t.Helper()
	testcluster.Eventually(t, fmt.Sprintf("%q in the log of node %d", text, n.ID), func() error {
		if !strings.Contains(n.Log()[earlier:], text) {
			return os.ErrNotExist
		}
		return nil
	})
}

// The trap: the vote of a member with an old disk elects a leader that lacks an
// acknowledged write.
func TestTrapOldDiskOfAnEtcdMember(t *testing.T) {
	t.Parallel()
	c, l := forgetATable(t)
	earlier := len(c.Node(2).Log())
	c.Node(2).Start()
	c.Node(3).Start()
	awaitLogAfter(t, c.Node(2), earlier, "etcd waits for its other members")
	if _, err := c.Node(2).Dial(t.Context()); testcluster.Code(err) != pgerr.CannotConnectNow {
		t.Errorf("while waiting: %v", err)
	}
	c.Node(1).Start()
	for _, n := range c.Nodes {
		n.AwaitReady()
		l.retry(n.Connect(), "SELECT * FROM fragile")
	}
}

// This is the same history without the check, and shows that it is the check
// that saves the table.
func TestTrustDiskGoesOnWithoutAMemberAndMayLoseWrites(t *testing.T) {
	t.Parallel()
	c, l := forgetATable(t)
	for _, n := range c.Nodes[1:] {
		n.Argv = append(n.Argv, "--trust-disk")
		n.Start()
	}
	c.Node(2).AwaitReady()
	l.check(c.Node(2))
	c.Node(2).Connect().Fails(pgerr.UndefinedTable, "SELECT * FROM fragile")
}

func TestWrongDirectoriesAreRefused(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{})
	refused := func(n *testcluster.Node, want string) {
		t.Helper()
		n.Start()
		n.AwaitExit()
		if log := n.LogTail(3); !strings.Contains(log, want) {
			t.Errorf("want %q in %q", want, log)
		}
	}
	refused(c.Add(c.Node(1), "--dir", c.Node(2).Dir), "is in use by another node")

	victim := c.Node(3)
	victim.Kill()
	own := victim.CopyDisk()
	victim.RestoreDisk(c.Node(2).CopyDisk())
	refused(victim, "belongs to node 2")

	// The directory of a cluster of one, even at the very same address. Unless the
	// others are silent meanwhile, they call the empty node back.
	victim.WipeDisk()
	argv := victim.Argv
	victim.Argv = []string{argv[0], "start", "--dir", victim.Dir, "--listen", victim.Address()}
	c.Node(1).Pause()
	c.Node(2).Pause()
	victim.Found()
	victim.Kill()
	c.Node(1).Resume()
	c.Node(2).Resume()
	victim.Argv = argv
	refused(victim, "belongs to another cluster")

	victim.RestoreDisk(own)
	victim.Restart()
	l.write(victim)
}
