package membership

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/testcluster"
)

// restartOn starts a node that is down with another etcd.
func restartOn(n *testcluster.Node, etcd *controltest.Etcd) {
	n.Argv = slices.Clone(n.Argv)
	n.Argv[slices.Index(n.Argv, "--etcd")+1] = etcd.Address
	n.Start()
}

func awaitEndFor(t *testing.T, n *testcluster.Node, why string) {
	t.Helper()
	testcluster.Eventually(t, "the node to end", func() error {
		if n.Running() {
			return errors.New("it runs")
		}
		return nil
	})
	if !strings.Contains(n.Log(), why) {
		t.Errorf("the node has not said %q", why)
	}
}

func memoryOf(n *testcluster.Node) string { return filepath.Join(n.Dir, "etcd-seen.json") }

// killAndForget leaves a node's directory as an earlier release would.
func killAndForget(t *testing.T, n *testcluster.Node) {
	n.Kill()
	if err := os.RemoveAll(memoryOf(n)); err != nil {
		t.Fatal(err)
	}
}

func TestPeersTellANodeThatEtcdHasGoneBack(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Flags: []string{"--etcd", etcd.Address}})
	old := etcd.Copy()
	testcluster.Eventually(t, "a table", func() error { return tryAlone(t, c.Node(1), "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY)") })

	n := c.Node(3)
	killAndForget(t, n)
	restartOn(n, old)
	awaitEndFor(t, n, "which the node at")
	awaitTurnedAway(t, c.Add(c.Node(1), "--etcd", old.Address), "etcd has gone back")

	n.WipeDisk()
	restartOn(n, etcd)
	testcluster.Eventually(t, "the node to serve", func() error { return tryAlone(t, n, "SELECT FROM t") })
}

// Another application raises the revision of the old etcd, and no DDL has followed the copy.
func TestAnEtcdThatWouldRepeatASequenceIsRefused(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--etcd", etcd.Address}}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE SEQUENCE ids")
	conn.Do("SELECT nextval('ids')")
	old := etcd.Copy()
	conn.Do("SELECT max(nextval('ids')) FROM generate_series(1, 1000)")
	n.Kill()
	for last := writeAsAnotherApplication(t, etcd); writeAsAnotherApplication(t, old) < last; {
	}
	restartOn(n, old)
	awaitEndFor(t, n, "etcd has gone back")
}

// Only node 1 reaches etcd when the view is made. Node 2 is up, and node 3 is down.
func TestMostOfTheTimeQuorumRemembersWhatOneNodeHasConfirmed(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Flags: []string{"--etcd", etcd.Address, "--lease", "2s"}})
	writer, cutOff, absent := c.Node(1), c.Node(2), c.Node(3)
	testcluster.Eventually(t, "a user", func() error { return tryAlone(t, writer, "DROP USER IF EXISTS clerk; CREATE USER clerk") })
	testcluster.Eventually(t, "three members", func() error {
		if slices.ContainsFunc(c.Nodes, func(n *testcluster.Node) bool { return n.Metric("ledgerline_clock_member") != 1 }) {
			return errors.New("not yet")
		}
		return nil
	})
	absent.Signal(syscall.SIGTERM)
	absent.AwaitExit()
	cutOff.SetFault("cut-etcd", true)
	old := etcd.Copy()
	testcluster.Eventually(t, "a view", func() error { return tryAlone(t, writer, "CREATE OR REPLACE VIEW later AS SELECT 1") })
	writer.Kill()
	cutOff.Kill()
	for last := writeAsAnotherApplication(t, etcd); writeAsAnotherApplication(t, old) < last; {
	}

	restartOn(cutOff, old)
	awaitEndFor(t, cutOff, "etcd has gone back")

	// This node cannot tell. It shows the cluster to a superuser, and stands by nothing in its catalog.
	restartOn(absent, old)
	testcluster.Eventually(t, "a list of the nodes", func() error { return tryAlone(t, absent, "SELECT FROM ledgerline.nodes") })
	answers := []<-chan error{absent.Connect().Go("SELECT FROM later"), absent.ConnectAs("clerk", "ledgerline").Go("SELECT FROM pg_class")}
	for _, answer := range answers {
		if err := <-answer; testcluster.Code(err) != pgerr.CannotConnectNow {
			t.Errorf("the node answered %v", err)
		}
	}
}

// writeAsAnotherApplication returns the revision of its write.
func writeAsAnotherApplication(t *testing.T, etcd *controltest.Etcd) int64 {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{etcd.Address}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	reply, err := client.Put(t.Context(), "/other", "")
	if err != nil {
		t.Fatal(err)
	}
	return reply.Header.Revision
}

// The release of format 5 kept no memory of etcd in its directory.
func TestShardsTellAnUpgradedNodeThatEtcdHasGoneBack(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Release: "32c6bd69", Flags: []string{"--etcd", etcd.Address}}).Node(1)
	n.Connect().Do("CREATE TABLE t (id int PRIMARY KEY, v int)")
	old := etcd.Copy()
	for _, statement := range []string{"CREATE INDEX IF NOT EXISTS by_v ON t (v)", "INSERT INTO t VALUES (1, 1) ON CONFLICT DO NOTHING"} {
		testcluster.Eventually(t, statement, func() error { return tryAlone(t, n, statement) })
	}
	n.Signal(syscall.SIGTERM)
	n.AwaitExit()
	n.Upgrade()
	restartOn(n, old)
	awaitEndFor(t, n, "which this node's shards have seen")

	if err := os.WriteFile(memoryOf(n), []byte("off\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	n.Start()
	testcluster.Eventually(t, "the node to serve", func() error { return tryAlone(t, n, "SELECT FROM t") })
	if got := n.Connect().Int("SELECT count(*) FROM t"); got != 1 {
		t.Errorf("a backup would have %d rows", got)
	}
}

// The only node has forgotten too. The history is that of a cluster which stopped before the view was made, so the node must serve.
func TestLimitNothingRemembersWhatAnOldEtcdLacks(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--etcd", etcd.Address}}).Node(1)
	old := etcd.Copy()
	testcluster.Eventually(t, "a view", func() error { return tryAlone(t, n, "CREATE OR REPLACE VIEW v AS SELECT 1") })
	killAndForget(t, n)
	restartOn(n, old)
	testcluster.Eventually(t, "the node to serve the old catalog", func() error {
		if err := tryAlone(t, n, "SELECT FROM v"); testcluster.Code(err) != pgerr.UndefinedTable {
			return fmt.Errorf("the view gives %v", err)
		}
		return nil
	})
}

// tryAlone runs a statement in a session of its own.
func tryAlone(t *testing.T, n *testcluster.Node, statement string) error {
	conn, err := n.Dial(t.Context())
	if err != nil {
		return err
	}
	defer conn.Close(t.Context())
	_, err = conn.Exec(t.Context(), statement)
	return err
}
