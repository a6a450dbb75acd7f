package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/tools/tier"
	"ledgerline/internal/tools/turn"
)

// Releases are the commits that have been released, oldest first.
var Releases = []string{"ee25312", "2f7de1f", "4942465", "32c6bd69", FormatSix, LastRelease}

// LastRelease is the commit from which a running cluster must upgrade node by node.
const LastRelease = "6a23687c"

// FormatSix is the oldest release beside whose nodes this binary serves.
const FormatSix = "e213b35d"

// Release returns the path of a released commit's ledgerline, with fault points. It builds that from git's
// history, once for all checkouts. Without the history, as in an archive or a shallow clone, it skips the test,
// unless the long tier has been asked for.
func Release(t testing.TB, commit string) string {
	t.Helper()
	name := "ledgerline-" + commit
	lock, err := turn.Lock(name + ".lock")
	check(t, err)
	defer lock.Close()
	path := filepath.Join(turn.Dir(), name)
	if _, err := os.Stat(path); err == nil {
		return path
	}
	root, err := moduleRoot()
	check(t, err)
	if err := runIn(root, "git", "cat-file", "-e", commit+"^{commit}"); err != nil {
		lacking(t, "release %s cannot be built without git's history, which `git fetch --unshallow` gets: %v", commit, err)
	}
	source, archive := t.TempDir(), filepath.Join(t.TempDir(), "source.tar")
	check(t, runIn(root, "git", "archive", "-o", archive, commit))
	check(t, runIn(source, "tar", "-xf", archive))
	check(t, runIn(source, "go", "build", "-tags=faults", "-buildvcs=false", "-o", path+".new", "./cmd/ledgerline"))
	check(t, os.Rename(path+".new", path))
	return path
}

// lacking ends a test that needs something which this machine does not have. That fails it in the long tier, as in CI.
func lacking(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv(tier.Variable) != "" {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}

func runIn(dir string, argv ...string) error {
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", argv, err, output)
	}
	return nil
}

// Upgrade makes the node's next start use the present binary, and returns the way back.
func (n *Node) Upgrade() (downgrade func()) {
	n.t.Helper()
	old := n.Argv[0]
	n.Argv[0] = Binary(n.t)
	return func() { n.Argv[0] = old }
}

// Version returns the cluster version that the node knows of.
func (n *Node) Version() wire.Version {
	n.t.Helper()
	conn := n.Connect()
	defer conn.Close(n.t.Context()) // a caller that polls would use up the node's connections
	return wire.Version(conn.Int("SELECT max(cluster_version) FROM ledgerline.nodes"))
}

// AwaitNewest waits until every node knows that the cluster version is the present binary's newest.
func (c *Cluster) AwaitNewest() {
	for _, n := range c.Nodes {
		n.t.Helper()
		n.await("learn of the newest version", func() bool { return n.Version() == wire.Newest })
	}
}
