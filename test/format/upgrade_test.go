package format

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/tools/testcluster"
)

const old, next = int64(wire.Newest), int64(wire.Newest + 1)

// upgrade restarts a node as a binary that supports one more version. The function
// that it returns kills the node, and gives it its old binary back.
func upgrade(n *testcluster.Node) (downgrade func()) {
	argv := n.Argv
	n.Argv = slices.Concat([]string{must(exec.LookPath("env")), fault.Variable + "=version.next"}, argv)
	n.Restart()
	return func() {
		n.Kill()
		n.Argv = argv
	}
}

func expectRefusal(t *testing.T, n *testcluster.Node, message string) {
	t.Helper()
	before := strings.Count(n.Log(), message)
	n.Start()
	n.AwaitExit()
	if strings.Count(n.Log(), message) == before {
		t.Fatalf("node %d did not say %q", n.ID, message)
	}
}

func version(n *testcluster.Node) int64 { return int64(n.Version()) }

func awaitUpgradeRole(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	testcluster.Eventually(t, "a node to consider raising the version", func() error {
		if !slices.ContainsFunc(c.Nodes, func(n *testcluster.Node) bool { return strings.Contains(n.Log(), "role=upgrade") }) {
			return errors.New("none has had the role")
		}
		return nil
	})
}

func staysOld(t *testing.T, c *testcluster.Cluster, why string) {
	t.Helper()
	awaitUpgradeRole(t, c)
	time.Sleep(5 * time.Second) // for a takeover of the role, and several readings of the registry
	if got := version(c.Node(1)); got != old {
		t.Fatalf("the cluster has version %d, although %s", got, why)
	}
}

func TestTrapAnOldNodeJoinsJustBeforeTheVersionWouldRise(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1})
	second := c.AddSecond()
	upgrade(c.Node(1))
	awaitUpgradeRole(t, c)
	raising := c.Node(1).Point("control.raise-version")
	raising.Hold()
	upgrade(second)
	raising.AwaitHeld()
	c.Add(c.Node(1)).Restart()
	raising.Release()
	staysOld(t, c, "node 3 joined with the old binary after the registry was read")
}

func TestTheClusterVersionRisesOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	absent := c.Add(c.Node(1))
	absent.Restart()
	c.Node(1).Connect().Do("CREATE TABLE t (id int PRIMARY KEY)")

	// A mixed cluster works, and a node may still go back.
	upgrade(c.Node(1))
	upgrade(c.Node(2))()
	c.Node(2).Restart()
	c.Node(2).Connect().Do("INSERT INTO t SELECT generate_series(1, 100)")
	staysOld(t, c, "only node 1 is upgraded")

	absent.Kill()
	oldDisk := c.Node(3).CopyDisk()
	upgrade(c.Node(2))
	downgrade := upgrade(c.Node(3))
	staysOld(t, c, "node 4 is down with the old binary")
	conn := c.Node(1).Connect()
	if got, want := conn.Rows("SELECT binary_version FROM ledgerline.nodes ORDER BY id"), []int64{next, next, next, old}; fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the binaries have versions %v, want %v", got, want)
	}

	testcluster.Eventually(t, "node 4 to be removed", func() error { return conn.Try("SELECT ledgerline.remove_node(4)") })
	for _, n := range c.Nodes[:3] {
		testcluster.Eventually(t, "the version to rise", func() error {
			if got := version(n); got != next {
				return fmt.Errorf("node %d has %d", n.ID, got)
			}
			return nil
		})
	}

	tooNew := fmt.Sprintf(" is too new: it has version %d", next)
	expectRefusal(t, absent, "the cluster"+tooNew)
	expectRefusal(t, c.Add(c.Node(1)), "the cluster"+tooNew)
	downgrade()
	expectRefusal(t, c.Node(3), "directory "+c.Node(3).Dir+tooNew)
	c.Node(3).RestoreDisk(oldDisk)
	expectRefusal(t, c.Node(3), "the cluster"+tooNew)

	upgrade(c.Node(3))
	if got := c.Node(3).Connect().Int("SELECT count(*) FROM t"); got != 100 {
		t.Errorf("the table has %d rows", got)
	}
	if got := conn.Int("SELECT count(*) FROM ledgerline.nodes"); got != 4 {
		t.Errorf("%d nodes are registered, so one that was refused is among them", got)
	}
}

// makeOwner restarts each owner of schema changes, until some node has that role.
func makeOwner(t *testing.T, c *testcluster.Cluster, wanted *testcluster.Node) {
	for owner := (*testcluster.Node)(nil); owner != wanted; {
		former := owner
		if former != nil {
			former.Kill()
		}
		testcluster.Eventually(t, "an owner", func() error {
			i := slices.IndexFunc(c.Nodes, func(n *testcluster.Node) bool { return n != former && n.Metric("ledgerline_change_owner") == 1 })
			if i < 0 {
				return errors.New("no node has the role")
			}
			owner = c.Nodes[i]
			return nil
		})
		if former != nil {
			former.Restart()
		}
	}
}

// A removed node stops when it sees the version rise, but that may be late, as after a pause.
func TestARemovedOldNodeGetsNoSchemaOfTheNewFormat(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Flags: []string{"--lease", "2s"}})
	removed := c.Add(c.Node(1))
	removed.Restart()
	for _, n := range c.Nodes[:3] {
		upgrade(n)
	}
	makeOwner(t, c, removed) // as the last node to be restarted often is
	conn, stale := c.Node(1).Connect(), removed.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY)")
	stopping := removed.Point("control.left-behind")
	stopping.Hold()
	testcluster.Eventually(t, "node 4 to be removed", func() error { return conn.Try("SELECT ledgerline.drain_node(4), ledgerline.remove_node(4)") })
	stopping.AwaitHeld()
	conn.Do("ALTER TABLE t ADD n int")
	stale.Do("SET statement_timeout = '1s'")
	if err := stale.Try("INSERT INTO t (id) VALUES (1)"); err == nil || conn.Int("SELECT count(*) FROM t") > 0 {
		t.Errorf("the removed node has written under a schema of the new format: %v", err)
	}
	stopping.Release()
	removed.AwaitExit()
}
