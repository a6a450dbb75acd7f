package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/testcluster"
)

// startAndLeaveOneBehind returns a cluster that has been killed, and the nodes that have its table of payments: all
// but the third.
func startAndLeaveOneBehind(t *testing.T, nodes int) (_ *testcluster.Cluster, current []*testcluster.Node) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: 1})
	if nodes > 2 {
		c.Node(3).Stop()
	}
	conn := c.Node(1).Connect()
	awaitCode(t, conn, "", "CREATE TABLE IF NOT EXISTS payments (id int PRIMARY KEY, amount int)")
	awaitCode(t, conn, "", "INSERT INTO payments SELECT g, g FROM generate_series(1, 100) g ON CONFLICT DO NOTHING")
	killAll(c)
	return c, c.Nodes[:min(nodes, 2)]
}

func killAll(c *testcluster.Cluster) {
	for _, n := range c.Nodes {
		n.Kill()
	}
}

func startAll(c *testcluster.Cluster) {
	for _, n := range c.Nodes {
		n.Start()
	}
}

func checkPayments(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	for _, n := range c.Nodes {
		n.AwaitReady()
	}
	conn := c.Node(1).Connect()
	defer conn.Close(t.Context())
	if got := conn.Int("SELECT count(amount) FROM payments"); got != 100 {
		t.Fatalf("%d of 100 rows are left", got)
	}
}

// awaitProblem waits until "ledgerline status" says something.
func awaitProblem(t *testing.T, c *testcluster.Cluster, n *testcluster.Node, text string) {
	t.Helper()
	testcluster.Eventually(t, "status to say "+text, func() error {
		problems := admin.Diagnose(t.Context(), c.DSNs()).Problems
		if !slices.ContainsFunc(problems, func(p admin.Problem) bool {
			return strings.Contains(p.What, n.Address()) && strings.Contains(p.What, text)
		}) {
			return fmt.Errorf("it says %v", problems)
		}
		return nil
	})
}

func TestAStoreThatAnotherProcessHasLockedIsKept(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	n := c.Node(1)
	n.Stop()
	lock, err := os.Open(filepath.Join(n.Dir, "store/LOCK"))
	must(t, err)
	must(t, syscall.FcntlFlock(lock.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}))
	n.Start()
	awaitLog(t, n, "open the store in")
	if !strings.Contains(n.Log(), "the store is left as it is") {
		t.Fatal("the node gives its store up")
	}
	n.AwaitExit()
	must(t, lock.Close())
	n.Restart()
	if strings.Contains(n.Log(), setAside) {
		t.Error("the node has set its store aside")
	}
}

func TestTwoDamagedMembersOfEtcdDoNotFollowAThirdThatIsBehind(t *testing.T) {
	c, current := startAndLeaveOneBehind(t, 3)
	sound := current[1].CopyDisk()
	for _, n := range current {
		corrupt(t, n, "etcd/member/wal/*.wal", 500, 64)
		must(t, os.Truncate(n.LogPath, 0))
	}
	startAll(c)
	for _, n := range current {
		testcluster.Eventually(t, "the member to wait, though it has heard from all", func() error {
			if strings.Contains(n.Log(), "node started") {
				t.Fatalf("node %d serves the catalog of the node that is behind", n.ID)
			} else if strings.Count(n.Log(), "silent=[]") < 2 {
				return fmt.Errorf("node %d has not said so", n.ID)
			}
			return nil
		})
		awaitProblem(t, c, n, "its files of etcd are damaged")
	}
	current[1].Kill()
	current[1].RestoreDisk(sound)
	current[1].Start()
	checkPayments(t, c)
	awaitLog(t, current[0], setAside)
	awaitDiscarded(t, current[0])
}

// Only the first of the two is given --trust-disk. The second then catches up as if nothing had been lost.
func TestWhatWasSetAsideOutlastsAnAcceptedLoss(t *testing.T) {
	c, current := startAndLeaveOneBehind(t, 3)
	for _, n := range current {
		corrupt(t, n, "store/MANIFEST-*", 10, 8)
	}
	startAll(c)
	for _, n := range current {
		awaitLog(t, n, setAside)
		n.AwaitServing()
		awaitProblem(t, c, n, "has set files aside in damaged/")
	}
	first, plain := current[0], current[0].Argv
	first.Stop()
	first.Argv = append(slices.Clip(plain), "--trust-disk")
	first.Restart()
	for _, n := range current {
		n.AwaitReady()
		awaitProblem(t, c, n, "may hold writes that were given up")
	}
	first.Stop()
	first.Argv = plain
	first.Restart()
	for _, n := range current {
		awaitProblem(t, c, n, "may hold writes that were given up")
		if kept, _ := filepath.Glob(filepath.Join(n.Dir, "damaged/*/raft/log/*.log")); len(kept) == 0 {
			t.Errorf("node %d has deleted its log", n.ID)
		}
	}
}

// The rows of a rewritten table are in no log, so the files that a lost record names are their only copy.
func TestALoneNodeKeepsIngestedFilesThatItsManifestHasLost(t *testing.T) {
	for name, change := range map[string]string{"rewrite": "ALTER TABLE payments ALTER amount TYPE text", "index": "CREATE INDEX ON payments (amount)"} {
		t.Run(name, func(t *testing.T) {
			c, _ := startAndLeaveOneBehind(t, 1)
			n := c.Node(1)
			n.Restart()
			ingest := n.Point("shard.before-ingest")
			ingest.Hold()
			changed := n.Connect().Go(change)
			ingest.AwaitHeld()
			store, before, sound := filepath.Join(n.Dir, "store"), t.TempDir(), t.TempDir()
			n.Pause()
			must(t, os.CopyFS(before, os.DirFS(store)))
			n.Resume()
			ingest.Release()
			must(t, <-changed)
			n.Kill()
			must(t, os.CopyFS(sound, os.DirFS(store)))
			files, _ := filepath.Glob(filepath.Join(n.Dir, tables))

			putBack := func(from, pattern string) {
				paths, _ := filepath.Glob(filepath.Join(from, pattern))
				for _, path := range paths {
					data, err := os.ReadFile(path)
					must(t, err)
					must(t, os.WriteFile(filepath.Join(store, filepath.Base(path)), data, 0o600))
				}
			}
			putBack(before, "MANIFEST-*")
			n.Start()
			testcluster.Eventually(t, "the node to end", func() error {
				running := n.Running()
				for _, path := range files {
					_, err := os.Stat(path)
					must(t, err)
				}
				if running {
					return fmt.Errorf("node %d runs", n.ID)
				}
				return nil
			})
			awaitLog(t, n, "it is left as it is")
			putBack(sound, "MANIFEST-*")
			n.Start()
			checkPayments(t, c)
		})
	}
}
