package membership

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/testcluster"
)

const waitsToJoin = "directory is empty, so it waits to join"

// runInit runs the command, and checks its output and its exit status.
func runInit(t *testing.T, n *testcluster.Node, status int, want string, flags ...string) {
	t.Helper()
	command := exec.Command(testcluster.Binary(t), append([]string{"init", "--addr", n.Address()}, flags...)...)
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != status || !strings.Contains(string(output), want) {
		t.Fatalf("init exited with %d and said %q, want %d and %q", command.ProcessState.ExitCode(), output, status, want)
	}
}

// startEmpty gives nodes empty directories, and starts them together.
func startEmpty(nodes ...*testcluster.Node) {
	for _, n := range nodes {
		n.Kill()
		n.WipeDisk()
	}
	for _, n := range nodes {
		n.Start()
	}
}

// stayEmpty fails if a node serves or stores anything before it has next warned that it waits.
func stayEmpty(t *testing.T, nodes ...*testcluster.Node) {
	t.Helper()
	logged := len(nodes[0].Log())
	testcluster.Eventually(t, "a warning that the node waits", func() error {
		for _, n := range nodes {
			if _, err := os.Stat(filepath.Join(n.Dir, control.EtcdDir)); err == nil || control.HasIdentity(n.Dir) || n.Serves() {
				t.Fatalf("node %d has begun a cluster", n.ID)
			}
		}
		if !strings.Contains(nodes[0].Log()[logged:], "WARN this node's "+waitsToJoin) {
			return os.ErrNotExist
		}
		return nil
	})
}

// The trap: all the founders have empty disks, as at the very first start, and the later nodes are down.
func TestTrapWipedFoundersWaitForTheNodesThatJoinedLater(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Shards: 1})
	founders := slices.Clone(c.Nodes)
	later := []*testcluster.Node{add(c, founders[0]), add(c, founders[0]), add(c, founders[0])}
	for _, n := range founders {
		runNode(t, later[0], "drain", n.ID)
	}
	awaitVoters(t, c, later...)
	l.write(later[0])
	for _, n := range c.Nodes {
		n.Kill()
	}
	startEmpty(founders...)
	stayEmpty(t, founders...)
	crashAndRestart(later...)
	founders[0].AwaitReady()
	l.check(founders[0])
}

func TestInitFoundsOnlyWhatEveryFounderAgreesTo(t *testing.T) {
	t.Parallel()
	c, _ := start(t, testcluster.Options{Shards: 1})
	first, second, third := c.Node(1), c.Node(2), c.Node(3)
	runInit(t, first, 1, "already belongs to a cluster")

	// One founder still has its disk, but cannot be heard.
	third.Kill()
	startEmpty(first, second)
	testcluster.Eventually(t, "init to give up", func() error {
		_, err := second.Request(http.MethodPost, control.InitPath+"?within=1s", testcluster.WaitTimeout)
		if want := fmt.Sprintf("have not answered: [%s]", third.Address()); !strings.Contains(fmt.Sprint(err), want) {
			return fmt.Errorf("got %v", err)
		}
		return nil
	})

	argv := third.Argv
	third.Argv = append(slices.Clone(argv), "--join", c.Add(first).Address()) // which never starts
	startEmpty(third)
	runInit(t, second, 1, "needs the same --join")
	runInit(t, second, 1, "is not alone", "--alone")

	// The requests that failed have left nothing behind.
	third.Argv = argv
	startEmpty(third)
	stayEmpty(t, first, second, third)
	runInit(t, second, 0, "founded")
	for _, n := range c.Nodes[:3] {
		n.AwaitReady()
	}
}

func TestInitRefusesIfAnotherFounderHasItsDisk(t *testing.T) {
	t.Parallel()
	c, _ := start(t, testcluster.Options{Shards: 1})
	startEmpty(c.Node(1), c.Node(2))
	runInit(t, c.Node(1), 1, "already belongs to a cluster")
}

func TestInitTakesTheCertificateOfTheAdministratorOrOfANode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 2, Shards: 1, Secure: true})
	ofNode := t.TempDir()
	for _, path := range []string{c.Certs().CA().Cert, c.Certs().Node().Cert, c.Certs().Node().Key} {
		if err := os.Link(path, filepath.Join(ofNode, filepath.Base(path))); err != nil {
			t.Fatal(err)
		}
	}
	for _, dir := range []string{string(c.Certs()), ofNode} {
		startEmpty(c.Nodes...)
		runInit(t, c.Node(2), 1, "ledgerline:")
		runInit(t, c.Node(2), 0, "founded", "--certs", dir)
		c.Node(2).AwaitReady()
	}
}

func TestAnEmptyEtcdOfTheOperatorsIsNoReasonToFound(t *testing.T) {
	t.Parallel()
	c, _ := start(t, testcluster.Options{Nodes: 1, Shards: 1})
	n := c.Node(1)
	n.Argv = []string{n.Argv[0], "start", "--dir", n.Dir, "--listen", n.Address(), "--etcd", controltest.Start(t).Address}
	startEmpty(n)
	stayEmpty(t, n)
	runInit(t, n, 1, "pass --alone")
	runInit(t, n, 0, "founded", "--alone")
	n.AwaitReady()
}
